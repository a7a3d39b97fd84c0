package dev.tutti.storage.rows;

import dev.tutti.core.data.PartitionKey;

/** Hashes of partitions and blocks for hash tables, filters and checksums. The file format depends on them. */
public final class KeyHash {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private KeyHash() {}

    /** All bits are usable, even among the tokens of one range. */
    public static long compute(PartitionKey key) {
        return remix(key.token() + key.tableId() * MULTIPLIER);
    }

    public static long computeForBlock(long fileId, long offset) {
        return remix(remix(fileId) + offset);
    }

    /** Derives an independent hash. */
    public static long remix(long hash) {
        long product = (hash ^ (hash >>> 32)) * MULTIPLIER;
        return product ^ (product >>> 29);
    }
}
