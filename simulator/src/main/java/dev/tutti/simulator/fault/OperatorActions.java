package dev.tutti.simulator.fault;

import static dev.tutti.simulator.cluster.SimulatedCluster.KEYSPACE;
import static dev.tutti.simulator.cluster.SimulatedCluster.TABLES;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.replication.DataNode;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.History;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ring changes, schema changes and maintenance commands. Each is tried once; a refusal is a valid outcome. */
final class OperatorActions {
    static final int MAX_NODE_COUNT = 7;
    static final int MAX_REPLICATION_FACTOR = 5;

    private static final Logger LOGGER = LoggerFactory.getLogger(OperatorActions.class);
    private static final int MAX_GRACE_SECONDS = 8;

    private final SimulatedCluster cluster;
    private final History history;
    private final RandomGenerator random;
    private final int minNodeCount;
    private final int minReplicationFactor;
    private @Nullable SimulatedNode protectedNode;

    OperatorActions(SimulatedCluster cluster, int minNodeCount, int minReplicationFactor) {
        this.cluster = cluster;
        history = cluster.getHistory();
        this.minNodeCount = minNodeCount;
        this.minReplicationFactor = minReplicationFactor;
        random = cluster.getSimulation().createRandom();
    }

    /** Excludes from decommissions the node whose disk is being destroyed, since its replacement must stay. */
    void setProtectedNode(@Nullable SimulatedNode protectedNode) {
        this.protectedNode = protectedNode;
    }

    /** Returns whether enough members remain if one more leaves and every earlier request to leave succeeds. */
    boolean canShrink() {
        return cluster.listNodes(OperatorActions::isStayingMember).size() > minNodeCount;
    }

    private static boolean isStayingMember(SimulatedNode node) {
        return !node.isLeaving() && node.findMember() != null;
    }

    void joinNodes() {
        for (int count = random.nextInt(1, 3); count > 0 && cluster.getNodes().size() < MAX_NODE_COUNT; count--) {
            cluster.addNode("rack" + random.nextInt(cluster.getLayout().rackCount()))
                    .start();
        }
    }

    /** Joiners and replacements are empty, and must not found a second cluster. */
    void repeatFounding() {
        cluster.getNodes().forEach(SimulatedNode::requestFounding);
    }

    void decommissionNode() {
        cluster.drawNode(node -> canShrink() && isStayingMember(node) && !node.equals(protectedNode))
                .ifPresent(node -> {
                    node.markLeaving();
                    NodeInfo member = cluster.getLatestMetadata().requireNode(node.getNodeId());
                    propose(
                            member.state() == NodeState.JOINING && random.nextBoolean()
                                    ? new RingChange.CancelMove(member.id())
                                    : new RingChange.Decommission(member.id()));
                });
    }

    void cancelDecommission() {
        cluster.drawNode(node -> node.isLeaving() && node.findMember() != null)
                .ifPresent(node -> propose(new RingChange.CancelMove(node.getNodeId())));
    }

    void changeReplicationFactor() {
        int factor = random.nextInt(minReplicationFactor, MAX_REPLICATION_FACTOR + 1);
        propose(new SchemaChange.AlterKeyspace(KEYSPACE, SimulatedCluster.createReplication(factor)));
    }

    void changeGracePeriod() {
        propose(new SchemaChange.AlterTableOptions(
                KEYSPACE, drawTable(), random.nextInt(MAX_GRACE_SECONDS), null, null));
    }

    void dropColumn() {
        propose(new SchemaChange.DropColumns(KEYSPACE, drawTable(), List.of("second"), true));
    }

    void createOrDropKeyspace() {
        String keyspace = "other";
        propose(
                cluster.getLatestMetadata().getKeyspace(keyspace) == null
                        ? new SchemaChange.CreateKeyspace(keyspace, SimulatedCluster.createReplication(3))
                        : new SchemaChange.DropKeyspace(keyspace));
    }

    void truncateTable() {
        TableMetadata table = cluster.getTable(drawTable());
        runCommand("truncating " + table.name(), dataNode -> {
            ClusterService service = dataNode.getCluster();
            return service.propose(new SchemaChange.TruncateTable(KEYSPACE, table.name()))
                    .thenCompose(metadata -> service.getSchemaChanges()
                            .waitUntilQuorumsApplyEpoch(cluster.getKeyspace().listReplicaGroups(), metadata.getEpoch()))
                    .thenRun(() -> history.recordTruncationEnd(table.id()));
        });
    }

    void flushNode() {
        runCommand("flushing", DataNode::flush);
    }

    void repairNode() {
        runCommand("repairing", dataNode -> dataNode.repair(false));
    }

    void auditNode(SimulatedNode node) {
        runCommand(node, "auditing", dataNode -> dataNode.repair(true));
    }

    void compactNode(SimulatedNode node) {
        runCommand(node, "compacting", DataNode::compact);
    }

    private String drawTable() {
        return TABLES.get(random.nextInt(TABLES.size()));
    }

    private void propose(MetadataChange change) {
        logOutcome(change.toString(), cluster.propose(change));
    }

    private void runCommand(String description, Function<DataNode, CompletableFuture<?>> command) {
        cluster.drawNode(SimulatedNode::isServing).ifPresent(node -> runCommand(node, description, command));
    }

    private static void runCommand(
            SimulatedNode node, String description, Function<DataNode, CompletableFuture<?>> command) {
        LOGGER.info("{} at {}", description, node);
        logOutcome(description, node.call(command));
    }

    private static void logOutcome(String description, CompletableFuture<?> outcome) {
        var _ = outcome.whenComplete(
                (_, failure) -> LOGGER.info("{}: {}", description, failure == null ? "done" : failure.getMessage()));
    }
}
