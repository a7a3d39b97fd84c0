package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartHostTest {
    private final String address = Subnets.reserveSubnet() + ".1";

    @TempDir
    Path directory;

    @Test
    void runsTheListedNodeUntilSigterm() throws Exception {
        Process node = createCommand("\uFEFF# The fleet\r\n\r\n" + address + " east # the seed")
                .start();
        try {
            CommandResult.runTutti(List.of("found", "--host=" + address)).assertSuccess("founded");
            TestCluster.awaitCondition("the node serves")
                    .failFast(() -> !node.isAlive())
                    .untilAsserted(() -> CommandResult.runTutti(List.of("status", "--host=" + address))
                            .assertSuccess("1 serving", "east"));

            node.destroy();

            assertThat(node.waitFor()).isZero();
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "HOST;HOST, has 2 lines",
        "HOST us east 1a, more than a host and a rack",
        "HOST East;other east, differ only in case"
    })
    void refusesAmbiguousHostList(String lines, String expectedError) throws Exception {
        CommandResult.runProcess(createCommand(lines.replace("HOST", address).replace(';', '\n')))
                .assertFailure(expectedError);
    }

    private ProcessBuilder createCommand(String hostList) throws Exception {
        return CommandResult.useTestClasses(new ProcessBuilder(
                        Path.of(CommandResult.LAUNCHER)
                                .resolveSibling("start-host")
                                .toString(),
                        Files.writeString(directory.resolve("hosts"), hostList).toString(),
                        "--host",
                        address,
                        "--data-directory=" + directory.resolve("data")))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("log").toFile());
    }
}
