package dev.tutti.storage.read;

import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.storage.CacheBudget;
import dev.tutti.storage.StorageSettings;

/**
 * The sizes that decide how a partition is read and what is cached of it.
 *
 * @param maxWholePartitionBytes a larger partition is wide: it is read slice by slice, and cached only if it is read often
 * @param maxWholeHeaderRowCount a partition with more header rows is wide too
 * @param minSummarizedRowCount a read makes a {@link DeletionSummary} if that spares the next one this many rows
 * @param maxRangeTombstoneBytes a read keeps no more range tombstones, and is refused if it must return more
 */
record ReadLimits(
        int minFragmentBytes,
        int maxWholePartitionBytes,
        int maxWholeHeaderRowCount,
        int minSummarizedRowCount,
        CacheBudget cacheBudget,
        long maxRangeTombstoneBytes) {
    /** This much is allowed on any heap. */
    private static final long MIN_RANGE_TOMBSTONE_LIMIT_BYTES = 32 << 20;

    static final int MAX_WHOLE_PARTITION_BLOCK_COUNT = 4;

    private static final long MAX_WIDE_PARTITION_BYTES = 16 << 20;

    private static final int BLOCK_BYTES_PER_SUMMARIZED_ROW = 128;
    private static final int BLOCK_BYTES_PER_HEADER_ROW = 64;

    static ReadLimits of(StorageSettings settings, MemoryAccount memory) {
        return new ReadLimits(
                settings.getMinFragmentBytes(),
                MAX_WHOLE_PARTITION_BLOCK_COUNT * settings.blockBytes(),
                Math.ceilDiv(settings.blockBytes(), BLOCK_BYTES_PER_HEADER_ROW),
                Math.ceilDiv(settings.blockBytes(), BLOCK_BYTES_PER_SUMMARIZED_ROW),
                new CacheBudget(settings.partitionCacheBytes()),
                Math.max(MIN_RANGE_TOMBSTONE_LIMIT_BYTES, memory.getSharedCapacityBytes(MemoryPool.RESULT)));
    }

    int getWideChunkBytes() {
        return maxWholePartitionBytes / 16;
    }

    /** Loading this much of a wide partition costs about twice what caching it saves one read. */
    int getWideBytesPerRead() {
        return maxWholePartitionBytes / 2;
    }

    long getMaxWidePartitionBytes() {
        return Math.min(MAX_WIDE_PARTITION_BYTES, cacheBudget.getMaxWidePartitionBytes() / 2);
    }

    /** A longer row is not cached, since each write to it would copy all of it. */
    int getMaxWideRowBytes() {
        return 8 * maxWholePartitionBytes;
    }
}
