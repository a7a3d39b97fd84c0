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
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestException;
import dev.tutti.replication.request.RequestFuture;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.scan.InternalTableScanner;
import dev.tutti.storage.ReadCallback;
import dev.tutti.storage.StorageException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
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

    private static final class OpenEntry {
        long sinceNanos;
        long timestamp = Long.MIN_VALUE;
        boolean wasAttempted;
    }

    private final BatchCoordinator coordinator;
    private final ShardContext shard;
    private final long timeoutNanos;

    /** Ascending by sinceNanos. */
    private final SequencedMap<PartitionKey, OpenEntry> openEntries = new LinkedHashMap<>();

    private final Set<PartitionKey> inFlightKeys = new HashSet<>();
    private final Map<PartitionKey, Long> expirySecondsByAbandonedKey = new HashMap<>();
    private final ReplayLimit limit = new ReplayLimit();
    private long replayedCount;
    private boolean isCheckQueued;

    public BatchReplayer(BatchCoordinator coordinator) {
        this.coordinator = coordinator;
        shard = coordinator.context.shard;
        timeoutNanos = coordinator.context.timeoutNanos;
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
                coordinator.loggedCount,
                replayedCount,
                (int) openEntries.values().stream()
                        .filter(entry -> entry.wasAttempted)
                        .count(),
                expirySecondsByAbandonedKey.size());
    }

    private void recordWrite(Mutation mutation) {
        PartitionKey key = mutation.key();
        long timestamp = mutation.computeTimes().minTimestamp();
        if (isUnfinished(BatchRows.findHeader(mutation.rows(), 0))) {
            recordOpenPartition(key, timestamp);
            return;
        }
        // A mark can outrank an abandonment, and the batch is then finished after all.
        expirySecondsByAbandonedKey.remove(key);
        OpenEntry entry = openEntries.get(key);
        if (entry != null && entry.timestamp <= timestamp) {
            openEntries.remove(key);
        }
    }

    @Override
    public boolean isOpen(AtomCursor atom) {
        return isUnfinished(BatchRows.decodeHeader(atom, coordinator.getWallSeconds()));
    }

    /** An abandoned entry is open until this shard has counted it. */
    private static boolean isUnfinished(BatchRows.@Nullable Header header) {
        return header != null && header.state() != BatchState.FINISHED;
    }

    /** A write of the entry postpones its replay, since the writer is finishing the batch. */
    @Override
    public void recordOpenPartition(PartitionKey key, long timestamp) {
        OpenEntry entry = openEntries.get(key);
        if (entry == null || timestamp > entry.timestamp) {
            entry = entry == null ? new OpenEntry() : entry;
            entry.timestamp = timestamp;
            postponeReplay(key, entry);
        }
    }

    private void postponeReplay(PartitionKey key, OpenEntry entry) {
        entry.sinceNanos = shard.getMonotonicNanos();
        openEntries.putLast(key, entry);
    }

    /** Each replica waits half a timeout longer than the one before it, so that normally only one replays. */
    private void startDueReplays() {
        long nowNanos = shard.getMonotonicNanos();
        List<PartitionKey> dueKeys = openEntries.entrySet().stream()
                .takeWhile(entry -> nowNanos - entry.getValue().sinceNanos >= timeoutNanos)
                .filter(entry -> !inFlightKeys.contains(entry.getKey())
                        && nowNanos - entry.getValue().sinceNanos
                                >= timeoutNanos + findReplicaIndex(entry.getKey()) * timeoutNanos / 2)
                .map(Map.Entry::getKey)
                .limit(Math.max(0, limit.getCount() - inFlightKeys.size()))
                .toList();
        inFlightKeys.addAll(dueKeys);
        dueKeys.forEach(this::startReplay);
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

    private void startReplay(PartitionKey key) {
        OpenEntry entry = Objects.requireNonNull(openEntries.get(key));
        long timestamp = entry.timestamp;
        int startLimit = limit.getCount();
        CompletableFuture<Boolean> needsReplay =
                findReplicaIndex(key) < 0 ? CompletableFuture.completedFuture(false) : checkLocalCopy(key);
        shard.loop()
                .requireSuccess(needsReplay
                        .thenCompose(isNeeded -> {
                            entry.wasAttempted |= isNeeded;
                            if (!isNeeded && entry.timestamp == timestamp) {
                                openEntries.remove(key, entry);
                            }
                            return isNeeded ? replay(key) : CompletableFuture.completedFuture(null);
                        })
                        .exceptionallyCompose(failure -> handleFailure(key, startLimit, Futures.unwrap(failure)))
                        .thenRunAsync(() -> finishReplay(key), shard.loop()));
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

    private void finishReplay(PartitionKey key) {
        inFlightKeys.remove(key);
        OpenEntry entry = openEntries.get(key);
        if (entry != null) {
            postponeReplay(key, entry);
        }
        if (inFlightKeys.size() <= limit.getCount() / 2 && !isCheckQueued) {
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

    /** This replica may have missed the deletion of the entry, or its start, so a majority decides. */
    private CompletableFuture<Void> replay(PartitionKey key) {
        var reader = new BatchReader(coordinator, key, ConsistencyLevel.findMajority(coordinator.getMetadata(), key));
        long readStartNanos = shard.getMonotonicNanos();
        return reader.readHeader()
                .thenCompose(found -> found.filter(header -> header.state().needsReplay())
                        .map(header -> shard.loop()
                                .getMemory()
                                .callReserved(
                                        MemoryPool.BACKGROUND,
                                        ENTRY_COPY_COUNT * header.byteCount(),
                                        () -> reader.readEntry(header)
                                                .thenCompose(entry -> execute(entry, header, readStartNanos))))
                        .orElseGet(() -> CompletableFuture.completedFuture(null)));
    }

    private CompletableFuture<Void> execute(Optional<BatchEntry> entry, BatchRows.Header header, long readStartNanos) {
        if (entry.isEmpty()
                || entry.get().plannedEpoch() > coordinator.getMetadata().getEpoch()) {
            return CompletableFuture.completedFuture(null);
        }
        return RequestFuture.<WriteAcknowledgement>startRequest(
                        callback -> new BatchExecution(coordinator, entry.get(), ConsistencyLevel.ONE, callback)
                                .startAsReplica(header, readStartNanos))
                .thenRun(() -> replayedCount++);
    }
}
