package dev.tutti.server.config;

/**
 * How a node loads blocks that are not in memory.
 *
 * @param ioUring whether to use io_uring where the kernel allows it, instead of threads and the page cache
 * @param maxConcurrentReads the most reads that a shard has in the device at once through io_uring
 * @param maxBlockCacheBytes the most memory for the block cache, which never takes more than is free
 */
public record DiskSettings(boolean ioUring, int maxConcurrentReads, long maxBlockCacheBytes) {
    public static final DiskSettings DEFAULTS = new DiskSettings(true, 32, 1L << 40);

    public DiskSettings {
        Checks.requireRange("max_concurrent_reads", maxConcurrentReads, 1, 1024);
    }
}
