package dev.tutti.simulator;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.History;
import dev.tutti.simulator.workload.RandomWorkload;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs one large cluster with production timing through the events of a fleet's life, and prints what each takes in
 * virtual time. Processing is free in virtual time, so the figures bound protocol rounds and traffic, not CPU time.
 */
@Command(
        name = "scale",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Forms a large cluster in three racks, fails a node and a rack, and adds 10%% under load.")
public final class ScaleRun implements Runnable {
    private static final Duration IDLE_PERIOD = Duration.ofSeconds(30);
    private static final Duration BURST_INTERVAL = Duration.ofMillis(20);
    private static final int KEY_COUNT = 2_000;

    @Option(names = "--nodes", description = "The number of nodes that start together.")
    private int nodeCount = 1_000;

    @Option(names = "--seed", description = "The seed of the run.")
    private long seed;

    @Option(names = "--outage-seconds", description = "How long one rack is without power.")
    private int outageSeconds = 120;

    @Override
    public void run() {
        var simulation = new Simulation(seed);
        var cluster = new SimulatedCluster(simulation, Layouts.createFleetLayout(nodeCount), new History(simulation));
        measure(cluster, "form from empty and create the schema", cluster::form);
        measure(cluster, "adopt a schema change on every node", () -> spreadSchemaChange(cluster));
        cluster.waitUntilSettled(cluster.getTrueWallMicros());
        measure(cluster, "idle", () -> simulation.runFor(IDLE_PERIOD));

        var workload = new RandomWorkload(cluster, KEY_COUNT, BURST_INTERVAL);
        workload.start();
        SimulatedNode deadNode = cluster.getNodes().getLast();
        measure(cluster, "declare a dead node down on every node", () -> detectFailure(cluster, deadNode));
        restartAndConverge(cluster, "converge after the node's return", List.of(deadNode));

        List<SimulatedNode> rack = cluster.listNodes(node -> node.getRack().equals(deadNode.getRack()));
        rack.forEach(node -> node.getMachine().losePower());
        measure(cluster, "run without one rack", () -> simulation.runFor(Duration.ofSeconds(outageSeconds)));
        restartAndConverge(cluster, "converge after the rack's return", rack);

        ClusterMetadata before = cluster.getLatestMetadata();
        measure(cluster, "add 10% more nodes at once", () -> addNodes(cluster));
        printPlacement(before, cluster.getLatestMetadata());

        workload.stop();
        var recovery = new RecoveryCheck(cluster, workload);
        recovery.requireConvergence();
        recovery.readAllPartitions();
        cluster.getHistory().check();
        System.out.println("copies are identical and every promise held: "
                + cluster.getHistory().countOperations());
    }

    private static void spreadSchemaChange(SimulatedCluster cluster) {
        var _ = cluster.propose(cluster.createTableChange("positions"));
        waitForAllNodes(cluster, node -> node.getMetadata().getTable(SimulatedCluster.KEYSPACE, "positions") != null);
    }

    private static void detectFailure(SimulatedCluster cluster, SimulatedNode deadNode) {
        int nodeId = deadNode.getNodeId();
        deadNode.getMachine().losePower();
        waitForAllNodes(
                cluster, node -> !node.getDataNode().getCluster().getLiveness().isAlive(nodeId));
    }

    private static void restartAndConverge(SimulatedCluster cluster, String description, List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::start);
        measure(cluster, description, () -> cluster.waitUntilSettled(cluster.getTrueWallMicros()));
    }

    private void addNodes(SimulatedCluster cluster) {
        List<SimulatedNode> newNodes = IntStream.range(nodeCount, nodeCount + nodeCount / 10)
                .mapToObj(index ->
                        cluster.addNode("rack" + index % cluster.getLayout().rackCount()))
                .toList();
        newNodes.forEach(SimulatedNode::start);
        cluster.waitUntilSettled(Long.MIN_VALUE);
    }

    private static void waitForAllNodes(SimulatedCluster cluster, Predicate<SimulatedNode> condition) {
        cluster.waitUntilNone(() -> {
            List<SimulatedNode> remaining = cluster.listNodes(node -> node.isServing() && !condition.test(node));
            return remaining.isEmpty() ? Optional.empty() : Optional.of("nodes lag: " + remaining);
        });
    }

    private static void printPlacement(ClusterMetadata before, ClusterMetadata after) {
        int keyspaceId = after.getKeyspaces().getFirst().id();
        var copyCounts = new int[after.getCheckpoint().topology().nextNodeId()];
        int movedCount = 0;
        for (int range = 0; range < after.getRangeCount(); range++) {
            ReplicaSet oldReplicas = before.getReplicaSet(keyspaceId, range);
            for (int nodeId : after.getReplicaSet(keyspaceId, range).current()) {
                copyCounts[nodeId]++;
                movedCount += oldReplicas.isCurrent(nodeId) ? 0 : 1;
            }
        }
        var ownership = after.getNodes().stream()
                .mapToInt(node -> copyCounts[node.id()])
                .summaryStatistics();
        double minMovedCount = ownership.getAverage()
                * (after.getNodes().size() - before.getNodes().size());
        System.out.printf(
                "moved %d range copies, an even share being %.0f; a node holds %d to %d, %.2f on average%n",
                movedCount, minMovedCount, ownership.getMin(), ownership.getMax(), ownership.getAverage());
    }

    private static void measure(SimulatedCluster cluster, String description, Runnable phase) {
        Simulation simulation = cluster.getSimulation();
        SimulatedNetwork network = simulation.getNetwork();
        long startNanos = simulation.getNowNanos();
        long startMessageCount = network.getSentMessageCount();
        long startByteCount = network.getSentByteCount();
        long startErrorCount = cluster.getHistory().getQuorumErrorCount();
        phase.run();
        double seconds = (simulation.getNowNanos() - startNanos) / 1e9;
        double nodeSeconds = seconds * cluster.getNodes().size();
        System.out.printf(
                "%-42s %6.1f s, per node %6.1f messages/s and %6.2f kB/s, %d QUORUM errors, epoch %d%n",
                description,
                seconds,
                (network.getSentMessageCount() - startMessageCount) / nodeSeconds,
                (network.getSentByteCount() - startByteCount) / nodeSeconds / 1e3,
                cluster.getHistory().getQuorumErrorCount() - startErrorCount,
                cluster.getLatestMetadata().getEpoch());
    }
}
