package dev.tutti.storage.engine;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.DamageReport;
import dev.tutti.storage.Export;
import dev.tutti.storage.Ingest;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.PartitionSize;
import dev.tutti.storage.ReadCallback;
import dev.tutti.storage.RetentionPolicy;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.StorageStatistics;
import dev.tutti.storage.TableSize;
import dev.tutti.storage.WriteAdmission;
import dev.tutti.storage.WriteCallback;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.catalog.FileCatalog;
import dev.tutti.storage.catalog.IndexLoader;
import dev.tutti.storage.catalog.ManifestFile;
import dev.tutti.storage.catalog.UnreadableFiles;
import dev.tutti.storage.compaction.CompactionPlanner;
import dev.tutti.storage.compaction.Compactor;
import dev.tutti.storage.compaction.DiskSpace;
import dev.tutti.storage.compaction.QuarantinedFiles;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.file.TableSizes;
import dev.tutti.storage.log.LogRecord;
import dev.tutti.storage.log.NodeLog;
import dev.tutti.storage.log.ShardLog;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.migration.Version1Migration;
import dev.tutti.storage.read.ExportService;
import dev.tutti.storage.read.ReadService;
import dev.tutti.storage.read.ScanService;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.snapshot.CapturedView;
import dev.tutti.storage.task.StorageTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The log-structured {@link StorageEngine}: wires its parts, admits writes and owns the life cycle. */
public final class LsmEngine implements StorageEngine {
    private static final int FULL_DISK_FLUSH_TICKS = 4;
    private static final int DELETION_ALLOWANCES_PER_SEGMENT = 8;

    private final StorageSettings settings;
    private final DiskSpace space;
    private final Path directory;
    private final FileStore store;
    private final StorageTasks tasks;
    private final FileCatalog catalog;
    private final DamageTracker damage;
    private final UnreadableFiles unreadableFiles;
    private final IndexLoader indexLoader;
    private final ReadService reads;
    private final MaxHlcTimeTable maxHlcTimes;
    private final ScanService scans;
    private final ExportService exports;
    private final WriteService writes;
    private final ShardLog log;
    private final IngestService ingests;
    private final Compactor compactor;
    private final CompactionPlanner planner;
    private final long recoveredPosition;
    private Consumer<IOException> failureListener = failure -> {
        throw new UncheckedIOException("the storage engine has failed", failure);
    };
    private @Nullable CompletableFuture<Void> closing;
    private boolean isAcceptingWrites = true;

    private int fullTickCount;
    private long usedDeletionAllowanceBytes;
    private long writeCount;
    private long refusedWriteCount;
    private long writtenBytes;

    /** Call this on the host's loop. */
    LsmEngine(
            NodeStorage.Host host,
            StorageSettings settings,
            NodeLog nodeLog,
            DiskSpace space,
            ShardRecovery.Result recovered) {
        this.settings = settings;
        this.space = space;
        ManifestFile manifestFile = recovered.manifestFile();
        directory = manifestFile.directory();
        int rangeCount = settings.rangeCount();
        store = recovered.store();
        recoveredPosition = recovered.endPosition();
        tasks = new StorageTasks(
                host.loop(), host.scheduler(), settings.maintenanceIntervalNanos(), this::stopAfterFailure);
        catalog = new FileCatalog(
                tasks, manifestFile, store, recovered.manifest(), recovered.files(), recovered.memtable());
        damage = new DamageTracker(catalog, rangeCount, recovered.manifest().damage());
        indexLoader = new IndexLoader(tasks, catalog);
        unreadableFiles = new UnreadableFiles(
                tasks, catalog, store, file -> space.getQuarantinedFiles().addFile(directory, file));
        reads = new ReadService(tasks, catalog, damage, store, settings);
        scans = new ScanService(tasks, catalog, damage, settings);
        exports = new ExportService(catalog, damage, scans, settings);
        maxHlcTimes = new MaxHlcTimeTable(
                settings.getMaxHlcTimeTableBytes(),
                rangeCount,
                recovered.memtable().getMaxHlcTime());
        maxHlcTimes.recordFiles(catalog.getView().files().listAll(), KeySelection.createAllRanges(rangeCount));
        writes = new WriteService(
                tasks, nodeLog, catalog, reads.getCache(), maxHlcTimes, scans, settings, recovered, this::getPlanner);
        log = writes.getLog();
        ingests = new IngestService(
                tasks,
                catalog,
                store,
                this::onAtomsAdded,
                settings,
                this::awaitIngestTurn,
                writes::flush,
                this::onFilesAdded);
        compactor = new Compactor(
                tasks, catalog, damage, store, settings, space, this::getRangesWithHiddenAtoms, log::awaitDurable);
        planner = new CompactionPlanner(
                tasks, catalog, compactor, settings, space, manifestFile.directory(), scans::collectPinnedIds);
        log.setFailureListener(this::stopAfterFailure);
        if (Version1Migration.needsOwnLog(recovered.manifest())) {
            tasks.requireSuccess(
                    flush().thenRun(() -> tasks.runCleanup(() -> Version1Migration.deleteOwnLog(manifestFile))));
        }
        runMaintenance();
    }

