package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import org.junit.jupiter.api.Test;

class NodeRemovalTest {
    @Test
    void replacesAtNewAddressAndRemovesNodes() throws Exception {
        try (var cluster = TestCluster.start("remove", 5)) {
            var table = new KeyValueTable(cluster);
            table.writeRows(0, 1000, "first");
            String address4 = cluster.getNode(4).getAddress();
            cluster.runCommand(1, "remove-node", address4, "--node-is-stopped").assertFailure("decommission");

            cluster.killNodes(4);
            cluster.waitUntilDown(4);
            table.deleteRows(0, 100);
            cluster.runCommand(1, "remove-node", address4, "--node-is-stopped").assertSuccess("has left");
            cluster.getNode(4).launch();
            cluster.waitForExit(4);
            assertThat(cluster.readLog(4)).contains("removed");

            cluster.killNodes(3);
            cluster.waitUntilDown(3);
            cluster.extendLayout(6);
            cluster.getNode(6).launch("--replace-address=" + cluster.getNode(3).getAddress(), "--node-is-stopped");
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

    @Test
    void decommissionsSeveralNodesInOneCommand() throws Exception {
        try (var cluster = TestCluster.start("shrink", 5)) {
            var table = new KeyValueTable(cluster);
            table.writeRows(0, 1000, "first");
            String address4 = cluster.getNode(4).getAddress();
            String address5 = cluster.getNode(5).getAddress();
            cluster.runCommand(4, "decommission", address4, address5, address5 + "0")
                    .assertFailure("no member");
            cluster.waitUntilHealthy(5);

            cluster.runCommand(4, "decommission", address4, address5).assertSuccess(address5 + " has left");

            cluster.waitForExit(4);
            cluster.waitForExit(5);
            table.assertRows(1, ConsistencyLevel.ALL);
        }
    }
}
