package dev.tutti.storage.file;

import java.util.List;

/**
 * What a sorted file holds.
 *
 * @param rangeBits the ranges that have rows, as {@link java.util.BitSet#toByteArray}
 * @param tables in ascending order of id
 */
public record FileSummary(byte[] rangeBits, long maxStamp, List<TableSummary> tables) {
    /**
     * One table's share. A <i>mortal</i> row holds a tombstone or an expiring cell.
     *
     * @param rowBytes the uncompressed size of all rows
     * @param mortalBytes the estimated size of the mortal rows and of what their tombstones cover
     * @param minPurgeTime the least purge horizon at which any atom can be purged
     * @param maxPurgeTime the least purge horizon at which every tombstone and expiring cell can be purged
     * @param expiringRowCount the mortal rows without a tombstone; zero in files from before it was recorded
     * @param minExpiringPurgeTime the least purge time in those rows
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
            long minExpiringPurgeTime) {
        /** Estimates the share of mortalBytes that may be purged at purgeHorizon. */
        public double estimatePurgeableShare(long purgeHorizon) {
            return estimateShareUpTo(purgeHorizon, minPurgeTime);
        }

        /** Estimates the number of rows that hold a tombstone, or a cell that has expired by wallMicros. */
        public long estimateDeadRowCount(long wallMicros) {
            double unexpiredShare = 1 - estimateShareUpTo(wallMicros, minExpiringPurgeTime);
            return mortalRowCount - Math.round(expiringRowCount * unexpiredShare);
        }

        /** Assumes that purge times are spread evenly from minTime to maxPurgeTime. */
        private double estimateShareUpTo(long time, long minTime) {
            if (time < minTime) {
                return 0;
            }
            return time >= maxPurgeTime ? 1 : (1.0 + time - minTime) / (1.0 + maxPurgeTime - minTime);
        }
    }
}
