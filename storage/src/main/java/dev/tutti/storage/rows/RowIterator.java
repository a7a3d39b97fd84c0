package dev.tutti.storage.rows;

import dev.tutti.core.data.RowCursor;

/** Rows of one partition, in key order or its reverse. */
public interface RowIterator {
    /** Moves to the next row and returns whether there is one. Must not be called again after it returned false. */
    boolean nextRow();

    /** Returns the current row, valid until the iterator moves. The caller must not move the cursor. */
    RowCursor getRow();
}
