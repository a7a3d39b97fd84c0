package dev.tutti.storage.file;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.rows.DetachedValue;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.PartitionIterator;
import dev.tutti.storage.rows.RowIterator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Scans the files of one layer of a {@link FileSet}, one after another. Methods throw as {@link FileScan}'s do. */
public final class LayerScan implements PartitionIterator {
    private final List<FileSet.Piece> pieces;
    private final KeySelection selection;
    private final BlockReader reader;
    private final boolean cachesIndexes;
    private int nextIndex;
    private @Nullable FileScan scan;

    /** @param cachesIndexes false for long scans, which would evict the segment indexes that reads need */
    LayerScan(FileSet files, int layerIndex, KeySelection selection, BlockReader reader, boolean cachesIndexes) {
        pieces = files.getPieces(layerIndex);
        this.selection = selection;
        this.reader = reader;
        this.cachesIndexes = cachesIndexes;
        PartitionKey first = selection.findCeiling(0, Long.MIN_VALUE);
        nextIndex =
                first == null ? pieces.size() : files.findFirstEndingAfter(layerIndex, first.tableId(), first.token());
    }

    @Override
    public @Nullable PartitionKey nextPartition() {
        PartitionKey key = scan == null ? null : scan.nextPartition();
        while (key == null && nextIndex < pieces.size() && !reader.isAbandoned()) {
            FileSet.Piece piece = pieces.get(nextIndex++);
            LiveFile source = piece.source();
            if (source.overlaps(selection, piece.span())) {
                FileSummary summary = source.file().getSummary();
                KeySelection fileSelection = selection
                        .restrict(piece.span(), source.getRanges())
                        .restrictToHlcTimes(summary.minHlcTime(), summary.maxHlcTime());
                scan = new FileScan(source, fileSelection, reader, cachesIndexes);
                key = scan.nextPartition();
            }
        }
        if (key == null) {
            scan = null;
        }
        return key;
    }

    @Override
    public RowIterator reopenHeader() {
        return Objects.requireNonNull(scan, "scan is not on a partition").reopenHeader();
    }

    @Override
    public boolean nextRow() {
        return scan != null && scan.nextRow();
    }

    @Override
    public RowCursor getRow() {
        return Objects.requireNonNull(scan, "scan is not on a partition").getRow();
    }

    @Override
    public long getMaxTimestamp() {
        return Objects.requireNonNull(scan, "scan is not on a partition").getMaxTimestamp();
    }

    @Override
    public void skipColumns(int minColumnId) {
        Objects.requireNonNull(scan, "scan is not on a partition").skipColumns(minColumnId);
    }

    @Override
    public @Nullable DetachedValue getDetachedValue() {
        return reader.getDetachedValue();
    }

    public long getBlockCount() {
        return reader.getBlockCount();
    }

    /** Returns the stored size of the data blocks that scans have read. */
    public static long sumReadBytes(List<LayerScan> scans) {
        return sumBytes(scans, BlockReader::getReadBytes);
    }

    /** Like {@link #sumReadBytes}, without each scan's current block, which may lie far ahead of a merge. */
    public static long sumPassedBytes(List<LayerScan> scans) {
        return sumBytes(scans, BlockReader::getPassedBytes);
    }

    private static long sumBytes(List<LayerScan> scans, ToLongFunction<BlockReader> getBytes) {
        long byteCount = 0;
        for (int index = 0; index < scans.size(); index++) {
            byteCount += getBytes.applyAsLong(scans.get(index).reader);
        }
        return byteCount;
    }
}
