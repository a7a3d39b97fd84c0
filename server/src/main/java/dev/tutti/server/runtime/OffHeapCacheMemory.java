package dev.tutti.server.runtime;

import dev.tutti.core.runtime.CacheMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Maps the chunks of a node's block caches, and divides the spare memory equally among the shards. Thread-safe. */
final class OffHeapCacheMemory implements CacheMemory {
    /** Removing a chunk from a cache holds the loop for about 0.1 ms. */
    static final int CHUNK_BYTES = 2 << 20;

    private static final long MEASUREMENT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LongSupplier spareBytesSupplier;
    private final long maxBytes;
    private final int shardCount;
    private final AtomicLong allocatedBytes = new AtomicLong();
    private long measurementNanos = System.nanoTime() - MEASUREMENT_LIFETIME_NANOS;
    private long limitBytes;

    /** @param spareBytesSupplier returns how much more the process may take; negative if it should release memory */
    OffHeapCacheMemory(LongSupplier spareBytesSupplier, long maxBytes, int shardCount) {
        this.spareBytesSupplier = spareBytesSupplier;
        this.maxBytes = maxBytes;
        this.shardCount = shardCount;
    }

    @Override
    public int getChunkBytes() {
        return CHUNK_BYTES;
    }

    @Override
    public synchronized int measureMaxChunkCount() {
        if (System.nanoTime() - measurementNanos >= MEASUREMENT_LIFETIME_NANOS) {
            limitBytes = Math.clamp(allocatedBytes.get() + spareBytesSupplier.getAsLong(), 0, maxBytes);
            measurementNanos = System.nanoTime();
        }
        return (int) (limitBytes / shardCount / CHUNK_BYTES);
    }

    @Override
    public @Nullable MemorySegment allocateChunk() {
        try {
            // The page faults happen here, and not on a loop.
            MemorySegment chunk = Linux.mapAnonymous(CHUNK_BYTES).fill((byte) 0);
            allocatedBytes.addAndGet(CHUNK_BYTES);
            return chunk;
        } catch (IOException _) {
            return null;
        }
    }

    @Override
    public void releaseChunk(MemorySegment chunk) {
        allocatedBytes.addAndGet(-CHUNK_BYTES);
        Linux.unmap(chunk);
    }
}
