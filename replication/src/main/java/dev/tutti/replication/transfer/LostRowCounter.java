package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.PurgeTime;
import dev.tutti.core.data.RowCursor;
import java.util.HashSet;
import java.util.Set;

/**
 * Counts the rows that an audit receives although the watermark says that the receiver has them. A partition with a
 * later atom on either side may differ by a write in flight, so it does not count. Nor does one with an atom that
 * compaction may have purged on the other side. Used by one thread at a time.
 */
final class LostRowCounter {
    private final TransferScope.Garbage garbage;
    private final AtomCursor atom = new AtomCursor();
    /** Those of the current page. */
    private final Set<PartitionKey> recentPartitions = new HashSet<>();

    private long lostRowCount;

    LostRowCounter(TransferScope.Garbage garbage) {
        this.garbage = garbage;
    }

    void visitRow(PartitionKey key, RowCursor row) {
        for (atom.reset(row); atom.next(); ) {
            if (atom.hlcTime() > garbage.watermark() || PurgeTime.compute(atom) <= garbage.maxHorizonMicros()) {
                recentPartitions.add(key);
                return;
            }
        }
    }

    /** Ends a page, all of whose local rows have been visited. */
    void countReceivedRows(RowBatch batch, PageSummary page) {
        var row = new RowCursor();
        for (ByteReader input = batch.decompress(); input.hasRemaining(); ) {
            Mutation partition = Mutation.readFrom(input);
            int rowCount = 0;
            for (row.reset(partition.rows()); row.next(); ) {
                rowCount++;
                visitRow(partition.key(), row);
            }
            lostRowCount += recentPartitions.contains(partition.key()) ? 0 : rowCount;
        }
        recentPartitions.removeIf(
                key -> page.end() == null || !key.equals(page.end().key()));
    }

    long getLostRowCount() {
        return lostRowCount;
    }
}
