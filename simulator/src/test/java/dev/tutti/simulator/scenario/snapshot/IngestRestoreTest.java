package dev.tutti.simulator.scenario.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.snapshot.SnapshotProtocol.ImportProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreTarget;
import dev.tutti.simulator.cluster.ReplicaInspector;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.RandomWorkload;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The replicas restore a snapshot from a bucket by ingesting batches of it. */
class IngestRestoreTest {
    private static final int KEY_COUNT = 60;
    private static final int ROW_COUNT = 6;

    private Scenario scenario;
    private RestoreTarget target;
    private final Deque<PartImportRequest> remaining = new ArrayDeque<>();

    private void prepareRestore(long seed) {
        scenario = new Scenario(seed, 3, 3);
        for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
            int value = keyIndex + 1;
            scenario.writeToAll(
                    scenario.createKey(keyIndex),
                    IntStream.range(0, ROW_COUNT)
                            .mapToObj(row -> scenario.createValue(row, value))
                            .toArray(Atom[]::new));
        }
        var driver = new SnapshotDriver(scenario, scenario.getNode(0));
        List<Part> parts = driver.uploadParts(scenario.simulation.await(driver.startCapture()))
                .parts();
        target = driver.beginRestore().targets().getFirst();
        parts.forEach(part -> remaining.add(new PartImportRequest(
                target, "", part.name(), part.ranges().getFirst().rangeBits(), null, SnapshotDriver.BUCKET, true)));
    }

    @Test
    void healthyReplicasIngestAllRowsWithoutWritesOrRepair() {
        prepareRestore(1);
        scenario.converge();
        long initialCount = countRepairedRows();
        scenario.simulation.getNetwork().setDropFilter(message -> message.type() == MessageType.WRITE_REQUEST);

        long rowCount = 0;
        int stepCount = 0;
        for (; !remaining.isEmpty(); stepCount++) {
            rowCount += recordStep(scenario.simulation.await(startStep(scenario.getNode(stepCount % 3))));
        }

        assertThat(rowCount).isEqualTo(KEY_COUNT * ROW_COUNT);
        assertAllReplicasConverge();
        assertThat(countRepairedRows()).isEqualTo(initialCount);
    }

    @Test
    void replicaThatMissedTheBatchesIsRepaired() {
        prepareRestore(1);
        String address = scenario.getNode(2).getAddress();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("restore.ingest")
                        && message.target().address().equals(address));

        finishRestore();

        assertAllReplicasConverge();
    }

    @Test
    void batchOfOneReplicaIsNotAcknowledged() {
        prepareRestore(1);
        scenario.isolateNode(scenario.getNode(0));

        CompletableFuture<ImportProgress> step = startStep(scenario.getNode(0));
        scenario.simulation.runUntil(step::isDone);

        assertThat(step).isCompletedExceptionally();
    }

    @Test
    void replicasRefuseBatchThatWasStagedBeforeTheirSetChanged() {
        prepareRestore(1);
        // Two replicas keep this range, and would be a quorum of the former three.
        remaining.push(new PartImportRequest(
                target, "", remaining.pop().partName(), new byte[] {1}, null, SnapshotDriver.BUCKET, true));
        scenario.simulation.getNetwork().setDropFilter(message -> message.type() == MessageType.WRITE_REQUEST);
        CompletableFuture<ImportProgress> step = startStep(scenario.getNode(0));
        scenario.simulation.runFor(Duration.ofMillis(200));

        scenario.cluster.apply(new SchemaChange.AlterKeyspace(
                SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(2), false));
        scenario.simulation.runUntil(step::isDone);

        assertThat(step).isCompletedExceptionally();
    }

    @Test
    void stalledCommitHoldsBackTheClosedTimestamp() {
        prepareRestore(1);
        SimulatedNode node = scenario.getNode(0);
        var convergence = node.getDataNode().getShard(0).convergence();
        long hlcTime = scenario.getTimestamp();
        var commit = new CompletableFuture<Void>();
        node.getProcess().getLoop(0).execute(() -> {
            var _ = convergence.keepOpenUntil(hlcTime, commit);
        });

        scenario.simulation.runFor(Duration.ofSeconds(5));
        assertThat(convergence.getClosedTimestamp()).isLessThan(hlcTime);
        node.getProcess().getLoop(0).execute(() -> commit.complete(null));

        scenario.converge();
        assertThat(convergence.getClosedTimestamp()).isGreaterThan(hlcTime);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("ingest.seedCount", 12));
    }

    /** One fault strikes at a random moment of each step. The replicas' claims are checked all the while. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoreIsCompleteDespiteFaults(int seed) {
        prepareRestore(seed);
        var random = new SplittableRandom(seed);
        while (!remaining.isEmpty()) {
            List<SimulatedNode> nodes = scenario.cluster.listNodes(node -> node.isServing() && !node.isLeaving());
            SimulatedNode coordinator = nodes.get(random.nextInt(nodes.size()));
            SimulatedNode victim = nodes.get(random.nextInt(nodes.size()));
            SimulatedDisk.Image image = victim.getMachine().getDisk().createImage();
            CompletableFuture<ImportProgress> step = startStep(coordinator);
            int fault = random.nextInt(8);
            if (random.nextBoolean()) {
                victim.getMachine()
                        .getDisk()
                        .interruptAfter(
                                1 + random.nextInt(80),
                                () -> victim.getProcess().stallDisk(TimeUnit.SECONDS.toNanos(1)));
            }
            runAndCheck(Duration.ofMillis(random.nextInt(2500)));
            victim.getMachine().getDisk().clearFaults();
            injectFault(fault, victim, image);
            runAndCheck(Duration.ofMillis(500));
            scenario.simulation.getNetwork().heal();
            scenario.converge();
            if (step.state() == CompletableFuture.State.SUCCESS) {
                recordStep(step.join());
            }
        }
        assertAllReplicasConverge();
    }

    private void injectFault(int fault, SimulatedNode victim, SimulatedDisk.Image image) {
        switch (fault) {
            case 0 -> scenario.restart(victim);
            case 1 -> {
                victim.getMachine().losePower();
                victim.getMachine().getDisk().restore(image);
                victim.start();
                scenario.simulation.runUntil(victim::isServing);
            }
            case 2 -> scenario.isolateNode(victim);
            case 3 -> {
                victim.getProcess().pause();
                scenario.simulation.runFor(Duration.ofSeconds(2));
                victim.getProcess().resume();
            }
            case 4 -> {
                if (scenario.cluster.getNodes().size() < 5) {
                    scenario.cluster.addNode(victim.getRack()).start();
                }
            }
            case 5 -> {
                List<SimulatedNode> nodes = scenario.cluster.getNodes();
                nodes.forEach(node -> node.getMachine().losePower());
                nodes.forEach(SimulatedNode::start);
                scenario.simulation.runUntil(() -> nodes.stream().allMatch(SimulatedNode::isServing));
            }
            default -> {}
        }
    }

    private void runAndCheck(Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis += 100) {
            scenario.simulation.runFor(Duration.ofMillis(Math.min(100, duration.toMillis() - millis)));
            ReplicaInspector inspector = inspectRestoredTable();
            inspector.requireSoundWatermarks();
            inspector.requireSoundBounds();
            inspector.requireSoundSummaries();
        }
    }

    private CompletableFuture<ImportProgress> startStep(SimulatedNode coordinator) {
        PartImportRequest request = remaining.getFirst();
        return coordinator.call(node -> node.getRestores().importPart(request));
    }

    /** Queues what remains of the first request, as the command does. Returns the number of rows. */
    private long recordStep(ImportProgress progress) {
        remaining.pop().listRemainders(progress).forEach(remaining::push);
        return progress.rowCount();
    }

    private void finishRestore() {
        while (!remaining.isEmpty()) {
            recordStep(scenario.simulation.await(startStep(scenario.getNode(0))));
        }
    }

    private ReplicaInspector inspectRestoredTable() {
        try {
            return new ReplicaInspector(scenario.cluster, List.of(SnapshotDriver.FIRST_RESTORED_TABLE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long countRepairedRows() {
        return scenario.cluster.getNodes().stream()
                .mapToLong(node -> node.getDataNode()
                        .getShard(0)
                        .convergence()
                        .getStatus()
                        .counters()
                        .receivedRowCount())
                .sum();
    }

    private void assertAllReplicasConverge() {
        scenario.converge();
        ReplicaInspector inspector = inspectRestoredTable();
        inspector.requireIdenticalReplicas();
        var metadata = scenario.cluster.getLatestMetadata();
        for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
            PartitionKey key = RandomWorkload.createKey(target.tableId(), keyIndex);
            int range = Tokens.getRange(key.token(), metadata.getRangeCount());
            for (int nodeId :
                    scenario.cluster.getKeyspace().replicaSets().get(range).current()) {
                assertThat(inspector.getLiveAtoms(key, nodeId).stream().map(Atom::value))
                        .as("keyIndex=%d at nodeId=%d", keyIndex, nodeId)
                        .containsExactlyElementsOf(Collections.nCopies(ROW_COUNT, keyIndex + 1));
            }
        }
    }
}