    /** Returns the ranges with atoms that are in no view yet, and that a tombstone may shadow. */
    private BitSet getRangesWithHiddenAtoms() {
        return hasUnreadableFiles() ? KeySelection.createAllRanges(settings.rangeCount()) : ingests.getStagedRanges();
    }

    private void runMaintenance() {
        tasks.requireSuccess(planner.runMaintenance().thenAccept(_ -> {
            indexLoader.loadNewFiles();
            writes.onTick();
            reads.resizeCache();
            var _ = salvagePartitions();
            flushIfDiskIsFull();
            if (canUseReserve()) {
                usedDeletionAllowanceBytes = 0;
            }

            tasks.getLoop().schedule(settings.maintenanceIntervalNanos(), this::runMaintenance);
        }));
    }

    /** Tombstones free space only once they are in files, and the log stays short only by flushes. */
    private void flushIfDiskIsFull() {
        fullTickCount = isDiskFull() ? fullTickCount + 1 : 0;
        if (fullTickCount >= FULL_DISK_FLUSH_TICKS
                && catalog.getView().memtables().size() == 1) {
            fullTickCount = 0;
            tasks.requireSuccess(flush());
        }
    }

    /** An earlier discard must not hide the ingest, and transfers must not outrun compaction. */
    private CompletableFuture<Void> awaitIngestTurn() {
        return writes.awaitDiscards().thenCompose(_ -> planner.awaitIngestCapacity());
    }

    /** Runs in the task in which files show atoms in ranges that did not pass through the log. */
    private void onAtomsAdded(BitSet ranges) {
        reads.getCache().invalidate(ranges);
        maxHlcTimes.recordFiles(catalog.getView().files().listAll(), ranges);
    }

    private void onFilesAdded() {
        planner.onFilesAdded();
    }

    private CompactionPlanner getPlanner() {
        return planner;
    }

    @Override
    public WriteAdmission write(Mutation mutation, WriteCallback callback) {
        return admitWrite(mutation, callback, false);
    }

    @Override
    public WriteAdmission writeUrgently(Mutation mutation, WriteCallback callback) {
        return admitWrite(mutation, callback, true);
    }

    private WriteAdmission admitWrite(Mutation mutation, WriteCallback callback, boolean isUrgent) {
        WriteAdmission admission = decideAdmission(mutation, isUrgent);
        if (admission == WriteAdmission.ACCEPTED) {
            writeCount++;
            writtenBytes += log.append(new LogRecord.Write(mutation), callback);
        } else {
            refusedWriteCount++;
        }
        return admission;
    }

    private WriteAdmission decideAdmission(Mutation mutation, boolean isUrgent) {
        if (!isAcceptingWrites) {
            return WriteAdmission.STOPPED;
        }
        if (isDiskFull()
                && !(canUseReserve() ? isUrgent || mutation.isDeletion() : tryUseDeletionAllowance(mutation))) {
            return WriteAdmission.DISK_FULL;
        }
        return writes.tryAdmit(mutation) ? WriteAdmission.ACCEPTED : WriteAdmission.OVERLOADED;
    }

    /**
     * Without a reserve, a few deletions still fit the allocated log. Their flush waits for space, so they must stay far smaller
     * than the compaction step that follows it. Half a segment is left for closed timestamps.
     */
    private boolean tryUseDeletionAllowance(Mutation mutation) {
        int sizeBytes = new LogRecord.Write(mutation).estimateSizeBytes();
        boolean fits =
                usedDeletionAllowanceBytes + sizeBytes <= settings.logSegmentBytes() / DELETION_ALLOWANCES_PER_SEGMENT
                        && log.getAllocatedFreeBytes() - sizeBytes > settings.logSegmentBytes() / 2
                        && mutation.isDeletion();
        usedDeletionAllowanceBytes += fits ? sizeBytes : 0;
        return fits;
    }

    private boolean canUseReserve() {
        return space.getLevel().admitsDeletions() && !isWaitingForSpace();
    }

    @Override
    public boolean isDiskFull() {
        return space.getLevel().isFull() || isWaitingForSpace();
    }

    @Override
    public boolean admitsRepairedDeletions(boolean hasData) {
        return canUseReserve() && (!hasData || space.getLevel().hasHalfOfReserve());
    }

    @Override
    public boolean hasQuarantinedFiles() {
        return space.getQuarantinedFiles().isRetainedBy(directory);
    }

