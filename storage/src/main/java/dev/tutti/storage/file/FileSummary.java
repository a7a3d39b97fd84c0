package dev.tutti.storage.file;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.storage.rows.KeyPosition;
import dev.tutti.storage.rows.KeySpan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a sorted file holds.
 *
 * @param rangeBits the ranges that have rows, as {@link java.util.BitSet#toByteArray}
 * @param minHlcTime no atom has a lower HLC time; 0 in files from before it was recorded
 * @param tables in ascending order of id
 * @param maxBlockBytes the uncompressed size of the largest data block; 0 in files of format version 1
 * @param filtersRows whether the filters hold the row hashes of {@link FilterHashes}
 * @param compressionId the ordinal of the data blocks' {@link Compression}. A reader refuses a file with an unknown one
 */
public record FileSummary(
        byte[] rangeBits,
        @JsonProperty("maxStamp") long maxHlcTime,
        long minHlcTime,
        List<TableSummary> tables,
        int maxBlockBytes,
        boolean filtersRows,
        int compressionId) {
    /**
     * Where a table's rows and tombstones are, and what the tombstones may delete in other files.
     *
     * @param deletedPartitionCount the partitions with a partition or range tombstone
     * @param deletedRowCount the regular rows with a tombstone and no plain cell
     * @param mortalRangeBits the ranges that have mortal rows, as {@link java.util.BitSet#toByteArray}
     */
    public record TableDetails(
            long firstToken,
            long lastToken,
            long maxTimestamp,
            long partitionCount,
            long rowCount,
            long deletedPartitionCount,
            long deletedRowCount,
            byte[] mortalRangeBits) {}

    /** The values of expiring cells: their uncompressed size, and the extremes of their expiry in microseconds. */
    public record ExpiringValues(long sizeBytes, long minExpiry, long maxExpiry) {}

    /**
     * One table's share. A <i>mortal</i> row holds a tombstone or an expiring cell.
     *
     * @param rowBytes the uncompressed size of all rows
     * @param mortalBytes the estimated part of rowBytes that purging removes
     * @param minPurgeTime the least purge horizon at which any atom can be purged
     * @param maxPurgeTime the least purge horizon at which every tombstone and expiring cell can be purged
     * @param expiringRowCount the mortal rows without a tombstone; zero in files from before it was recorded
     * @param minExpiringPurgeTime the least purge time in those rows
     * @param expiringValues null in files from before it was recorded
     * @param details null in files of format version 1
     */
    public record TableSummary(
            int tableId,
            long rowBytes,
            long minTimestamp,
            long mortalRowCount,
            long mortalBytes,
            long minPurgeTime,
            long maxPurgeTime,
            long expiringRowCount,
            long minExpiringPurgeTime,
            @Nullable ExpiringValues expiringValues,
            @Nullable TableDetails details) {
        /** Returns an upper bound of the timestamps. */
        public long getMaxTimestamp() {
            return details == null ? Long.MAX_VALUE : details.maxTimestamp();
        }

        /** Returns a span that holds all of the table's partitions in the file. */
        public KeySpan getExtent() {
            return details == null
                    ? new KeySpan(KeyPosition.ofTable(tableId), KeyPosition.ofTable(tableId + 1))
                    : new KeySpan(
                            new KeyPosition(tableId, details.firstToken()),
                            KeyPosition.after(tableId, details.lastToken()));
        }
        /** Estimates the share of mortalBytes that may be purged at purgeHorizon. */
        public double estimatePurgeableShare(long purgeHorizon) {
            return estimateShareUpTo(purgeHorizon, minPurgeTime, maxPurgeTime);
        }

        /** Estimates the part of rowBytes that values with an expiry at or below expiryHorizon take. */
        public long estimateExpiredValueBytes(long expiryHorizon) {
            ExpiringValues values = expiringValues != null
                    ? expiringValues
                    : new ExpiringValues(
                            mortalBytes / Math.max(1, mortalRowCount) * expiringRowCount,
                            minExpiringPurgeTime,
                            maxPurgeTime);
            return (long)
                    (values.sizeBytes() * estimateShareUpTo(expiryHorizon, values.minExpiry(), values.maxExpiry()));
        }

        /** Estimates the number of rows that hold a tombstone, or a cell that has expired by wallMicros. */
        public long estimateDeadRowCount(long wallMicros) {
            double unexpiredShare = 1 - estimateShareUpTo(wallMicros, minExpiringPurgeTime, maxPurgeTime);
            return mortalRowCount - Math.round(expiringRowCount * unexpiredShare);
        }

        /** Assumes that times are spread evenly from minTime to maxTime. */
        private static double estimateShareUpTo(long time, long minTime, long maxTime) {
            if (time < minTime) {
                return 0;
            }
            return time >= maxTime ? 1 : (1.0 + time - minTime) / (1.0 + maxTime - minTime);
        }
    }

    /** Returns the mean uncompressed size of the table's rows, or 0 if it is not recorded. */
    long estimateRowBytes(int tableId) {
        for (TableSummary table : tables) {
            if (table.tableId() == tableId && table.details() != null) {
                return table.rowBytes() / Math.max(1, table.details().rowCount());
            }
        }
        return 0;
    }

    /** Returns an upper bound of the table's timestamps. */
    long findMaxTimestamp(int tableId) {
        for (TableSummary table : tables) {
            if (table.tableId() == tableId) {
                return table.getMaxTimestamp();
            }
        }
        return Long.MAX_VALUE;
    }
}
