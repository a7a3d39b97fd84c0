package dev.tutti.storage.rows;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowSlice;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The rows of one source that lie in a slice, in either direction. */
public final class SliceIterator implements RowIterator {
    /** Every row of a partition, its header included. */
    public static final RowSlice WHOLE_PARTITION = new RowSlice(Bytes.EMPTY, RowSlice.ALL.end());

    /** The rows that are not regular. */
    public static final RowSlice HEADER = new RowSlice(Bytes.EMPTY, RowSlice.ALL.start());

    private final RowCursor row = new RowCursor();
    private final RowChunks chunks;
    private RowSlice slice;
    private boolean isReversed;

    /** Where the current chunk's unvisited rows start, in a reversed iteration. */
    private @Nullable IntArrayList rowOffsets;

    private int chunkEndOffset;
    private boolean isPositioned;
    private boolean isPastStart;
    private int startColumnId;

    /** In a reversed iteration, the fragments of the current row, if it has any. */
    private @Nullable SliceIterator fragments;

    public SliceIterator(RowChunks chunks, RowSlice slice, boolean isReversed) {
        this.chunks = chunks;
        this.slice = slice;
        this.isReversed = isReversed;
    }

    /** Starts another iteration over the same source, and releases the current chunk. */
    public SliceIterator reset(RowSlice newSlice, boolean newIsReversed) {
        slice = newSlice;
        isReversed = newIsReversed;
        row.reset(Bytes.EMPTY);
        if (rowOffsets != null) {
            rowOffsets.clear();
        }
        isPositioned = false;
        isPastStart = false;
        startColumnId = 0;
        fragments = null;
        return this;
    }

    @Override
    public boolean nextRow() {
        return isReversed ? moveBackward() : moveForward();
    }

    private boolean moveForward() {
        // The slice of one row ends with that row, and the next chunk may cost a disk read.
        if (isPastStart && slice.isSingleRow() && !row.isFragment()) {
            return false;
        }
        while (true) {
            while (row.next()) {
                if (isPastStart || row.compareKey(slice.start()) >= 0) {
                    isPastStart = true;
                    return row.compareKey(slice.end()) < 0;
                }
            }
            if (!(isPositioned ? chunks.nextChunk(row) : chunks.seekChunk(slice.start(), startColumnId, row))) {
                return false;
            }
            isPositioned = true;
        }
    }

    private boolean moveBackward() {
        if (fragments != null && fragments.nextRow()) {
            return true;
        }
        fragments = null;
        if (rowOffsets == null) {
            rowOffsets = new IntArrayList();
        }
        while (rowOffsets.isEmpty()) {
            if (!(isPositioned ? chunks.previousChunk(row) : chunks.seekChunk(slice.end(), 0, row))) {
                return false;
            }
            isPositioned = true;
            chunkEndOffset = row.endOffset();
            while (row.next() && row.compareKey(slice.end()) < 0) {
                rowOffsets.addInt(row.rowOffset());
            }
        }
        int rowOffset = rowOffsets.popInt();
        row.reset(row.array(), rowOffset, chunkEndOffset - rowOffset).next();
        return row.compareKey(slice.start()) >= 0 && (!row.isFragment() || moveToFirstFragment(rowOffsets));
    }

    private boolean moveToFirstFragment(IntArrayList unvisitedOffsets) {
        byte[] key = row.copyKey();
        slice = new RowSlice(slice.start(), key);
        isPositioned = false;
        unvisitedOffsets.clear();
        fragments = new SliceIterator(chunks, RowSlice.ofRow(key), false);
        return fragments.nextRow();
    }

    @Override
    public void skipColumns(int minColumnId) {
        if (fragments != null) {
            fragments.skipColumns(minColumnId);
            return;
        }
        slice = new RowSlice(row.copyKey(), slice.end());
        startColumnId = minColumnId;
        isPositioned = false;
        isPastStart = false;
        row.reset(Bytes.EMPTY);
    }

    @Override
    public @Nullable DetachedValue getDetachedValue() {
        return chunks.getDetachedValue();
    }

    @Override
    public long getMaxTimestamp() {
        return chunks.getMaxTimestamp();
    }

    @Override
    public RowCursor getRow() {
        return fragments == null ? row : fragments.row;
    }
}
