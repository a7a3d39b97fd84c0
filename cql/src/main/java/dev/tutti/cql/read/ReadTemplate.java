package dev.tutti.cql.read;

import dev.tutti.core.data.RowSlice;
import dev.tutti.cql.restriction.RowFilter;
import dev.tutti.cql.schema.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a SELECT reads from each partition.
 *
 * @param returnsStaticOnlyRow whether a partition with static values and no rows yields one row
 * @param filter null if every row that is read is returned; limits count only the rows that pass it
 * @param grouper null without GROUP BY; with it, limits count groups
 */
record ReadTemplate(
        Table table,
        List<RowSlice> slices,
        boolean isReversed,
        int partitionRowLimit,
        boolean returnsStaticOnlyRow,
        @Nullable RowFilter filter,
        @Nullable RowGrouper grouper) {
    /** The least row limit of a read or range scan whose rows are filtered or grouped, since few rows may result. */
    static final int MIN_FILTERED_ROW_LIMIT = 1024;

    /** Returns whether the limits do not tell how many rows of a partition must be read. */
    boolean mayReduceRows() {
        return grouper != null || hasRowConditions();
    }

    boolean hasRowConditions() {
        return filter != null && filter.hasRowConditions();
    }
}
