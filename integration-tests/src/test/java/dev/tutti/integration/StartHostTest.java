package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartHostTest {
    private final String address = Subnets.reserveSubnet() + ".1";

    @TempDir
    Path directory;

    @Test
    void runsTheListedNodeUntilSigterm() throws Exception {
        Process node = createCommand("# The fleet\r\n\r\n" + address + " east # the seed")
                .start();
        try {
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

    @Test
    void refusesHostThatIsListedTwice() throws Exception {
        CommandResult.runProcess(createCommand(address + "\n" + address + "\n")).assertFailure("has 2 lines");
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
