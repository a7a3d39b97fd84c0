package dev.tutti.storage.catalog;

import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.DamageReport;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.file.BlockVerifier;
import dev.tutti.storage.file.DamagedBlock;
import dev.tutti.storage.file.DamagedBlockException;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.task.StorageTasks;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the unacknowledged damage. A damaged block is skipped only through the manifest edit that also records the
 * report, so no restart can forget the report and keep the gap. Confined to the loop.
 */
public final class DamageTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamageTracker.class);

    private record BlockAddress(long fileId, long offset) {}

    private final FileCatalog catalog;
    private final int rangeCount;
    private final Set<BlockAddress> reportedBlocks = new HashSet<>();
    private Consumer<DamageReport> listener = _ -> {};
    private BooleanSupplier isDataLossAccepted = () -> false;
    private @Nullable DamageReport report;
    private BitSet ranges;
    private long lastSequence;
    private long reportCount;
    private int runningRecoveryCount;

    public DamageTracker(FileCatalog catalog, int rangeCount, @Nullable DamageReport report) {
        this.catalog = catalog;
        this.rangeCount = rangeCount;
        this.report = report;
        ranges = report == null ? new BitSet() : report.getRanges();
        lastSequence = report == null ? 0 : report.sequence();
        reportCount = report == null ? 0 : 1;
    }

    /** Returns a report that covers previous, if any, and new damage of all tables. */
    public static DamageReport extendReport(
            @Nullable DamageReport previous, long sequence, BitSet ranges, boolean isStateLost, String description) {
        return extendReport(previous, sequence, ranges, null, isStateLost, description);
    }

    private static DamageReport extendReport(
            @Nullable DamageReport previous,
            long sequence,
            BitSet ranges,
            @Nullable List<Integer> tableIds,
            boolean isStateLost,
            String description) {
        LOGGER.error("Storage is damaged in {} ranges: {}", ranges.cardinality(), description);
        BitSet allRanges = previous == null ? new BitSet() : previous.getRanges();
        allRanges.or(ranges);
        boolean isAnyStateLost = isStateLost || (previous != null && previous.isStateLost());
        List<Integer> previousTableIds = previous == null ? List.of() : previous.tableIds();
        List<Integer> allTableIds = tableIds == null || previousTableIds == null
                ? null
                : Stream.concat(previousTableIds.stream(), tableIds.stream())
                        .distinct()
                        .toList();
        return new DamageReport(sequence, allRanges.toByteArray(), allTableIds, isAnyStateLost, description);
    }

    public static StorageException describeFailure(DamagedBlockException damage) {
        return new StorageException(StorageException.Reason.DAMAGED, String.valueOf(damage.getMessage()));
    }

    public void setListener(Consumer<DamageReport> newListener) {
        listener = newListener;
    }

    public void setDataLossSource(BooleanSupplier source) {
        isDataLossAccepted = source;
    }

    public @Nullable DamageReport getReport() {
        return report;
    }

    /** Counts the report with which the engine was opened, and each damaged block since. */
    public long getReportCount() {
        return reportCount;
    }

    /** Returns why the token may not be read, or null. */
    public @Nullable StorageException checkToken(long token) {
        return report != null && ranges.get(Tokens.getRange(token, rangeCount)) ? describeFailure(report) : null;
    }

    /** Returns why the ranges may not be read, or null. */
    public @Nullable StorageException checkRanges(BitSet readRanges) {
        return report != null && ranges.intersects(readRanges) ? describeFailure(report) : null;
    }

    private static StorageException describeFailure(DamageReport report) {
        return new StorageException(StorageException.Reason.DAMAGED, report.description());
    }

    /** Ignores a block that was already reported, or whose file compaction has read intact and replaced. */
    public void reportBlock(DamagedBlockException damage) {
        long fileId = damage.getFileId();
        DamagedBlock block =
                isDataLossAccepted.getAsBoolean() ? damage.getBlock().salvagePartitions() : damage.getBlock();
        if (!catalog.isLive(fileId) || !reportedBlocks.add(new BlockAddress(fileId, block.offset()))) {
            return;
        }
        DamageReport newReport = extendReport(
                report,
                ++lastSequence,
                damage.getRanges(),
                damage.getTableIds(),
                false,
                String.valueOf(damage.getMessage()));
        report = newReport;
        reportCount++;
        ranges = newReport.getRanges();
        var _ = catalog.edit(
                List.of(), manifest -> manifest.addDamagedBlock(fileId, block).withDamage(newReport), () -> {});
        listener.accept(newReport);
    }

    /**
     * Reads the recoverable blocks again, and shows those that are intact.
     *
     * @param invalidateCaches runs with the ranges whose content changes, in the task that changes it
     */
    public CompletableFuture<?> recoverBlocks(StorageTasks tasks, Consumer<BitSet> invalidateCaches) {
        List<LiveFile> files = catalog.pin(catalog.getView().files().listAll().stream()
                .filter(LiveFile::hasRecoverableBlocks)
                .toList());
        runningRecoveryCount++;
        return Futures.collect(files.stream()
                        .map(source -> tasks.runNow(WorkClass.READ, () -> findIntactBlocks(source))
                                .thenCompose(blocks -> showBlocks(source, blocks, invalidateCaches))
                                .whenComplete((_, _) -> catalog.unpin(List.of(source))))
                        .toList())
                .whenComplete((_, _) -> runningRecoveryCount--);
    }

    /**
     * If a data loss is accepted, shows the intact rows of the partitions that damaged blocks hide.
     *
     * @param invalidateCaches as for {@link #recoverBlocks}
     */
    public CompletableFuture<Void> salvagePartitions(Consumer<BitSet> invalidateCaches) {
        if (!isSalvageDue()) {
            return CompletableFuture.completedFuture(null);
        }
        return catalog.edit(List.of(), Manifest::salvagePartitions, () -> {
            LOGGER.warn("A data loss was accepted, so the intact rows beside damaged blocks are served again");
            invalidateCaches.accept(KeySelection.createAllRanges(rangeCount));
        });
    }

    private boolean isSalvageDue() {
        return isDataLossAccepted.getAsBoolean()
                && catalog.getView().files().listAll().stream()
                        .flatMap(source -> source.getDamagedBlocks().stream())
                        .anyMatch(DamagedBlock::isSalvageable);
    }

    /** Returns whether a report is unacknowledged or hidden rows may be about to be shown, so that none may be dropped. */
    public boolean isUnresolved() {
        return report != null || runningRecoveryCount > 0 || isSalvageDue();
    }

    private static List<DamagedBlock> findIntactBlocks(LiveFile source) {
        return source.getDamagedBlocks().stream()
                .filter(block -> block.isRecoverable() && BlockVerifier.isIntact(source.file(), block))
                .toList();
    }

    private CompletableFuture<Boolean> showBlocks(
            LiveFile source, List<DamagedBlock> blocks, Consumer<BitSet> invalidateCaches) {
        long fileId = source.file().getId();
        if (blocks.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        return catalog.edit(List.of(), manifest -> manifest.removeDamagedBlocks(fileId, blocks), () -> {
                    LOGGER.info("{} blocks of file {} are readable again", blocks.size(), fileId);
                    blocks.forEach(block -> reportedBlocks.remove(new BlockAddress(fileId, block.offset())));
                    invalidateCaches.accept(source.getRanges());
                })
                .thenApply(_ -> true);
    }

    public CompletableFuture<Void> acknowledge(DamageReport acknowledged) {
        return catalog.edit(
                List.of(),
                manifest -> isSame(manifest.damage(), acknowledged) ? manifest.withDamage(null) : manifest,
                () -> {
                    if (isSame(report, acknowledged)) {
                        report = null;
                    }
                });
    }

    private static boolean isSame(@Nullable DamageReport current, DamageReport acknowledged) {
        return current != null && current.sequence() == acknowledged.sequence();
    }
}
