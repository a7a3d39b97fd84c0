package dev.tutti.storage.rows;

import dev.tutti.core.data.RowCursor;
import org.jspecify.annotations.Nullable;

/** Rows of one partition, in key order or its reverse. The fragments of a row ascend in either order. */
public interface RowIterator {
    /** Moves to the next row and returns whether there is one. Must not be called again after it returned false. */
    boolean nextRow();

    /** Returns the current row, valid until the iterator moves. The caller must not move the cursor. */
    RowCursor getRow();

    /** Lets the next move pass the fragments that have only lower columns of the current row, which is a fragment. */
    default void skipColumns(int minColumnId) {}

    /** Returns whether the last move ended within a large row without a fragment of it, to bound its work. */
    default boolean isPaused() {
        return false;
    }

    /** Returns what the current row lacks. */
    default @Nullable DetachedValue getDetachedValue() {
        return null;
    }

    /** Returns an upper bound of the timestamps of all atoms. */
    default long getMaxTimestamp() {
        return Long.MAX_VALUE;
    }
}
