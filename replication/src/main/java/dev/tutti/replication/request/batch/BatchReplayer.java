package dev.tutti.replication.request.batch;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.BatchStatistics;
import dev.tutti.replication.request.RequestException;
import dev.tutti.replication.request.RequestFuture;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.batch.OpenEntries.OpenEntry;
import dev.tutti.replication.request.scan.InternalTableScanner;
import dev.tutti.storage.ReadCallback;
import dev.tutti.storage.StorageException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes the logged batches that this replica stores and their coordinators have not finished. It forgets an entry only
 * once its own copy needs no replay. Confined to the shard's event loop.
 */
public final class BatchReplayer implements InternalTableScanner.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(BatchReplayer.class);
    private static final int CHECKS_PER_TIMEOUT = 4;

    /** A replay holds the entry as it was read, as mutations, encoded again, and as rows. */
    private static final long ENTRY_COPY_COUNT = 4;

    private static final int OPEN_ENTRIES_PER_IN_FLIGHT_REQUEST = 2;

    /** A scan reads the whole log, and brings no more entries than this capacity. */
    private static final int MIN_OPEN_ENTRY_CAPACITY = 512;

    private final BatchCoordinator coordinator;
    private final ShardContext shard;
    private final long timeoutNanos;

    private final OpenEntries openEntries;
    private final Map<PartitionKey, Long> expirySecondsByAbandonedKey = new HashMap<>();
    private final ReplayLimit limit;
    private long replayedCount;
    private boolean isCheckQueued;

    public BatchReplayer(BatchCoordinator coordinator) {
        this.coordinator = coordinator;
        shard = coordinator.context.shard;
        timeoutNanos = coordinator.context.timeoutNanos;
        RequestSettings settings = coordinator.context.settings;
        limit = new ReplayLimit(settings);
        openEntries = new OpenEntries(
                Math.max(MIN_OPEN_ENTRY_CAPACITY, OPEN_ENTRIES_PER_IN_FLIGHT_REQUEST * settings.maxInFlightCount()));
    }

    public void start() {
        coordinator.context.replica.setBatchLogListener(this::recordWrite);
        shard.loop().scheduleRepeatedly(timeoutNanos / CHECKS_PER_TIMEOUT, this::startDueReplays);
        shard.loop().scheduleRepeatedly(timeoutNanos, limit::increase);
    }

    public BatchStatistics getStatistics() {
        long nowSeconds = coordinator.getWallSeconds();
        expirySecondsByAbandonedKey
                .entrySet()
                .removeIf(entry -> entry.getValue() <= nowSeconds || findReplicaIndex(entry.getKey()) < 0);
        return new BatchStatistics(
                coordinator.loggedCount, replayedCount, openEntries.countOverdue(), expirySecondsByAbandonedKey.size());
    }

    /** Returns a lower bound of the timestamps of the unfinished entries that writes and scans have shown. */
    long findMinOpenTimestamp() {
        return openEntries.findMinTimestamp();
    }

    /** A write of the entry postpones its replay, since the writer is finishing the batch. */
    private void recordWrite(Mutation mutation) {
        PartitionKey key = mutation.key();
        long timestamp = mutation.computeTimes().minTimestamp();
        if (isUnfinished(BatchRows.findHeader(mutation.rows(), 0))) {
            openEntries.recordWrite(key, timestamp, shard.getMonotonicNanos());
            return;
        }
        // Another replay may have finished an abandoned batch.
        expirySecondsByAbandonedKey.remove(key);
        openEntries.removeUpTo(key, timestamp);
    }

    @Override
    public boolean isOpen(AtomCursor atom) {
        return isUnfinished(BatchRows.decodeHeader(atom, coordinator.getWallSeconds()));
    }

    /** An abandoned entry is open until this shard has counted it. */
    private static boolean isUnfinished(BatchRows.@Nullable Header header) {
        return header != null && header.state() != BatchState.FINISHED;
    }

    @Override
    public void recordOpenPartition(PartitionKey key, long timestamp) {
        openEntries.recordScanned(key, timestamp, shard.getMonotonicNanos());
    }

    @Override
    public boolean needsScan() {
        return openEntries.hasDroppedEntries();
    }

    @Override
    public boolean needsScanWithoutPause() {
        return openEntries.needsRefill();
    }

    @Override
    public void beginScan() {
        openEntries.beginScan();
    }

    @Override
    public void completeScan() {
        openEntries.completeScan();
    }

    /** Each replica waits half a timeout longer than the one before it, so that normally only one replays. */
    private void startDueReplays() {
        openEntries
                .startDueEntries(
                        limit.getCount(),
                        shard.getMonotonicNanos() - timeoutNanos,
                        key -> findReplicaIndex(key) * timeoutNanos / 2)
                .forEach(this::startReplay);
    }

    /** Returns a negative number unless this node is a replica of key. */
    private int findReplicaIndex(PartitionKey key) {
        ClusterMetadata metadata = shard.metadata().get();
        TableMetadata table = metadata.getTable(key.tableId());
        return table == null
                ? -1
                : Arrays.binarySearch(
                        metadata.getReplicaSet(
                                        table.keyspaceId(), Tokens.getRange(key.token(), metadata.getRangeCount()))
                                .members(),
                        shard.cluster().getLocalNodeId());
    }

    private void startReplay(OpenEntry entry) {
        PartitionKey key = entry.key;
        long timestamp = entry.timestamp;
        int startLimit = limit.getCount();
        CompletableFuture<Boolean> needsReplay =
                findReplicaIndex(key) < 0 ? CompletableFuture.completedFuture(false) : checkLocalCopy(key);
        shard.loop()
                .requireSuccess(needsReplay
                        .thenCompose(isNeeded -> {
                            entry.wasAttempted |= isNeeded;
                            if (!isNeeded) {
                                openEntries.removeUpTo(key, timestamp);
                            }
                            return isNeeded ? replay(entry) : CompletableFuture.completedFuture(null);
                        })
                        .exceptionallyCompose(failure -> handleFailure(key, startLimit, Futures.unwrap(failure)))
                        .thenRunAsync(() -> finishReplay(entry), shard.loop()));
    }

    private CompletableFuture<Void> handleFailure(PartitionKey key, int startLimit, Throwable failure) {
        LOGGER.debug("The replay of batch {} has failed: {}", key, failure.getMessage());
        if (failure instanceof RequestException refusal && refusal.isOverload()) {
            limit.recordOverload(startLimit);
        }
        return failure instanceof RequestException || failure instanceof StorageException
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(failure);
    }

    private void finishReplay(OpenEntry entry) {
        openEntries.finishAttempt(entry, shard.getMonotonicNanos());
        if (openEntries.getInFlightCount() <= limit.getCount() / 2 && !isCheckQueued) {
            isCheckQueued = true;
            shard.loop().executeBackground("replay batches", () -> {
                isCheckQueued = false;
                startDueReplays();
            });
        }
    }

    /** Completes with whether this replica's copy needs a replay. */
    private CompletableFuture<Boolean> checkLocalCopy(PartitionKey key) {
        var needsReplay = new CompletableFuture<Boolean>();
        long nowSeconds = coordinator.getWallSeconds();
        shard.storage().read(BatchRows.createRead(key, 0, nowSeconds), new ReadCallback() {
            @Override
            public void onResult(ReadResult result) {
                BatchRows.Header header = BatchRows.findHeader(result.rows(), nowSeconds);
                if (header != null && header.state() == BatchState.ABANDONED) {
                    expirySecondsByAbandonedKey.put(key, header.expirySeconds());
                }
                needsReplay.complete(header != null && header.state().needsReplay());
            }

            @Override
            public void onFailure(StorageException failure) {
                needsReplay.completeExceptionally(failure);
            }
        });
        return needsReplay;
    }

    /** This replica may have missed the deletion of the entry, so a majority decides. */
    private CompletableFuture<Void> replay(OpenEntry open) {
        var lease = new ReplayLease(coordinator, open.key);
        BatchReader reader = lease.createReader();
        return lease.readOpenHeader(reader)
                .thenCompose(found -> found.map(header -> shard.loop()
                                .getMemory()
                                .callReserved(
                                        MemoryPool.BACKGROUND,
                                        ENTRY_COPY_COUNT * header.byteCount(),
                                        () -> reader.readEntry(header)
                                                .thenCompose(entry -> execute(entry, header, lease, open.progress))))
                        .orElseGet(() -> CompletableFuture.completedFuture(null)));
    }

    private CompletableFuture<Void> execute(
            Optional<BatchEntry> entry, BatchRows.Header header, ReplayLease lease, BatchReplay.Progress progress) {
        if (entry.isEmpty()
                || entry.get().plannedEpoch() > coordinator.getMetadata().getEpoch()) {
            return CompletableFuture.completedFuture(null);
        }
        return RequestFuture.<WriteAcknowledgement>startRequest(callback ->
                        new BatchReplay(coordinator, entry.get(), header, lease, progress, callback).start())
                .thenRun(() -> replayedCount++);
    }
}
