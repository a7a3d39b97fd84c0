package dev.tutti.replication.snapshot;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.snapshot.SnapshotProtocol.CaptureRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.snapshot.CapturedView;
import dev.tutti.storage.snapshot.SavedView;
import dev.tutti.storage.snapshot.TableFilter;
import dev.tutti.storage.snapshot.ViewFileWriter;
import java.io.Closeable;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Captures one shard's part of a snapshot: pulls a majority of each range past the present, flushes, links the files,
 * and adds the writes up to a {@link ConsistentCut}. Confined to the shard's loop.
 */
final class ShardCapture {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardCapture.class);

    /** A compaction may delete a file between its selection and its link. */
    private static final int MAX_LINK_ATTEMPT_COUNT = 20;

    /** These attempts outlast the time in which a failed participant still counts as reachable. */
    private static final int MAX_CUT_ATTEMPT_COUNT = 12;

    private static final long CUT_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each attempt adds this to the time for which an unresponsive participant can delay requests. */
    private static final long SUSPENSION_TIMEOUT_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_SUSPENSION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    private final ShardContext shard;
    private final LinkStore links;
    private final CaptureRequest request;
    private final List<KeyspaceRanges> selection;
    private final String partName;
    private final long rebuiltRangeCount;
    private final Set<Endpoint> failedParticipants = new HashSet<>();
    private List<ScanRequest> scans = List.of();

    /** @param selection ranges of this shard */
    ShardCapture(ShardContext shard, LinkStore links, CaptureRequest request, List<KeyspaceRanges> selection) {
        this.shard = shard;
        this.links = links;
        this.request = request;
        this.selection = selection;
        partName = "%d-%016x"
                .formatted(
                        shard.transport().getLocalEndpoint().shard(),
                        shard.loop().getRandom().nextLong());
        rebuiltRangeCount = getRebuiltRangeCount();
    }

    /** Returns the index of the shard that captured a part. */
    static int parseShardIndex(String partName) {
        return Integer.parseInt(partName.substring(0, partName.indexOf('-')));
    }

    CompletableFuture<Part> capture() {
        return Futures.collect(selection.stream().map(this::pullMajority).toList())
                .thenCompose(_ -> captureConsistentView(1))
                .thenCompose(view -> request.excludesOtherTables()
                        ? excludeOtherTables(view)
                        : CompletableFuture.completedFuture(view))
                .thenApply(view -> new Part(
                        partName,
                        shard.transport().getLocalEndpoint().address(),
                        selection,
                        view.fileNames(),
                        view.getSizeBytes()));
    }

    private CompletableFuture<Void> pullMajority(KeyspaceRanges ranges) {
        return shard.convergence()
                .waitUntilMajorityIsPulled(getKeyspaceId(ranges), BitSet.valueOf(ranges.rangeBits()))
                .exceptionally(failure -> {
                    throw new SnapshotException("keyspace " + ranges.keyspace() + ": "
                            + Futures.unwrap(failure).getMessage());
                });
    }

    private CompletableFuture<SavedView> captureConsistentView(int attemptCount) {
        var cut = new ConsistentCut(shard, selection, request.tables(), failedParticipants);
        long timeoutNanos = Math.min(attemptCount * SUSPENSION_TIMEOUT_STEP_NANOS, MAX_SUSPENSION_TIMEOUT_NANOS);
        return shard.storageMaintenance().flush().thenCompose(_ -> linkFiles(1)).thenCompose(view -> {
            ViewFileWriter writer = createWriter(view);
            return replaceView(cut.addRecentWrites(view, writer, timeoutNanos), writer)
                    .exceptionallyCompose(failure -> retryCapture(attemptCount, Futures.unwrap(failure)));
        });
    }

    private ViewFileWriter createWriter(SavedView view) {
        return links.createWriter(partName, view, shard.loop().getRandom().nextLong());
    }

    private CompletableFuture<SavedView> retryCapture(int attemptCount, Throwable failure) {
        if (attemptCount == MAX_CUT_ATTEMPT_COUNT) {
            throw new SnapshotException("cannot capture the recent writes of a majority: " + failure.getMessage());
        }
        LOGGER.info("Capturing snapshot part {} again: {}", partName, failure.toString());
        return shard.loop().delay(CUT_RETRY_DELAY_NANOS).thenCompose(_ -> captureConsistentView(attemptCount + 1));
    }

    private CompletableFuture<SavedView> linkFiles(int attemptCount) {
        if (shard.storageHealth().getDamage() != null || getRebuiltRangeCount() != rebuiltRangeCount) {
            throw new SnapshotException("this replica found damage, or began a rebuild, during the snapshot");
        }
        scans = selection.stream().map(this::createScan).toList();
        CapturedView captured = shard.transferStore().captureView(scans, partName);
        return shard.loop()
                .submitBlocking(WorkClass.BACKGROUND, () -> {
                    links.linkPart(partName, captured);
                    return captured.view();
                })
                .exceptionallyCompose(failure ->
                        Futures.unwrap(failure) instanceof NoSuchFileException && attemptCount < MAX_LINK_ATTEMPT_COUNT
                                ? linkFiles(attemptCount + 1)
                                : CompletableFuture.failedFuture(failure));
    }

    /** Replaces the linked files that hold other tables too, at the pace of the background scheduler. */
    private CompletableFuture<SavedView> excludeOtherTables(SavedView view) {
        EventLoop loop = shard.loop();
        TableFilter filter = links.createFilter(partName, view, scans, createWriter(view));
        CompletableFuture<SavedView> filtered = loop.submitBlocking(WorkClass.BACKGROUND, filter::openFiles)
                .thenCompose(memoryBytes -> loop.getMemory()
                        .callReserved(
                                MemoryPool.BACKGROUND,
                                memoryBytes,
                                () -> Futures.repeatWhile(
                                        loop,
                                        () -> shard.scheduler().runBlocking(JobKind.SNAPSHOT, filter::rewriteSlice))))
                .thenApply(_ -> filter.getView());
        return replaceView(filtered, filter);
    }

    /** Closes writer once newView completes. Then stores that view, or deletes the part if it has failed. */
    private CompletableFuture<SavedView> replaceView(CompletableFuture<SavedView> newView, Closeable writer) {
        return newView.handle((result, _) -> result)
                .thenCompose(result -> shard.loop().submitBlocking(WorkClass.BACKGROUND, () -> {
                    writer.close();
                    if (result == null) {
                        links.deletePart(partName);
                    } else {
                        links.replaceView(partName, result);
                    }
                    return partName;
                }))
                .thenCompose(_ -> newView);
    }

    /** Throws if storage may have discarded some of what the scan selects. */
    private ScanRequest createScan(KeyspaceRanges selected) {
        int keyspaceId = getKeyspaceId(selected);
        BitSet ranges = BitSet.valueOf(selected.rangeBits());
        ClusterMetadata metadata = shard.metadata().refresh();
        if (ranges.stream()
                .anyMatch(range -> !metadata.getReplicaSet(keyspaceId, range)
                                .isCurrent(shard.cluster().getLocalNodeId())
                        || !shard.eligibility().canRead(keyspaceId, range))) {
            throw new SnapshotException("ranges of keyspace " + selected.keyspace() + " moved or became unready");
        }
        request.tables().stream()
                .filter(table -> table.keyspace().equals(selected.keyspace()))
                .forEach(table -> SnapshotPlanner.requireTable(metadata, table));
        List<Integer> tableIds = request.tables().stream()
                .filter(table -> table.keyspace().equals(selected.keyspace()))
                .map(Table::id)
                .toList();
        return new ScanRequest(tableIds, BitSet.valueOf(selected.rangeBits()), ScanRequest.ALL_HLC_TIMES, null);
    }

    private int getKeyspaceId(KeyspaceRanges ranges) {
        return SnapshotPlanner.requireKeyspace(shard.metadata().refresh(), ranges.keyspace())
                .id();
    }

    private long getRebuiltRangeCount() {
        return shard.convergence().getStatus().counters().rebuiltRangeCount();
    }
}
