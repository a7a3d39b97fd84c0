package dev.tutti.storage.rows;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowSlice;
import org.agrona.collections.IntArrayList;

/** The rows of one source that lie in a slice, in either direction. */
public final class SliceIterator implements RowIterator {
    /** Every row of a partition, its header included. */
    public static final RowSlice WHOLE_PARTITION = new RowSlice(Bytes.EMPTY, RowSlice.ALL.end());

    /** The rows that are not regular. */
    public static final RowSlice HEADER = new RowSlice(Bytes.EMPTY, RowSlice.ALL.start());

    private final RowCursor row = new RowCursor();
    private final RowChunks chunks;
    private final RowSlice slice;
    private final boolean isReversed;

    /** Where the current chunk's unvisited rows start, in a reversed iteration. */
    private final IntArrayList rowOffsets;

    private int chunkEndOffset;
    private boolean isPositioned;
    private boolean isPastStart;

    public SliceIterator(RowChunks chunks, RowSlice slice, boolean isReversed) {
        this.chunks = chunks;
        this.slice = slice;
        this.isReversed = isReversed;
        rowOffsets = new IntArrayList();
    }

    @Override
    public boolean nextRow() {
        return isReversed ? moveBackward() : moveForward();
    }

    private boolean moveForward() {
        while (true) {
            while (row.next()) {
                if (isPastStart || row.compareKey(slice.start()) >= 0) {
                    isPastStart = true;
                    return row.compareKey(slice.end()) < 0;
                }
            }
            // The slice of one row ends with that row, and the next chunk may cost a disk read.
            if (isPastStart && slice.isSingleRow()) {
                return false;
            }
            if (!(isPositioned ? chunks.nextChunk(row) : chunks.seekChunk(slice.start(), row))) {
                return false;
            }
            isPositioned = true;
        }
    }

    private boolean moveBackward() {
        while (rowOffsets.isEmpty()) {
            if (!(isPositioned ? chunks.previousChunk(row) : chunks.seekChunk(slice.end(), row))) {
                return false;
            }
            isPositioned = true;
            chunkEndOffset = row.endOffset();
            while (row.next() && row.compareKey(slice.end()) < 0) {
                rowOffsets.addInt(row.rowOffset());
            }
        }
        int rowOffset = rowOffsets.popInt();
        return row.reset(row.array(), rowOffset, chunkEndOffset - rowOffset).next()
                && row.compareKey(slice.start()) >= 0;
    }

    @Override
    public RowCursor getRow() {
        return row;
    }
}
