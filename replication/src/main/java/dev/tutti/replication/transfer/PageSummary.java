package dev.tutti.replication.transfer;

import dev.tutti.core.data.PartitionKey;
import org.jspecify.annotations.Nullable;

/**
 * The Merkle leaves of the rows that a source holds ready to send. A row belongs to the leaf that its hash selects.
 *
 * @param leafSums the sum of the row hashes of each leaf; empty if the page has no row
 * @param end where the next page begins, or null if this page is the last
 */
public record PageSummary(
        int rowCount, long[] leafSums, @Nullable RowPosition end) {
    /**
     * @param firstCell see {@link dev.tutti.core.data.RowCursor#copyFirstCell}
     * @param isInsidePartition whether earlier rows of the partition precede this one
     */
    public record RowPosition(PartitionKey key, byte[] rowKey, byte[] firstCell, boolean isInsidePartition) {}

    static int getLeaf(long rowHash, int leafCount) {
        return (int) Math.unsignedMultiplyHigh(rowHash, leafCount);
    }

    boolean endsInsidePartition() {
        return end != null && end.isInsidePartition();
    }
}
