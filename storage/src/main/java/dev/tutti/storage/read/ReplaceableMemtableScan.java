package dev.tutti.storage.read;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.memtable.MemtableScan;
import dev.tutti.storage.rows.DetachedValue;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.PartitionIterator;
import dev.tutti.storage.rows.RowIterator;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Scans a memtable and, from the first partition after its flush, the flushed files, so that a slow scan does not keep the
 * memtable on the heap. One thread at a time may move it, while the loop calls {@link #replaceMemtable}.
 */
final class ReplaceableMemtableScan implements PartitionIterator {
    private final KeySelection selection;
    private final BiFunction<FileSet, KeySelection, PartitionIterator> openLayer;
    private volatile @Nullable MemtableScan memtableScan;
    private volatile @Nullable FileSet flushedFiles;

    /** Null if no flushed file has a selected atom. */
    private @Nullable PartitionIterator source;

    private @Nullable PartitionKey lastMemtableKey;

    /**
     * @param maxPartitionBytes see {@link Memtable#openBoundedScan}
     * @param openLayer opens the scan of files that form one layer
     */
    ReplaceableMemtableScan(
            Memtable memtable,
            KeySelection selection,
            long maxPartitionBytes,
            BiFunction<FileSet, KeySelection, PartitionIterator> openLayer) {
        this.selection = selection;
        this.openLayer = openLayer;
        memtableScan = memtable.openBoundedScan(selection, maxPartitionBytes);
        source = memtableScan;
    }

    /** Returns false, and does nothing, unless this scans memtable. The caller keeps the files open. */
    boolean replaceMemtable(Memtable memtable, FileSet files) {
        MemtableScan scan = memtableScan;
        if (scan == null || !scan.isScanOf(memtable)) {
            return false;
        }
        if (files.getLayerCount() > 1) {
            throw new IllegalArgumentException("the files of one flush have layerCount=" + files.getLayerCount());
        }
        // In this order, a move that the release has cut short finds the files.
        flushedFiles = files;
        scan.releaseMemtable();
        return true;
    }

    /** Call this on the loop, after the last move. */
    void releaseMemtable() {
        MemtableScan scan = memtableScan;
        if (scan != null) {
            scan.releaseMemtable();
        }
    }

    @Override
    public @Nullable PartitionKey nextPartition() {
        MemtableScan scan = memtableScan;
        if (scan != null) {
            PartitionKey key = scan.nextPartition();
            FileSet files = flushedFiles;
            if (files == null) {
                lastMemtableKey = key == null ? lastMemtableKey : key;
                return key;
            }
            memtableScan = null;
            source = files.getLayerCount() == 0
                    ? null
                    : openLayer.apply(
                            files, lastMemtableKey == null ? selection : selection.selectAfter(lastMemtableKey));
        }
        return source == null ? null : source.nextPartition();
    }

    private PartitionIterator getSource() {
        return Objects.requireNonNull(source, "scan is not on a partition");
    }

    @Override
    public RowIterator reopenHeader() {
        return getSource().reopenHeader();
    }

    @Override
    public boolean nextRow() {
        return getSource().nextRow();
    }

    @Override
    public RowCursor getRow() {
        return getSource().getRow();
    }

    @Override
    public void skipColumns(int minColumnId) {
        getSource().skipColumns(minColumnId);
    }

    @Override
    public @Nullable DetachedValue getDetachedValue() {
        return getSource().getDetachedValue();
    }

    @Override
    public long getMaxTimestamp() {
        return getSource().getMaxTimestamp();
    }
}
