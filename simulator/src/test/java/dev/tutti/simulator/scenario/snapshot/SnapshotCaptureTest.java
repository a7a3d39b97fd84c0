package dev.tutti.simulator.scenario.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.RpcException;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.snapshot.BucketKeys;
import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.PlanRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.ReleaseRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreTarget;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.storage.snapshot.SavedView;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One replica saves all ranges to its own disk, and restores them under other table names. */
class SnapshotCaptureTest {
    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode first = scenario.getNode(0);
    private final SimulatedNode second = scenario.getNode(1);
    private final SimulatedNode saver = scenario.getNode(2);
    private final PartitionKey key = scenario.createKey(0);
    private final SnapshotDriver driver = new SnapshotDriver(scenario, saver);

    @BeforeEach
    void writeRows() {
        scenario.writeToAll(key, scenario.createValue(0, 1), scenario.createValue(1, 2));
    }

    @Test
    void waitsForWritesThatTheSavingReplicaMissedAlthoughAnotherIsDown() {
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(first, second), key, scenario.createValue(0, 3), scenario.createDelete(1));
        first.getMachine().losePower();

        CompletableFuture<Capture> capture = driver.startCapture();
        scenario.simulation.runFor(Duration.ofMillis(300));
        scenario.resumeRepair();

        assertThat(copyAndRestore(scenario.simulation.await(capture))).containsExactly(3);
    }

    @Test
    void deletesLinksOfReleasedPartsOnly() {
        Capture capture = scenario.simulation.await(driver.startCapture());
        String name = capture.parts().getFirst().name();
        var request = new ReleaseRequest(List.of(name, "..", "absent"));

        List<String> deletedNames =
                scenario.simulation.await(saver.call(node -> node.getSnapshots().releaseParts(request)));

        assertThat(deletedNames).containsExactly(name);
        assertThat(saver.getMachine().getDisk().listFiles())
                .noneMatch(file -> file.toString().contains(name));
    }

    @Test
    void uploadAfterPowerLossReplacesCorruptObjectsAndRestores() {
        SimulatedObjectStore store = scenario.cluster.getObjectStore();
        var _ = driver.uploadParts(scenario.simulation.await(driver.startCapture()));
        store.getKeys().stream()
                .filter(name -> name.startsWith(BucketKeys.FILES))
                .forEach(name -> store.flipBit(name, 0));
        scenario.writeToAll(key, scenario.createValue(0, 4));
        Capture capture = scenario.simulation.await(driver.startCapture());
        scenario.restart(saver);

        Capture uploaded = driver.uploadParts(capture);

        RestoreTarget target = driver.beginRestore().targets().getFirst();
        driver.importParts(uploaded, target, SnapshotDriver.BUCKET);
        assertThat(driver.readValues(target, ConsistencyLevel.QUORUM)).containsExactly(4, 2);
    }

    @Test
    void failsWithoutMajority() {
        first.getMachine().losePower();
        second.getMachine().losePower();

        CompletableFuture<Capture> capture = driver.startCapture();
        scenario.simulation.runUntil(capture::isDone);

        assertThat(capture.exceptionNow()).hasMessageContaining("majority");
    }

    @Test
    void linksOutlastCompactionAndPowerLossAndAreDeletedAfterTheCopy() {
        Capture capture = scenario.simulation.await(driver.startCapture());
        scenario.writeToAll(key, scenario.createValue(0, 4), scenario.createDelete(1));
        scenario.purge();
        scenario.restart(saver);
        scenario.converge();

        assertThat(copyAndRestore(capture)).containsExactly(1, 2);
        assertThat(saver.getMachine().getDisk().listFiles())
                .noneMatch(file -> file.startsWith(SimulatedNode.DATA_DIRECTORY.resolve("snapshots")));
    }

    @Test
    void rebuildsRangesOfCorruptBlockThatTheCopyFinds() {
        Capture capture = scenario.simulation.await(driver.startCapture());
        scenario.converge();
        SimulatedDisk disk = saver.getMachine().getDisk();
        disk.listFiles().stream()
                .filter(file -> file.getFileName().toString().startsWith("data-"))
                .forEach(file -> disk.flipBit(file, 0));

        assertThatThrownBy(() -> driver.copyParts(capture)).hasMessageContaining("is damaged");
        scenario.converge();

        assertThat(scenario.countRebuiltRanges(saver)).isPositive();
        assertThat(copyAndRestore(scenario.simulation.await(driver.startCapture())))
                .containsExactly(1, 2);
    }

    @Test
    void repairsCorruptFooterThatTheCopyFinds() {
        Capture capture = scenario.simulation.await(driver.startCapture());
        scenario.converge();
        SimulatedDisk disk = saver.getMachine().getDisk();
        disk.listFiles().stream()
                .filter(file -> file.getFileName().toString().startsWith("data-"))
                .forEach(file -> disk.flipBit(file, disk.readFile(file).length - 1));
        assertThatThrownBy(() -> driver.copyParts(capture)).hasMessageContaining("is damaged");
        scenario.converge();

        assertThatCode(() -> driver.copyParts(scenario.simulation.await(driver.startCapture())))
                .as("repeated copy")
                .doesNotThrowAnyException();
    }

    @Test
    void failsIfTableIsTruncatedMeanwhile() {
        scenario.pauseRepair();
        CompletableFuture<Capture> capture = driver.startCapture();
        scenario.cluster.apply(
                new SchemaChange.TruncateTable(SimulatedCluster.KEYSPACE, SimulatedCluster.TABLES.getFirst()));
        scenario.resumeRepair();
        scenario.simulation.runUntil(capture::isDone);

        assertThat(capture.exceptionNow()).hasMessageContaining("truncated");
    }

    @Test
    void restoreCanBeRepeatedAfterEachStepOfItsCompletion() {
        List<Table> tables = driver.restore.catalog().tables();
        RestoreProgress progress = driver.beginRestore();
        for (int stepCount = 1; stepCount < 2 * tables.size(); stepCount++) {
            long epoch = saver.getMetadata().getEpoch();
            int expectedStepCount = stepCount;
            var _ = SnapshotDriver.startCompletion(saver, progress);
            scenario.simulation.runUntil(() -> saver.getMetadata().getEpoch() >= epoch + expectedStepCount);
            scenario.restart(saver);
            scenario.converge();

            assertThat(driver.beginRestore().restoredRangeCounts()).hasSameSizeAs(tables);
        }
        assertThat(driver.beginRestore().restoredRangeCounts().values()).containsOnly(RestoreProgress.ALL_RANGES);
        assertThat(scenario.cluster.getTable(tables.getFirst().name()).options())
                .isEqualTo(tables.getFirst().options());

        scenario.simulation.await(SnapshotDriver.startCompletion(saver, progress));

        tables.forEach(table ->
                assertThat(scenario.cluster.getTable(table.name()).options()).isEqualTo(table.options()));
    }

    @Test
    void failsIfColumnIsDroppedMeanwhile() {
        scenario.cluster.apply(new SchemaChange.DropColumns(
                SimulatedCluster.KEYSPACE, SimulatedCluster.TABLES.getFirst(), List.of("second"), false));

        assertThat(driver.awaitFailure(driver.startCapture())).hasMessageContaining("column second");
    }

    @Test
    void describesNoSchemaThatTheAcceptorsHaveNotConfirmed() {
        scenario.isolateNode(saver);
        SchemaChange creation = scenario.cluster.createTableChange("plays");
        scenario.simulation.await(first.call(node -> node.getCluster().propose(creation)));

        assertThat(driver.awaitFailure(saver.call(node -> node.getSnapshots().describeSource())))
                .hasMessageContaining("cannot confirm");
        var request = new PlanRequest(driver.catalog.tables(), SnapshotDriver.listRanges(saver), List.of());
        assertThat(driver.awaitFailure(saver.call(node -> node.getSnapshots().createPlan(request))))
                .hasMessageContaining("cannot confirm");

        scenario.simulation.getNetwork().heal();
        scenario.converge();
        assertThat(new SnapshotDriver(scenario, saver).catalog.tables())
                .extracting(Table::name)
                .contains("plays");
    }

    @Test
    void onlyReplicaCapturesNothingBeforeItHasTheEpochOfThePlan() {
        var singleReplica = new Scenario(1, 3, 1);
        SimulatedNode owner = singleReplica.getNode(2);
        var ownerDriver = new SnapshotDriver(singleReplica, owner);
        singleReplica.isolateNode(owner);
        SchemaChange creation = singleReplica.cluster.createTableChange("plays");
        singleReplica.simulation.await(
                singleReplica.getNode(0).call(node -> node.getCluster().propose(creation)));

        assertThat(ownerDriver.awaitFailure(
                        ownerDriver.startCapture(SnapshotDriver.getEpoch(singleReplica.getNode(0)), false)))
                .isInstanceOf(RpcException.class);
    }

    @Test
    void capturesOneOfTwoCopiesWhileTheOtherIsDown() {
        var twoReplicas = new Scenario(1, 3, 2);
        var survivorDriver = new SnapshotDriver(twoReplicas, twoReplicas.getNode(0));
        twoReplicas.getNode(2).getMachine().losePower();

        assertThat(survivorDriver.saveParts().parts()).isNotEmpty();
    }

    @Test
    void savesNoRowsOfOtherTablesOnRequest() throws IOException {
        scenario.writeToAll(scenario.createKey(1, 0), scenario.createValue(0, 9));
        scenario.writeToAll(key, scenario.createDelete(1));

        Capture capture = scenario.simulation.await(driver.startCapture(SnapshotDriver.getEpoch(saver), true));

        assertThat(copyAndRestore(capture)).containsExactly(1);
        FileSystem fileSystem = saver.getProcess().getFileSystem();
        var savedTableIds = new HashSet<Integer>();
        for (Part part : capture.parts()) {
            SavedView view = SavedView.read(fileSystem, SnapshotDriver.DIRECTORY.getPart(part.name()));
            for (int index = 0; index < view.fileNames().size(); index++) {
                Path path = SnapshotDriver.DIRECTORY
                        .getFileDirectory()
                        .resolve(view.fileNames().get(index));
                view.openFile(fileSystem, path, index)
                        .getSummary()
                        .tables()
                        .forEach(table -> savedTableIds.add(table.tableId()));
            }
        }
        assertThat(savedTableIds).containsExactly(key.tableId());
    }

    /** Returns the restored values of key. */
    private List<Integer> copyAndRestore(Capture capture) {
        RestoreTarget target = driver.beginRestore().targets().getFirst();
        driver.importParts(driver.copyParts(capture), target);
        return driver.readValues(target, ConsistencyLevel.QUORUM);
    }
}
