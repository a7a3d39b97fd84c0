package dev.tutti.replication.snapshot;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.replication.snapshot.SnapshotProtocol.CaptureRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.snapshot.CapturedView;
import dev.tutti.storage.snapshot.SavedView;
import dev.tutti.storage.snapshot.TableFilter;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Captures one shard's part of a snapshot: pulls a majority of each range past the present, flushes, and links the files.
 * The part then has every write that was acknowledged at QUORUM before. Confined to the shard's loop.
 */
final class ShardCapture {
    /** A compaction may delete a file between its selection and its link. */
    private static final int MAX_LINK_ATTEMPT_COUNT = 20;

    private final ShardContext shard;
    private final LinkStore links;
    private final CaptureRequest request;
    private final List<KeyspaceRanges> selection;
    private final String partName;
    private final long rebuiltRangeCount;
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
                .thenCompose(_ -> shard.storage().flush())
                .thenCompose(_ -> linkFiles(1))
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

    private CompletableFuture<SavedView> linkFiles(int attemptCount) {
        if (shard.storage().getDamage() != null || getRebuiltRangeCount() != rebuiltRangeCount) {
            throw new SnapshotException("this replica found damage, or began a rebuild, during the snapshot");
        }
        scans = selection.stream().map(this::createScan).toList();
        CapturedView captured = shard.storage().captureView(scans, partName);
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
        TableFilter filter =
                links.createFilter(partName, view, scans, loop.getRandom().nextLong());
        CompletableFuture<SavedView> filtered = loop.submitBlocking(WorkClass.BACKGROUND, filter::openFiles)
                .thenCompose(memoryBytes -> loop.getMemory()
                        .callReserved(
                                MemoryPool.BACKGROUND,
                                memoryBytes,
                                () -> Futures.repeatWhile(
                                        loop,
                                        () -> shard.scheduler().runBlocking(JobKind.SNAPSHOT, filter::rewriteSlice))))
                .thenApply(_ -> filter.getView());
        return filtered.handle((result, _) -> result)
                .thenCompose(result -> loop.submitBlocking(WorkClass.BACKGROUND, () -> {
                    filter.close();
                    if (result == null) {
                        links.deletePart(partName);
                    } else {
                        links.replaceView(partName, result);
                    }
                    return partName;
                }))
                .thenCompose(_ -> filtered);
    }

    /** Throws if storage may have discarded some of what the scan selects. */
    private ScanRequest createScan(KeyspaceRanges selected) {
        int keyspaceId = getKeyspaceId(selected);
        BitSet ranges = BitSet.valueOf(selected.rangeBits());
        ClusterMetadata metadata = shard.metadata().refresh();
        if (ranges.stream()
                .anyMatch(range -> !metadata.getReplicaSet(keyspaceId, range)
                                .isCurrent(shard.cluster().getLocalNodeId())
                        || shard.convergence().getReadReadiness(keyspaceId, range) == ReadReadiness.NOT_READY)) {
            throw new SnapshotException("ranges of keyspace " + selected.keyspace() + " moved or became unready");
        }
        request.tables().stream()
                .filter(table -> table.keyspace().equals(selected.keyspace()))
                .forEach(table -> SnapshotPlanner.requireTable(metadata, table));
        return SavedParts.createScan(selected, request.tables());
    }

    private int getKeyspaceId(KeyspaceRanges ranges) {
        return SnapshotPlanner.requireKeyspace(shard.metadata().refresh(), ranges.keyspace())
                .id();
    }

    private long getRebuiltRangeCount() {
        return shard.convergence().getStatus().counters().rebuiltRangeCount();
    }
}
