package dev.tutti.replication.convergence.state;

import dev.tutti.core.data.Shards;
import dev.tutti.replication.convergence.PartitionSummary;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of each range's {@link PartitionSummary} as of its last round, in one array. A read then misses the processor's
 * cache once, instead of once per object of the replica and its links. An entry may be below the replica's bounds, but
 * whatever lowers one of those, or changes an import token, must {@link #remove} it. Confined to the shard's event loop.
 */
public final class SummaryIndex {
    /** An entry is the complete HLC time, and one pair token with its pair watermark. */
    private static final int ENTRY_LENGTH = 3;

    /** As the first value, marks a missing entry, and as the last, a missing pair bound. */
    private static final long ABSENT = Long.MAX_VALUE;

    private final int shardCount;
    private final long[] values;

    SummaryIndex(int rangeCount, int shardCount) {
        this.shardCount = shardCount;
        values = new long[ENTRY_LENGTH * Math.ceilDiv(rangeCount, shardCount)];
        Arrays.fill(values, ABSENT);
    }

    /** Returns the summary of a partition of range whose greatest HLC time is maxHlcTime, or null if there is no entry. */
    public @Nullable PartitionSummary findSummary(int range, long maxHlcTime) {
        int offset = getOffset(range);
        if (values[offset] == ABSENT) {
            return null;
        }
        long[] pairBounds = values[offset + 2] == ABSENT
                ? PartitionSummary.NO_PAIR_BOUNDS
                : new long[] {values[offset + 1], values[offset + 2]};
        return new PartitionSummary(maxHlcTime, values[offset], pairBounds);
    }

    /** Stores the bounds of summary. The range has no entry afterwards if they are unknown or do not fit. */
    public void putBounds(int range, PartitionSummary summary) {
        int offset = getOffset(range);
        long[] pairBounds = summary.pairBounds();
        values[offset] = summary.isKnown() && pairBounds.length < ENTRY_LENGTH ? summary.completeHlcTime() : ABSENT;
        values[offset + 1] = pairBounds.length == 0 ? ABSENT : pairBounds[0];
        values[offset + 2] = pairBounds.length == 0 ? ABSENT : pairBounds[1];
    }

    void remove(int range) {
        values[getOffset(range)] = ABSENT;
    }

    private int getOffset(int range) {
        return ENTRY_LENGTH * Shards.getSlot(range, shardCount);
    }
}
