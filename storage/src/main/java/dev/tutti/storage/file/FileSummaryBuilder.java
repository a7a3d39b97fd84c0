package dev.tutti.storage.file;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.PurgeTime;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.file.FileSummary.TableDetails;
import dev.tutti.storage.file.FileSummary.TableSummary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;

/** Accumulates a {@link FileSummary} from rows in file order. */
final class FileSummaryBuilder {
    /** The assumed size of a tombstone or an expiring cell in a row that also has plain cells, without path and value. */
    private static final int ATOM_OVERHEAD_BYTES = 8;

    private static final int NO_TABLE = -1;

    private final int rangeCount;
    private final BitSet ranges = new BitSet();
    private final List<TableSummary> tables = new ArrayList<>();
    private final BitSet mortalRanges = new BitSet();
    private int tableId = NO_TABLE;
    private int range;
    private long minHlcTime = Long.MAX_VALUE;
    private long firstToken;
    private long lastToken;
    private long partitionCount;
    private long rowCount;
    private long deletedPartitionCount;
    private long deletedRowCount;
    private boolean isPartitionDeleted;
    private long rowBytes;
    private long minTimestamp;
    private long maxTimestamp;
    private long mortalRowCount;
    private long mortalBytes;
    private long minPurgeTime;
    private long maxPurgeTime;
    private long expiringRowCount;
    private long minExpiringPurgeTime;
    private long expiringValueBytes;
    private LongSummaryStatistics valueExpiries = new LongSummaryStatistics();

    FileSummaryBuilder(int rangeCount) {
        this.rangeCount = rangeCount;
    }

    void addPartition(PartitionKey key) {
        range = Tokens.getRange(key.token(), rangeCount);
        ranges.set(range);
        if (key.tableId() != tableId) {
            finishTable();
            tableId = key.tableId();
            firstToken = key.token();
        }
        lastToken = key.token();
        partitionCount++;
        isPartitionDeleted = false;
    }

    /** Returns the row's greatest HLC time. */
    long addRow(RowCursor row) {
        long maxHlcTime = Long.MIN_VALUE;
        long minRowPurgeTime = PurgeTime.NEVER;
        boolean hasTombstone = false;
        boolean hasPlainCell = false;
        int mortalAtomBytes = 0;
        for (AtomCursor atom = new AtomCursor().reset(row); atom.next(); ) {
            maxHlcTime = Math.max(maxHlcTime, atom.hlcTime());
            minHlcTime = Math.min(minHlcTime, atom.hlcTime());
            minTimestamp = Math.min(minTimestamp, atom.timestamp());
            maxTimestamp = Math.max(maxTimestamp, atom.timestamp());
            long purgeTime = PurgeTime.compute(atom);
            if (purgeTime == PurgeTime.NEVER) {
                hasPlainCell = true;
            } else {
                mortalAtomBytes += ATOM_OVERHEAD_BYTES + Math.max(0, atom.pathLength()) + atom.valueLength();
                if (atom.valueLength() > 0) {
                    expiringValueBytes += atom.valueLength();
                    valueExpiries.accept(TimeUnit.SECONDS.toMicros(atom.expirySeconds()));
                }
                hasTombstone |= atom.isTombstone();
                minRowPurgeTime = Math.min(minRowPurgeTime, purgeTime);
                maxPurgeTime = Math.max(maxPurgeTime, purgeTime);
            }
        }
        rowBytes += row.rowLength();
        rowCount++;
        if (row.keyKind() < RowKeys.STATIC && !isPartitionDeleted) {
            isPartitionDeleted = true;
            deletedPartitionCount++;
        }
        if (minRowPurgeTime != PurgeTime.NEVER) {
            minPurgeTime = Math.min(minPurgeTime, minRowPurgeTime);
            if (!hasTombstone) {
                expiringRowCount++;
                minExpiringPurgeTime = Math.min(minExpiringPurgeTime, minRowPurgeTime);
            }
            mortalRowCount++;
            mortalBytes += hasPlainCell ? mortalAtomBytes : row.rowLength();
            mortalRanges.set(range);
            deletedRowCount += hasTombstone && !hasPlainCell && row.isRegular() ? 1 : 0;
        }
        return maxHlcTime;
    }

    FileSummary build(long maxHlcTime, int maxBlockBytes, FileOptions options) {
        finishTable();
        return new FileSummary(
                ranges.toByteArray(),
                maxHlcTime,
                minHlcTime,
                tables,
                maxBlockBytes,
                options.filtersRows(),
                options.compression().ordinal());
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
                    minExpiringPurgeTime,
                    new FileSummary.ExpiringValues(expiringValueBytes, valueExpiries.getMin(), valueExpiries.getMax()),
                    new TableDetails(
                            firstToken,
                            lastToken,
                            maxTimestamp,
                            partitionCount,
                            rowCount,
                            deletedPartitionCount,
                            deletedRowCount,
                            mortalRanges.toByteArray())));
        }
        mortalRanges.clear();
        partitionCount = 0;
        rowCount = 0;
        deletedPartitionCount = 0;
        deletedRowCount = 0;
        rowBytes = 0;
        minTimestamp = Long.MAX_VALUE;
        maxTimestamp = Long.MIN_VALUE;
        mortalRowCount = 0;
        mortalBytes = 0;
        minPurgeTime = PurgeTime.NEVER;
        maxPurgeTime = Long.MIN_VALUE;
        expiringRowCount = 0;
        expiringValueBytes = 0;
        valueExpiries = new LongSummaryStatistics();
        minExpiringPurgeTime = PurgeTime.NEVER;
    }
}
