package dev.tutti.storage.rows;

import dev.tutti.core.data.RowCursor;

/** The row list in array[rowsStart, rowsEnd). */
public record SingleChunk(byte[] array, int rowsStart, int rowsEnd) implements RowChunks {
    public SingleChunk(byte[] array, int rowsStart) {
        this(array, rowsStart, array.length);
    }

    @Override
    public boolean seekChunk(byte[] rowKey, int columnId, RowCursor target) {
        target.reset(array, rowsStart, rowsEnd - rowsStart);
        return true;
    }

    @Override
    public boolean nextChunk(RowCursor target) {
        return false;
    }

    @Override
    public boolean previousChunk(RowCursor target) {
        return false;
    }
}
