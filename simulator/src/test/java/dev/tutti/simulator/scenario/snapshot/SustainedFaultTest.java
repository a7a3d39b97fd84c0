package dev.tutti.simulator.scenario.snapshot;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.snapshot.SnapshotBatches.ExportRequest;
import dev.tutti.replication.snapshot.SnapshotBatches.RetentionRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.StatementSequences;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Holds one fault for a minute, during which snapshots run and the schema changes. From {@link #DETECTION_DELAY} after its
 * start, every kind of statement must succeed at its first attempt, and return the right values.
 */
class SustainedFaultTest {
    private static final Duration FAULT_DURATION = Duration.ofMinutes(1);
    private static final Duration DETECTION_DELAY = Duration.ofSeconds(5);
    private static final Duration FIRST_EPOCH_DELAY = Duration.ofSeconds(15);
    private static final Duration STATEMENT_PERIOD = Duration.ofSeconds(4);
    private static final Duration SLOW_SYNC_DURATION = Duration.ofMillis(3_500);
    private static final int KEYS_PER_COORDINATOR = 4;

    private final Map<SimulatedNode, CqlClient> clients = new LinkedHashMap<>();
    private Scenario scenario;
    private SimulatedNode faulty;
    private SimulatedNode saver;
    private SnapshotDriver driver;
    private StatementSequences statements;

    private void createCluster(int nodeCount, int faultyIndex) {
        scenario = new Scenario(
                1, Layouts.createFixedLayout(nodeCount, 3, 3_600, ClusterSettings.DEFAULT.probeInterval()));
        scenario.resumeHints();
        faulty = scenario.getNode(faultyIndex);
        saver = scenario.getNode((faultyIndex + 1) % nodeCount);
        for (int index = 0; index < nodeCount; index++) {
            clients.put(scenario.getNode(index), scenario.connectClient(index));
        }
        statements = new StatementSequences(scenario.simulation, SimulatedCluster.KEYSPACE);
        scenario.simulation.await(statements.createTables(clients.get(saver)));
        scenario.converge();
        driver = new SnapshotDriver(scenario, saver);
    }

    private void changeSchema(String statement) {
        scenario.executeStatement(clients.get(saver), statement);
    }

    private void stallDisk() {
        faulty.getProcess().stallDisk(Duration.ofHours(1).toNanos());
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "6, 4"})
    void servesAllCoordinatorsWhileDiskHangsAndSnapshotsRun(int nodeCount, int faultyIndex) {
        createCluster(nodeCount, faultyIndex);
        stallDisk();

        requireAvailability(List.copyOf(clients.keySet()), false);
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "6, 0"})
    void servesAllCoordinatorsWhileDiskHangsAndSchemaChanges(int nodeCount, int faultyIndex) {
        createCluster(nodeCount, faultyIndex);
        stallDisk();

        requireAvailability(List.copyOf(clients.keySet()), true);
    }

    @Test
    void servesOtherCoordinatorsWhileDiskHangsAndRingChanges() {
        createCluster(6, 0);
        stallDisk();
        SimulatedNode departing = scenario.getNode(5);
        scenario.simulation.await(
                saver.call(node -> node.getCluster().propose(new RingChange.Decommission(departing.getNodeId()))));

        requireAvailability(scenario.cluster.listNodes(node -> !node.equals(faulty) && !node.equals(departing)), false);

        requireRefusalAtFaultyNode();
    }

    @Test
    @ExpectedFailure("statements that failed")
    void servesCoordinatorWhoseDiskHangsAfterRingChange() {
        createCluster(4, 2);
        stallDisk();
        var decommission = new RingChange.Decommission(scenario.getNode(0).getNodeId());
        scenario.simulation.await(saver.call(node -> node.getCluster().propose(decommission)));
        scenario.simulation.runFor(DETECTION_DELAY);

        scenario.simulation.await(runStatements(faulty));

        assertThat(statements.getFailures()).as("statements that failed").isEmpty();
    }

    /** Drivers send a statement to the next node after this error. */
    private void requireRefusalAtFaultyNode() {
        assertThat(scenario.simulation
                        .await(clients.get(faulty).execute(QUORUM, "INSERT INTO music.songs (k) VALUES (0)"))
                        .error())
                .isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @Test
    void servesAllCoordinatorsWhileLinkIsBrokenAndSnapshotsRun() {
        createCluster(6, 0);
        scenario.simulation
                .getNetwork()
                .partition(
                        List.of(faulty.getAddress()),
                        List.of(scenario.getNode(2).getAddress()));

        requireAvailability(List.copyOf(clients.keySet()), false);
    }

    @Test
    void servesCoordinatorWhoseDiskHangsAfterSchemaChange() {
        createCluster(3, 2);
        stallDisk();
        changeSchema("CREATE TABLE music.albums (k int PRIMARY KEY)");
        scenario.simulation.runFor(DETECTION_DELAY);

        scenario.simulation.await(runStatements(faulty));

        assertThat(statements.getFailures()).as("statements that failed").isEmpty();
    }

    @Test
    @ExpectedFailure("the statement's error")
    void truncatesWhileDiskHangs() {
        requireSuccessBesideHungDisk(0, "TRUNCATE music.songs");
    }

    @Test
    void changesSchemaThroughNodeWhoseDiskHangs() {
        requireSuccessBesideHungDisk(2, "CREATE TABLE music.albums (k int PRIMARY KEY)");
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 2", "false, 2"})
    void servesSchemaStatementsBesideHungDiskOrBrokenLink(boolean hangsDisk, int coordinatorIndex) {
        createCluster(3, 2);
        if (hangsDisk) {
            stallDisk();
        } else {
            scenario.simulation.getNetwork().partition(List.of(faulty.getAddress()), List.of(saver.getAddress()));
        }
        scenario.simulation.runFor(DETECTION_DELAY);

        scenario.simulation.await(
                statements.runSchemaStatements(clients.get(scenario.getNode(coordinatorIndex)), !hangsDisk));
        scenario.simulation.await(runStatements(faulty));

        assertThat(statements.getFailures()).as("statements that failed").isEmpty();
    }

    private void requireSuccessBesideHungDisk(int coordinatorIndex, String statement) {
        createCluster(3, 2);
        stallDisk();
        scenario.simulation.runFor(DETECTION_DELAY);

        CqlResponse response = scenario.simulation.await(
                clients.get(scenario.getNode(coordinatorIndex)).execute(QUORUM, statement));

        assertThat(response.error()).as("the statement's error").isNull();
    }

    /** The last node shares its rack with the first, and reaches both live replicas of the first one's ranges. */
    @Test
    void servesCoordinatorThatAloneConnectsTwoLiveReplicas() {
        createCluster(4, 0);
        faulty.getMachine().losePower();
        scenario.simulation
                .getNetwork()
                .partition(
                        List.of(scenario.getNode(1).getAddress()),
                        List.of(scenario.getNode(2).getAddress()));
        scenario.simulation.runFor(FIRST_EPOCH_DELAY);

        for (int key = 0; key < 4 * KEYS_PER_COORDINATOR; key++) {
            scenario.simulation.await(runStatements(scenario.getNode(3)));
            scenario.simulation.await(runStatements(scenario.getNode(1 + key % 2)));
        }

        assertThat(statements.getFailures()).as("statements that failed").isEmpty();
    }

    @Test
    void servesAllCoordinatorsWhileEachSyncBarelyExceedsTimeout() {
        createCluster(3, 2);
        // Each stall begins as the previous one ends, so every sync is slow.
        for (int index = 0; index < 20; index++) {
            scenario.simulation.schedule(
                    index * SLOW_SYNC_DURATION.toNanos(),
                    () -> faulty.getProcess().stallDisk(SLOW_SYNC_DURATION.toNanos()));
        }

        requireAvailability(List.copyOf(clients.keySet()), false);
    }

    /** The coordinator still regards the first replica as down when the read starts. */
    @Test
    void readsAtQuorumAsOneReplicaResumesAndAnotherPauses() {
        createCluster(3, 0);
        faulty.getProcess().pause();
        scenario.simulation.runFor(FIRST_EPOCH_DELAY);

        faulty.getProcess().resume();
        scenario.getNode(2).getProcess().pause();

        assertThat(scenario.executeStatement(clients.get(saver), "SELECT v FROM music.songs WHERE k = 1"))
                .isEmpty();
    }

    @Test
    void failsSnapshotStepsOfNodeWhoseDiskHangs() {
        createCluster(3, 0);
        Capture capture = scenario.simulation.await(driver.startCapture());
        saver.getProcess().stallDisk(Duration.ofHours(1).toNanos());
        var retention = new RetentionRequest("1");

        List<CompletableFuture<?>> steps = List.of(
                driver.startUpload(capture.parts().getFirst()),
                driver.startCapture(),
                saver.call(node -> node.getSnapshotBatches().retainBatches(retention)));
        scenario.simulation.runFor(Duration.ofSeconds(20));

        assertThat(steps).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void retainsBatchOfCoordinatorWhoseDiskHangs() {
        createCluster(3, 2);
        stallDisk();
        var retention = new RetentionRequest("1");
        scenario.simulation.await(saver.call(node -> node.getSnapshotBatches().retainBatches(retention)));

        scenario.executeStatement(
                clients.get(faulty),
                "BEGIN BATCH INSERT INTO music.songs (k) VALUES (1); INSERT INTO music.locks (k) VALUES (2) APPLY BATCH");
        scenario.simulation.runFor(Duration.ofSeconds(1));

        assertThat(exportBatches(retention)).isNotEmpty();
    }

    private byte[] exportBatches(RetentionRequest retention) {
        var request =
                new ExportRequest(retention.snapshotId(), SimulatedCluster.KEYSPACE, driver.catalog.tables(), null);
        return scenario.simulation
                .await(saver.call(node -> node.getSnapshotBatches().exportBatches(request)))
                .mutations();
    }

    private void requireAvailability(List<SimulatedNode> coordinators, boolean changesSchema) {
        long endNanos = scenario.simulation.getNowNanos() + FAULT_DURATION.toNanos();
        var sequences = new ArrayList<CompletableFuture<?>>();
        // The first statements make the nodes notice the fault, and may fail.
        coordinators.forEach(coordinator -> sequences.add(statements.sendUncheckedIncrement(clients.get(coordinator))));
        for (Duration delay = DETECTION_DELAY;
                delay.compareTo(FAULT_DURATION) < 0;
                delay = delay.plus(STATEMENT_PERIOD)) {
            scenario.simulation.schedule(
                    delay.toNanos(),
                    () -> coordinators.forEach(coordinator -> IntStream.range(0, KEYS_PER_COORDINATOR)
                            .forEach(_ -> sequences.add(runStatements(coordinator)))));
        }
        scenario.simulation.runFor(FIRST_EPOCH_DELAY);
        for (int index = 0; scenario.simulation.getNowNanos() < endNanos; index++) {
            var retention = new RetentionRequest(String.valueOf(index));
            scenario.simulation.await(
                    saver.call(node -> node.getSnapshotBatches().retainBatches(retention)));
            scenario.simulation.runFor(STATEMENT_PERIOD);
            var _ = driver.saveParts();
            var _ = exportBatches(retention);
            if (changesSchema) {
                changeSchema("CREATE TABLE music.table" + index + " (k int PRIMARY KEY)");
            }
            scenario.simulation.runFor(STATEMENT_PERIOD);
            scenario.simulation.await(
                    saver.call(node -> node.getSnapshotBatches().releaseBatches(retention)));
        }
        scenario.simulation.runUntil(() -> sequences.stream().allMatch(CompletableFuture::isDone));
        assertThat(statements.getFailures()).as("statements that failed").isEmpty();
    }

    private CompletableFuture<?> runStatements(SimulatedNode coordinator) {
        return statements.runDataStatements(clients.get(coordinator));
    }
}
