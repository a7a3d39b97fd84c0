package dev.tutti.storage.engine;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.storage.RetentionPolicy;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.FileCatalog;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.compaction.CompactionPlanner;
import dev.tutti.storage.compaction.Compactor;
import dev.tutti.storage.compaction.RewriteJob;
import dev.tutti.storage.compaction.RowSink;
import dev.tutti.storage.compaction.RunWriter;
import dev.tutti.storage.file.FileOptions;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.log.LogRecord;
import dev.tutti.storage.log.NodeLog;
import dev.tutti.storage.log.ShardLog;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.read.PartitionCache;
import dev.tutti.storage.read.ScanService;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.MergedPartitions;
import dev.tutti.storage.task.StorageTasks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes durable records visible and flushes memtables, oldest first. A memtable is replaced only between log frames, so
 * replay from its checkpoint restores exactly the writes that no file holds. Confined to the loop.
 */
final class WriteService implements ShardLog.Applier {
    private static final int MAX_FLUSHING_MEMTABLE_COUNT = 2;

    /** Bounds the objects that small writes hold while they wait for the log. */
    private static final int MAX_BACKLOG_COUNT = 100_000;

    private static final int MAX_SMALL_WRITE_BYTES = 2048;
    private static final int ALLOWANCE_DIVISOR = 8;

    /** The time in which a log that has just begun to throttle takes one memtable of writes. */
    private static final long THROTTLED_MEMTABLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A memtable this old is flushed, since tombstones are purged only from files. */
    private static final int MAX_MEMTABLE_AGE_TICKS = 60;

    private final StorageTasks tasks;
    private final FileCatalog catalog;
    private final FileStore store;
    private final PartitionCache cache;
    private final MaxHlcTimeTable maxHlcTimes;
    private final ScanService scans;
    private final StorageSettings settings;

    private final Supplier<CompactionPlanner> planner;
    private final ShardLog log;
    private final SortedMap<String, byte[]> state;
    private final List<PartitionKey> prefetchedKeys = new ArrayList<>();
    private Memtable memtable;
    private long memtableStartPosition;
    private long memtablePayloadBytes;
    private long usedAllowanceBytes;
    private int memtableAgeTicks;
    private int flushingCount;
    private CompletableFuture<Void> lastFlush = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> lastDiscard = CompletableFuture.completedFuture(null);
    private long flushedBytes;

    /** Never read. It keeps the compiler from removing the loads of {@link #prefetch}. */
    long prefetchSink;

    WriteService(
            StorageTasks tasks,
            NodeLog nodeLog,
            FileCatalog catalog,
            PartitionCache cache,
            MaxHlcTimeTable maxHlcTimes,
            ScanService scans,
            StorageSettings settings,
            ShardRecovery.Result recovered,
            Supplier<CompactionPlanner> planner) {
        this.planner = planner;
        this.tasks = tasks;
        this.catalog = catalog;
        this.cache = cache;
        this.maxHlcTimes = maxHlcTimes;
        this.scans = scans;
        this.settings = settings;

        store = recovered.store();
        state = recovered.state();
        memtable = recovered.memtable();
        memtableStartPosition = recovered.manifest().checkpoint().logPosition();
        log = new ShardLog(tasks.getLoop(), nodeLog, recovered.shard(), recovered.endPosition(), this);
    }

    ShardLog getLog() {
        return log;
    }

    SortedMap<String, byte[]> getState() {
        return state;
    }

    /** Applying a write is a chain of cache misses. A short loop of independent loads lets the CPU overlap them. */
    @Override
    public void prefetch(List<LogRecord> records) {
        List<PartitionKey> keys = prefetchedKeys;
        for (int index = 0; index < records.size(); index++) {
            if (records.get(index) instanceof LogRecord.Write(Mutation mutation)) {
                keys.add(mutation.key());
            }
        }
        cache.prefetchRows(keys);
        maxHlcTimes.prefetch(keys);
        prefetchSink += memtable.prefetch(keys);
        keys.clear();
    }

    @Override
    public void apply(LogRecord record) {
        switch (record) {
            case LogRecord.Write(Mutation mutation) -> {
                maxHlcTimes.recordWrite(mutation.key(), memtable.apply(mutation));
                cache.apply(mutation);
            }
            case LogRecord.PutState change -> change.applyTo(state);
        }
    }

    @Override
    public void onFrameApplied(int payloadBytes) {
        memtablePayloadBytes += payloadBytes;
        if (isMemtableFull() && flushingCount < MAX_FLUSHING_MEMTABLE_COUNT) {
            var _ = rotateMemtable(UnaryOperator.identity(), new BitSet());
        }
    }

    /**
     * Slows writers down while flushes or compactions lag, in inverse proportion to the headroom that is left. Clients
     * with a bounded number of writes in flight then wait, and are not refused.
     */
    @Override
    public long computePauseNanos(int payloadBytes) {
        double headroom = planner.get().getWriteHeadroom();
        if (flushingCount >= MAX_FLUSHING_MEMTABLE_COUNT) {
            headroom = Math.min(headroom, 1 - getMemtableFill());
        }
        if (headroom > 1) {
            return 0;
        }
        double pauseNanos = (double) THROTTLED_MEMTABLE_NANOS
                * payloadBytes
                / settings.memtableBytes()
                / Math.max(headroom, Double.MIN_NORMAL);
        return Math.min((long) pauseNanos, MAX_PAUSE_NANOS);
    }

