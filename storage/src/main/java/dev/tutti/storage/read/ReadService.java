package dev.tutti.storage.read;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.runtime.BlockLoader;
import dev.tutti.core.runtime.Futures;
import dev.tutti.storage.CacheBudget;
import dev.tutti.storage.ReadCallback;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.catalog.FileCatalog;
import dev.tutti.storage.catalog.View;
import dev.tutti.storage.file.BlockAddress;
import dev.tutti.storage.file.BlockBuffer;
import dev.tutti.storage.file.BlockCache;
import dev.tutti.storage.file.DamagedBlockException;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.LoadedBlocks;
import dev.tutti.storage.file.PartitionLocation;
import dev.tutti.storage.file.PartitionLocator;
import dev.tutti.storage.file.PendingLoads;
import dev.tutti.storage.file.ReadPlan;
import dev.tutti.storage.file.StoredBlockCache;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.task.StorageTasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a read from the partition cache, or else merges it on the loop. If that attempt lacks blocks, they are loaded
 * and it is repeated. A read that is too large for the loop is merged on a read thread. Confined to the loop.
 */
public final class ReadService {
    private static final int MAX_PENDING_DISK_READ_COUNT = 1024;

    /** Indexes, data blocks, and the blocks that the first plan did not foresee. Each round repeats the merge so far. */
    private static final int MAX_LOAD_ROUND_COUNT = 3;

    private static final int MAX_LOADED_BYTES_PER_READ = 128 << 10;

    /** A reader that a huge row has grown beyond this is replaced, or it would keep that memory for good. */
    private static final int MAX_LOOP_READER_BYTES = 16 << 20;

    private final StorageTasks tasks;
    private final FileCatalog catalog;
    private final DamageTracker damage;
    private final FileStore store;
    private final PartitionCache cache;
    private final BlockCache blockCache;
    private final StoredBlockCache storedBlocks;
    private final ReadPlan plan;
    private final PartitionLocator locator = new PartitionLocator();
    private final List<PartitionKey> missingKeys = new ArrayList<>();
    private final PendingLoads loads;
    private final ReadThreads threads;
    private final ReadLimits limits;
    private final ReadResultBuilder builder = new ReadResultBuilder();
    private PartitionReader loopReader;
    private final RangeReader loopRangeReader;
    private final int rangeCount;
    private int loadingReadCount;
    private long loadedBlockBytes;
    private int pendingDiskReadCount;
    private long readCount;
    private long cacheHitCount;
    private long diskReadCount;
    private long blockCount;

