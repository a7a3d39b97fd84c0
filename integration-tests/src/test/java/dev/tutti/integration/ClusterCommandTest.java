package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cli.local.LocalCluster;
import dev.tutti.server.api.AdminJson;
import dev.tutti.server.api.ClusterStatus;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
    @Test
    void startsKillsRestartsAndStopsNodes(@TempDir Path directory) throws Exception {
        String subnet = Subnets.reserveSubnet();
        String location = "--directory=" + directory;
        String host = "--host=" + subnet + ".1";
        try {
            runTutti("cluster", "start", location, "--subnet=" + subnet, "--set=warm_up_timeout=0s")
                    .assertSuccess();
            long pid = Long.parseLong(
                    Files.readString(directory.resolve("node2/pid")).strip());
            assertThat(ProcessHandle.of(pid).flatMap(process -> process.info().command()))
                    .hasValueSatisfying(command -> assertThat(command).endsWith("/java"));
            byte[] json = runTutti("status", host, "--json").output().getBytes(StandardCharsets.UTF_8);
            assertThat(AdminJson.decode(json, ClusterStatus.class).racks()).hasSize(3);

            runTutti("cluster", "start", "--directory=" + directory.resolve("second"), "--subnet=" + subnet)
                    .assertFailure("--subnet");
            runTutti("node", "--listen-address=" + subnet + ".9", "--data-directory=" + directory.resolve("node1/data"))
                    .assertFailure("node1/data");

            runTutti("cluster", "kill", location, "--rack=rack2").assertSuccess("Killed 1 node.");
            runTutti("status", host, "--require-converged=0").assertFailure("2 serving");
            runTutti("cluster", "start", location).assertSuccess("Starting 1 node ");
            runTutti("status", host).assertSuccess("3 of 3 nodes up, 3 serving");

            runTutti("cluster", "stop", location).assertSuccess("Stopped 3 nodes.");
            runTutti("status", host).assertFailure("no answer");
        } finally {
            LocalCluster.kill(LocalCluster.open(directory).getNodes());
        }
    }

    private static CommandResult runTutti(String... arguments) {
        return CommandResult.runTutti(List.of(arguments));
    }
}
