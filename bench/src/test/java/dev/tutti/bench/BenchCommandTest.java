package dev.tutti.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.bench.command.BenchCommandLines;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Every case fails before a connection is opened. */
class BenchCommandTest {
    @ParameterizedTest
    @CsvSource({
        "--write-share 1.5, writeShare=1.5",
        "--listeners 0, listenerCount=0",
        "--rate -3, operationsPerSecond",
        "--duration soon, expected a duration",
        "--keyspace a;b, keyspace must be",
        "headline --rate 100, --kill-command",
        "check history.gz --outage 1:2, START:END:REPLICAS"
    })
    void namesInvalidOption(String arguments, String expectedMessage) {
        var errors = new StringWriter();

        int exitCode = BenchCommandLines.registerConverters(new CommandLine(new BenchCommand()))
                .setErr(new PrintWriter(errors))
                .execute(arguments.split(" "));

        assertThat(exitCode).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(errors.toString()).contains(expectedMessage);
    }
}
