package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import org.junit.jupiter.api.Test;

/** Follows the runbook for the permanent loss of two of three acceptors. */
class MetadataRecoveryTest {
    @Test
    void changesSchemaAndReplacesNodesAfterTheOverride() throws Exception {
        try (var cluster = TestCluster.start("recover-metadata", 3)) {
            var table = new KeyValueTable(cluster);
            table.writeRows(0, 1000, "first");
            cluster.assertConvergence();
            cluster.runCommand(1, "recover-metadata", "--accept-data-loss").assertFailure("needs no recovery");

            cluster.killNodes(2, 3);
            for (int number : new int[] {2, 3}) {
                cluster.eraseDisk(number);
                cluster.waitUntilDown(number);
            }
            assertThat(cluster.getStatus().warnings().getFirst()).contains("recover-metadata");
            cluster.runCql("ALTER TABLE test.pairs ADD note text").assertFailure();
            table.assertRows(1, ConsistencyLevel.ONE);

            cluster.runCommand(1, "recover-metadata").assertFailure("--accept-data-loss", "keyspace test (0-4095)");
            cluster.runCommand(1, "recover-metadata", "--accept-data-loss")
                    .assertSuccess("left waiting 4096 ranges", "Now replace the lost nodes");
            cluster.runCommand(1, "status").assertSuccess("`tutti recover-metadata --accept-data-loss`");
            cluster.runCommand(1, "remove-node", cluster.getNode(2).getAddress(), "--node-is-stopped")
                    .assertFailure("could lose acknowledged writes", "--replace");
            replaceTwoOfThreeNodes(cluster);

            cluster.runCql("ALTER TABLE test.pairs ADD note text").assertSuccess();
            cluster.assertConvergence();
            table.assertRows(2, ConsistencyLevel.QUORUM);
        }
    }

    @Test
    void recoversThroughNodeThatWaitsToRecordItsShardCount() throws Exception {
        try (var cluster = TestCluster.start("recover-waiting", 3)) {
            var table = new KeyValueTable(cluster);
            table.writeRows(0, 100, "first");
            cluster.assertConvergence();
            cluster.killNodes(1, 2, 3);

            cluster.getNode(1).launch("--set=shards=5");
            TestCluster.awaitCondition("the status of the waiting node")
                    .untilAsserted(() -> cluster.runCommand(1, "status")
                            .assertSuccess("waits for the metadata acceptors", "down (2 of 3 nodes)"));
            cluster.runCommand(1, "trust-disk", "--not-restored").assertSuccess("its data is not trusted yet");
            cluster.runCommand(1, "recover-metadata", "--accept-data-loss").assertSuccess();

            cluster.eraseDisk(2);
            cluster.eraseDisk(3);
            replaceTwoOfThreeNodes(cluster);
            table.assertRows(2, ConsistencyLevel.QUORUM);
        }
    }

    /** The second replacement gives up the writes that only the two lost disks had. */
    private static void replaceTwoOfThreeNodes(TestCluster cluster) throws Exception {
        cluster.getNode(2).launch("--replace", "--accept-data-loss");
        cluster.getNode(3).launch("--replace", "--accept-data-loss");
        TestCluster.awaitCondition("the record of the data loss")
                .untilAsserted(() -> cluster.runCommand(1, "status")
                        .assertSuccess("data loss was accepted", "4096 ranges of keyspace test (0-4095)"));
        TestCluster.awaitCondition("the end of the warning").untilAsserted(() -> {
            cluster.runCommand(1, "clear-data-loss").assertSuccess();
            assertThat(cluster.getStatus().warnings()).isEmpty();
        });
        cluster.waitUntilHealthy(3);
    }
}