    @Override
    public void releaseQuarantinedFiles() {
        QuarantinedFiles files = space.getQuarantinedFiles();
        tasks.runCleanup(() -> files.releaseFiles(directory));
    }

    private boolean isWaitingForSpace() {
        return tasks.isWaitingForSpace() || log.isWaitingForSpace();
    }

    @Override
    public CompletableFuture<Void> awaitDurable() {
        return log.awaitDurable();
    }

    @Override
    public long getDurablePosition() {
        return log.getDurablePosition();
    }

    @Override
    public long getRecoveredPosition() {
        return recoveredPosition;
    }

    @Override
    public long getManifestGeneration() {
        return catalog.getGeneration();
    }

    @Override
    public void setPositionListener(Runnable listener) {
        log.setPositionListener(listener);
        catalog.setGenerationListener(listener);
    }

    @Override
    public CompletableFuture<Void> putState(String key, byte @Nullable [] value) {
        if (!isAcceptingWrites) {
            return CompletableFuture.failedFuture(StorageTasks.createClosedException());
        }
        var result = new CompletableFuture<Void>();
        log.append(new LogRecord.PutState(key, value), WriteCallback.completing(result));
        return result;
    }

    @Override
    public byte @Nullable [] getState(String key) {
        return writes.getState().get(key);
    }

    @Override
    public SortedMap<String, byte[]> listState(String prefix) {
        return new TreeMap<>(writes.getState().subMap(prefix, prefix + Character.MAX_VALUE));
    }

    @Override
    public void prefetch(List<PartitionKey> keys) {
        reads.prefetch(keys);
        prefetchMaxHlcTimes(keys);
    }

    @Override
    public void prefetchMaxHlcTimes(List<PartitionKey> keys) {
        maxHlcTimes.prefetch(keys);
    }

    @Override
    public long getMaxHlcTime(PartitionKey key) {
        boolean isReadable = !tasks.isStopped() && damage.checkToken(key.token()) == null;
        return isReadable ? maxHlcTimes.getMaxHlcTime(key) : Long.MAX_VALUE;
    }

    @Override
    public long getMaxRangeHlcTime(int range) {
        return hasUnreadableFiles() ? Long.MAX_VALUE : maxHlcTimes.getMaxHlcTime(range);
    }

    @Override
    public void read(ReadCommand command, ReadCallback callback) {
        reads.read(command, callback);
    }

    @Override
    public void listPartitions(ReadCommand command, RangeScanScope scope, ReadCallback callback) {
        reads.listPartitions(command, scope, callback);
    }

    @Override
    public void listPartitionsInBackground(ReadCommand command, RangeScanScope scope, ReadCallback callback) {
        reads.listPartitionsInBackground(command, scope, callback);
    }

    @Override
    public PartitionScanner openScanner(ScanRequest request) {
        return scans.openScanner(request, Set.of());
    }

    @Override
    public CompletableFuture<List<PartitionScanner>> openFrozenScanners(List<ScanRequest> requests) {
        return writes.freezeMemtables()
                .thenApply(memtables -> requests.stream()
                        .map(request -> scans.openScanner(request, Set.of(), memtables))
                        .toList());
    }

    @Override
    public Export openExport(ScanRequest request, long minShippedBytes) {
        return exports.openExport(request, minShippedBytes);
    }

    @Override
    public long estimateBytes(ScanRequest request) {
        return exports.estimateBytes(request);
    }

    @Override
    public CompletableFuture<Map<Integer, TableSize>> estimateTableSizes() {
        FileSet files = catalog.getView().files();
        return tasks.runNow(WorkClass.BACKGROUND, () -> TableSizes.estimate(files));
    }

    @Override
    public CapturedView captureView(List<ScanRequest> requests, String namePrefix) {
        return CapturedView.capture(catalog, store, requests, namePrefix);
    }

    @Override
    public Ingest beginIngest(BitSet ranges) {
        return ingests.begin(ranges);
    }

    @Override
    public CompletableFuture<Void> discard(@Nullable Collection<Integer> tableIds, BitSet ranges, long maxHlcTime) {
        return writes.discard(
                tableIds == null ? null : List.copyOf(tableIds), ranges.get(0, settings.rangeCount()), maxHlcTime);
    }

    @Override
    public CompletableFuture<Void> flush() {
        return writes.flush();
    }

    @Override
    public CompletableFuture<Void> compact() {
        return flush().thenCompose(_ -> planner.compactAll());
    }

