package dev.tutti.storage.rows;

import dev.tutti.core.data.PartitionKey;

/** The hash of a partition in hash tables and filters. The file format depends on its values. */
public final class KeyHash {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private KeyHash() {}

    /** All bits are usable, even among the tokens of one range. */
    public static long compute(PartitionKey key) {
        return remix(key.token() + key.tableId() * MULTIPLIER);
    }

    /** Derives an independent hash. */
    public static long remix(long hash) {
        long product = (hash ^ (hash >>> 32)) * MULTIPLIER;
        return product ^ (product >>> 29);
    }
}
