package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Nodes restart while another replica is down. Erasing the markers has the effect of a reboot. */
class DiskProofTest {
    private Path markerDirectory;
    private TestCluster cluster;
    private KeyValueTable table;

    @AfterEach
    void stopCluster() throws Exception {
        try {
            cluster.close();
        } finally {
            PathUtils.deleteDirectory(markerDirectory);
        }
    }

    @Test
    void servesByMarkersButWaitsForOverrideAfterReboot() throws Exception {
        startAndKillCluster(false);
        cluster.startNodes(1, 2);
        table.assertRows(1, ConsistencyLevel.QUORUM);
        cluster.runCql("CREATE TABLE test.other (key int PRIMARY KEY)").assertSuccess();

        cluster.killNodes(1, 2);
        PathUtils.cleanDirectory(markerDirectory);
        cluster.startNodes(1, 2);
        TestCluster.awaitCondition("the status names the override")
                .untilAsserted(() -> assertThat(cluster.runCommand(1, "status").output())
                        .contains(
                                "waiting for " + cluster.getNode(3).getAddress(),
                                "run `tutti trust-disk --not-restored`"));
        assertThatThrownBy(() -> table.readRows(1, ConsistencyLevel.QUORUM)).hasStackTraceContaining("Unavailable");

        cluster.runCommand(1, "trust-disk", "--all").assertFailure("--not-restored", "--accept-data-loss");
        try (AdminClient client = cluster.getNode(1).createAdminClient()) {
            assertThatThrownBy(() ->
                            client.call(AdminEndpoint.TRUST_DISK, new AdminEndpoint.OverrideRequest(false, false)))
                    .hasMessageContaining("--not-restored");
        }
        cluster.runCommand(1, "trust-disk", "--all", "--not-restored")
                .assertSuccess("confirmed the restart of 4096 ranges of keyspace test (0-4095)");
        assertThat(cluster.runCommand(1, "status").output()).doesNotContain("data loss");
        table.assertRows(1, ConsistencyLevel.QUORUM);
    }

    @Test
    void servesAfterRebootWithTimedProofs() throws Exception {
        startAndKillCluster(true);
        PathUtils.cleanDirectory(markerDirectory);
        cluster.startNodes(1, 2);

        table.assertRows(1, ConsistencyLevel.QUORUM);
    }

    @Test
    void servesAfterRebootBesideExcludedRack() throws Exception {
        startCluster(6, false);
        cluster.killNodes(3, 6);
        String addresses =
                "(" + cluster.getNode(3).getAddress() + "|" + cluster.getNode(6).getAddress() + "|, ){3}";
        TestCluster.awaitCondition("the rack is excluded, and its ranges are covered")
                .untilAsserted(() -> assertThat(cluster.runCommand(1, "status").output())
                        .containsPattern(addresses + ": excluded from QUORUM; its ranges would survive"));
        table.writeRows(50, 150, "second");

        cluster.killNodes(2);
        PathUtils.cleanDirectory(markerDirectory);
        cluster.startNodes(2);

        table.assertRows(2, ConsistencyLevel.QUORUM);
        TestCluster.awaitCondition("every coordinator counts the rebooted node")
                .ignoreExceptions()
                .untilAsserted(() -> table.writeRows(100, 200, "third"));
        table.assertRows(1, ConsistencyLevel.QUORUM);
    }

    /** Kills all three nodes. */
    private void startAndKillCluster(boolean trustsTimedProofs) throws Exception {
        startCluster(3, trustsTimedProofs);
        cluster.assertConvergence();
        cluster.killNodes(1, 2, 3);
    }

    private void startCluster(int nodeCount, boolean trustsTimedProofs) throws Exception {
        markerDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "tutti-test-");
        Map<String, String> settings = Map.of(
                "marker_directory", markerDirectory.toString(),
                "trust_timed_disk_proofs", Boolean.toString(trustsTimedProofs));
        cluster = TestCluster.start("disk-proof", nodeCount, settings, false);
        table = new KeyValueTable(cluster);
        table.writeRows(0, 100, "first");
    }
}
