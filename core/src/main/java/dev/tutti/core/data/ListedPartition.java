package dev.tutti.core.data;

import org.jspecify.annotations.Nullable;

/**
 * One partition of a range scan. It may have no live row.
 *
 * @param result the partition's first rows, or null if they have to be read separately
 */
public record ListedPartition(PartitionKey key, @Nullable ReadResult result) {
    /** Returns about what the partition takes in a range scan. */
    public int countBytes() {
        return Long.BYTES + key.bytes().length + (result == null ? 0 : result.rows().length);
    }

    /** Returns what the partition counts toward a range scan's row limit: its regular rows, and at least 1. */
    public int countRows() {
        int rowCount = 0;
        if (result != null) {
            for (RowCursor row = new RowCursor().reset(result.rows()); row.next(); ) {
                rowCount += row.isRegular() ? 1 : 0;
            }
        }
        return Math.max(1, rowCount);
    }
}