    /** Returns the share of the nearest of the limits at which the memtable is flushed. */
    private double getMemtableFill() {
        return Math.max(
                (double) memtable.getSizeBytes() / settings.memtableBytes(),
                Math.max(
                        (double) memtablePayloadBytes / settings.maxLogBytes(), log.getLogFill(memtableStartPosition)));
    }

    private boolean isMemtableFull() {
        return getMemtableFill() >= 1;
    }

    /** A few huge writes can fill the backlog or the memtables, so small ones then get an allowance of their own. */
    boolean tryAdmit(Mutation mutation) {
        if (log.getBacklogCount() >= MAX_BACKLOG_COUNT || planner.get().getWriteHeadroom() <= 0) {
            return false;
        }
        if (log.getBacklogBytes() < settings.maxBacklogBytes()
                && (flushingCount < MAX_FLUSHING_MEMTABLE_COUNT || !isMemtableFull())) {
            usedAllowanceBytes = 0;
            return true;
        }
        int sizeBytes = new LogRecord.Write(mutation).estimateSizeBytes();
        long allowanceBytes = Math.min(settings.maxBacklogBytes(), settings.memtableBytes()) / ALLOWANCE_DIVISOR;
        if (sizeBytes > MAX_SMALL_WRITE_BYTES || usedAllowanceBytes + sizeBytes > allowanceBytes) {
            return false;
        }
        usedAllowanceBytes += sizeBytes;
        return true;
    }

    /** Call this once per maintenance interval. An idle shard flushes here, or it would retain the others' log. */
    void onTick() {
        boolean isOld = !memtable.isEmpty() && ++memtableAgeTicks >= MAX_MEMTABLE_AGE_TICKS;
        if (flushingCount == 0 && (isOld || isMemtableFull())) {
            memtableAgeTicks = 0;
            tasks.requireSuccess(flush());
        }
    }

    CompletableFuture<Void> flush() {
        return log.awaitFrameBoundary().thenCompose(_ -> rotateMemtable(UnaryOperator.identity(), new BitSet()));
    }

    /** Completes with the memtables that hold the unflushed writes before this call. They take no further writes. */
    CompletableFuture<List<Memtable>> freezeMemtables() {
        return log.awaitFrameBoundary().thenApply(_ -> {
            if (!memtable.isEmpty()) {
                var _ = rotateMemtable(UnaryOperator.identity(), new BitSet());
            }
            return catalog.getView().memtables().stream()
                    .filter(candidate -> !candidate.equals(memtable))
                    .toList();
        });
    }

    /** The discard commits together with the flush of the last earlier write, so replay cannot undo it. */
    CompletableFuture<Void> discard(@Nullable List<Integer> tableIds, BitSet ranges, long maxHlcTime) {
        lastDiscard = log.awaitFrameBoundary()
                .thenCompose(_ -> rotateMemtable(
                        manifest -> manifest.addDiscard(tableIds, ranges.toByteArray(), maxHlcTime), ranges));
        return lastDiscard.copy();
    }

    /** Completes once all earlier discards are in effect. */
    CompletableFuture<Void> awaitDiscards() {
        return lastDiscard;
    }

    /** Call this only between frames. The edit that commits the flush ends with change, which alters changedRanges. */
    private CompletableFuture<Void> rotateMemtable(UnaryOperator<Manifest> change, BitSet changedRanges) {
        Memtable flushed = memtable;
        var checkpoint = new Manifest.Checkpoint(log.advanceReplayPosition(), new TreeMap<>(state), null);
        memtable = new Memtable(settings);
        memtableStartPosition = checkpoint.logPosition();
        memtablePayloadBytes = 0;
        memtableAgeTicks = 0;
        catalog.addMemtable(memtable);
        flushingCount++;
        long runId = Compactor.drawRunId(tasks);
        CompletableFuture<Void> flush = lastFlush
                .thenCompose(_ -> tasks.retryWhileDiskFull(() -> writeMemtable(flushed)))
                .thenCompose(files -> catalog.edit(
                        files,
                        manifest -> change.apply(manifest.addFiles(files, manifest.discardSequence(), _ -> runId)
                                .withCheckpoint(checkpoint)),
                        () -> {
                            catalog.removeMemtable(flushed);
                            scans.replaceMemtable(flushed, files);
                            cache.invalidate(changedRanges);
                            finishFlush(files, checkpoint);
                        }));
        lastFlush = flush;
        tasks.requireSuccess(flush);
        return flush;
    }

    private CompletableFuture<List<SortedFile>> writeMemtable(Memtable flushed) {
        var writer = new RunWriter(
                store, settings.rangeCount(), planner.get().getFlushFileBytes(), FileOptions.forNewerRun(settings));
        var rows = new MergedPartitions(
                List.of(flushed.scan(KeySelection.selectTables(null, settings.rangeCount()))),
                settings.getMinFragmentBytes());
        RetentionPolicy policy = tasks.isWaitingForSpace() ? planner.get().getPolicy() : RetentionPolicy.RETAIN_ALL;
        RowSink sink = (key, row) -> {
            if (!policy.isTableDropped(key.tableId())) {
                writer.addRow(key, row);
            }
        };
        return new RewriteJob(rows, sink, List.of(writer)).run(tasks, () -> JobKind.FLUSH);
    }

    private void finishFlush(List<SortedFile> files, Manifest.Checkpoint checkpoint) {
        flushingCount--;
        flushedBytes += SortedFile.sumSizes(files);
        log.releaseBelow(checkpoint.logPosition());
        planner.get().onFilesAdded();
    }

    long getFlushedBytes() {
        return flushedBytes;
    }
}
