package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cli.TuttiCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The exit code of a finished command, and its standard output and error together. */
record CommandResult(int exitCode, String output) {
    static final String LAUNCHER = System.getProperty("tutti.launcher");
    private static final int PROCESS_TIMEOUT_MINUTES = 6;

    /** Runs a {@code tutti} command in this JVM. */
    static CommandResult runTutti(List<String> arguments) {
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);
        int exitCode = TuttiCommand.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(arguments.toArray(String[]::new));
        return new CommandResult(exitCode, output.toString());
    }

    /** Makes {@code bin/tutti} in that process use this JVM's classes instead of building. */
    static ProcessBuilder useTestClasses(ProcessBuilder builder) {
        builder.environment().put("TUTTI_CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }

    static CommandResult runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
        Path outputFile = Files.createTempFile("tutti-test", ".out");
        Process process = useTestClasses(builder)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            boolean exited = process.waitFor(PROCESS_TIMEOUT_MINUTES, TimeUnit.MINUTES);
            assertThat(exited)
                    .as("%s exited; its output:%n%s", builder.command(), Files.readString(outputFile))
                    .isTrue();
            return new CommandResult(process.exitValue(), Files.readString(outputFile));
        } finally {
            process.destroy();
            Files.delete(outputFile);
        }
    }

    void assertSuccess(String... expectedTexts) {
        assertOutcome(0, expectedTexts);
    }

    void assertFailure(String... expectedTexts) {
        assertOutcome(1, expectedTexts);
    }

    private void assertOutcome(int expectedExitCode, String... expectedTexts) {
        assertThat(exitCode).as("exit code, after the output:%n%s", output).isEqualTo(expectedExitCode);
        for (String expected : expectedTexts) {
            assertThat(output).contains(expected);
        }
    }
}
