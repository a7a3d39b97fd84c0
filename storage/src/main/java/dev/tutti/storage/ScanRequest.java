package dev.tutti.storage;

import dev.tutti.core.data.PartitionKey;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Selects what a {@link PartitionScanner} returns.
 *
 * @param tableIds null for all tables
 * @param minHlcTimeExclusive only atoms with a greater HLC time are returned, and files and blocks without any are not
 *     read. An atom may therefore be returned although one at or below the bound supersedes it.
 * @param afterKey if not null, only greater partitions are returned
 * @param ignoredTimes if not null, a file is not read for a range in which all of its HLC times are ignored. Other atoms
 *     with those times are still returned, and so may atoms that an unread one supersedes.
 */
public record ScanRequest(
        @Nullable Collection<Integer> tableIds,
        BitSet ranges,
        long minHlcTimeExclusive,
        @Nullable PartitionKey afterKey,
        @Nullable IgnoredTimes ignoredTimes) {
    /** The HLC times whose atoms the caller does not need. Called on any thread. */
    public interface IgnoredTimes {
        /** Returns whether every HLC time from minHlcTime to maxHlcTime, both included, is ignored in range. */
        boolean covers(int range, long minHlcTime, long maxHlcTime);
    }

    /** The minHlcTimeExclusive that selects every atom. */
    public static final long ALL_HLC_TIMES = Long.MIN_VALUE;

    public ScanRequest(
            @Nullable Collection<Integer> tableIds,
            BitSet ranges,
            long minHlcTimeExclusive,
            @Nullable PartitionKey afterKey) {
        this(tableIds, ranges, minHlcTimeExclusive, afterKey, null);
    }
}
