package dev.tutti.storage.read;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.ReadAllowance;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.ReadCallback;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.catalog.FileCatalog;
import dev.tutti.storage.catalog.View;
import dev.tutti.storage.file.BlockCache;
import dev.tutti.storage.file.DamagedBlockException;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.WouldBlockException;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.task.StorageTasks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a read from the partition cache; else on the loop, from blocks that are in memory; else on a read thread.
 * Confined to the loop.
 */
public final class ReadService {
    private static final int MAX_PENDING_DISK_READ_COUNT = 1024;

    /** A read that has waited this long for memory is refused, since it retains the memtables of its view. */
    private static final long MEMORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A reader that a huge row has grown beyond this is replaced, or it would keep that memory for good. */
    private static final int MAX_LOOP_READER_BYTES = 16 << 20;

    private static final int MAX_IDLE_READER_COUNT = 64;
    private static final int MAX_IDLE_READER_BYTES = 96 << 10;

    private static final CompletableFuture<Boolean> NOW = CompletableFuture.completedFuture(true);

    private final StorageTasks tasks;
    private final FileCatalog catalog;
    private final DamageTracker damage;
    private final FileStore store;
    private final PartitionCache cache;
    private final BlockCache blockCache;
    private final ReadLimits limits;
    private final ReadResultBuilder builder = new ReadResultBuilder();
    private PartitionReader loopReader;
    private final RangeReader loopRangeReader;
    private final int rangeCount;
    private final ArrayDeque<PartitionReader> idleDiskReaders = new ArrayDeque<>();
    private int pendingDiskReadCount;
    private long readCount;
    private long cacheHitCount;
    private long diskReadCount;
    private long blockCount;

    public ReadService(
            StorageTasks tasks, FileCatalog catalog, DamageTracker damage, FileStore store, StorageSettings settings) {
        this.store = store;
        this.tasks = tasks;
        this.catalog = catalog;
        this.damage = damage;
        limits = ReadLimits.of(settings, tasks.getLoop().getMemory());
        cache = new PartitionCache(
                settings.partitionCacheBytes() - limits.blockCacheBytes(), limits, settings.rangeCount());
        rangeCount = settings.rangeCount();
        blockCache = new BlockCache(limits.blockCacheBytes(), limits.maxLargeBlockBytes(), settings.blockBytes());
        loopReader = new PartitionReader(blockCache, limits);
        loopRangeReader = new RangeReader(blockCache, rangeCount, limits);
    }

    public void read(ReadCommand command, ReadCallback callback) {
        readCount++;
        if (!checkReadable(damage.checkToken(command.key().token()), callback)) {
            return;
        }
        byte[] entry = cache.find(command.key());
        if (entry == null || PartitionCache.isWide(entry)) {
            readOnLoop(command, entry != null, callback);
            return;
        }
        cacheHitCount++;
        int rowsStart = PartitionCache.getRowsStart(entry);
        ReadResult result = builder.build(command, entry, rowsStart, PartitionCache.getRowsEnd(entry) - rowsStart);
        if (builder.getHeaderRowCount() > limits.maxWholeHeaderRowCount()) {
            cache.remove(command.key());
        }
        callback.onResult(result);
    }

    /** See {@link dev.tutti.storage.StorageEngine#listPartitions}. */
    public void listPartitions(ReadCommand command, RangeScanScope scope, ReadCallback callback) {
        if (!checkReadable(damage.checkRanges(scope.ranges()), callback)) {
            return;
        }
        ReadResult result;
        try {
            result = loopRangeReader.read(command, scope, catalog.getView());
        } catch (WouldBlockException e) {
            if (checkDiskCapacity(callback)) {
                runOnReadThread(
                        NOW,
                        catalog.getView().files().listAll(),
                        view -> new RangeReader(null, rangeCount, limits).read(command, scope, view),
                        (_, _) -> {},
                        callback);
            }
            return;
        } catch (DamagedBlockException e) {
            failRead(e, callback);
            return;
        }
        callback.onResult(result);
    }

    private boolean checkReadable(@Nullable StorageException damageRefusal, ReadCallback callback) {
        StorageException refusal = tasks.isStopped() ? StorageTasks.createClosedException() : damageRefusal;
        if (refusal != null) {
            callback.onFailure(refusal);
        }
        return refusal == null;
    }

