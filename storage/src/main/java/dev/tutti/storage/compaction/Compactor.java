package dev.tutti.storage.compaction;

import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Futures;
import dev.tutti.storage.RetentionPolicy;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.Catalog;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.catalog.View;
import dev.tutti.storage.file.DamagedBlockException;
import dev.tutti.storage.file.FileScan;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.file.SortedFileWriter;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.MergedPartitions;
import dev.tutti.storage.task.StorageTasks;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Replaces given files by their merge. {@link CompactionPlanner} decides which and when. Confined to the loop. */
public final class Compactor {
    /** Below this many memtables of input, a second output file costs more than it saves repair. */
    private static final int MIN_SEPARATED_MEMTABLE_COUNT = 2;

    /**
     * From this many files on, compaction is as urgent as a flush, since transfers and then writes are about to wait.
     */
    private static final int MIN_UNPACED_FILE_COUNT = 36;

    private final StorageTasks tasks;
    private final Catalog catalog;
    private final DamageTracker damage;
    private final FileStore store;
    private final StorageSettings settings;
    private final Supplier<BitSet> stagedRanges;
    private long writtenBytes;

    /** @param stagedRanges returns the ranges of open ingests */
    public Compactor(
            StorageTasks tasks,
            Catalog catalog,
            DamageTracker damage,
            FileStore store,
            StorageSettings settings,
            Supplier<BitSet> stagedRanges) {
        this.tasks = tasks;
        this.catalog = catalog;
        this.damage = damage;
        this.store = store;
        this.settings = settings;
        this.stagedRanges = stagedRanges;
    }

    /** @param policy every write that was accepted before it was taken must be visible */
    CompletableFuture<Void> compact(List<Long> inputIds, RetentionPolicy policy) {
        View view = catalog.pin();
        List<LiveFile> pinnedFiles = view.files();
        long discardSequence = view.discardSequence();
        return createJob(view, inputIds, policy)
                .run(tasks, this::getJobKind)
                .thenCompose(outputs -> catalog.edit(
                        outputs,
                        // Discards that were committed meanwhile apply to the outputs.
                        manifest -> manifest.addFiles(outputs, discardSequence).removeFiles(inputIds),
                        () -> writtenBytes += SortedFile.sumSizes(outputs)))
                .whenComplete((_, failure) -> {
                    if (failure != null && Futures.unwrap(failure) instanceof DamagedBlockException damagedBlock) {
                        damage.reportBlock(damagedBlock);
                    }
                    catalog.unpin(pinnedFiles);
                });
    }

    private JobKind getJobKind() {
        return catalog.getView().files().size() >= MIN_UNPACED_FILE_COUNT ? JobKind.FLUSH : JobKind.COMPACTION;
    }

    private RewriteJob createJob(View view, List<Long> inputIds, RetentionPolicy policy) {
        List<LiveFile> inputs = view.files().stream()
                .filter(source -> inputIds.contains(source.file().getId()))
                .toList();
        List<LiveFile> otherFiles = view.files().stream()
                .filter(source -> !inputIds.contains(source.file().getId()))
                .toList();
        List<TableSummary> retainedTables = inputs.stream()
                .flatMap(source -> source.file().getSummary().tables().stream())
                .filter(table -> !policy.isTableDropped(table.tableId()))
                .toList();
        List<Integer> tableIds =
                retainedTables.stream().map(TableSummary::tableId).distinct().toList();
        long rowBytes =
                retainedTables.stream().mapToLong(TableSummary::rowBytes).sum();
        SortedFileWriter mainWriter = store.createWriter();
        SortedFileWriter unrepairedWriter =
                rowBytes >= MIN_SEPARATED_MEMTABLE_COUNT * settings.memtableBytes() ? store.createWriter() : null;
        var sink = new RetentionSink(
                policy,
                settings.rangeCount(),
                stagedRanges.get(),
                new ShadowedDataProbe(tableIds, view.memtables(), otherFiles),
                mainWriter,
                unrepairedWriter);
        var selection = KeySelection.selectTables(tableIds, settings.rangeCount());
        return new RewriteJob(
                new MergedPartitions(FileScan.openAll(inputs, selection)),
                sink,
                unrepairedWriter == null ? List.of(mainWriter) : List.of(mainWriter, unrepairedWriter));
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }
}
