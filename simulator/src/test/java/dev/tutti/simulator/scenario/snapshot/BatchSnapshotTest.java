package dev.tutti.simulator.scenario.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.snapshot.PartFloors;
import dev.tutti.replication.snapshot.SnapshotBatches;
import dev.tutti.replication.snapshot.SnapshotBatches.ExportRequest;
import dev.tutti.replication.snapshot.SnapshotBatches.ExportedPage;
import dev.tutti.replication.snapshot.SnapshotBatches.RetentionRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.PageImportRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreTarget;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.simulator.batch.BatchWorkload;
import dev.tutti.simulator.cluster.InternalTableInspector;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch writes two tables between their captures, which stand for those of two ranges. */
class BatchSnapshotTest {
    private static final RetentionRequest SNAPSHOT = new RetentionRequest("1");
    private static final String BATCH =
            "BEGIN BATCH INSERT INTO music.first (k) VALUES (1); INSERT INTO music.second (k) VALUES (2) APPLY BATCH";

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode saver = scenario.getNode(0);
    private final CqlClient client = scenario.connectClient(0);
    private SnapshotDriver driver;

    @BeforeEach
    void createTables() {
        scenario.executeStatement(client, "CREATE TABLE music.first (k int PRIMARY KEY) WITH gc_grace_seconds = 3600");
        scenario.executeStatement(client, "CREATE TABLE music.second (k int PRIMARY KEY) WITH gc_grace_seconds = 10");
        driver = new SnapshotDriver(scenario, saver);
    }

    @Test
    void restoresABatchThatWasFinishedBetweenTwoCaptures() {
        long epoch = retainBatches();
        Capture earlier = driver.saveParts();
        scenario.executeStatement(client, BATCH);
        Capture later = driver.saveParts();

        assertThat(restoreKeys(earlier, later, exportBatches())).containsExactly(1, 2);
        assertThat(retainBatches()).isEqualTo(epoch);
    }

    @Test
    void restoresNoRowWhoseDeletionALaterCaptureHasPurged() {
        var _ = retainBatches();
        Capture earlier = driver.saveParts();
        scenario.executeStatement(client, BATCH);
        scenario.executeStatement(client, "DELETE FROM music.second WHERE k = 2");
        scenario.simulation.runFor(Duration.ofSeconds(20));
        scenario.converge();
        scenario.compact(saver);
        Capture later = driver.saveParts();

        assertThat(restoreKeys(earlier, later, exportBatches())).containsExactly(1);
    }

    /** Only the saver has the entry, so nothing is written, and its timestamp becomes older than one table's grace period. */
    @Test
    void restoresAnOpenBatchWhole() {
        scenario.simulation.getNetwork().setDropFilter(message -> message.type() == MessageType.WRITE_REQUEST);
        var _ = scenario.simulation.await(client.execute(ConsistencyLevel.QUORUM, BATCH));
        scenario.simulation.runFor(Duration.ofSeconds(30));
        var _ = retainBatches();
        Capture capture = driver.saveParts();
        byte[] batches = exportBatches();
        scenario.simulation.getNetwork().setDropFilter(_ -> false);

        assertThat(restoreKeys(capture, capture, batches)).containsExactly(1, 2);
    }

    @Test
    void refusesACoordinatorThatDoesNotKnowOfTheRetention() {
        SimulatedNode coordinator = scenario.getNode(2);
        CqlClient staleClient = scenario.connectClient(2);
        withholdEpochs(coordinator);
        long epoch = retainBatches();
        Capture earlier = driver.saveParts();
        assertThat(coordinator.getMetadata().getEpoch()).isLessThan(epoch);

        CqlResponse response = scenario.simulation.await(staleClient.execute(ConsistencyLevel.QUORUM, BATCH));
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.cluster.waitUntilNone(() -> BatchWorkload.findOpenEntry(scenario.cluster));
        Capture later = driver.saveParts();

        assertThat(restoreKeys(earlier, later, exportBatches()))
                .as("%s", response)
                .isIn(List.of(), List.of(1, 2));
    }

    @Test
    void capturesFromNoReplicaThatDoesNotKnowOfTheRetention() {
        List<SimulatedNode> peers = List.of(scenario.getNode(1), scenario.getNode(2));
        withholdEpochs(peers.toArray(SimulatedNode[]::new));
        long epoch = retainBatches();

        CompletableFuture<Capture> capture = driver.startCapture();
        scenario.simulation.runUntil(capture::isDone);

        assertThat(peers).allMatch(peer -> peer.getMetadata().getEpoch() < epoch);
        assertThat(capture).isCompletedExceptionally();
    }

    @Test
    void deletesFinishedBatchesOnceTheRetentionHasEnded() {
        long epoch = retainBatches();
        scenario.simulation.await(saver.call(node -> node.getSnapshotBatches().releaseBatches(SNAPSHOT)));
        scenario.executeStatement(client, BATCH);
        scenario.converge();

        assertThat(exportBatches()).isEmpty();
        assertThat(retainBatches()).isGreaterThan(epoch);
    }

    @Test
    void deletesTheEntriesOfACompletedSnapshotWithoutExportingThemAgain() {
        var _ = retainBatches();
        scenario.executeStatement(client, BATCH);
        scenario.simulation.await(saver.call(node -> node.getSnapshotBatches().releaseBatches(SNAPSHOT)));
        scenario.converge();
        scenario.simulation.runFor(Duration.ofSeconds(1));
        var _ = retainBatches();
        assertThat(findEntry()).isPresent();

        assertThat(exportBatches()).isEmpty();

        scenario.converge();
        assertThat(findEntry()).isEmpty();
    }

