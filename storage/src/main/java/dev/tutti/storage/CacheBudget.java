package dev.tutti.storage;

/**
 * Divides the memory of one shard's caches. Each cache has a limit, and the cache of small partitions gets what the
 * others do not use.
 */
public record CacheBudget(long totalBytes) {
    /** The blocks that waiting reads hold, beside totalBytes. Further reads wait for a read thread, holding none. */
    public static final int MAX_LOADED_BLOCK_BYTES = 6 << 20;

    private static final int SMALL_SHARE_DIVISOR = 16;

    /** Indexes come first: one of them saves a disk read for all of its thousands of partitions. */
    public long getMaxIndexBytes() {
        return totalBytes / 8 * 7;
    }

    /** Returns the fixed size of the cache of decompressed blocks. */
    public long getBlockBytes() {
        return totalBytes / SMALL_SHARE_DIVISOR;
    }

    /** Returns the size of the hash table for blocks off the heap, which exists once the node reads from its disk. */
    public long getBlockTableBytes() {
        return totalBytes / SMALL_SHARE_DIVISOR;
    }

    public long getMaxLargeBlockBytes() {
        return 2 * getBlockBytes();
    }

    public long getMaxSummaryBytes() {
        return totalBytes / SMALL_SHARE_DIVISOR;
    }

    public long getMaxWidePartitionBytes() {
        return totalBytes / 2;
    }

    /**
     * Returns the capacity for small partitions.
     *
     * @param otherUsedBytes what the caches with a maximum hold now, and the shard's share of the node's overdraft
     */
    public long computePartitionBytes(long otherUsedBytes) {
        long maxBytes = totalBytes - getBlockBytes();
        return Math.max(maxBytes / SMALL_SHARE_DIVISOR, maxBytes - otherUsedBytes);
    }
}
