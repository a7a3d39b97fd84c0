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
 */
public record ScanRequest(
        @Nullable Collection<Integer> tableIds,
        BitSet ranges,
        long minHlcTimeExclusive,
        @Nullable PartitionKey afterKey) {
    /** The minHlcTimeExclusive that selects every atom. */
    public static final long ALL_HLC_TIMES = Long.MIN_VALUE;
}
