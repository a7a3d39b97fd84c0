package dev.tutti.simulator.scenario.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.snapshot.BucketKeys;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.CaptureRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.CompletionRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.ConfirmedEpoch;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyPosition;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreTarget;
import dev.tutti.replication.snapshot.SnapshotProtocol.StoredFile;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadPosition;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadRequest;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.RandomWorkload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends the requests of the commands to one node, which saves its ranges to its own disk and restores them as new tables. */
final class SnapshotDriver {
    static final SnapshotDirectory DIRECTORY = new SnapshotDirectory(Path.of("/backup"));
    static final BucketLocation BUCKET = new BucketLocation("bucket", "prefix", null);
    static final String FIRST_RESTORED_TABLE = SimulatedCluster.TABLES.getFirst() + "2";

    final Catalog catalog;
    final RestoreRequest restore;
    private final Scenario scenario;
    private final SimulatedNode saver;

    SnapshotDriver(Scenario scenario, SimulatedNode saver) {
        this.scenario = scenario;
        this.saver = saver;
        catalog = scenario.simulation
                .await(saver.call(node -> node.getSnapshots().describeSource()))
                .catalog();
        restore = new RestoreRequest(
                "1",
                new Catalog(
                        catalog.tables().stream()
                                .map(table -> table.withName(table.keyspace(), table.name() + "2"))
                                .toList(),
                        List.of(),
                        List.of()));
        FileSystem fileSystem = saver.getProcess().getFileSystem();
        try {
            fileSystem.createDirectories(DIRECTORY.getFileDirectory());
            fileSystem.createDirectories(DIRECTORY.getPartDirectory());
            fileSystem.replaceAtomically(DIRECTORY.getIncompleteManifest(), new byte[1]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<KeyspaceRanges> listRanges(SimulatedNode replica) {
        var keyspace = replica.getMetadata().getKeyspace(SimulatedCluster.KEYSPACE);
        var ranges = new BitSet();
        for (int range = 0; range < replica.getMetadata().getRangeCount(); range++) {
            ranges.set(range, keyspace.replicaSets().get(range).isCurrent(replica.getNodeId()));
        }
        return List.of(new KeyspaceRanges(keyspace.name(), ranges.toByteArray()));
    }

    static ConfirmedEpoch getEpoch(SimulatedNode node) {
        return new ConfirmedEpoch(node.getMetadata().getEpoch(), node.getAddress());
    }

    CompletableFuture<Capture> startCapture() {
        return startCapture(getEpoch(saver), false);
    }

    CompletableFuture<Capture> startCapture(ConfirmedEpoch epoch, boolean savesOnlyFirstTable) {
        var request = new CaptureRequest(
                DIRECTORY.root().toString(),
                epoch,
                savesOnlyFirstTable ? catalog.tables().subList(0, 1) : catalog.tables(),
                listRanges(saver),
                savesOnlyFirstTable,
                null);
        return saver.call(node -> node.getSnapshots().capture(request));
    }

    Capture copyParts(Capture capture) {
        for (Part part : capture.parts()) {
            var request = new CopyRequest(DIRECTORY.root().toString(), part.name(), CopyPosition.START);
            assertThat(scenario.simulation
                            .await(saver.call(node -> node.getSnapshots().copy(request)))
                            .isComplete())
                    .isTrue();
        }
        return capture;
    }

    CompletableFuture<UploadProgress> startUpload(Part part) {
        List<StoredFile> files = part.fileNames().stream()
                .map(name -> new StoredFile(BucketKeys.addNumber(1, name), null))
                .toList();
        var request = new UploadRequest(BUCKET, 1, part.name(), files, UploadPosition.atFile(0));
        return saver.call(node -> node.getSnapshots().upload(request));
    }

    /** Returns the parts under their names in the bucket. */
    Capture uploadParts(Capture capture) {
        capture.parts()
                .forEach(part -> assertThat(
                                scenario.simulation.await(startUpload(part)).isComplete())
                        .isTrue());
        return new Capture(capture.parts().stream()
                .map(part -> new Part(
                        BucketKeys.addNumber(1, part.name()),
                        part.address(),
                        part.ranges(),
                        List.of(),
                        part.sizeBytes()))
                .toList());
    }

    Capture saveParts() {
        return copyParts(scenario.simulation.await(startCapture()));
    }

    RestoreProgress beginRestore() {
        return scenario.simulation.await(saver.call(node -> node.getRestores().beginRestore(restore)));
    }

    /** Returns the number of rows that the node reports. */
    long importParts(Capture capture, RestoreTarget target) {
        return importParts(capture, target, null);
    }

    long importParts(Capture capture, RestoreTarget target, BucketLocation bucket) {
        long rowCount = 0;
        for (Part part : capture.parts()) {
            var request = new PartImportRequest(
                    target,
                    DIRECTORY.root().toString(),
                    part.name(),
                    part.ranges().getFirst().rangeBits(),
                    null,
                    bucket,
                    false);
            var progress = scenario.simulation.await(
                    saver.call(node -> node.getRestores().importPart(request)));
            assertThat(progress.lastKey()).isNull();
            rowCount += progress.rowCount();
        }
        return rowCount;
    }

    static CompletableFuture<Void> startCompletion(SimulatedNode contact, RestoreProgress progress) {
        return contact.call(node -> node.getRestores().completeRestore(new CompletionRequest(progress.targets())));
    }

    /** Returns the live values of the first key of target. */
    List<Integer> readValues(RestoreTarget target, ConsistencyLevel consistency) {
        var command =
                new ReadCommand(RandomWorkload.createKey(target.tableId(), 0), List.of(RowSlice.ALL), false, 10, 0);
        var result = (ReadResult) scenario.<ReadResult>callDataService(
                saver, (service, callback) -> service.read(command, consistency, callback));
        return RowCodec.decodeLiveAtoms(result.rows(), TimeUnit.MICROSECONDS.toSeconds(scenario.getTimestamp()))
                .stream()
                .map(Atom::value)
                .toList();
    }

    Throwable awaitFailure(CompletableFuture<?> request) {
        scenario.simulation.runUntil(request::isDone);
        assertThat(request).isCompletedExceptionally();
        return request.exceptionNow();
    }
}
