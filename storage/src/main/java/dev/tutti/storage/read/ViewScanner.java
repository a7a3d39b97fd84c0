package dev.tutti.storage.read;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.file.DamagedBlockException;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.LayerScan;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.MergeMemory;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.rows.AtomFilter;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.MergedPartitions;
import dev.tutti.storage.rows.PartitionIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link PartitionScanner} over a pinned view. */
final class ViewScanner implements PartitionScanner {
    /** After a memtable's flush, the scanner holds a block of its files, as stored and as decompressed. That counts from this size on. */
    private static final int MIN_LARGE_VALUE_BYTES = 1 << 20;

    /** Until its next partition, it holds the memtable's current one instead, which its range bounds. That counts from this size on. */
    private static final int MIN_LARGE_RANGE_BYTES = 4 << 20;

    private final KeySelection selection;
    private final int minFragmentBytes;
    private final List<LayerScan> fileScans;
    private final List<ReplaceableMemtableScan> memtableScans;
    private final MergedPartitions partitions;
    private final long maxEntryBytes;
    private final long memoryBytes;
    private final AtomFilter hlcTimeFilter = new AtomFilter();
    private final Predicate<AtomCursor> hasSelectedHlcTime;
    private final Consumer<DamagedBlockException> damageHandler;
    private final LongConsumer closeHandler;
    private @Nullable StorageException failure;
    private @Nullable PartitionKey key;

    /** Null once the partition is exhausted. */
    private @Nullable RowCursor row;

    private boolean isBeforeFirstRow;
    private boolean includesSkippedRows;
    private boolean isRowSkipped;
    private boolean isClosed;

    /**
     * @param refusal if not null, what every move throws
     * @param closeHandler receives the number of blocks read
     */
    ViewScanner(
            List<Memtable> memtables,
            FileSet files,
            KeySelection selection,
            int minFragmentBytes,
            @Nullable StorageException refusal,
            Consumer<DamagedBlockException> damageHandler,
            LongConsumer closeHandler) {
        this.selection = selection;
        this.damageHandler = damageHandler;
        this.closeHandler = closeHandler;
        failure = refusal;
        hasSelectedHlcTime = atom -> selection.includesHlcTime(atom.hlcTime());
        this.minFragmentBytes = minFragmentBytes;
        fileScans = new CopyOnWriteArrayList<>(files.openScans(selection, minFragmentBytes));
        maxEntryBytes =
                memtables.stream().mapToLong(Memtable::getMaxValueBytes).reduce(files.getMaxBlockBytes(), Math::max);
        memoryBytes = files.estimateMergeBytes(minFragmentBytes, maxEntryBytes)
                + memtables.stream().mapToLong(this::estimateMemtableBytes).sum();
        var sources = new ArrayList<PartitionIterator>(fileScans);
        memtableScans = memtables.stream()
                .map(memtable -> new ReplaceableMemtableScan(
                        memtable,
                        selection,
                        Math.max(MIN_LARGE_RANGE_BYTES, estimateMemtableBytes(memtable)),
                        this::openFlushedLayer))
                .toList();
        sources.addAll(memtableScans);
        partitions = new MergedPartitions(sources, minFragmentBytes);
    }

    private long estimateMemtableBytes(Memtable memtable) {
        int valueBytes = memtable.getMaxValueBytes();
        long blockBytes = valueBytes < MIN_LARGE_VALUE_BYTES
                ? 0
                : Math.max(valueBytes, MergeMemory.estimateBytes(minFragmentBytes, valueBytes, 0));
        return Math.max(blockBytes, memtable.findMaxRangeBytes(selection, MIN_LARGE_RANGE_BYTES));
    }

    /** Continues in flushedFiles instead of memtable, and returns those that the caller must keep open. Call it on the loop. */
    List<LiveFile> replaceMemtable(Memtable memtable, FileSet flushedFiles) {
        var selectedFiles = new FileSet(flushedFiles.select(selection));
        for (ReplaceableMemtableScan scan : memtableScans) {
            if (scan.replaceMemtable(memtable, selectedFiles)) {
                return selectedFiles.listAll();
            }
        }
        return List.of();
    }

    /** Call this on the loop, after {@link #close}. */
    void releaseMemtables() {
        memtableScans.forEach(ReplaceableMemtableScan::releaseMemtable);
    }

    private LayerScan openFlushedLayer(FileSet layer, KeySelection remainder) {
        LayerScan scan = layer.openScans(remainder, minFragmentBytes).getFirst();
        fileScans.add(scan);
        return scan;
    }

    @Override
    public boolean nextPartition() throws StorageException {
        checkUsable();
        try {
            do {
                key = partitions.nextPartition();
                row = key == null ? null : findSelectedRow();
            } while (key != null && row == null);
        } catch (DamagedBlockException e) {
            throw recordDamage(e);
        }
        isBeforeFirstRow = true;
        return key != null;
    }

    @Override
    public boolean nextRow() throws StorageException {
        checkUsable();
        try {
            if (row != null && !isBeforeFirstRow) {
                row = findSelectedRow();
            }
        } catch (DamagedBlockException e) {
            throw recordDamage(e);
        }
        isBeforeFirstRow = false;
        return row != null;
    }

    private @Nullable RowCursor findSelectedRow() {
        while (partitions.nextRowIncludingShadowed()) {
            RowCursor selected = partitions.isRowShadowed() ? null : selectHlcTimes(partitions.getRow());
            isRowSkipped = selected == null;
            if (!isRowSkipped || includesSkippedRows) {
                return isRowSkipped ? partitions.getRow() : selected;
            }
        }
        return null;
    }

    private @Nullable RowCursor selectHlcTimes(RowCursor mergedRow) {
        return selection.includesAllHlcTimes() ? mergedRow : hlcTimeFilter.filterRow(mergedRow, hasSelectedHlcTime);
    }

    @Override
    public void includeSkippedRows() {
        includesSkippedRows = true;
    }

    @Override
    public boolean isRowSkipped() {
        return isRowSkipped;
    }

    private void checkUsable() throws StorageException {
        if (isClosed) {
            throw new StorageException(StorageException.Reason.CLOSED, "the scanner is closed");
        }
        if (failure != null) {
            throw failure;
        }
    }

    private StorageException recordDamage(DamagedBlockException damage) {
        damageHandler.accept(damage);
        failure = DamageTracker.describeFailure(damage);
        return failure;
    }

    @Override
    public PartitionKey getPartitionKey() {
        return Objects.requireNonNull(key, "scanner is not on a partition");
    }

    @Override
    public RowCursor getRow() {
        return Objects.requireNonNull(row, "scanner is not on a row");
    }

    @Override
    public long getMaxEntryBytes() {
        return maxEntryBytes;
    }

    @Override
    public long estimateMemoryBytes() {
        return memoryBytes;
    }

    @Override
    public long getReadBytes() {
        return LayerScan.sumReadBytes(fileScans);
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            closeHandler.accept(
                    fileScans.stream().mapToLong(LayerScan::getBlockCount).sum());
        }
    }
}
