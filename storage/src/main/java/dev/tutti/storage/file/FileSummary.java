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
     */
    public record TableSummary(
            int tableId,
            long rowBytes,
            long minTimestamp,
            long mortalRowCount,
            long mortalBytes,
            long minPurgeTime,
            long maxPurgeTime) {}
}
