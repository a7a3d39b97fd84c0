package dev.tutti.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.commons.io.output.BrokenWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The behaviour that needs no running node. */
class TuttiCommandTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            stats                                                   | 2 | tutti status
            cluster start                                           | 2 | --directory
            remove-node                                             | 2 | NODE
            node --data-directory DIR --set hint.enabled=false      | 1 | hints.enabled
            node --data-directory DIR --config DIR/missing.yaml     | 1 | missing.yaml
            cluster start --directory DIR --nodes 0                 | 1 | --nodes=0
            cluster start --directory DIR --subnet 127.0            | 1 | --subnet=127.0
            cluster start --directory DIR --heap-size 2             | 1 | --heap-size=2
            cluster start --directory DIR --cpus all                | 1 | --cpus=all
            cluster start --directory DIR --set shard=1             | 1 | shards
            cluster stop --directory DIR                            | 1 | holds no cluster
            restore --directory DIR                                 | 1 | not a complete snapshot
            status --credentials DIR                                | 1 | admin-password: no such file
            status --password-file DIR                              | 1 | needs --username
            shell -e HELP -f DIR/missing.cql                        | 2 | exclude each other
            shell -e Bj\uFFFDrk                                     | 1 | U+FFFD
            shell -f DIR/missing.cql                                | 1 | missing.cql: no such file
            """)
    void reportsInvalidInputWithoutStackTrace(String commandLine, int expectedExitCode, String expectedText) {
        assertThat(runCommand(commandLine)).as(output::toString).isEqualTo(expectedExitCode);

        assertThat(output.toString()).contains(expectedText).doesNotContain("\tat ");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void failsIfItsOutputCannotBeWritten() {
        int exitCode = TuttiCommand.createCommandLine()
                .setOut(new PrintWriter(BrokenWriter.INSTANCE))
                .setErr(new PrintWriter(output, true))
                .execute("--version");

        assertThat(exitCode).isEqualTo(1);
        assertThat(output.toString()).contains("cannot write to standard output");
    }

    @Test
    void initAddsNodesAndKeepsPasswords() throws Exception {
        assertThat(runCommand("init --directory DIR --hosts 127.18.0.1")).isZero();
        String password = Files.readString(directory.resolve("admin-password"));

        assertThat(runCommand("init --directory DIR --hosts 127.18.0.2")).isZero();

        assertThat(directory.resolve("admin-password")).hasContent(password);
        assertThat(directory.resolve("nodes/127.18.0.2/tutti.yaml")).content().contains("127.18.0.1");
        assertThat(output.toString()).doesNotContain(password);
    }

    @Test
    void everyCommandHasHelpAndIsDocumented() throws Exception {
        String reference = Files.readString(Path.of("../docs/reference/commands.md"));

        listSubcommands(TuttiCommand.createCommandLine()).forEach(command -> {
            String name = command.getCommandSpec().qualifiedName();
            assertThat(runCommand(name.substring("tutti ".length()) + " --help"))
                    .as(name)
                    .isZero();
            if (!name.startsWith("tutti bench ")) {
                assertThat(reference).contains("`" + name);
            }
        });
    }

    private static Stream<CommandLine> listSubcommands(CommandLine parent) {
        return parent.getSubcommands().values().stream()
                .flatMap(command -> Stream.concat(Stream.of(command), listSubcommands(command)));
    }

    private int runCommand(String commandLine) {
        var writer = new PrintWriter(output, true);
        String[] arguments = Stream.of(commandLine.split(" "))
                .map(argument -> argument.replace("DIR", directory.toString()))
                .toArray(String[]::new);
        return TuttiCommand.createCommandLine(arguments)
                .setOut(writer)
                .setErr(writer)
                .execute(arguments);
    }
}