    /** Keeps the compiler from removing the loads that only fill the processor's cache. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    public ReadService(
            StorageTasks tasks, FileCatalog catalog, DamageTracker damage, FileStore store, StorageSettings settings) {
        this.store = store;
        this.tasks = tasks;
        this.catalog = catalog;
        this.damage = damage;
        limits = ReadLimits.of(settings, tasks.getLoop().getMemory());
        rangeCount = settings.rangeCount();
        cache = new PartitionCache(limits, rangeCount);
        CacheBudget budget = limits.cacheBudget();
        blockCache = new BlockCache(budget.getBlockBytes(), budget.getMaxLargeBlockBytes(), settings.blockBytes());
        BlockLoader loader = tasks.getLoop().getBlockLoader();
        storedBlocks = new StoredBlockCache(tasks, loader.getCacheMemory(), budget.getBlockTableBytes());
        plan = new ReadPlan(blockCache, storedBlocks);
        loads = new PendingLoads(loader, storedBlocks);
        threads = new ReadThreads(tasks);
        loopReader = new PartitionReader(plan, limits);
        loopRangeReader = new RangeReader(plan, rangeCount, limits);
    }

    /** See {@link dev.tutti.storage.PartitionStore#prefetch}. */
    public void prefetch(List<PartitionKey> keys) {
        cache.prefetchRows(keys, missingKeys);
        if (missingKeys.size() > 1) {
            View view = catalog.getView();
            locator.locateBatch(view.files(), view.sequence(), missingKeys);
        }
        missingKeys.clear();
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

    /** See {@link dev.tutti.storage.PartitionStore#listPartitions}. */
    public void listPartitions(ReadCommand command, RangeScanScope scope, ReadCallback callback) {
        if (!checkReadable(damage.checkRanges(scope.ranges()), callback)) {
            return;
        }
        View view = catalog.getView();
        ReadResult result;
        plan.beginScan();
        try {
            result = loopRangeReader.read(command, scope, view);
        } catch (DamagedBlockException e) {
            failRead(e, callback);
            return;
        }
        if (plan.isComplete()) {
            callback.onResult(result);
        } else {
            listOnThread(command, scope, false, callback);
        }
    }

    /** See {@link dev.tutti.storage.PartitionStore#listPartitionsInBackground}. */
    public void listPartitionsInBackground(ReadCommand command, RangeScanScope scope, ReadCallback callback) {
        if (checkReadable(damage.checkRanges(scope.ranges()), callback)) {
            listOnThread(command, scope, true, callback);
        }
    }

    private void listOnThread(ReadCommand command, RangeScanScope scope, boolean isPaced, ReadCallback callback) {
        if (checkDiskCapacity(callback)) {
            View view = catalog.getView();
            List<LiveFile> files = beginWaiting(view.files().listAll());
            onCompletion(
                    threads.runMerge(
                            isPaced, () -> new RangeReader(null, rangeCount, limits).read(command, scope, view)),
                    (scan, failure) -> {
                        endWaiting(files);
                        reportOutcome(scan, failure, callback);
                    });
        }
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
        boolean skipsWholePartition =
                isKnownWide || !cache.admitMiss(key, view.files().getSizeBytes());
        PartitionReader reader = loopReader;
        ReadResult result;
        boolean usesFiles = cached == null;
        List<RowChunks> memtables = cached == null ? snapshotMemtables(view, key) : List.of(cached.openChunks());
        PartitionLocation[] locations =
                usesFiles ? locator.locatePartition(view.files(), view.sequence(), key) : PartitionLocator.NO_LOCATIONS;
        plan.begin(null, computeLoadLimitBytes(0));
        try {
            result = reader.read(command, memtables, locations, skipsWholePartition, summary);
        } catch (DamagedBlockException e) {
            failRead(e, callback);
            return;
        } finally {
            replaceGrownReader();
        }
        if (result == null) {
            if (checkDiskCapacity(callback)) {
                new WaitingRead(
                                command,
                                usesFiles ? memtables : snapshotMemtables(view, key),
                                usesFiles ? locations : locator.locatePartition(view.files(), view.sequence(), key),
                                skipsWholePartition,
                                summary,
                                callback)
                        .start(reader.wasPassingDeletions());
            }
            return;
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
        resizeCache();
        reader.fillCache(cache, key);
        callback.onResult(result);
    }

    private void replaceGrownReader() {
        if (loopReader.getBufferBytes() > MAX_LOOP_READER_BYTES) {
            blockCount += loopReader.getBlockCount();
            loopReader = new PartitionReader(plan, limits);
        }
    }

    /** Returns how much more a read may load that holds heldBytes of blocks. */
    private long computeLoadLimitBytes(long heldBytes) {
        return Math.min(MAX_LOADED_BYTES_PER_READ - heldBytes, CacheBudget.MAX_LOADED_BLOCK_BYTES - loadedBlockBytes);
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
        List<LiveFile> files = beginWaiting(catalog.getView().files().select(key));
        long maxBytes = cache.getWidePartitions().getLoadLimitBytes(entry);
        onCompletion(
                threads.runMerge(
                        () -> Optional.ofNullable(WidePartitionLoader.load(key, memtables, files, limits, maxBytes))),
                (loaded, failure) -> {
                    cache.getWidePartitions().finishLoad(entry, loaded == null ? null : loaded.orElse(null));
                    endWaiting(files);
                    // A later read meets the same failure and reports it.
                    reportOutcome(ReadResult.EMPTY, failure, ReadCallback.completing(new CompletableFuture<>()));
                });
    }

    public void resizeCache() {
        cache.resize(tasks.getLoop().getMemory().getOverdraftShareBytes()
                + store.getCachedIndexBytes()
                + blockCache.getLargeBlockBytes()
                + storedBlocks.getHeapBytes());
    }

    private static List<RowChunks> snapshotMemtables(View view, PartitionKey key) {
        List<RowChunks> snapshots = null;
        for (int index = 0; index < view.memtables().size(); index++) {
            RowChunks snapshot = view.memtables().get(index).openSnapshot(key);
            if (snapshot != null) {
                snapshots = snapshots == null ? new ArrayList<>(view.memtables().size()) : snapshots;
                snapshots.add(snapshot);
            }
        }
        return snapshots == null ? List.of() : snapshots;
    }

    /** A read that its first attempt did not finish. Every further one merges the sources as they were at that time. */
    private final class WaitingRead implements PendingLoads.Listener {
        private final ReadCommand command;
        private final boolean skipsWholePartition;
        private final ReadCallback callback;
        private final View view = catalog.getView();
        private final Object memtableVersion;
        private final List<RowChunks> memtables;
        private final PartitionLocation[] locations;
        private @Nullable LoadedBlocks loadedBlocks;
        private @Nullable DeletionSummary summary;
        private boolean isSearch;
        private int roundCount;
        private int heldBytes;
        private int pendingBlockCount;
        private long loadStartNanos;
        private boolean hasFailedLoad;

        WaitingRead(
                ReadCommand command,
                List<RowChunks> memtables,
                PartitionLocation[] locations,
                boolean skipsWholePartition,
                @Nullable DeletionSummary summary,
                ReadCallback callback) {
            this.command = command;
            this.skipsWholePartition = skipsWholePartition;
            this.summary = summary;
            this.callback = callback;
            memtableVersion = getMemtableVersion();
            this.memtables = memtables;
            this.locations = locations;
            pendingDiskReadCount++;
            for (PartitionLocation location : locations) {
                catalog.pin(location.getSource());
            }
            diskReadCount++;
        }

        private Object getMemtableVersion() {
            return view.memtables().getLast().getVersion(command.key());
        }

        /** @param passesDeletions whether the read needs a summary, which one read of its partition at a time searches for */
        void start(boolean passesDeletions) {
            DeletionSummaryCache summaries = cache.getSummaries();
            if (!passesDeletions && !summaries.isSearchingSlicesOf(command)) {
                loadMissingBlocks();
            } else if (summaries.isSearching(command.key())) {
                tasks.getLoop()
                        .requireSuccess(summaries.awaitSearch(command.key()).thenAccept(found -> {
                            DeletionSummary adapted = found == null ? null : found.adaptTo(command);
                            summary = adapted == null ? summary : adapted;
                            mergeOnThread();
                        }));
            } else {
                isSearch = true;
                summaries.beginSearch(command);
                mergeOnThread();
            }
        }

        private void loadMissingBlocks() {
            if (plan.isAbandoned() || tasks.isStopped() || ++roundCount > MAX_LOAD_ROUND_COUNT) {
                mergeOnThread();
                return;
            }
            List<BlockAddress> blocks = plan.getMissingBlocks();
            for (int index = 0; index < blocks.size(); index++) {
                heldBytes += blocks.get(index).length();
                loadedBlockBytes += blocks.get(index).length();
            }
            pendingBlockCount = blocks.size();
            loadingReadCount++;
            loadStartNanos = tasks.getLoop().getClock().getMonotonicNanos();
            loads.loadBlocks(blocks, this);
        }

        @Override
        public void onLoaded(BlockAddress block, @Nullable BlockBuffer buffer) {
            if (buffer == null) {
                hasFailedLoad = true;
            } else {
                loadedBlocks = new LoadedBlocks(block, buffer, loadedBlocks);
            }
            if (--pendingBlockCount > 0) {
                return;
            }
            loadingReadCount--;
            tasks.recordDiskWait(loadStartNanos);
            if (hasFailedLoad) {
                // A blocking read retries sector by sector, and reports a block as damaged only if the merge needs it.
                mergeOnThread();
            } else {
                mergeOnLoop();
            }
        }

        private void mergeOnLoop() {
            prefetchSum = prefetchState();
            PartitionReader reader = loopReader;
            ReadResult result;
            plan.begin(loadedBlocks, computeLoadLimitBytes(heldBytes));
            try {
                result = merge(reader);
            } catch (DamagedBlockException e) {
                finish(reader, null, e);
                return;
            } finally {
                replaceGrownReader();
            }
            if (result == null) {
                loadMissingBlocks();
            } else {
                finish(reader, result, null);
            }
        }

        /** The wait has evicted these objects from the processor's cache, and the merge would miss them one by one. */
        private int prefetchState() {
            int sum = command.key().bytes().length;
            if (!command.slices().isEmpty()) {
                RowSlice slice = command.slices().getFirst();
                sum += slice.start().length + slice.end().length;
            }
            for (PartitionLocation location : locations) {
                sum += location.getSource().prefetchFile();
            }
            return sum;
        }

        private void mergeOnThread() {
            releaseBlocks();
            var reader = new PartitionReader(null, limits);
            onCompletion(threads.runMerge(() -> requireNonNull(merge(reader))), (result, failure) -> {
                blockCount += reader.getBlockCount();
                finish(reader, result, failure);
            });
        }

        private @Nullable ReadResult merge(PartitionReader reader) {
            return reader.read(command, memtables, locations, skipsWholePartition, summary);
        }

        private void releaseBlocks() {
            if (loadedBlocks != null) {
                loadedBlocks.releaseBuffers();
                loadedBlocks = null;
            }
            loadedBlockBytes -= heldBytes;
            heldBytes = 0;
        }

        private void finish(PartitionReader reader, @Nullable ReadResult result, @Nullable Throwable failure) {
            releaseBlocks();
            if (failure == null) {
                evictRowsOlderThanSummary(reader, command.key());
            }
            if (isSearch) {
                cache.getSummaries().finishSearch(command.key(), failure == null ? reader.takeSummary() : null);
            }
            resizeCache();
            if (failure == null
                    && reader.hasCacheUpdate()
                    && catalog.isCurrent(view)
                    && memtableVersion.equals(getMemtableVersion())) {
                reader.fillCache(cache, command.key());
            }
            pendingDiskReadCount--;
            for (PartitionLocation location : locations) {
                catalog.unpin(location.getSource());
            }
            reportOutcome(result, failure, callback);
        }
    }

    private boolean checkDiskCapacity(ReadCallback callback) {
        if (pendingDiskReadCount < MAX_PENDING_DISK_READ_COUNT) {
            return true;
        }
        callback.onFailure(new StorageException(
                StorageException.Reason.OVERLOADED, pendingDiskReadCount + " reads are waiting for the disk"));
        return false;
    }

    /** Counts a read that outlives the current task, keeps its files open until {@link #endWaiting}, and returns them. */
    private List<LiveFile> beginWaiting(List<LiveFile> files) {
        pendingDiskReadCount++;
        return catalog.pin(files);
    }

    private void endWaiting(List<LiveFile> files) {
        pendingDiskReadCount--;
        catalog.unpin(files);
    }

    /** Returns whether a read waits for the block loader. */
    public boolean isLoading() {
        return loadingReadCount > 0;
    }

    private <T> void onCompletion(CompletableFuture<T> merge, BiConsumer<@Nullable T, @Nullable Throwable> handler) {
        tasks.getLoop().requireSuccess(merge.handle((result, failure) -> {
            handler.accept(result, failure);
            return result;
        }));
    }

    private void reportOutcome(@Nullable ReadResult result, @Nullable Throwable failure, ReadCallback callback) {
        if (failure == null) {
            callback.onResult(requireNonNull(result));
        } else if (Futures.unwrap(failure) instanceof StorageException refusal) {
            callback.onFailure(refusal);
        } else if (Futures.unwrap(failure) instanceof DamagedBlockException damagedBlock) {
            failRead(damagedBlock, callback);
        } else {
            throw new IllegalStateException("a read failed on its thread", failure);
        }
    }

    private void failRead(DamagedBlockException damagedBlock, ReadCallback callback) {
        storedBlocks.excludeFile(damagedBlock.getFileId());
        damage.reportBlock(damagedBlock);
        callback.onFailure(DamageTracker.describeFailure(damagedBlock));
    }

    public PartitionCache getCache() {
        return cache;
    }

    public StoredBlockCache getStoredBlocks() {
        return storedBlocks;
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
        return blockCount + loopReader.getBlockCount();
    }
}