    @Test
    void keepsTheEntriesThatAnEarlierSnapshotStillNeeds() {
        var _ = retainBatches();
        scenario.executeStatement(client, BATCH);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        var later = new RetentionRequest("2");
        scenario.simulation.await(saver.call(node -> node.getSnapshotBatches().retainBatches(later)));
        var request = new ExportRequest(later.snapshotId(), SimulatedCluster.KEYSPACE, driver.catalog.tables(), null);

        ExportedPage laterPage = scenario.simulation.await(
                saver.call(node -> node.getSnapshotBatches().exportBatches(request)));

        scenario.converge();
        assertThat(laterPage.mutations()).isEmpty();
        assertThat(exportBatches()).isNotEmpty();
    }

    private Optional<String> findEntry() {
        return InternalTableInspector.findCell(scenario.cluster, InternalTable.BATCH_LOG, _ -> true);
    }

    @Test
    void exportsNoRowOfATableOutsideTheSnapshot() {
        int firstId = driver.catalog.tables().stream()
                .filter(table -> table.name().equals("first"))
                .findFirst()
                .orElseThrow()
                .id();
        createOtherKeyspace(3);
        var _ = retainBatches();
        scenario.executeStatement(client, BATCH.replace("music.second", "other.second"));

        ExportedPage page = scenario.simulation.await(startExport(SimulatedCluster.KEYSPACE, driver.catalog.tables()));

        assertThat(page.tableIds()).containsExactly(firstId);
        assertThat(page.otherTableIds())
                .containsExactly(Objects.requireNonNull(saver.getMetadata().getTable("other", "second"))
                        .id());
        assertThat(page.mutations()).isEqualTo(SnapshotBatches.selectMutations(page.mutations(), firstId, _ -> 0));
    }

    @Test
    void exportsNoPartOfABatchThatFollowedATruncate() {
        var _ = retainBatches();
        var _ = driver.saveParts();
        scenario.executeStatement(client, "TRUNCATE music.first");
        scenario.executeStatement(client, BATCH);

        CompletableFuture<ExportedPage> export = startExport(SimulatedCluster.KEYSPACE, driver.catalog.tables());
        scenario.simulation.runUntil(export::isDone);

        assertThat(export.exceptionNow()).hasMessageContaining("music.first was dropped or truncated");
    }

    @Test
    void exportsTheBatchesOfTwoReplicasWhileOneIsDown() {
        createOtherKeyspace(2);
        List<Table> tables = new SnapshotDriver(scenario, saver).catalog.tables();
        var _ = retainBatches();
        for (int key = 0; key < 10; key++) {
            scenario.executeStatement(client, BATCH.replace("music.", "other.").replace("(1)", "(" + key + ")"));
        }
        byte[] expected =
                scenario.simulation.await(startExport("other", tables)).mutations();
        scenario.getNode(2).getMachine().killProcess();
        scenario.simulation.runFor(Duration.ofSeconds(3));

        assertThat(scenario.simulation.await(startExport("other", tables)).mutations())
                .isNotEmpty()
                .isEqualTo(expected);
    }

    private void createOtherKeyspace(int factor) {
        scenario.executeStatement(
                client,
                "CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', 'replication_factor': " + factor
                        + "}");
        scenario.executeStatement(client, "CREATE TABLE other.first (k int PRIMARY KEY)");
        scenario.executeStatement(client, "CREATE TABLE other.second (k int PRIMARY KEY)");
        scenario.converge();
    }

    private void withholdEpochs(SimulatedNode... nodes) {
        List<String> addresses = Stream.of(nodes).map(SimulatedNode::getAddress).toList();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("metadata.")
                        && addresses.contains(message.sender().address()));
    }

    private long retainBatches() {
        return scenario.simulation
                .await(saver.call(node -> node.getSnapshotBatches().retainBatches(SNAPSHOT)))
                .epoch();
    }

    private CompletableFuture<ExportedPage> startExport(String keyspace, List<Table> tables) {
        return saver.call(node -> node.getSnapshotBatches()
                .exportBatches(new ExportRequest(SNAPSHOT.snapshotId(), keyspace, tables, null)));
    }

    private byte[] exportBatches() {
        ExportedPage page = scenario.simulation.await(startExport(SimulatedCluster.KEYSPACE, driver.catalog.tables()));
        assertThat(page.nextPosition()).isNull();
        return page.mutations();
    }

    /** Restores each table from its own capture, and returns the keys of both. */
    private List<Integer> restoreKeys(Capture firstCapture, Capture secondCapture, byte[] batches) {
        Map<String, Capture> capturesByName = Map.of("first2", firstCapture, "second2", secondCapture);
        var keys = new ArrayList<Integer>();
        for (RestoreTarget target : driver.beginRestore().targets()) {
            Capture capture = capturesByName.get(target.table().name());
            if (capture != null) {
                byte[] mutations = SnapshotBatches.selectMutations(
                        batches,
                        target.table().id(),
                        readFloors(capture)
                                .indexByToken(
                                        target.table(), saver.getMetadata().getRangeCount()));
                scenario.simulation.await(
                        saver.call(node -> node.getRestores().importPage(new PageImportRequest(target, mutations))));
                var _ = driver.importParts(capture, target);
                keys.addAll(scenario.executeStatement(
                        client, "SELECT k FROM " + target.table().getQualifiedName()));
            }
        }
        return keys;
    }

    private PartFloors readFloors(Capture capture) {
        try {
            return new PartFloors(saver.getProcess().getFileSystem(), SnapshotDriver.DIRECTORY, capture.parts());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
