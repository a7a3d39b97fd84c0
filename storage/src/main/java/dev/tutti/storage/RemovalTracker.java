package dev.tutti.storage;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import java.util.LinkedHashMap;

/**
 * Keeps, for each partition, an upper bound on the {@link RemovalTimes} that compactions have passed to {@link
 * RetentionPolicy#recordRemoval} since this object was created. Thread-safe.
 *
 * <p>Only the most recently requested partitions have an entry. A new entry starts at the maximum of all partitions, so an
 * eviction or a hash collision can only raise a bound.
 */
public final class RemovalTracker {
    static final int MAX_PARTITION_COUNT = 256;

    /** In the order of the last request. */
    private final LinkedHashMap<Long, RemovalTimes> maxTimesByPartitionHash = new LinkedHashMap<>();

    private RemovalTimes maxTimes = RemovalTimes.NONE;

    public synchronized void recordRemoval(PartitionKey key, RemovalTimes times) {
        maxTimes = maxTimes.merge(times);
        if (!maxTimesByPartitionHash.isEmpty()) {
            maxTimesByPartitionHash.computeIfPresent(computeHash(key), (_, previous) -> previous.merge(times));
        }
    }

    /** Returns the bound for key. Until its entry is evicted, removals in other partitions no longer raise it. */
    public synchronized RemovalTimes trackPartition(PartitionKey key) {
        long hash = computeHash(key);
        RemovalTimes times = maxTimesByPartitionHash.getOrDefault(hash, maxTimes);
        maxTimesByPartitionHash.putLast(hash, times);
        if (maxTimesByPartitionHash.size() > MAX_PARTITION_COUNT) {
            maxTimesByPartitionHash.pollFirstEntry();
        }
        return times;
    }

    private static long computeHash(PartitionKey key) {
        return Bytes.combineHashes(key.tableId(), key.token());
    }
}
