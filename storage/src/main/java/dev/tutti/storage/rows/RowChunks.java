package dev.tutti.storage.rows;

import dev.tutti.core.data.RowCursor;

/**
 * One partition in one memtable or file, as consecutive row lists. Each method resets target to a chunk, which may be
 * empty and is valid until the next call, or returns false if there is none.
 */
public interface RowChunks {
    /** Moves to a chunk such that earlier chunks hold only keys below rowKey, and later ones none below it. */
    boolean seekChunk(byte[] rowKey, RowCursor target);

    boolean nextChunk(RowCursor target);

    boolean previousChunk(RowCursor target);
}
