package dev.tutti.storage.file;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.PurgeTime;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.file.FileSummary.TableSummary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Accumulates a {@link FileSummary} from rows in file order. */
final class FileSummaryBuilder {
    /** The assumed size of what a partition or range tombstone deletes. */
    private static final int COVERED_BYTES_ESTIMATE = 2048;

    private static final int NO_TABLE = -1;

    private final AtomCursor atom = new AtomCursor();
    private final int rangeCount;
    private final BitSet ranges = new BitSet();
    private final List<TableSummary> tables = new ArrayList<>();
    private int tableId = NO_TABLE;
    private long rowBytes;
    private long minTimestamp;
    private long mortalRowCount;
    private long mortalBytes;
    private long minPurgeTime;
    private long maxPurgeTime;
    private long expiringRowCount;
    private long minExpiringPurgeTime;

    FileSummaryBuilder(int rangeCount) {
        this.rangeCount = rangeCount;
    }

    void addPartition(PartitionKey key) {
        ranges.set(Tokens.getRange(key.token(), rangeCount));
        if (key.tableId() != tableId) {
            finishTable();
            tableId = key.tableId();
        }
    }

    /** Returns the row's greatest stamp. */
    long addRow(RowCursor row) {
        long maxStamp = Long.MIN_VALUE;
        long minRowPurgeTime = PurgeTime.NEVER;
        boolean hasTombstone = false;
        for (atom.reset(row); atom.next(); ) {
            maxStamp = Math.max(maxStamp, atom.stamp());
            minTimestamp = Math.min(minTimestamp, atom.timestamp());
            long purgeTime = PurgeTime.compute(atom);
            if (purgeTime != PurgeTime.NEVER) {
                hasTombstone |= atom.isTombstone();
                minRowPurgeTime = Math.min(minRowPurgeTime, purgeTime);
                maxPurgeTime = Math.max(maxPurgeTime, purgeTime);
            }
        }
        rowBytes += row.rowLength();
        if (minRowPurgeTime != PurgeTime.NEVER) {
            minPurgeTime = Math.min(minPurgeTime, minRowPurgeTime);
            if (!hasTombstone) {
                expiringRowCount++;
                minExpiringPurgeTime = Math.min(minExpiringPurgeTime, minRowPurgeTime);
            }
            mortalRowCount++;
            mortalBytes += row.keyKind() < RowKeys.STATIC ? COVERED_BYTES_ESTIMATE : row.rowLength();
        }
        return maxStamp;
    }

    FileSummary build(long maxStamp) {
        finishTable();
        return new FileSummary(ranges.toByteArray(), maxStamp, tables);
    }

    private void finishTable() {
        if (tableId != NO_TABLE) {
            tables.add(new TableSummary(
                    tableId,
                    rowBytes,
                    minTimestamp,
                    mortalRowCount,
                    mortalBytes,
                    minPurgeTime,
                    maxPurgeTime,
                    expiringRowCount,
                    minExpiringPurgeTime));
        }
        rowBytes = 0;
        minTimestamp = Long.MAX_VALUE;
        mortalRowCount = 0;
        mortalBytes = 0;
        minPurgeTime = PurgeTime.NEVER;
        maxPurgeTime = Long.MIN_VALUE;
        expiringRowCount = 0;
        minExpiringPurgeTime = PurgeTime.NEVER;
    }
}