    private void readOnLoop(ReadCommand command, boolean isKnownWide, ReadCallback callback) {
        View view = catalog.getView();
        PartitionKey key = command.key();
        WidePartitionCache.Entry wideEntry =
                isKnownWide ? cache.getWidePartitions().find(key) : null;
        WidePartition cached = wideEntry == null ? null : wideEntry.getPartition();
        DeletionSummary summary = cache.getSummaries().find(command);
        boolean skipsWholePartition = isKnownWide || !cache.admitMiss(key);
        PartitionReader reader = loopReader;
        ReadResult result;
        try {
            result = cached == null
                    ? reader.read(
                            command,
                            snapshotMemtables(view, key),
                            view.files().select(key),
                            skipsWholePartition,
                            summary)
                    : reader.read(command, List.of(cached.openChunks()), List.of(), true, summary);
        } catch (WouldBlockException e) {
            readFromDisk(
                    command,
                    snapshotMemtables(view, key),
                    skipsWholePartition,
                    summary,
                    reader.wasPassingDeletions() || cache.getSummaries().isSearchingSlicesOf(command),
                    callback);
            return;
        } catch (DamagedBlockException e) {
            failRead(e, callback);
            return;
        } finally {
            if (reader.getBufferBytes() > MAX_LOOP_READER_BYTES) {
                blockCount += reader.takeBlockCount();
                loopReader = new PartitionReader(blockCache, limits);
            }
        }
        cacheHitCount += cached == null ? 0 : 1;
        if (cached == null && evictRowsOlderThanSummary(reader, key)) {
            wideEntry = null;
        }
        WidePartitionCache.Entry dueEntry =
                isKnownWide ? cache.getWidePartitions().recordRead(key, wideEntry, reader.getMergedRowCount()) : null;
        if (dueEntry != null) {
            loadWidePartition(key, dueEntry);
        }
        fillCache(reader, key);
        callback.onResult(result);
    }

    /**
     * A cached wide partition keeps deleted rows, which a compaction may have purged from the files together with their
     * tombstone. So it must never be read under a header that comes from later files, even if it is still loading.
     *
     * @param reader has just read memtables and files
     * @return whether the partition's entry, if any, was removed
     */
    private boolean evictRowsOlderThanSummary(PartitionReader reader, PartitionKey key) {
        if (reader.hasSummarizedSources()) {
            cache.getWidePartitions().remove(key);
        }
        return reader.hasSummarizedSources();
    }

    private void loadWidePartition(PartitionKey key, WidePartitionCache.Entry entry) {
        List<RowChunks> memtables = snapshotMemtables(catalog.getView(), key);
        List<LiveFile> files = catalog.getView().files().select(key);
        long maxBytes = cache.getWidePartitions().getLoadLimitBytes(entry);
        var loaded = new AtomicReference<@Nullable WidePartition>();
        runOnReadThread(
                NOW,
                files,
                _ -> {
                    loaded.set(WidePartitionLoader.load(key, memtables, files, limits, maxBytes));
                    return ReadResult.EMPTY;
                },
                (_, _) -> cache.getWidePartitions().finishLoad(entry, loaded.get()),
                // A later read meets the same failure and reports it.
                ReadCallback.completing(new CompletableFuture<>()));
    }

    private void fillCache(PartitionReader reader, PartitionKey key) {
        resizeCache();
        reader.fillCache(cache, key);
    }

    /** Indexes come first: one of them saves a disk read for all of its thousands of partitions. So do huge values. */
    public void resizeCache() {
        cache.setReservedBytes(tasks.getLoop().getMemory().getOverdraftShareBytes()
                + store.getCachedIndexBytes()
                + blockCache.getLargeBlockBytes()
                + cache.getSummaries().getSizeBytes()
                + cache.getWidePartitions().getSizeBytes());
    }

    private static List<RowChunks> snapshotMemtables(View view, PartitionKey key) {
        var snapshots = new ArrayList<RowChunks>(view.memtables().size());
        for (Memtable memtable : view.memtables()) {
            RowChunks snapshot = memtable.openSnapshot(key);
            if (snapshot != null) {
                snapshots.add(snapshot);
            }
        }
        return snapshots;
    }

    /** @param passesDeletions whether the read needs a summary, which one read of its partition at a time searches for */
    private void readFromDisk(
            ReadCommand command,
            List<RowChunks> memtables,
            boolean skipsWholePartition,
            @Nullable DeletionSummary summary,
            boolean passesDeletions,
            ReadCallback callback) {
        if (!checkDiskCapacity(callback)) {
            return;
        }
        diskReadCount++;
        DeletionSummaryCache summaries = cache.getSummaries();
        boolean isSearch = passesDeletions && !summaries.isSearching(command.key());
        if (isSearch) {
            summaries.beginSearch(command);
        }
        CompletableFuture<@Nullable DeletionSummary> bestSummary = passesDeletions && !isSearch
                ? summaries.awaitSearch(command.key()).thenApply(found -> chooseSummary(command, found, summary))
                : CompletableFuture.completedFuture(summary);
        Memtable activeMemtable = catalog.getView().memtables().getLast();
        Object version = activeMemtable.getVersion(command.key());
        PartitionReader reader = idleDiskReaders.isEmpty() ? new PartitionReader(null, limits) : idleDiskReaders.pop();
        List<LiveFile> files = catalog.getView().files().select(command.key());
        runOnReadThread(
                bestSummary,
                files,
                _ -> reader.read(command, memtables, files, skipsWholePartition, bestSummary.resultNow()),
                (view, hasSucceeded) -> {
                    if (hasSucceeded) {
                        evictRowsOlderThanSummary(reader, command.key());
                    }
                    if (isSearch) {
                        summaries.finishSearch(command.key(), hasSucceeded ? reader.takeSummary() : null);
                    }
                    if (hasSucceeded
                            && catalog.isCurrent(view)
                            && version.equals(activeMemtable.getVersion(command.key()))) {
                        fillCache(reader, command.key());
                    }
                    blockCount += reader.takeBlockCount();
                    if (idleDiskReaders.size() < MAX_IDLE_READER_COUNT
                            && reader.getBufferBytes() <= MAX_IDLE_READER_BYTES) {
                        idleDiskReaders.push(reader);
                    }
                },
                callback);
    }

