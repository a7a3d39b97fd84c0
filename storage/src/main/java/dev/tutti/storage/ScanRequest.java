package dev.tutti.storage;

import dev.tutti.core.data.PartitionKey;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Selects what a {@link PartitionScanner} returns.
 *
 * @param tableIds null for all tables
 * @param minStampExclusive only atoms with a greater stamp are returned, and files and blocks without any are not
 *     read. An atom may therefore be returned although one at or below the bound supersedes it.
 * @param afterKey if not null, only greater partitions are returned
 */
public record ScanRequest(
        @Nullable Collection<Integer> tableIds,
        BitSet ranges,
        long minStampExclusive,
        @Nullable PartitionKey afterKey) {
    /** The minStampExclusive that selects every atom. */
    public static final long ALL_STAMPS = Long.MIN_VALUE;
}
