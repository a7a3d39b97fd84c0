package dev.tutti.storage.read;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeyHash;

/** Remembers about slotCount partitions that have missed the cache, by one byte of their hash. Not thread-safe. */
final class RecentMisses {
    private final byte[] fingerprints;

    /** @param slotCount a power of two */
    RecentMisses(int slotCount) {
        fingerprints = new byte[slotCount];
    }

    /** Loads the partition's slot into the processor's cache. The result has no meaning. */
    int prefetchSlot(PartitionKey key) {
        return fingerprints[(int) KeyHash.compute(key) & (fingerprints.length - 1)];
    }

    /** Records a miss, and returns whether the partition has missed before. One in 256 others passes too. */
    boolean recordMiss(PartitionKey key) {
        long hash = KeyHash.compute(key);
        int slot = (int) hash & (fingerprints.length - 1);
        byte fingerprint = (byte) (hash >>> (Long.SIZE - Byte.SIZE));
        boolean isRepeated = fingerprints[slot] == fingerprint;
        fingerprints[slot] = fingerprint;
        return isRepeated;
    }
}
