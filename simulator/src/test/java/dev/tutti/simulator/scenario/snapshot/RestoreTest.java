package dev.tutti.simulator.scenario.snapshot;

import static dev.tutti.simulator.cluster.SimulatedCluster.KEYSPACE;
import static dev.tutti.simulator.scenario.snapshot.SnapshotDriver.FIRST_RESTORED_TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.change.TypeChange;
import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.Role.Grant;
import dev.tutti.cluster.metadata.Role.Permission;
import dev.tutti.cluster.metadata.Role.Priority;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import dev.tutti.cluster.metadata.TypeMetadata.Field;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.snapshot.PartFloors;
import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreTarget;
import dev.tutti.replication.snapshot.SnapshotProtocol.Role;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.replication.snapshot.SnapshotProtocol.UserType;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.RandomWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restore undoes no delete, and finishes what it reports. */
class RestoreTest {
    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode saver = scenario.getNode(2);
    private final PartitionKey key = scenario.createKey(0);

    @Test
    void tombstonesAndExpiredCellsStillDeleteOlderWrites() {
        long timestamp = scenario.getTimestamp();
        var element = new Cell(4, Cell.COLLECTION_COLUMN, 0);
        scenario.writeToAll(
                key,
                Atom.ofPartitionTombstone(timestamp - 10),
                Atom.ofRowTombstone(0, 1, timestamp),
                Atom.ofRowTombstone(2, 2, timestamp),
                Atom.ofCellTombstone(createCell(3), timestamp),
                Atom.ofCellTombstone(new Cell(4, Cell.COLLECTION_COLUMN, Cell.NO_PATH), timestamp),
                Atom.ofValue(createCell(5), timestamp, timestamp / 1_000_000 - 1, 5),
                Atom.ofValue(createCell(6), timestamp, Atoms.NO_EXPIRY, 6));
        var driver = new SnapshotDriver(scenario, saver);
        Capture capture = driver.saveParts();
        RestoreTarget target = driver.beginRestore().targets().getFirst();

        assertThat(driver.importParts(capture, target)).isOne();

        for (Cell cell : List.of(createCell(1), createCell(2), createCell(3), element, createCell(5))) {
            assertThat(writeValue(target, cell, timestamp - 1)).isInstanceOf(WriteAcknowledgement.class);
        }
        assertThat(writeValue(target, createCell(7), timestamp - 11)).isInstanceOf(WriteAcknowledgement.class);
        assertThat(driver.readValues(target, ConsistencyLevel.QUORUM)).containsExactly(6);
    }

    /** Earlier releases stored timestamps that clients may no longer send. */
    @Test
    void restoresValueWithFutureTimestamp() {
        long timestamp = scenario.getTimestamp() + TimeUnit.MINUTES.toMicros(30);
        scenario.writeToAll(key, Atom.ofValue(createCell(0), timestamp, Atoms.NO_EXPIRY, 7));
        var driver = new SnapshotDriver(scenario, saver);
        Capture capture = driver.saveParts();
        RestoreTarget target = driver.beginRestore().targets().getFirst();

        assertThat(driver.importParts(capture, target)).isOne();

        assertThat(writeValue(target, createCell(0), timestamp - 1)).isInstanceOf(WriteAcknowledgement.class);
        assertThat(driver.readValues(target, ConsistencyLevel.QUORUM)).containsExactly(7);
    }

    @Test
    void refusesTimestampsWhoseTombstonesWerePurged() throws IOException {
        Catalog catalogWithoutFloors = new SnapshotDriver(scenario, saver).catalog;
        long timestamp = scenario.getTimestamp();
        scenario.writeToAll(key, scenario.createDelete(0), scenario.createValue(1, 1));
        scenario.purge();
        var driver = new SnapshotDriver(scenario, saver);
        Capture capture = driver.saveParts();
        RestoreProgress progress = driver.beginRestore();
        RestoreTarget target = progress.targets().getFirst();
        assertThat(RestoreState.parseComment(scenario.cluster
                                .getTable(FIRST_RESTORED_TABLE)
                                .options()
                                .comment())
                        .timestampFloorMicros())
                .isGreaterThanOrEqualTo(timestamp);

        driver.importParts(capture, target);
        scenario.simulation.await(SnapshotDriver.startCompletion(saver, progress));

        assertThat(writeValue(target, createCell(0), timestamp)).isInstanceOf(RequestFailure.Invalid.class);
        assertThat(driver.readValues(target, ConsistencyLevel.QUORUM)).containsExactly(1);
        Catalog catalogWithPartFloors = new PartFloors(
                        saver.getProcess().getFileSystem(), SnapshotDriver.DIRECTORY, capture.parts())
                .raiseTimestampFloors(catalogWithoutFloors);
        assertThat(catalogWithPartFloors.tables().getFirst().timestampFloorMicros())
                .isGreaterThanOrEqualTo(timestamp);
    }

