package dev.tutti.storage.file;

import dev.tutti.storage.StorageSettings;

/**
 * How a sorted file is written. journal/design/file-format-3.md has the measurements.
 *
 * @param blockBytes the decoded size at which a data block ends
 * @param filtersRows see {@link FilterHashes}; it pays in the runs that hold a few rows of the base run's partitions
 * @param maxFilterShare the filter of partitions gets fewer bits if it would exceed this share of the data blocks' size
 */
public record FileOptions(int blockBytes, boolean filtersRows, Compression compression, double maxFilterShare) {
    /** The default caches are about an eighth of a node's memory, so beyond this most reads need the disk. */
    private static final int MAX_LZ4_BYTES_PER_CACHE_BYTE = 16;

    /** Beyond this, indexes of 8 MB per GB would take half of their cache. */
    private static final int MAX_UNDOUBLED_BYTES_PER_INDEX_CACHE_BYTE = 64;

    /** The base run's filters take at most this part of the index cache. They serve only reads of absent partitions. */
    private static final int BASE_FILTER_DIVISOR = 4;

    /** Indexes of this many blocks' size are negligible. */
    private static final long MIN_INDEX_CACHE_BLOCK_COUNT = 64;

    /** Returns options that favour the speed of reads and writes over size. */
    public static FileOptions of(int blockBytes, boolean filtersRows) {
        return new FileOptions(blockBytes, filtersRows, Compression.LZ4, Double.POSITIVE_INFINITY);
    }

    public static FileOptions forNewerRun(StorageSettings settings) {
        return of(settings.blockBytes(), true);
    }

    /** @param shardBytes the size of all of the shard's files */
    public static FileOptions forBaseRun(StorageSettings settings, long shardBytes) {
        long indexBytes = Math.max(settings.indexCacheBytes(), MIN_INDEX_CACHE_BLOCK_COUNT * settings.blockBytes());
        return new FileOptions(
                settings.blockBytes() * (shardBytes > MAX_UNDOUBLED_BYTES_PER_INDEX_CACHE_BYTE * indexBytes ? 2 : 1),
                false,
                shardBytes > MAX_LZ4_BYTES_PER_CACHE_BYTE * settings.partitionCacheBytes()
                        ? Compression.ZSTD
                        : Compression.LZ4,
                (double) indexBytes / BASE_FILTER_DIVISOR / shardBytes);
    }
}
