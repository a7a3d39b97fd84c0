package dev.tutti.replication.request.batch;

import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.RequestFuture;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads one page of the mutations in a keyspace's batch log, from as few replicas as a capture needs. Confined to the shard's event loop. */
public final class BatchExporter {
    private static final int TARGET_PAGE_BYTES = 1 << 20;
    private static final int ENTRIES_PER_SCAN = 256;
    private static final long MAX_PAGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** @param lastKey the key in the log after which the next page begins, or null if none remains */
    public record Page(
            List<List<Mutation>> batches, @Nullable PartitionKey lastKey) {}

    private final BatchCoordinator coordinator;
    private final int logTableId;
    private final long minExpirySeconds;
    private final FinishedEntryDeleter deleter;
    private final long startNanos;
    private final List<List<Mutation>> batches = new ArrayList<>();
    private final Queue<ListedPartition> listedEntries = new ArrayDeque<>();
    private @Nullable RangeScanCommand nextScan;
    private @Nullable PartitionKey lastKey;
    private long byteCount;

    /**
     * @param minExpirySeconds that of the snapshot's retention. A finished entry that expires earlier is left out: its
     *     coordinator lacked the retention, so all its mutations precede all captures.
     */
    public BatchExporter(
            BatchCoordinator coordinator, int keyspaceId, long minExpirySeconds, @Nullable PartitionKey afterKey) {
        this.coordinator = coordinator;
        this.minExpirySeconds = minExpirySeconds;
        deleter = new FinishedEntryDeleter(coordinator);
        logTableId = InternalTable.BATCH_LOG.getTableId(keyspaceId);
        startNanos = coordinator.context.shard.getMonotonicNanos();
        nextScan = new RangeScanCommand(
                logTableId,
                afterKey == null ? Long.MIN_VALUE : afterKey.token(),
                Long.MAX_VALUE,
                afterKey,
                ENTRIES_PER_SCAN,
                1,
                coordinator.getWallSeconds(),
                0,
                ReadCommand.UNLIMITED_BYTES);
    }

    /** Fails with {@link RequestException}. */
    public CompletableFuture<Page> readPage() {
        ShardContext shard = coordinator.context.shard;
        return Futures.repeatWhile(
                        shard.loop(),
                        () -> readNext()
                                .thenApply(_ -> !isExhausted()
                                        && (lastKey == null
                                                || (byteCount < TARGET_PAGE_BYTES
                                                        && shard.getMonotonicNanos() - startNanos < MAX_PAGE_NANOS))))
                .thenCompose(_ -> deleter.deleteEntries())
                .thenApply(_ -> new Page(batches, isExhausted() ? null : lastKey));
    }

    private boolean isExhausted() {
        return listedEntries.isEmpty() && nextScan == null;
    }

    private CompletableFuture<Void> readNext() {
        ListedPartition listed = listedEntries.poll();
        if (listed != null) {
            return readEntry(listed);
        }
        RangeScanCommand scan = Objects.requireNonNull(nextScan);
        ConsistencyLevel consistency = findConsistency(new PartitionKey(logTableId, scan.firstToken(), Bytes.EMPTY));
        return RequestFuture.<PartitionPage>startRequest(
                        callback -> coordinator.data.listPartitions(scan, consistency, callback))
                .thenCombine(deleter.deleteEntries(), (page, _) -> page)
                .thenAccept(page -> {
                    listedEntries.addAll(page.partitions());
                    nextScan = page.next();
                });
    }

    private CompletableFuture<Void> readEntry(ListedPartition listed) {
        lastKey = listed.key();
        var reader = new BatchReader(coordinator, listed.key(), findConsistency(listed.key()));
        ReadResult result = listed.result();
        CompletableFuture<Optional<BatchRows.Header>> found = result == null
                ? reader.readHeader()
                : CompletableFuture.completedFuture(reader.decodeFirstRows(result.rows()));
        return found.thenCompose(header -> {
                    header.ifPresent(present -> deleter.addIfUnretained(listed.key(), present));
                    return header.filter(this::isExported)
                            .map(reader::readEntry)
                            .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
                })
                .thenAccept(entry -> entry.map(BatchEntry::mutations).ifPresent(mutations -> {
                    batches.add(mutations);
                    mutations.forEach(mutation -> byteCount += mutation.key().bytes().length + mutation.rows().length);
                }));
    }

    private ConsistencyLevel findConsistency(PartitionKey logKey) {
        return ConsistencyLevel.findIntersection(coordinator.getMetadata(), logKey);
    }

    private boolean isExported(BatchRows.Header header) {
        return header.state().needsReplay()
                || (header.state() == BatchState.FINISHED && header.expirySeconds() >= minExpirySeconds);
    }
}
