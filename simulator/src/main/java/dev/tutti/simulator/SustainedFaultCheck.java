package dev.tutti.simulator;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.snapshot.SnapshotBatches.RetentionRequest;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.simulator.statement.StatementSequences;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds one fault in a settled cluster for a minute, while snapshots retain batches and the schema changes. After a delay
 * for its detection, every kind of statement must succeed at its first attempt, at each coordinator that reaches a quorum.
 */
final class SustainedFaultCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(SustainedFaultCheck.class);
    private static final String KEYSPACE = "sustained";
    private static final int REPLICATION_FACTOR = 3;

    /** With lower limits, nodes rightly refuse some of the concurrent statements as overloaded. */
    private static final int MIN_IN_FLIGHT_LIMIT = 100;

    private static final int MIN_BUFFER_BYTES = 64 << 10;

    private static final Duration FAULT_DURATION = Duration.ofMinutes(1);
    private static final Duration DETECTION_DELAY = Duration.ofSeconds(10);
    private static final Duration STATEMENT_PERIOD = Duration.ofSeconds(2);

    private enum Fault {
        HUNG_DISK,
        BROKEN_LINK,
        ONE_WAY_LINK,
        PAUSE,
        /** Needs a fourth node. */
        PAUSE_AND_BROKEN_LINK
    }

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final StatementSequences sequences;
    private final Map<SimulatedNode, CqlClient> clients = new LinkedHashMap<>();
    private final Map<SimulatedNode, CompletableFuture<?>> pendingSequences = new LinkedHashMap<>();

    SustainedFaultCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulation = cluster.getSimulation();
        random = simulation.createRandom();
        sequences = new StatementSequences(simulation, KEYSPACE);
    }

    /** Does not end the fault, so it must be the last step of a run. */
    void run() {
        var nodes = new ArrayList<>(cluster.getNodes());
        if (nodes.size() < REPLICATION_FACTOR || !hasCapacity()) {
            return;
        }
        Collections.shuffle(nodes, random);
        cluster.apply(
                new SchemaChange.CreateKeyspace(KEYSPACE, SimulatedCluster.createReplication(REPLICATION_FACTOR)));
        var frontEnds = new FrontEnds(cluster);
        nodes.forEach(node -> clients.put(
                node, frontEnds.connect(node, random.nextInt(node.getShardCount()), FrontEnds.ADMINISTRATOR)));
        simulation.await(sequences.createTables(getClient(nodes.getFirst())));
        cluster.waitUntilSettled(cluster.getTrueWallMicros());

        Fault fault =
                Fault.values()[random.nextInt(Fault.values().length - (nodes.size() > REPLICATION_FACTOR ? 0 : 1))];
        LOGGER.info("holding {} at the first of {}", fault, nodes);
        injectFault(fault, nodes);
        boolean canAllMembersStore = fault == Fault.BROKEN_LINK || fault == Fault.ONE_WAY_LINK;
        int firstCoordinatorIndex = switch (fault) {
            case HUNG_DISK, BROKEN_LINK, ONE_WAY_LINK -> 0;
            case PAUSE -> 1;
            // The ends of the link reach no quorum themselves, and need a relay that their first request may have to
            // find.
            case PAUSE_AND_BROKEN_LINK -> 3;
        };
        // A node whose disk hangs takes no snapshot. TRUNCATE and DROP need a durable answer from every member.
        runStatements(nodes.subList(firstCoordinatorIndex, nodes.size()), nodes.getLast(), canAllMembersStore);

        if (!sequences.getFailures().isEmpty()) {
            throw new AssertionError("a statement failed beside " + fault + ": " + sequences.getFailures());
        }
    }

    private boolean hasCapacity() {
        NodeSettings settings = cluster.getLayout().settings();
        var storage = settings.storageByRangeCount().apply(settings.cluster().rangeCount());
        return settings.request().maxInFlightCount() >= MIN_IN_FLIGHT_LIMIT
                && Math.min(storage.memtableBytes(), storage.maxBacklogBytes()) >= MIN_BUFFER_BYTES;
    }

    private void injectFault(Fault fault, List<SimulatedNode> nodes) {
        List<String> addresses = nodes.stream().map(SimulatedNode::getAddress).toList();
        switch (fault) {
            case HUNG_DISK -> nodes.getFirst().getProcess().stallDisk(2 * FAULT_DURATION.toNanos());
            case BROKEN_LINK -> simulation.getNetwork().partition(addresses.subList(0, 1), addresses.subList(1, 2));
            case ONE_WAY_LINK -> simulation.getNetwork().block(addresses.get(0), addresses.get(1));
            case PAUSE -> nodes.getFirst().getProcess().pause();
            case PAUSE_AND_BROKEN_LINK -> {
                nodes.getFirst().getProcess().pause();
                simulation.getNetwork().partition(addresses.subList(1, 2), addresses.subList(2, 3));
            }
        }
    }

    private void runStatements(List<SimulatedNode> coordinators, SimulatedNode saver, boolean removes) {
        long endNanos = simulation.getNowNanos() + FAULT_DURATION.toNanos();
        coordinators.forEach(node -> pendingSequences.put(node, sequences.sendUncheckedIncrement(getClient(node))));
        simulation.runFor(DETECTION_DELAY);
        CompletableFuture<?> schemaChanges = CompletableFuture.completedFuture(null);
        CompletableFuture<?> snapshotStep = CompletableFuture.completedFuture(null);
        for (int stepIndex = 0; simulation.getNowNanos() < endNanos; ) {
            if (snapshotStep.isDone() && random.nextInt(3) == 0) {
                snapshotStep.join();
                snapshotStep = startSnapshotStep(saver, stepIndex++);
            }
            SimulatedNode proposer = coordinators.get(random.nextInt(coordinators.size()));
            for (SimulatedNode node : coordinators) {
                if (!pendingSequences.getOrDefault(node, schemaChanges).isDone()) {
                    continue;
                }
                if (node.equals(proposer) && schemaChanges.isDone() && random.nextInt(3) == 0) {
                    schemaChanges = sequences.runSchemaStatements(getClient(node), removes);
                    pendingSequences.put(node, schemaChanges);
                } else {
                    pendingSequences.put(node, sequences.runDataStatements(getClient(node)));
                }
            }
            simulation.runFor(STATEMENT_PERIOD);
        }
        simulation.await(snapshotStep);
        simulation.runUntil(() -> pendingSequences.values().stream().allMatch(CompletableFuture::isDone));
    }

    /** The steps decide the epochs with which a snapshot begins and ends. */
    private static CompletableFuture<?> startSnapshotStep(SimulatedNode saver, int stepIndex) {
        var retention = new RetentionRequest(String.valueOf(stepIndex / 2));
        return stepIndex % 2 == 0
                ? saver.call(node -> node.getSnapshotBatches().retainBatches(retention))
                : saver.call(node -> node.getSnapshotBatches().releaseBatches(retention));
    }

    private CqlClient getClient(SimulatedNode node) {
        return Objects.requireNonNull(clients.get(node));
    }
}