    @Override
    public CompletableFuture<Void> repairFooters(ScanRequest request) {
        List<LiveFile> files =
                catalog.pin(catalog.getView().files().select(new KeySelection(request, settings.rangeCount())));
        return tasks.runNow(
                        WorkClass.BACKGROUND,
                        () -> files.stream().allMatch(source -> source.file().isFooterIntact()))
                .whenComplete((_, _) -> catalog.unpin(files))
                .thenCompose(areIntact -> areIntact
                        ? CompletableFuture.<Void>completedFuture(null)
                        : compact()
                                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new IOException(
                                        "cannot rewrite a file with a corrupt footer: " + Futures.unwrap(failure),
                                        failure))));
    }

    @Override
    public void setRetentionPolicySource(Supplier<RetentionPolicy> source) {
        compactor.setPolicySource(source);
    }

    @Override
    public @Nullable DamageReport getDamage() {
        return damage.getReport();
    }

    @Override
    public void setDamageListener(Consumer<DamageReport> listener) {
        damage.setListener(listener);
    }

    @Override
    public CompletableFuture<Void> acknowledgeDamage(DamageReport report) {
        // The flush moves replay past a damaged part of the log, which the next start would otherwise report again.
        return flush().thenCompose(_ -> damage.acknowledge(report));
    }

    @Override
    public CompletableFuture<?> recoverDamagedBlocks() {
        return unreadableFiles
                .reopenFiles(this::onAtomsAdded)
                .thenCompose(_ -> damage.recoverBlocks(tasks, this::onAtomsAdded));
    }

    @Override
    public void setDataLossSource(BooleanSupplier source) {
        damage.setDataLossSource(source);
    }

    @Override
    public CompletableFuture<Void> salvagePartitions() {
        return damage.salvagePartitions(this::onAtomsAdded);
    }

    @Override
    public boolean hasUnreadableFiles() {
        return !catalog.listUnreadableFiles().isEmpty();
    }

    @Override
    public void quarantineUnreadableFiles() {
        unreadableFiles.quarantineFiles();
    }

    @Override
    public void setFailureListener(Consumer<IOException> listener) {
        failureListener = listener;
    }

    @Override
    public StorageStatistics getStatistics() {
        List<LiveFile> files = catalog.getView().files().listAll();
        long wallMicros = tasks.getLoop().getClock().getWallMicros();
        return new StorageStatistics(
                files.size(),
                catalog.getView().files().getLayerCount(),
                sumOwnedShares(files, SortedFile::getSizeBytes),
                log.getSizeBytes(),
                catalog.getView().memtables().stream()
                        .mapToLong(Memtable::getSizeBytes)
                        .sum(),
                reads.getCache().getSizeBytes(),
                store.getCachedIndexBytes(),
                planner.getDebtBytes(),
                sumOwnedShares(
                        files,
                        file -> file.getSummary().tables().stream()
                                .mapToLong(table -> table.estimateDeadRowCount(wallMicros))
                                .sum()),
                isDiskFull(),
                damage.getReportCount(),
                writeCount,
                refusedWriteCount,
                log.getSyncCount(),
                writtenBytes,
                writes.getFlushedBytes(),
                compactor.getWrittenBytes(),
                reads.getReadCount(),
                reads.getCacheHitCount(),
                reads.getDiskReadCount(),
                reads.getBlockCount(),
                scans.getBlockCount(),
                reads.getStoredBlocks().getSizeBytes(),
                reads.getStoredBlocks().getHitCount(),
                PartitionSize.findLargest(files.stream().flatMap(LiveFile::streamLargestPartitions)));
    }

    private static long sumOwnedShares(List<LiveFile> files, ToLongFunction<SortedFile> getValue) {
        return Math.round(files.stream()
                .mapToDouble(file -> file.getOwnedShare() * getValue.applyAsLong(file.file()))
                .sum());
    }

    private void stopAfterFailure(IOException failure) {
        if (!tasks.isStopped()) {
            stop(failure);
            failureListener.accept(failure);
        }
    }

    private void stop(IOException cause) {
        isAcceptingWrites = false;
        tasks.stop();
        log.abort(cause);
    }

    @Override
    public CompletableFuture<Void> close() {
        if (closing == null) {
            isAcceptingWrites = false;
            closing = drainLog()
                    .thenCompose(_ -> {
                        stop(StorageTasks.createClosedException());
                        return tasks.pollUntil(() -> !reads.isLoading());
                    })
                    .thenCompose(_ -> tasks.awaitIdle())
                    .thenCompose(_ -> {
                        reads.getStoredBlocks().close();
                        catalog.close();
                        return log.close();
                    })
                    .thenCompose(_ -> tasks.awaitIdle());
        }
        return closing;
    }

    /** Completes when the shard's records are written, or the log has failed or waits for disk space. */
    private CompletableFuture<Void> drainLog() {
        CompletableFuture<Void> drained = log.awaitDurable();
        return tasks.pollUntil(() -> drained.isDone() || log.isWaitingForSpace());
    }
}
