package dev.tutti.cql.read;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.execution.RowView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The open group of a SELECT with GROUP BY. A group consists of consecutive rows of one partition, and becomes a row of the
 * response only once it is complete. Confined to the shard's loop.
 */
final class RowGrouper {
    private final RowCollector collector;
    private final RowView row;
    private final int groupColumnCount;
    private final int sortColumnCount;
    private @Nullable Aggregation aggregation;
    private byte[] groupKey = Bytes.EMPTY;
    private byte[] sortKey = Bytes.EMPTY;
    private byte[] firstRowKey = Bytes.EMPTY;

    /**
     * @param groupColumnCount the number of clustering columns in which the rows of a group are equal
     * @param sortColumnCount see {@link SelectPlan.Ordering}
     */
    RowGrouper(RowCollector collector, int groupColumnCount, int sortColumnCount) {
        this.collector = collector;
        this.groupColumnCount = groupColumnCount;
        this.sortColumnCount = sortColumnCount;
        row = collector.row;
    }

    boolean hasOpenGroup() {
        return aggregation != null;
    }

    /** Requires {@link #hasOpenGroup}. */
    byte[] getFirstRowKey() {
        return firstRowKey;
    }

    /** Returns whether a group is open that the current row does not belong to. */
    boolean isPastGroup() {
        return aggregation != null && !Arrays.equals(groupKey, copyKeyPrefix(groupColumnCount));
    }

    /** Adds the current row to the open group, or opens one. */
    void addRow() {
        if (aggregation == null) {
            aggregation = new Aggregation(collector.attempt, collector.selection.accumulators());
            groupKey = copyKeyPrefix(groupColumnCount);
            sortKey = copyKeyPrefix(sortColumnCount);
            firstRowKey = row.isAtRegularRow() ? row.copyRowKey() : Bytes.EMPTY;
        }
        aggregation.addRow(collector.getHeldBytes());
    }

    /** Adds the open group, if any, to the response. */
    void closeGroup() {
        if (aggregation != null && !collector.attempt.isEnded()) {
            aggregation.publishResults();
            collector.addGroup(sortKey);
        }
        discardGroup();
    }

    void discardGroup() {
        aggregation = null;
    }

    private byte[] copyKeyPrefix(int columnCount) {
        return columnCount == 0 ? Bytes.EMPTY : row.copyRowKeyPrefix(columnCount);
    }
}