    @Test
    void remembersDropsOfColumns() {
        String name = SimulatedCluster.TABLES.getFirst();
        dropAndAddColumn(name, "second");

        RestoreProgress progress = new SnapshotDriver(scenario, saver).beginRestore();
        String marker =
                scenario.cluster.getTable(FIRST_RESTORED_TABLE).options().comment();
        scenario.simulation.await(SnapshotDriver.startCompletion(saver, progress));

        assertThat(RestoreState.parseComment(marker).columnDrops())
                .isEqualTo(omitDefinitions(scenario.cluster.getTable(name).columnDrops()));
        assertThat(scenario.cluster.getTable(FIRST_RESTORED_TABLE).columnDrops())
                .hasSize(1)
                .isEqualTo(omitDefinitions(scenario.cluster.getTable(name).columnDrops()));
    }

    @Test
    void movesEarlierDeletesIntoTheMetadataOnceTheRestoreIsAbandoned() {
        dropAndAddColumn(SimulatedCluster.TABLES.getFirst(), "second");
        scenario.writeToAll(key, scenario.createDelete(0), scenario.createValue(1, 1));
        scenario.purge();
        var driver = new SnapshotDriver(scenario, saver);
        Table source = driver.catalog.tables().getFirst();
        assertThat(source.timestampFloorMicros()).isPositive();
        RestoreTarget target = driver.beginRestore().targets().getFirst();
        Supplier<TableMetadata> restored = () -> scenario.cluster.getTable(FIRST_RESTORED_TABLE);
        scenario.simulation.runFor(Duration.ofSeconds(4));
        assertThat(restored.get().columnDrops())
                .as("drops of an incomplete restore")
                .isEmpty();

        setComment(
                FIRST_RESTORED_TABLE, restored.get().getRestoreState().appendDeletions(RestoreState.ABANDONED_COMMENT));

        assertThat(new SnapshotDriver(scenario, saver).catalog.tables())
                .filteredOn(table -> table.name().equals(FIRST_RESTORED_TABLE))
                .singleElement()
                .usingRecursiveComparison()
                .comparingOnlyFields("columnDrops", "timestampFloorMicros")
                .ignoringFields("columnDrops.column")
                .isEqualTo(source);
        scenario.cluster.getNodes().forEach(scenario::restart);
        scenario.simulation.runUntil(() -> restored.get().options().comment().equals(RestoreState.ABANDONED_COMMENT));
        assertThat(restored.get().gracePolicy().timestampFloorMicros())
                .isGreaterThanOrEqualTo(source.timestampFloorMicros());
        assertThat(restored.get().columnDrops()).hasSize(1).isEqualTo(omitDefinitions(source.columnDrops()));
        assertThat(writeValue(target, createCell(0), source.timestampFloorMicros()))
                .isInstanceOf(RequestFailure.Invalid.class);
    }

    @Test
    void writesNothingToColumnThatIsDroppedAndAddedMeanwhile() {
        String name = SimulatedCluster.TABLES.getFirst();
        scenario.cluster.apply(new SchemaChange.AddColumns(KEYSPACE, name, List.of(defineColumn("last")), false));
        int lastColumnId = scenario.cluster.getTable(name).getColumn("last").id();
        var lastCell = new Cell(0, lastColumnId, Cell.NO_PATH);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        assertThat(writeValue(key, lastCell, scenario.getTimestamp())).isInstanceOf(WriteAcknowledgement.class);
        var driver = new SnapshotDriver(scenario, saver);
        Capture capture = driver.saveParts();
        RestoreTarget target = driver.beginRestore().targets().getFirst();

        dropAndAddColumn(FIRST_RESTORED_TABLE, "last");
        driver.importParts(capture, target);

        assertThat(driver.readValues(target, ConsistencyLevel.QUORUM)).containsExactly(1);
    }

