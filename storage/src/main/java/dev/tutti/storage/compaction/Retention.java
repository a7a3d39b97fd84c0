package dev.tutti.storage.compaction;

import dev.tutti.storage.RetentionPolicy;
import java.util.BitSet;

/**
 * What may be removed at one moment. Immutable.
 *
 * @param stagedRanges those of open ingests and unreadable files, whose atoms a compaction cannot see
 */
record Retention(RetentionPolicy policy, BitSet stagedRanges) {
    long getPurgeHorizon(int tableId, int range) {
        return stagedRanges.get(range) ? RetentionPolicy.NONE : policy.getPurgeHorizon(tableId, range);
    }

    /** Returns the HLC time above which atoms are kept apart from the bulk; a range without a watermark has none. */
    long getRepairedHlcTime(int tableId, int range) {
        long watermark = policy.getWatermark(tableId, range);
        return watermark == RetentionPolicy.NONE ? Long.MAX_VALUE : watermark;
    }
}
