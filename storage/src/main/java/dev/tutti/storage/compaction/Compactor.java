package dev.tutti.storage.compaction;

import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.storage.RetentionPolicy;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.catalog.FileCatalog;
import dev.tutti.storage.catalog.View;
import dev.tutti.storage.file.DamagedBlockException;
import dev.tutti.storage.file.FileOptions;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.file.LayerScan;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.rows.KeyPosition;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.KeySpan;
import dev.tutti.storage.rows.MergedPartitions;
import dev.tutti.storage.task.StorageTasks;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a {@link Compaction} in steps of one output file. Each step commits by itself: one manifest edit adds the
 * file and hides its span in <i>all</i> inputs, so a tombstone never goes before the rows that it deletes, and an input is
 * deleted as soon as its last span is replaced. {@link CompactionPlanner} decides what and when. Confined to the loop.
 */
public final class Compactor {
    /** A step that writes next to nothing ends once it has read this many files, so that their space returns. */
    private static final int MAX_READ_FILES_PER_STEP = 4;

    private static final long FLUSH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final StorageTasks tasks;
    private final FileCatalog catalog;
    private final DamageTracker damage;
    private final FileStore store;
    private final StorageSettings settings;
    private final DiskSpace space;
    private final Supplier<BitSet> stagedRanges;
    private final Supplier<CompletableFuture<Void>> writeBarrier;
    private Supplier<RetentionPolicy> policySource = () -> RetentionPolicy.RETAIN_ALL;
    private boolean hasPolicySource;
    private long writtenBytes;

    /**
     * @param stagedRanges returns the ranges of open ingests and unreadable files
     * @param writeBarrier completes once the writes accepted so far are visible
     */
    public Compactor(
            StorageTasks tasks,
            FileCatalog catalog,
            DamageTracker damage,
            FileStore store,
            StorageSettings settings,
            DiskSpace space,
            Supplier<BitSet> stagedRanges,
            Supplier<CompletableFuture<Void>> writeBarrier) {
        this.tasks = tasks;
        this.catalog = catalog;
        this.damage = damage;
        this.store = store;
        this.settings = settings;
        this.space = space;
        this.stagedRanges = stagedRanges;
        this.writeBarrier = writeBarrier;
    }

    public void setPolicySource(Supplier<RetentionPolicy> source) {
        policySource = source;
        hasPolicySource = true;
    }

    /** Returns what may be removed now, for estimates. */
    Retention captureRetention() {
        return new Retention(policySource.get(), stagedRanges.get());
    }

    /** Returns the files that must not be compacted yet, because that would drop blocks which may be readable later. */
    Set<Long> collectProtectedIds() {
        List<LiveFile> files = catalog.getView().files().listAll().stream()
                .filter(LiveFile::hasRecoverableBlocks)
                .toList();
        return files.isEmpty()
                        || (hasPolicySource
                                && !damage.isUnresolved()
                                && !policySource.get().hasIncompleteRanges())
                ? Set.of()
                : LiveFile.collectIds(files);
    }

    /** Returns whether the blocks that were hidden in input, which is from an earlier view, may be dropped now. */
    private boolean mayDropHiddenBlocks(LiveFile input) {
        long fileId = input.file().getId();
        return !input.hasRecoverableBlocks()
                || (!collectProtectedIds().contains(fileId)
                        && catalog.getView().files().listAll().stream()
                                .filter(current -> current.file().getId() == fileId)
                                .allMatch(current -> current.getDamagedBlocks().containsAll(input.getDamagedBlocks())));
    }

    long getLastFileId() {
        return store.getLastFileId();
    }

    /** Returns the id of a new run. */
    public static long drawRunId(StorageTasks tasks) {
        return tasks.getLoop().getRandom().nextLong(Long.MIN_VALUE, LiveFile.BASE_RUN);
    }