    @Test
    void keepsRowsFromTruncateThatWasSentBeforeRestore() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        var driver = new SnapshotDriver(scenario, saver);
        Capture capture = driver.saveParts();
        long timestamp = scenario.getTimestamp() - 1;
        assertThat(driver.importParts(capture, driver.beginRestore().targets().getFirst()))
                .isOne();

        var response = scenario.connectClient(0)
                .execute(ConsistencyLevel.QUORUM, "TRUNCATE " + KEYSPACE + "." + FIRST_RESTORED_TABLE, timestamp);

        assertThat(scenario.simulation.await(response).message()).contains("could undo a later change");
    }

    @Test
    void stopsOnceTableIsTruncated() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        var driver = new SnapshotDriver(scenario, saver);
        Capture capture = driver.saveParts();
        RestoreProgress progress = driver.beginRestore();

        scenario.cluster.apply(new SchemaChange.TruncateTable(KEYSPACE, FIRST_RESTORED_TABLE));

        assertThatThrownBy(() -> driver.importParts(capture, progress.targets().getFirst()))
                .hasMessageContaining("truncated");
        assertThat(driver.awaitFailure(SnapshotDriver.startCompletion(saver, progress)))
                .hasMessageContaining("truncated");
        assertThatThrownBy(driver::beginRestore).hasMessageContaining("truncated");
        scenario.cluster.apply(new SchemaChange.DropTable(KEYSPACE, FIRST_RESTORED_TABLE));
        assertThat(driver.importParts(capture, driver.beginRestore().targets().getFirst()))
                .isOne();
    }

    @Test
    void nodeThatHasNotHeardOfTheTablesReportsNoCompletion() {
        var driver = new SnapshotDriver(scenario, saver);
        SimulatedNode isolated = scenario.getNode(0);
        scenario.isolateNode(isolated);

        assertThat(driver.awaitFailure(SnapshotDriver.startCompletion(isolated, driver.beginRestore())))
                .hasMessageContaining("cannot confirm");
    }

    @Test
    void noEpochHasRoleWithoutItsPermissions() {
        var kept = new Grant(KEYSPACE, Permission.READ);
        List<Role> roles = IntStream.range(0, 3)
                .mapToObj(index -> new Role(
                        "service" + index,
                        null,
                        false,
                        List.of(kept, new Grant("billing", Permission.READ)),
                        Priority.BACKGROUND))
                .toList();
        scenario.cluster.addMetadataObserver(metadata -> assertThat(metadata.getRoles())
                .allSatisfy(role -> assertThat(role.grants()).containsExactly(kept))
                .allSatisfy(role -> assertThat(role.priority()).isEqualTo(Priority.BACKGROUND)));

        RestoreProgress progress = scenario.simulation.await(startRestore(new Catalog(List.of(), List.of(), roles)));

        assertThat(saver.getMetadata().getRoles()).hasSameSizeAs(roles);
        assertThat(progress.warnings()).hasSameSizeAs(roles).allMatch(warning -> warning.contains("keyspace billing"));
    }

    @Test
    void refusesSystemKeyspace() {
        var keyspace = new Keyspace("system", SimulatedCluster.createReplication(1), List.of());

        assertThatThrownBy(() ->
                        scenario.simulation.await(startRestore(new Catalog(List.of(), List.of(keyspace), List.of()))))
                .hasMessageContaining("is a system keyspace");
        assertThat(saver.getMetadata().getKeyspace("system")).isNull();
    }

    @Test
    void continuesAfterFieldIsAddedToType() {
        var type = new UserType("point", List.of(new Field("x", "int")));
        var catalog = new Catalog(
                new SnapshotDriver(scenario, saver).restore.catalog().tables(),
                List.of(new Keyspace(KEYSPACE, SimulatedCluster.createReplication(3), List.of(type))),
                List.of());
        RestoreProgress expected = scenario.simulation.await(startRestore(catalog));

        scenario.cluster.apply(new TypeChange.AddField(KEYSPACE, "point", new Field("y", "int"), false));

        assertThat(scenario.simulation.await(startRestore(catalog))).isEqualTo(expected);
    }

    @Test
    void restoresIntoFewerNodesThanAQuorum() {
        var singleNode = new Scenario(1, 1, 1);
        singleNode.writeToAll(singleNode.createKey(0), singleNode.createValue(0, 1));
        var driver = new SnapshotDriver(singleNode, singleNode.getNode(0));
        Capture capture = driver.saveParts();
        singleNode.cluster.apply(new SchemaChange.AlterKeyspace(KEYSPACE, SimulatedCluster.createReplication(3)));
        RestoreTarget target = driver.beginRestore().targets().getFirst();

        driver.importParts(capture, target);

        assertThat(driver.readValues(target, ConsistencyLevel.ONE)).containsExactly(1);
    }

    @Test
    void createsNoTableWhileAMemberHasMissedTheDropOfItsName() {
        var driver = new SnapshotDriver(scenario, saver);
        driver.saveParts();
        String table = driver.beginRestore().targets().getFirst().table().name();
        scenario.isolateNode(scenario.getNode(0));
        scenario.simulation.await(
                saver.call(node -> node.getCluster().propose(new SchemaChange.DropTable(KEYSPACE, table))));

        assertThatThrownBy(driver::beginRestore).hasMessageContainingAll("have not confirmed the drop of", table);
        scenario.simulation.getNetwork().heal();
        scenario.converge();
        assertThat(driver.beginRestore().targets()).isNotEmpty();
    }

    @Test
    void continuesNoRestoreOfAnotherSourceTable() {
        var driver = new SnapshotDriver(scenario, saver);
        driver.beginRestore();
        Table other = driver.catalog.tables().get(1).withName(KEYSPACE, FIRST_RESTORED_TABLE);

        assertThat(driver.awaitFailure(startRestore(new Catalog(List.of(other), List.of(), List.of()))))
                .hasMessageContaining("incomplete restore of another");
    }

    /** That release restored no tombstones, and its marker does not say which table it read. */
    @Test
    void continuesNoRestoreOfB18cc03() {
        var driver = new SnapshotDriver(scenario, saver);
        driver.beginRestore();
        setComment(FIRST_RESTORED_TABLE, "incomplete restore of snapshot 1, 2 ranges written");

        assertThatThrownBy(driver::beginRestore).hasMessageContaining("incomplete restore of another");
    }

    @Test
    void restoresSavedMarkerAsAbandoned() {
        setComment(SimulatedCluster.TABLES.getFirst(), "incomplete restore of snapshot 0, table 3");

        RestoreProgress progress = new SnapshotDriver(scenario, saver).beginRestore();
        scenario.simulation.await(SnapshotDriver.startCompletion(saver, progress));

        assertThat(saver.getMetadata()
                        .getTable(KEYSPACE, FIRST_RESTORED_TABLE)
                        .options()
                        .comment())
                .isEqualTo(RestoreState.ABANDONED_COMMENT);
        assertThat(progress.warnings()).singleElement().asString().contains("may lack rows");
    }

    @Test
    void continuesInterruptedCompletionOnlyForTheSameTables() {
        var driver = new SnapshotDriver(scenario, saver);
        var comments = new ArrayList<String>();
        RestoreProgress progress = driver.beginRestore();
        scenario.cluster.addMetadataObserver(metadata -> comments.add(
                metadata.getTable(KEYSPACE, FIRST_RESTORED_TABLE).options().comment()));
        scenario.simulation.await(SnapshotDriver.startCompletion(saver, progress));
        setComment(
                FIRST_RESTORED_TABLE,
                comments.stream()
                        .filter(comment -> RestoreState.parseComment(comment).isIncomplete())
                        .toList()
                        .getLast());
        List<Table> withLiveTable = List.of(
                progress.targets().getFirst().table(), driver.catalog.tables().get(1));

        assertThat(driver.awaitFailure(startRestore(new Catalog(withLiveTable, List.of(), List.of()))))
                .hasMessageContaining("already exists");
        assertThat(driver.beginRestore().restoredRangeCounts().values()).containsOnly(RestoreProgress.ALL_RANGES);
    }

    @Test
    void releasesTheMemoryOfRepairWhileAReadHangs() {
        var driver = new SnapshotDriver(scenario, saver);
        PartImportRequest request = prepareImport(driver);
        var memory = saver.getDataNode().getShard(0).loop().getMemory();

        var result = saver.call(node -> {
            var progress = node.getRestores().importPart(request);
            // This follows the submission of the open, and precedes that of the first read.
            node.getShard(0).loop().execute(() -> saver.getProcess().stallDisk(TimeUnit.MINUTES.toNanos(5)));
            return progress;
        });
        scenario.simulation.runFor(Duration.ofSeconds(5));
        assertThat(memory.getReservedBytes(MemoryPool.TRANSFER_TARGET)).isPositive();
        scenario.simulation.runFor(Duration.ofSeconds(30));

        assertThat(memory.getReservedBytes(MemoryPool.TRANSFER_TARGET)).isZero();
        assertThat(driver.awaitFailure(result)).hasMessageContaining("check this node's mount");
    }

    @Test
    void importsBatchThatSlowMountTakesMinutesToRead() {
        for (int index = 1; index < 100; index++) {
            scenario.writeToAll(key, scenario.createValue(index, index));
        }
        var driver = new SnapshotDriver(scenario, saver);
        Capture capture = driver.saveParts();
        RestoreTarget target = driver.beginRestore().targets().getFirst();
        var memory = saver.getDataNode().getShard(0).loop().getMemory();
        saver.getMachine().getDisk().setReadListener(file -> {
            if (file.startsWith(SnapshotDriver.DIRECTORY.root())
                    && memory.getReservedBytes(MemoryPool.TRANSFER_TARGET) > 0) {
                scenario.simulation.runFor(Duration.ofSeconds(4));
            }
        });
        long startNanos = scenario.simulation.getNowNanos();

        assertThat(driver.importParts(capture, target)).isEqualTo(99);
        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .isGreaterThan(Duration.ofMinutes(1));
    }

    @Test
    void failsRequestWhoseFilesDoNotOpen() {
        var driver = new SnapshotDriver(scenario, saver);
        PartImportRequest request = prepareImport(driver);
        saver.getProcess().stallDisk(TimeUnit.HOURS.toNanos(1));

        assertThat(driver.awaitFailure(saver.call(node -> node.getRestores().importPart(request))))
                .hasMessageContaining("check this node's mount");
    }

    private PartImportRequest prepareImport(SnapshotDriver driver) {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        Part part = driver.saveParts().parts().getFirst();
        return new PartImportRequest(
                driver.beginRestore().targets().getFirst(),
                SnapshotDriver.DIRECTORY.root().toString(),
                part.name(),
                part.ranges().getFirst().rangeBits(),
                null,
                null,
                false);
    }

    private void setComment(String table, String comment) {
        scenario.cluster.apply(new SchemaChange.AlterTableOptions(KEYSPACE, table, null, null, comment));
    }

    private CompletableFuture<RestoreProgress> startRestore(Catalog catalog) {
        return saver.call(node -> node.getRestores().beginRestore(new RestoreRequest("1", catalog)));
    }

    private void dropAndAddColumn(String table, String column) {
        scenario.cluster.apply(new SchemaChange.DropColumns(KEYSPACE, table, List.of(column), false));
        scenario.cluster.apply(new SchemaChange.AddColumns(KEYSPACE, table, List.of(defineColumn(column)), false));
    }

    private static SchemaChange.ColumnDefinition defineColumn(String name) {
        return new SchemaChange.ColumnDefinition(name, ColumnKind.REGULAR, "blob", false);
    }

    private static Cell createCell(int row) {
        return new Cell(row, Cell.FIRST_COLUMN, Cell.NO_PATH);
    }

    private Object writeValue(RestoreTarget target, Cell cell, long timestamp) {
        return writeValue(RandomWorkload.createKey(target.tableId(), 0), cell, timestamp);
    }

    private Object writeValue(PartitionKey partition, Cell cell, long timestamp) {
        var mutation = new Mutation(
                partition, RowCodec.encodeAtoms(List.of(Atom.ofValue(cell, timestamp, Atoms.NO_EXPIRY, 99))));
        return scenario.writeMutation(saver, mutation, ConsistencyLevel.QUORUM);
    }

    /** A restore keeps the name and the times of a drop, but not the column's kind and type. */
    private static List<ColumnDrop> omitDefinitions(List<ColumnDrop> drops) {
        return drops.stream()
                .map(drop -> new ColumnDrop(drop.name(), drop.wallMicros(), drop.confirmedMicros()))
                .toList();
    }
}
