package dev.tutti.storage.compaction;

import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.RetentionPolicy;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.FileCatalog;
import dev.tutti.storage.file.DamagedBlockException;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.rows.KeyPosition;
import dev.tutti.storage.rows.KeySpan;
import dev.tutti.storage.task.StorageTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the compactions that {@link RunTiers} and {@link SpaceSurvey} choose, within the disk's space, and tells writers
 * how far those lag. Confined to the loop.
 */
public final class CompactionPlanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(CompactionPlanner.class);

    /** More than one, so that new runs are merged while a large compaction runs. One more may reclaim space. */
    private static final int MAX_TIER_COMPACTION_COUNT = 3;

    /** From this many layers on, compaction is as urgent as a flush, since transfers and then writes are about to wait. */
    private static final int MIN_UNPACED_LAYER_COUNT = 36;

    /** A tier frees little, and withholds its inputs from the merges that do. */
    private static final int MIN_TIERED_LAYER_COUNT_IF_SCARCE = 24;

    private static final int MAX_LAYER_COUNT_FOR_INGEST = 44;
    private static final int MIN_THROTTLED_LAYER_COUNT = 48;

    /** Writes are refused at this many layers, since every read would probe them all. */
    private static final int MAX_LAYER_COUNT = 128;

    /** Garbage that does not pay for its removal is still removed in the end, at this rate whatever the data's size. */
    private static final double PURGE_ALLOWANCE_BYTES_PER_SECOND = 64 << 10;

    private static final double MAX_PURGE_ALLOWANCE_BYTES = 64 << 20;

    /** Below this many memtables of data, a second output costs more than it saves repair. */
    private static final int MIN_SEPARATED_MEMTABLE_COUNT = 2;

    private static final int GARBAGE_CHECK_PERIOD_TICKS = 4;
    private static final int FAILURE_BACKOFF_TICKS = 8;
    private static final int FULL_COMPACTION_TIMEOUT_TICKS = 60;
    private static final int SMALL_RUNS_PER_MEMTABLE = 8;

    private final StorageTasks tasks;
    private final FileCatalog catalog;
    private final Compactor compactor;
    private final StorageSettings settings;
    private final DiskSpace space;
    private final Path directory;
    private final Supplier<Set<Long>> pinnedFileIds;
    private final Set<Long> busyFileIds = new HashSet<>();
    private final BudgetedAttempts budgetedAttempts = new BudgetedAttempts();
    private final List<CompletableFuture<Void>> fullCompactionRequests = new ArrayList<>();
    private final Queue<CompletableFuture<Void>> ingestWaiters = new ArrayDeque<>();

    /** See {@link LinkedFiles}. */
    private Set<Long> linkedFileIds = Set.of();

    private int runningCount;
    private long runningBytes;
    private boolean isSurveying;
    private boolean isReclaiming;

    private boolean isSurveyDue;
    private boolean isDeletingFiles;
    private long maxGarbageFileId;
    private KeyPosition sweepPosition = KeySpan.ALL.start();
    private double purgeAllowanceBytes = MAX_PURGE_ALLOWANCE_BYTES;
    private int backoffTicks;
    private long tickCount;
    private long fullCompactionDeadlineTick;

    /** @param pinnedFileIds returns the files that scanners and exports keep open */
    public CompactionPlanner(
            StorageTasks tasks,
            FileCatalog catalog,
            Compactor compactor,
            StorageSettings settings,
            DiskSpace space,
            Path directory,
            Supplier<Set<Long>> pinnedFileIds) {
        this.pinnedFileIds = pinnedFileIds;
        this.tasks = tasks;
        this.catalog = catalog;
        this.compactor = compactor;
        this.settings = settings;
        this.space = space;
        this.directory = directory;
    }

    /** Merges all files, as soon as the running compactions have ended. */
    public CompletableFuture<Void> compactAll() {
        var request = new CompletableFuture<Void>();
        fullCompactionRequests.add(request);
        fullCompactionDeadlineTick = tickCount + FULL_COMPACTION_TIMEOUT_TICKS;
        startDueCompactions();
        return request;
    }

    /** Completes once the layer count is low, or no running compaction can lower it. */
    public CompletableFuture<Void> awaitIngestCapacity() {
        var waiter = new CompletableFuture<Void>();
        ingestWaiters.add(waiter);
        startDueCompactions();
        return waiter;
    }

    /**
     * Returns more than 1 while compaction keeps up, and 0 or less if writes must be refused. In between, writers are slowed
     * down in inverse proportion: because layers pile up, or because they fill the disk faster than space is reclaimed.
     */
    public double getWriteHeadroom() {
        double headroom =
                (double) (MAX_LAYER_COUNT - getFiles().getLayerCount()) / (MAX_LAYER_COUNT - MIN_THROTTLED_LAYER_COUNT);
        return runningCount > 0 || isSurveying
                ? Math.min(headroom, space.getLevel().getHeadroom())
                : headroom;
    }

    /** Updates the {@link DiskSpace} and runs the periodic checks. Call this once per maintenance interval. */
    public CompletableFuture<Void> runMaintenance() {
        List<LiveFile> files = getFiles().listAll();
        return measureSpace()
                .thenCompose(_ -> tasks.runNow(
                        WorkClass.BACKGROUND, () -> space.getLinkedFiles().findIds(directory, files)))
                .thenCompose(linkedIds -> {
                    linkedFileIds = linkedIds;
                    onTick();
                    return tasks.runNow(WorkClass.BACKGROUND, Executors.callable(space::adjustSpareFiles));
                })
                .thenRun(() -> {});
    }

    private CompletableFuture<DiskSpace.Level> measureSpace() {
        long fileBytes = getFiles().getSizeBytes();
        long targetFileBytes = getTargetFileBytes();
        long maxBaseFileBytes = getFiles().listAll().stream()
                .filter(source -> source.getRunId() == LiveFile.BASE_RUN)
                .mapToLong(LiveFile::getLiveBytes)
                .max()
                .orElse(0);
        long memtableBytes = catalog.getView().memtables().stream()
                .mapToLong(Memtable::getSizeBytes)
                .sum();
        return tasks.runNow(
                WorkClass.BACKGROUND,
                () -> space.measure(directory, fileBytes, targetFileBytes, maxBaseFileBytes, memtableBytes));
    }

    private void onTick() {
        backoffTicks = Math.max(0, backoffTicks - 1);
        purgeAllowanceBytes = Math.min(
                MAX_PURGE_ALLOWANCE_BYTES,
                purgeAllowanceBytes
                        + PURGE_ALLOWANCE_BYTES_PER_SECOND
                                * settings.maintenanceIntervalNanos()
                                / TimeUnit.SECONDS.toNanos(1));
        if (++tickCount % GARBAGE_CHECK_PERIOD_TICKS == 0) {
            maxGarbageFileId = compactor.getLastFileId();
            isSurveyDue = true;
            deleteDroppedTables();
        }
        startDueCompactions();
    }

    /** Returns the size at which the files of a flush end. */
    public long getFlushFileBytes() {
        return space.getLevel().isLimited()
                ? space.getLevel().limitFileBytes(getTargetFileBytes())
                : RunWriter.UNBOUNDED;
    }

    public RetentionPolicy getPolicy() {
        return compactor.captureRetention().policy();
    }

    /** Call this when files were added. */
    public void onFilesAdded() {
        isSurveyDue = true;
        startDueCompactions();
    }

    /** Needs no compaction, and does not wait for one: nothing reads a dropped table. */
    private void deleteDroppedTables() {
        RetentionPolicy policy = getPolicy();
        List<Long> fileIds = getFiles().listAll().stream()
                .filter(source -> source.getSpans().isEmpty()
                        || source.file().getSummary().tables().stream()
                                .allMatch(table -> policy.isTableDropped(table.tableId())))
                .map(source -> source.file().getId())
                .toList();
        if (!fileIds.isEmpty() && !isDeletingFiles) {
            isDeletingFiles = true;
            var _ = catalog.edit(
                    List.of(), manifest -> manifest.removeFiles(Set.copyOf(fileIds)), () -> isDeletingFiles = false);
        }
    }

    private void startDueCompactions() {
        if (!fullCompactionRequests.isEmpty() && isFullCompactionDecided()) {
            if (runningCount == 0) {
                startFullCompaction();
            }
        } else if (backoffTicks == 0 && !tasks.isStopped()) {
            startTierCompactions();
            if (isSurveyDue && !isSurveying && !isReclaiming) {
                startSurvey();
            }
        }
        while (!ingestWaiters.isEmpty()
                && (runningCount == 0 || getFiles().getLayerCount() < MAX_LAYER_COUNT_FOR_INGEST)) {
            ingestWaiters.remove().complete(null);
        }
    }

    /** A full compaction waits for the space that others hold or free, and fails if they do not free enough in time. */
    private boolean isFullCompactionDecided() {
        long peakBytes = estimatePeakBytes(createFullCompaction());
        return tasks.isStopped()
                || space.canReserve(peakBytes)
                || (tickCount >= fullCompactionDeadlineTick && !space.canEverReserve(peakBytes));
    }

    private Compaction createFullCompaction() {
        List<LiveFile> files = getFiles().listAll();
        return new Compaction("full", files, KeySpan.ALL, LiveFile.BASE_RUN, isWorthSeparating(files));
    }

    private void startTierCompactions() {
        while (runningCount - (isReclaiming ? 1 : 0) < MAX_TIER_COMPACTION_COUNT) {
            List<LiveFile> inputs = selectTierInputs();
            if (inputs.isEmpty()
                    || tryStart(
                                    new Compaction(
                                            "tier",
                                            inputs,
                                            KeySpan.ALL,
                                            Compactor.drawRunId(tasks),
                                            isWorthSeparating(inputs)),
                                    () -> {})
                            == null) {
                return;
            }
        }
    }

    private List<LiveFile> selectTierInputs() {
        boolean isUrgent = getFiles().getLayerCount() >= MIN_TIERED_LAYER_COUNT_IF_SCARCE;
        if (space.getLevel().isScarce() && !isUrgent) {
            return List.of();
        }
        return RunTiers.selectInputs(
                getFiles().listAll(),
                isUrgent ? collectLockedIds() : collectUnavailableIds(),
                settings.memtableBytes() / SMALL_RUNS_PER_MEMTABLE);
    }

    private Set<Long> collectLockedIds() {
        var fileIds = new HashSet<>(busyFileIds);
        fileIds.addAll(compactor.collectProtectedIds());
        return fileIds;
    }

    /** Rewriting a linked file takes space and frees none, so less space would only cause more rewriting. */
    private Set<Long> collectUnavailableIds() {
        Set<Long> fileIds = collectLockedIds();
        if (space.getLevel().isLimited()) {
            fileIds.addAll(linkedFileIds);
        }
        return fileIds;
    }

    private Set<Long> collectRetainedIds() {
        var retainedIds = new HashSet<>(pinnedFileIds.get());
        retainedIds.addAll(linkedFileIds);
        return retainedIds;
    }

    private long estimatePeakBytes(Compaction compaction) {
        return compaction.estimatePeakBytes(getTargetFileBytes(), collectRetainedIds());
    }

    private boolean isWorthSeparating(List<LiveFile> files) {
        return files.stream()
                        .flatMap(source -> source.file().getSummary().tables().stream())
                        .mapToLong(TableSummary::rowBytes)
                        .sum()
                >= MIN_SEPARATED_MEMTABLE_COUNT * settings.memtableBytes();
    }

    private void startSurvey() {
        isSurveyDue = false;
        FileSet files = getFiles();
        if (files.listAll().isEmpty()) {
            return;
        }
        isSurveying = true;
        var survey = new SpaceSurvey(
                new SpaceSurvey.Input(
                        files,
                        compactor.captureRetention(),
                        collectLockedIds(),
                        collectUnavailableIds(),
                        space.getLevel(),
                        maxGarbageFileId,
                        sweepPosition,
                        purgeAllowanceBytes > 0,
                        isWorthSeparating(files.listAll())),
                settings);
        tasks.requireSuccess(measureSpace()
                .thenCompose(_ -> tasks.runPaced(getJobKind(), survey::listProposals))
                .thenAccept(proposals -> {
                    isSurveying = false;
                    if (fullCompactionRequests.isEmpty() || !isFullCompactionDecided()) {
                        startFirstFeasible(proposals);
                    }
                }));
    }

    private void startFirstFeasible(List<SpaceSurvey.Proposal> proposals) {
        var currentFiles = new HashSet<>(getFiles().listAll());
        List<SpaceSurvey.Proposal> validProposals = proposals.stream()
                .filter(proposal ->
                        currentFiles.containsAll(proposal.compaction().inputs())
                                && Collections.disjoint(
                                        busyFileIds, proposal.compaction().collectInputIds()))
                .toList();
        if (space.getLevel().isFull() && tryStartWithBudget(validProposals)) {
            return;
        }
        for (SpaceSurvey.Proposal proposal : validProposals) {
            Compaction compaction = proposal.compaction();
            if (tryStart(compaction, () -> isReclaiming = false) != null) {
                isReclaiming = true;
                purgeAllowanceBytes -= proposal.urgency() < 1 ? compaction.estimateInputBytes() : 0;
                sweepPosition = compaction.span().equals(KeySpan.ALL)
                        ? sweepPosition
                        : compaction.span().end();
                return;
            }
        }
    }

    /** The estimate of a peak ignores what tombstones delete, so one that can never be reserved may still fit. */
    private boolean tryStartWithBudget(List<SpaceSurvey.Proposal> proposals) {
        Compaction compaction = budgetedAttempts.chooseCompaction(
                proposals.stream()
                        .map(SpaceSurvey.Proposal::compaction)
                        .filter(candidate -> !space.canEverReserve(estimatePeakBytes(candidate))),
                tickCount);
        long budgetBytes = space.computeBudgetBytes();
        if (compaction == null || budgetBytes <= 0 || !space.tryReserve(budgetBytes)) {
            return false;
        }
        long startTick = tickCount;
        isReclaiming = true;
        var _ = startReserved(compaction, budgetBytes, new SpaceBudget(budgetBytes, collectRetainedIds()), () -> {
            isReclaiming = false;
            budgetedAttempts.recordAttempt(
                    compaction,
                    startTick,
                    tickCount,
                    LiveFile.collectIds(getFiles().listAll()));
        });
        return true;
    }

    private void startFullCompaction() {
        var requests = new ArrayList<>(fullCompactionRequests);
        fullCompactionRequests.clear();
        Compaction compaction = createFullCompaction();
        CompletableFuture<Void> result = compaction.inputs().isEmpty()
                ? CompletableFuture.completedFuture(null)
                : tryStart(compaction, () -> {});
        if (result == null) {
            result = CompletableFuture.failedFuture(new DiskFullException("compacting " + directory + " needs "
                    + estimatePeakBytes(compaction) + " bytes of free space above the reserve"
                    + (linkedFileIds.isEmpty()
                            ? ""
                            : ", since a snapshot links " + linkedFileIds.size() + " of its files")));
        }
        var _ = result.whenComplete((_, failure) -> {
            for (CompletableFuture<Void> request : requests) {
                if (failure == null) {
                    request.complete(null);
                } else {
                    request.completeExceptionally(Futures.unwrap(failure));
                }
            }
        });
    }

    /** Returns null if the disk lacks the space. */
    private @Nullable CompletableFuture<Void> tryStart(Compaction compaction, Runnable endListener) {
        long peakBytes = estimatePeakBytes(compaction);
        return space.tryReserve(peakBytes)
                ? startReserved(compaction, peakBytes, SpaceBudget.createUnlimited(), endListener)
                : null;
    }

    private CompletableFuture<Void> startReserved(
            Compaction compaction, long peakBytes, SpaceBudget budget, Runnable endListener) {
        Set<Long> inputIds = compaction.collectInputIds();
        long inputBytes = compaction.estimateInputBytes();
        LOGGER.debug(
                "Starting {} compaction of {} bytes in {} files from {}; {} has {} live of {} bytes in {} layers, {}",
                compaction.purpose(),
                inputBytes,
                inputIds.size(),
                compaction.span().start(),
                directory,
                getFiles().listAll().stream().mapToLong(LiveFile::getLiveBytes).sum(),
                getFiles().getSizeBytes(),
                getFiles().getLayerCount(),
                space.getLevel());
        busyFileIds.addAll(inputIds);
        runningCount++;
        runningBytes += inputBytes;
        CompletableFuture<Void> result = compactor.run(compaction, budget, this::getJobKind);
        tasks.getLoop()
                .requireSuccess(result.handleAsync(
                        (_, failure) -> {
                            space.release(peakBytes);
                            busyFileIds.removeAll(inputIds);
                            runningCount--;
                            runningBytes -= inputBytes;
                            endListener.run();
                            if (failure != null) {
                                handleFailure(Futures.unwrap(failure));
                            }
                            onFilesAdded();
                            return failure;
                        },
                        tasks.getLoop()));
        return result;
    }

    /** What was not committed is intact, so a later compaction writes new files for it. */
    private void handleFailure(Throwable failure) {
        if (!(failure instanceof IOException || failure instanceof DamagedBlockException)) {
            throw new IllegalStateException("compaction failed", failure);
        }
        backoffTicks = failure instanceof SpaceBudget.ExceededException ? backoffTicks : FAILURE_BACKOFF_TICKS;
        if (!tasks.isStopped()) {
            LOGGER.warn("Compaction was abandoned: {}", failure.toString());
        }
    }

    private JobKind getJobKind() {
        return getFiles().getLayerCount() >= MIN_UNPACED_LAYER_COUNT
                        || space.getLevel().isScarce()
                ? JobKind.FLUSH
                : JobKind.COMPACTION;
    }

    /** Returns the size of the data that is being merged, and of the runs that are due to be merged with each other. */
    public long getDebtBytes() {
        return runningBytes
                + selectTierInputs().stream().mapToLong(LiveFile::getLiveBytes).sum();
    }

    private FileSet getFiles() {
        return catalog.getView().files();
    }

    private long getTargetFileBytes() {
        return FileCutter.computeFileBytes(settings, getFiles().getSizeBytes());
    }
}
