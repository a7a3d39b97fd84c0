package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeRemovalTest {
    private static final int SMALL_PARTITION_COUNT = 1_200;
    private static final int LARGE_ROW_KEY = -1;
    private static final int OVERSIZE_KEY = -2;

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
            cluster.runCommand(1, "remove-node", address4).assertFailure("--node-is-stopped");
            try (AdminClient client = cluster.getNode(1).createAdminClient()) {
                assertThatThrownBy(() -> client.call(
                                AdminEndpoint.REMOVE_NODE, new AdminEndpoint.RemovalRequest(address4, false, false)))
                        .hasMessageContaining("nodeIsStopped");
            }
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
            cluster.runCommand(
                            4,
                            "decommission",
                            address4,
                            address5,
                            cluster.getNode(3).getAddress())
                    .assertFailure("below replication factor");
            assertThat(cluster.getStatus().nodes())
                    .hasSize(5)
                    .allMatch(node -> node.membership().equals("NORMAL"));
            cluster.waitUntilHealthy(5);

            CommandResult.runTutti(List.of("decommission", address4, address5)).assertSuccess(address5 + " has left");

            cluster.waitForExit(4);
            cluster.waitForExit(5);
            table.assertRows(1, ConsistencyLevel.ALL);
        }
    }

    @Test
    void handsOverWritesOfRemovedNodeAndRefusesItsCertificate() throws Exception {
        try (var cluster = TestCluster.start("handover", 4, Map.of(), true)) {
            cluster.runCql("""
                    CREATE KEYSPACE test WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3};
                    CREATE TABLE test.lists (key int, row int, items map<int, blob>, PRIMARY KEY (key, row))""").assertSuccess();
            cluster.assertConvergence();
            cluster.killNodes(1, 2, 4);
            // Node 3 is alone in its rack, and so replicates every range.
            try (CqlSession session = cluster.connect(3)) {
                for (int key = 0; key < SMALL_PARTITION_COUNT; key++) {
                    addItem(session, key, 0, 10);
                }
                for (int item = 0; item < 5; item++) {
                    addItem(session, LARGE_ROW_KEY, item, 1 << 20);
                }
                for (int item = 0; item < 33; item++) {
                    addItem(session, OVERSIZE_KEY, item, 1 << 20);
                }
            }
            cluster.killNodes(3);
            cluster.startNodes(1, 2, 4);
            cluster.waitUntilDown(3);
            String address = cluster.getNode(3).getAddress();
            TestCluster.awaitCondition("the removal")
                    .untilAsserted(() -> cluster.runCommand(1, "remove-node", address, "--node-is-stopped")
                            .assertSuccess());

            cluster.getNode(3).launch();
            cluster.waitForExit(3);

            assertThat(cluster.readLog(3))
                    .contains("in " + (SMALL_PARTITION_COUNT + 2) + " partitions")
                    .doesNotContain("could NOT hand over");
            try (CqlSession session = cluster.connect(1)) {
                assertThat(session.execute("SELECT key FROM test.lists").all()).hasSize(SMALL_PARTITION_COUNT + 2);
                assertThat(session.execute("SELECT items FROM test.lists WHERE key = " + OVERSIZE_KEY)
                                .one()
                                .getMap(0, Integer.class, ByteBuffer.class))
                        .hasSize(33);
                assertThat(session.execute("SELECT items FROM test.lists WHERE key = " + LARGE_ROW_KEY)
                                .one()
                                .getMap(0, Integer.class, ByteBuffer.class))
                        .hasSize(5);
            }
            cluster.assertConvergence();

            cluster.eraseDisk(3);
            cluster.getNode(3).launch();
            cluster.waitForExit(3);
            assertThat(cluster.readLog(3)).contains("belongs to a node that has left the cluster", "tutti init");

            cluster.getLocal().getCredentials().generate(List.of(address));
            cluster.startNodes(3);
            cluster.waitUntilHealthy(4);

            cluster.killNodes(3);
            cluster.eraseDisk(3);
            cluster.getNode(3).launch("--replace");
            cluster.startNodes(3);
            cluster.waitUntilHealthy(4);
        }
    }

    private static void addItem(CqlSession session, int key, int item, int valueBytes) {
        session.execute(SimpleStatement.newInstance(
                        "UPDATE test.lists SET items[?] = ? WHERE key = ? AND row = 0",
                        item,
                        ByteBuffer.allocate(valueBytes),
                        key)
                .setConsistencyLevel(ConsistencyLevel.ONE));
    }
}