    /**
     * The steps before a failure stay committed. No other compaction may have the same inputs.
     *
     * @param kind returns how the scheduler treats the next slice
     */
    CompletableFuture<Void> run(Compaction compaction, SpaceBudget budget, Supplier<JobKind> kind) {
        var progress = new Progress(compaction, budget, kind);
        EventLoop loop = tasks.getLoop();
        long memoryBytes = compaction.estimateMemoryBytes(settings.getMinFragmentBytes());
        return Futures.repeatWhile(
                loop,
                () -> kind.get() == JobKind.COMPACTION && isFlushLagging()
                        ? loop.delay(FLUSH_POLL_NANOS).thenApply(_ -> true)
                        : loop.getMemory().callReserved(MemoryPool.BACKGROUND, memoryBytes, () -> startStep(progress)));
    }

    /** Writers are then slowed down until the next flush commits, which a step's manifest write would delay. */
    private boolean isFlushLagging() {
        return catalog.getView().memtables().size() > 2 && !tasks.isWaitingForSpace() && !tasks.isStopped();
    }

    private CompletableFuture<Boolean> startStep(Progress progress) {
        RetentionPolicy policy = policySource.get();
        // A repair write that was admitted under an earlier watermark may be older than a tombstone that this policy
        // allows purging. It must be in a memtable, where the step can see it.
        return writeBarrier.get().thenCompose(_ -> progress.runStep(policy));
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    /** What remains of one compaction. */
    private final class Progress {
        private final List<LiveFile> inputFiles;
        private final Set<Long> inputIds;
        private final long runId;
        private final long unrepairedRunId = drawRunId(tasks);
        private final boolean separatesUnrepaired;
        private final Supplier<JobKind> kind;
        private final SpaceBudget budget;
        private KeySpan remainingSpan;

        Progress(Compaction compaction, SpaceBudget budget, Supplier<JobKind> kind) {
            this.budget = budget;
            inputFiles = compaction.inputs();
            this.kind = kind;
            inputIds = compaction.collectInputIds();
            runId = compaction.runId();
            separatesUnrepaired = compaction.separatesUnrepaired();
            remainingSpan = compaction.span();
        }

        /** Completes with whether another step follows. */
        CompletableFuture<Boolean> runStep(RetentionPolicy policy) {
            View view = catalog.getView();
            List<LiveFile> pinnedFiles = catalog.pin(view.files().select(remainingSpan));
            long discardSequence = view.discardSequence();
            RunWriter mainWriter =
                    new RunWriter(store, settings.rangeCount(), RunWriter.UNBOUNDED, chooseOptions(view.files()));
            List<LiveFile> inputs = pinnedFiles.stream().filter(this::isInput).toList();
            RewriteJob job = createJob(view, inputs, policy, mainWriter);
            var step = new CompletableFuture<Void>();
            catalog.retainDiscards(step);
            return job.run(tasks, kind)
                    .thenCompose(outputs -> commit(inputs, outputs, mainWriter, job.getEnd(), discardSequence))
                    .whenComplete((_, failure) -> {
                        if (failure != null && Futures.unwrap(failure) instanceof DamagedBlockException damagedBlock) {
                            damage.reportBlock(damagedBlock);
                        }
                        catalog.unpin(pinnedFiles);
                        step.complete(null);
                    });
        }

        private FileOptions chooseOptions(FileSet files) {
            return runId == LiveFile.BASE_RUN
                    ? FileOptions.forBaseRun(settings, files.getSizeBytes())
                    : FileOptions.forNewerRun(settings);
        }

        private boolean isInput(LiveFile source) {
            return inputIds.contains(source.file().getId());
        }

        private CompletableFuture<Boolean> commit(
                List<LiveFile> inputs,
                List<SortedFile> outputs,
                RunWriter mainWriter,
                @Nullable KeyPosition end,
                long discardSequence) {
            var mergedSpan = new KeySpan(remainingSpan.start(), Objects.requireNonNullElse(end, remainingSpan.end()));
            for (LiveFile input : inputs) {
                if (input.getSpans().stream().anyMatch(mergedSpan::overlaps) && !mayDropHiddenBlocks(input)) {
                    outputs.forEach(output -> tasks.runCleanup(output::delete));
                    return CompletableFuture.failedFuture(
                            new IOException(
                                    store.getPath(input.file().getId())
                                            + " has damaged blocks that may be readable again; compact it after the rebuild or trust-disk"));
                }
            }
            remainingSpan = new KeySpan(mergedSpan.end(), remainingSpan.end());
            return catalog.edit(
                            outputs,
                            // Discards that were committed meanwhile apply to the outputs.
                            manifest -> manifest.removeSpan(inputIds, mergedSpan)
                                    .addFiles(
                                            outputs,
                                            discardSequence,
                                            file -> mainWriter.hasWritten(file) ? runId : unrepairedRunId),
                            () -> {
                                writtenBytes += SortedFile.sumSizes(outputs);
                                budget.recordStep(
                                        SortedFile.sumSizes(outputs),
                                        inputFiles,
                                        catalog.getView().files());
                            })
                    .thenApply(_ -> !remainingSpan.isEmpty());
        }

        private RewriteJob createJob(View view, List<LiveFile> inputs, RetentionPolicy policy, RunWriter mainWriter) {
            var bytesByTableId = new HashMap<Integer, Double>();
            for (LiveFile source : inputs) {
                for (TableSummary table : source.file().getSummary().tables()) {
                    if (!policy.isTableDropped(table.tableId())) {
                        bytesByTableId.merge(
                                table.tableId(), source.file().estimateStoredBytes(table.rowBytes()), Double::sum);
                    }
                }
            }
            RunWriter unrepairedWriter = separatesUnrepaired
                    ? new RunWriter(
                            store, settings.rangeCount(), RunWriter.UNBOUNDED, FileOptions.forNewerRun(settings))
                    : null;
            var sink = new RetentionSink(
                    new Retention(policy, stagedRanges.get()),
                    settings.rangeCount(),
                    new ShadowedDataProbe(bytesByTableId.keySet(), view.memtables(), view.files(), inputIds),
                    mainWriter,
                    unrepairedWriter);
            KeySelection selection = KeySelection.selectTables(bytesByTableId.keySet(), settings.rangeCount());
            List<LayerScan> scans = new FileSet(inputs)
                    .openScans(
                            selection.restrict(remainingSpan, selection.getRanges()), settings.getMinFragmentBytes());
            FileCutter cutter = createCutter(view, inputs, bytesByTableId);
            LongSupplier outputBytes =
                    () -> mainWriter.getFileBytes() + (unrepairedWriter == null ? 0 : unrepairedWriter.getFileBytes());
            return new RewriteJob(
                    new MergedPartitions(scans, settings.getMinFragmentBytes()),
                    (key, row) -> {
                        sink.addRow(key, row);
                        budget.checkStep(outputBytes.getAsLong());
                    },
                    unrepairedWriter == null ? List.of(mainWriter) : List.of(mainWriter, unrepairedWriter),
                    key -> cutter.findEnd(
                            key,
                            Math.max(
                                    outputBytes.getAsLong(),
                                    LayerScan.sumPassedBytes(scans) / MAX_READ_FILES_PER_STEP)));
        }

        /** Divides what remains into files of equal size, so that the last one is not tiny. */
        private FileCutter createCutter(View view, List<LiveFile> inputs, Map<Integer, Double> bytesByTableId) {
            long baseFileBytes =
                    FileCutter.computeFileBytes(settings, view.files().getSizeBytes());
            long fileBytes = runId == LiveFile.BASE_RUN
                    ? baseFileBytes
                    : space.getLevel().limitFileBytes(baseFileBytes);
            long remainingBytes = Compaction.estimateBytes(inputs, remainingSpan);
            long fileCount = Math.ceilDiv(remainingBytes, fileBytes);
            return new FileCutter(
                    settings.rangeCount(),
                    fileBytes,
                    fileCount <= 1 ? fileBytes + fileBytes / 2 : remainingBytes / fileCount,
                    tableId -> bytesByTableId.getOrDefault(tableId, 0.0) >= FileCutter.computeLargeBytes(fileBytes));
        }
    }
}
