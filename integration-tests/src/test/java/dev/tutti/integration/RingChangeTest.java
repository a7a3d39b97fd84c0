package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import dev.tutti.cli.admin.Statuses;
import dev.tutti.server.api.ClusterStatus;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RingChangeTest {
    private static final int[] ADDED_NODES = IntStream.rangeClosed(7, 12).toArray();

    @Test
    void growsReplacesAndShrinksUnderLoadWithKillsDuringMoves() throws Exception {
        try (var cluster = TestCluster.start("resize", 6);
                CqlSession observer = cluster.connectWithDefaults()) {
            cluster.extendLayout(12);
            new CheckedLoad(cluster)
                    .addStep("join", () -> {
                        for (int number : ADDED_NODES) {
                            cluster.getNode(number).launch();
                        }
                        cluster.waitForStatus("node 8 has ranges", status -> hasRanges(status, cluster, 8));
                    })
                    // Nodes 2 and 8, a source and a receiver, share a rack.
                    .addKillStep("kill-joining", () -> cluster.killNodes(2, 8))
                    .addStep("grow", () -> {
                        cluster.getLocal().start();
                        assertSettled(cluster, observer, 12);
                    })
                    .addKillStep("kill-5", () -> cluster.killNodes(5))
                    .addStep("replace", () -> {
                        cluster.eraseDisk(5);
                        cluster.waitUntilDown(5);
                        cluster.getNode(5).launch("--replace");
                        cluster.startNodes(5);
                        assertSettled(cluster, observer, 12);
                    })
                    .addStep("decommission", () -> {
                        for (int number : ADDED_NODES) {
                            cluster.runCommand(number, "decommission", "--no-wait")
                                    .assertSuccess();
                        }
                    })
                    .addKillStep("kill-receiver", () -> cluster.killNodes(3))
                    .addStep("shrink", () -> {
                        cluster.startNodes(3);
                        IntStream.of(ADDED_NODES).forEach(cluster::waitForExit);
                        assertSettled(cluster, observer, 6);
                    })
                    .runAndAssert();
        }
    }

    @Test
    void replacesAtNewAddressAndRemovesNodes() throws Exception {
        try (var cluster = TestCluster.start("remove", 5)) {
            var table = new KeyValueTable(cluster);
            table.writeRows(0, 1000, "first");
            String address4 = cluster.getNode(4).getAddress();
            cluster.runCommand(1, "remove-node", address4).assertFailure("decommission");

            cluster.killNodes(4);
            cluster.waitUntilDown(4);
            table.deleteRows(0, 100);
            cluster.runCommand(1, "remove-node", address4).assertSuccess("has left");
            cluster.getNode(4).launch();
            cluster.waitForExit(4);
            assertThat(cluster.readLog(4)).contains("removed");

            cluster.killNodes(3);
            cluster.waitUntilDown(3);
            cluster.extendLayout(6);
            cluster.getNode(6).launch("--replace-address=" + cluster.getNode(3).getAddress());
            cluster.startNodes(6);
            cluster.waitUntilHealthy(4);

            // Node 2 is the only other node of node 5's rack, so the move cannot complete while it is paused.
            cluster.signalNode(2, "STOP");
            cluster.runCommand(5, "decommission", "--no-wait").assertSuccess();
            cluster.runCommand(1, "cancel-move", cluster.getNode(5).getAddress())
                    .assertSuccess();
            cluster.signalNode(2, "CONT");
            cluster.waitUntilHealthy(4);

            cluster.runCommand(5, "decommission").assertSuccess("has left");
            cluster.waitForExit(5);
            cluster.runCommand(2, "decommission").assertFailure();
            cluster.assertConvergence();
            cluster.killNodes(1, 2);
            table.assertRows(6, ConsistencyLevel.ONE);
        }
    }

    private static boolean hasRanges(ClusterStatus status, TestCluster cluster, int number) {
        return Statuses.findNode(status, cluster.getNode(number).getAddress())
                .filter(node -> !node.membership().equals("ADMITTED"))
                .isPresent();
    }

    private static void assertSettled(TestCluster cluster, CqlSession observer, int nodeCount) {
        cluster.waitUntilHealthy(nodeCount);
        DriverPlacement.assertMatchesPlacement(cluster, observer, "zolt");
    }
}
