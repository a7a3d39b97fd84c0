package dev.tutti.storage;

import java.util.concurrent.TimeUnit;

/**
 * The limits of one shard's engine. Heap use is about 3 * memtableBytes + partitionCacheBytes.
 *
 * @param rangeCount the ring's range count, a power of two
 * @param memtableBytes a memtable is flushed at this size
 * @param partitionCacheBytes the memory of all caches, which {@link CacheBudget} divides
 * @param indexCacheBytes the most that cached block indexes and filters occupy
 * @param blockBytes the uncompressed size at which a data block ends
 * @param logSegmentBytes a multiple of 4096; a data directory keeps the value it was created with
 * @param maxLogBytes a memtable is flushed once the shard has logged this much for it, or the node this much per
 *     shard, which bounds recovery time
 * @param maxBacklogBytes writes are refused while this many bytes wait for the log
 * @param minSyncIntervalNanos the least time between the starts of log syncs while writes are concurrent
 * @param reservedDiskBytes writes are refused while less space is usable, so that flushes still succeed
 * @param maintenanceIntervalNanos the period of the checks for disk space, idle memtables and purgeable data
 */
public record StorageSettings(
        int rangeCount,
        long memtableBytes,
        long partitionCacheBytes,
        long indexCacheBytes,
        int blockBytes,
        int logSegmentBytes,
        long maxLogBytes,
        int maxBacklogBytes,
        long minSyncIntervalNanos,
        long reservedDiskBytes,
        long maintenanceIntervalNanos) {
    private static final int KIB = 1 << 10;
    private static final int MIB = 1 << 20;

    public StorageSettings {
        if (Integer.bitCount(rangeCount) != 1) {
            throw new IllegalArgumentException("rangeCount must be a power of two: " + rangeCount);
        }
        if (logSegmentBytes <= 0 || logSegmentBytes % (4 * KIB) != 0) {
            throw new IllegalArgumentException("logSegmentBytes must be a multiple of 4096: " + logSegmentBytes);
        }
    }

    /**
     * Returns the least size of a large row's fragments: four blocks of 4 KiB or more. Smaller blocks, as in simulation,
     * give disproportionately small fragments, so that a few cells make a large row.
     */
    public int getMinFragmentBytes() {
        return Math.max(1, (int) ((long) blockBytes * Math.min(blockBytes, 4 * KIB) / KIB));
    }

    /** Returns the memory for the HLC times of recently written partitions: 4 MiB, or 520,000 of them, unless the heap is tiny. */
    public long getMaxHlcTimeTableBytes() {
        return Math.min(memtableBytes / 4, 4 * MIB);
    }

    /** Returns the production settings for an engine that may keep heapBytes of live objects. */
    public static StorageSettings createDefault(int rangeCount, long heapBytes) {
        long memtableBytes = Math.clamp(heapBytes / 10, MIB, 64 * MIB);
        long cacheBytes = Math.max(0, heapBytes - 3 * memtableBytes);
        return new StorageSettings(
                rangeCount,
                memtableBytes,
                cacheBytes,
                new CacheBudget(cacheBytes).getMaxIndexBytes(),
                4 * KIB,
                8 * MIB,
                128 * MIB,
                (int) Math.clamp(memtableBytes / 2, 5 * MIB, 32 * MIB),
                TimeUnit.MICROSECONDS.toNanos(400),
                256 * MIB,
                TimeUnit.SECONDS.toNanos(1));
    }

    /** Returns settings under which a few dozen writes cause flushes, compactions and evictions, for simulation. */
    public static StorageSettings createTiny(int rangeCount) {
        return new StorageSettings(
                rangeCount,
                4 * KIB,
                4 * KIB,
                2 * KIB,
                128,
                32 * KIB,
                128 * KIB,
                64 * KIB,
                TimeUnit.MICROSECONDS.toNanos(400),
                0,
                TimeUnit.MILLISECONDS.toNanos(500));
    }
}
