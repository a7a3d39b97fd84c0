package dev.tutti.server.config;

import java.util.Optional;

/**
 * The memory that a node needs outside its heap, without the block cache, which takes only what is free. See
 * journal/bugs/limits/native-memory-exceeds-limit.md for the measurements.
 */
public record NativeMemory(long heapBytes, int shardCount) {
    /** Classes, compiled code, the compilers' arenas, and the free blocks of malloc. */
    private static final long JVM_BYTES = 288L << 20;

    /** The stacks and I/O buffers of a shard's threads, and its io_uring buffers. */
    private static final long SHARD_BYTES = 12L << 20;

    /** The collector's bitmaps and forwarding tables take up to this fraction of the heap. */
    private static final int COLLECTOR_DIVISOR = 12;

    /** One unpaged response of the largest size fits, beside the pool's idle chunks. */
    private static final long MIN_SOCKET_BUFFER_BYTES = 128L << 20;

    private static final int SOCKET_BUFFER_DIVISOR = 16;

    /** Returns the memory for what the kernel has not accepted yet, of all connections to clients and peers. */
    public static long computeSocketBufferBytes(long heapBytes) {
        return Math.min(heapBytes, MIN_SOCKET_BUFFER_BYTES + heapBytes / SOCKET_BUFFER_DIVISOR);
    }

    long computeMaxBytes() {
        return JVM_BYTES
                + shardCount * SHARD_BYTES
                + heapBytes / COLLECTOR_DIVISOR
                + computeSocketBufferBytes(heapBytes);
    }

    /** Returns a warning if the heap and the memory outside it can exceed limitBytes. */
    public Optional<String> describeShortage(long limitBytes) {
        return heapBytes + computeMaxBytes() <= limitBytes
                ? Optional.empty()
                : Optional.of(
                        ("The heap of %d MiB does not fit the memory limit of %d MiB: with shards=%d, an overloaded"
                                        + " node needs up to %d MiB outside it, and the kernel may kill it. Lower"
                                        + " TUTTI_HEAP_SIZE, or raise the limit")
                                .formatted(heapBytes >> 20, limitBytes >> 20, shardCount, computeMaxBytes() >> 20));
    }
}
