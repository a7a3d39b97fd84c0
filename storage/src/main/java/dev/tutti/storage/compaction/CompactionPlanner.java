package dev.tutti.storage.compaction;

import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Futures;
import dev.tutti.storage.RetentionPolicy;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.Catalog;
import dev.tutti.storage.file.DamagedBlockException;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.task.StorageTasks;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts size-tiered compactions as files appear, and a full compaction, idle tables included, once its garbage pays
 * for it. Confined to the loop.
 */
public final class CompactionPlanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(CompactionPlanner.class);

    /** More than one, so that new files are merged while a large compaction runs. */
    private static final int MAX_RUNNING_COUNT = 3;

    /** Full compactions read on average this many bytes per second, times the share of garbage. */
    private static final double GARBAGE_COLLECTION_BYTES_PER_SECOND = 100e6;

    /** Any garbage counts as this share, so that all of it goes in the end. */
    private static final double MIN_GARBAGE_SHARE = 0.002;

    /** Transfers wait at this many files, before live writes are slowed down. */
    private static final int MAX_FILE_COUNT_FOR_INGEST = 44;

    /** {@link DisjointFiles} stay out of the size tiers, and are merged in one step at this count. */
    private static final int MAX_DISJOINT_FILE_COUNT = 24;

    private static final int GARBAGE_CHECK_PERIOD_TICKS = 4;
    private static final int FAILURE_BACKOFF_TICKS = 8;
    private static final int SMALL_FILES_PER_MEMTABLE = 8;

    private final StorageTasks tasks;
    private final Catalog catalog;
    private final Compactor compactor;
    private final Supplier<CompletableFuture<Void>> writeBarrier;
    private final long minFileBytes;
    private final Set<Long> busyFileIds = new HashSet<>();
    private final List<CompletableFuture<Void>> fullCompactionRequests = new ArrayList<>();
    private final Queue<CompletableFuture<Void>> ingestWaiters = new ArrayDeque<>();
    private Supplier<RetentionPolicy> policySource = () -> RetentionPolicy.RETAIN_ALL;
    private int runningCount;
    private long usableBytes = Long.MAX_VALUE;
    private long lastFullCompactionNanos;
    private int backoffTicks;
    private long tickCount;
    private boolean isCollectingGarbage;

    /** @param writeBarrier completes once the writes accepted so far are visible */
    public CompactionPlanner(
            StorageTasks tasks,
            Catalog catalog,
            Compactor compactor,
            StorageSettings settings,
            Supplier<CompletableFuture<Void>> writeBarrier) {
        this.tasks = tasks;
        this.catalog = catalog;
        this.compactor = compactor;
        this.writeBarrier = writeBarrier;
        minFileBytes = settings.memtableBytes() / SMALL_FILES_PER_MEMTABLE;
        lastFullCompactionNanos = getNanos();
    }

    public void setPolicySource(Supplier<RetentionPolicy> source) {
        policySource = source;
    }

    /** Merges all files, as soon as the running compactions have ended. */
    public CompletableFuture<Void> compactAll() {
        var request = new CompletableFuture<Void>();
        fullCompactionRequests.add(request);
        startDueCompactions();
        return request;
    }

    /** Completes once the file count is low, or no running compaction can lower it. */
    public CompletableFuture<Void> awaitIngestCapacity() {
        var waiter = new CompletableFuture<Void>();
        ingestWaiters.add(waiter);
        startDueCompactions();
        return waiter;
    }

    /** Call this once per maintenance interval. */
    public void onTick(long newUsableBytes) {
        usableBytes = newUsableBytes;
        backoffTicks = Math.max(0, backoffTicks - 1);
        startDueCompactions();
        if (++tickCount % GARBAGE_CHECK_PERIOD_TICKS == 0 && backoffTicks == 0 && !isCollectingGarbage) {
            collectGarbageIfDue();
        }
    }

    /** Call this when files were added. */
    public void startDueCompactions() {
        startCompactions();
        while (!ingestWaiters.isEmpty() && (runningCount == 0 || listFiles().size() < MAX_FILE_COUNT_FOR_INGEST)) {
            ingestWaiters.remove().complete(null);
        }
    }

    private void startCompactions() {
        if (!fullCompactionRequests.isEmpty()) {
            if (runningCount == 0) {
                startFullCompaction();
            }
            return;
        }
        while (runningCount < MAX_RUNNING_COUNT && backoffTicks == 0 && !tasks.isStopped()) {
            List<SortedFile> inputs = selectIdleInputs();
            if (inputs.isEmpty() || SortedFile.sumSizes(inputs) > usableBytes) {
                return;
            }
            var _ = startCompaction(inputs);
        }
    }

    private List<SortedFile> listFiles() {
        return catalog.getView().files().stream().map(LiveFile::file).toList();
    }

    private List<SortedFile> selectIdleInputs() {
        List<SortedFile> idleFiles = listFiles().stream()
                .filter(file -> !busyFileIds.contains(file.getId()))
                .toList();
        List<SortedFile> disjointFiles = DisjointFiles.selectFiles(
                idleFiles.stream()
                        .filter(file -> file.getSizeBytes() >= minFileBytes)
                        .toList(),
                SortedFile::getRanges);
        if (disjointFiles.size() >= MAX_DISJOINT_FILE_COUNT) {
            return disjointFiles.stream()
                    .sorted(Comparator.comparingLong(SortedFile::getSizeBytes))
                    .limit(MAX_DISJOINT_FILE_COUNT)
                    .toList();
        }
        return SizeTiers.selectInputs(
                idleFiles.stream().filter(file -> !disjointFiles.contains(file)).toList(),
                SortedFile::getSizeBytes,
                minFileBytes);
    }

    private void startFullCompaction() {
        var requests = new ArrayList<>(fullCompactionRequests);
        fullCompactionRequests.clear();
        var _ = startCompaction(listFiles()).whenComplete((_, failure) -> {
            lastFullCompactionNanos = getNanos();
            for (CompletableFuture<Void> request : requests) {
                if (failure == null) {
                    request.complete(null);
                } else {
                    request.completeExceptionally(Futures.unwrap(failure));
                }
            }
        });
    }

    private CompletableFuture<Void> startCompaction(List<SortedFile> inputs) {
        List<Long> inputIds = inputs.stream().map(SortedFile::getId).toList();
        busyFileIds.addAll(inputIds);
        runningCount++;
        RetentionPolicy policy = policySource.get();
        // A repair write that was admitted under an earlier watermark may be older than a tombstone that this policy
        // allows purging. It must be in a memtable, where the compaction can see it.
        CompletableFuture<Void> compaction = writeBarrier.get().thenCompose(_ -> compactor.compact(inputIds, policy));
        tasks.getLoop()
                .requireSuccess(compaction.handleAsync(
                        (_, failure) -> {
                            inputIds.forEach(busyFileIds::remove);
                            runningCount--;
                            if (failure != null) {
                                handleFailure(Futures.unwrap(failure));
                            }
                            startDueCompactions();
                            return failure;
                        },
                        tasks.getLoop()));
        return compaction;
    }

    /** The inputs are intact, so a later compaction writes new files from the start. */
    private void handleFailure(Throwable failure) {
        if (!(failure instanceof IOException || failure instanceof DamagedBlockException)) {
            throw new IllegalStateException("compaction failed", failure);
        }
        backoffTicks = FAILURE_BACKOFF_TICKS;
        if (!tasks.isStopped()) {
            LOGGER.warn("Compaction was abandoned: {}", failure.toString());
        }
    }

    private void collectGarbageIfDue() {
        List<LiveFile> files = catalog.getView().files();
        if (files.isEmpty()) {
            return;
        }
        isCollectingGarbage = true;
        RetentionPolicy policy = policySource.get();
        tasks.requireSuccess(
                tasks.runPaced(JobKind.COMPACTION, () -> GarbageEstimator.estimateGarbageBytes(files, policy))
                        // The compaction handles its own failure.
                        .thenCompose(garbageBytes -> isFullCompactionDue(garbageBytes)
                                ? compactAll().exceptionally(_ -> null)
                                : CompletableFuture.completedFuture(null))
                        .thenRun(() -> isCollectingGarbage = false));
    }

    private boolean isFullCompactionDue(double garbageBytes) {
        long totalBytes = SortedFile.sumSizes(listFiles());
        double elapsedSeconds = (double) (getNanos() - lastFullCompactionNanos) / TimeUnit.SECONDS.toNanos(1);
        double garbageShare = Math.max(MIN_GARBAGE_SHARE, garbageBytes / totalBytes);
        return garbageBytes > 0
                && runningCount == 0
                && totalBytes - garbageBytes <= usableBytes
                && totalBytes <= elapsedSeconds * garbageShare * GARBAGE_COLLECTION_BYTES_PER_SECOND;
    }

    /** Returns the size of the files that are being merged or are due to be. */
    public long getDebtBytes() {
        return SortedFile.sumSizes(selectIdleInputs())
                + SortedFile.sumSizes(listFiles().stream()
                        .filter(file -> busyFileIds.contains(file.getId()))
                        .toList());
    }

    private long getNanos() {
        return tasks.getLoop().getClock().getMonotonicNanos();
    }
}