    private static @Nullable DeletionSummary chooseSummary(
            ReadCommand command, @Nullable DeletionSummary found, @Nullable DeletionSummary earlier) {
        DeletionSummary adapted = found == null ? null : found.adaptTo(command);
        return adapted == null ? earlier : adapted;
    }

    private boolean checkDiskCapacity(ReadCallback callback) {
        if (pendingDiskReadCount < MAX_PENDING_DISK_READ_COUNT) {
            return true;
        }
        callback.onFailure(new StorageException(
                StorageException.Reason.OVERLOADED, pendingDiskReadCount + " reads are waiting for the disk"));
        return false;
    }

    /**
     * @param start read waits for it, with the files as they are now
     * @param finisher runs on the loop before callback, and is told whether read succeeded
     */
    private void runOnReadThread(
            CompletableFuture<?> start,
            List<LiveFile> files,
            Function<View, ReadResult> read,
            BiConsumer<View, Boolean> finisher,
            ReadCallback callback) {
        pendingDiskReadCount++;
        View view = catalog.getView();
        catalog.pin(files);
        Reservation reservation = tasks.getLoop().getMemory().createReservation(MemoryPool.SCRATCH);
        tasks.getLoop()
                .requireSuccess(start.thenCompose(_ ->
                                runWithin(reservation, () -> read.apply(view), getNowNanos() + MEMORY_TIMEOUT_NANOS))
                        .handle((result, failure) -> {
                            pendingDiskReadCount--;
                            finisher.accept(view, failure == null);
                            catalog.unpin(files);
                            reservation.release();
                            if (failure == null) {
                                callback.onResult(result);
                            } else if (Futures.unwrap(failure) instanceof StorageException refusal) {
                                callback.onFailure(refusal);
                            } else if (Futures.unwrap(failure) instanceof DamagedBlockException damagedBlock) {
                                failRead(damagedBlock, callback);
                            } else {
                                throw new IllegalStateException("a read failed on its thread", failure);
                            }
                            return result;
                        }));
    }

    /** Runs read on a read thread, and again with a larger reservation for as long as it exceeds that. */
    private CompletableFuture<ReadResult> runWithin(
            Reservation reservation, Supplier<ReadResult> read, long deadlineNanos) {
        long reservedBytes = reservation.getByteCount();
        return tasks.runNow(WorkClass.READ, () -> ReadAllowance.callWithin(reservedBytes, read))
                .exceptionallyCompose(failure -> {
                    if (!(Futures.unwrap(failure) instanceof ReadAllowance.ExceededException exceeded)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    long neededBytes = exceeded.getSuggestedBytes();
                    return tasks.getLoop()
                            .reserveWithin(reservation, neededBytes, deadlineNanos - getNowNanos())
                            .thenCompose(isReserved -> isReserved
                                    ? runWithin(reservation, read, deadlineNanos)
                                    : CompletableFuture.failedFuture(new StorageException(
                                            StorageException.Reason.OVERLOADED,
                                            "no memory for a read of " + neededBytes + " bytes")));
                });
    }

    private long getNowNanos() {
        return tasks.getLoop().getClock().getMonotonicNanos();
    }

    private void failRead(DamagedBlockException damagedBlock, ReadCallback callback) {
        damage.reportBlock(damagedBlock);
        callback.onFailure(DamageTracker.describeFailure(damagedBlock));
    }

    public PartitionCache getCache() {
        return cache;
    }

    public long getReadCount() {
        return readCount;
    }

    public long getCacheHitCount() {
        return cacheHitCount;
    }

    public long getDiskReadCount() {
        return diskReadCount;
    }

    public long getBlockCount() {
        blockCount += loopReader.takeBlockCount();
        return blockCount;
    }
}
