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
 */
record ReadTemplate(
        Table table,
        List<RowSlice> slices,
        boolean isReversed,
        int partitionRowLimit,
        boolean returnsStaticOnlyRow,
        @Nullable RowFilter filter) {
    /** The least row limit of a read or range scan whose rows are filtered, since few of them may match. */
    static final int MIN_FILTERED_ROW_LIMIT = 1024;

    boolean hasRowConditions() {
        return filter != null && filter.hasRowConditions();
    }
}
