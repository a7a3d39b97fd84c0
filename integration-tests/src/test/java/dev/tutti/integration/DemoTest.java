package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("exclusive")
class DemoTest {
    @Test
    void passesAndCleansUp(@TempDir Path directory) throws Exception {
        var demo = new ProcessBuilder(
                CommandResult.LAUNCHER,
                "demo",
                "--phase-seconds=5",
                "--listeners=300",
                "--rate=300",
                "--subnet=" + Subnets.reserveSubnet(),
                "--directory=" + directory);

        CommandResult.runProcess(demo).assertSuccess("Killing rack3", "All copies are identical", "convergence");

        assertThat(directory).isEmptyDirectory();
    }
}
