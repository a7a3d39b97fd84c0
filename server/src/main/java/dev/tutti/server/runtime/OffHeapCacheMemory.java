package dev.tutti.server.runtime;

import dev.tutti.core.runtime.CacheMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Maps the chunks of a node's block caches, and divides the spare memory equally among the shards. A thread of its own
 * measures the limit and unmaps chunks, so that shrinking waits for no other work. Thread-safe.
 */
final class OffHeapCacheMemory implements CacheMemory, AutoCloseable {
    /** Removing a chunk from a cache holds the loop for about 0.1 ms. */
    static final int CHUNK_BYTES = 2 << 20;

    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("tutti-cache-memory").factory());
    private final LongSupplier spareBytesSupplier;
    private final long maxBytes;
    private final int shardCount;
    private final AtomicLong allocatedBytes = new AtomicLong();
    private volatile int maxChunkCount;
    private boolean isMeasuring;

    /** @param spareBytesSupplier returns how much more the process may take; negative if it should release memory */
    OffHeapCacheMemory(LongSupplier spareBytesSupplier, long maxBytes, int shardCount) {
        this.spareBytesSupplier = spareBytesSupplier;
        this.maxBytes = maxBytes;
        this.shardCount = shardCount;
        // A thread that a background thread starts would inherit its low priority.
        var _ = executor.prestartCoreThread();
    }

    @Override
    public int getChunkBytes() {
        return CHUNK_BYTES;
    }

    @Override
    public int getMaxChunkCount() {
        return maxChunkCount;
    }

    private synchronized void startMeasuring() {
        if (!isMeasuring && !executor.isShutdown()) {
            isMeasuring = true;
            measureLimit();
            var _ = executor.scheduleWithFixedDelay(
                    this::measureLimit, LIMIT_CHECK_INTERVAL_NANOS, LIMIT_CHECK_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void measureLimit() {
        long limitBytes = Math.clamp(allocatedBytes.get() + spareBytesSupplier.getAsLong(), 0, maxBytes);
        maxChunkCount = (int) (limitBytes / shardCount / CHUNK_BYTES);
    }

    @Override
    public @Nullable MemorySegment allocateChunk(int heldChunkCount) {
        startMeasuring();
        if (heldChunkCount >= maxChunkCount) {
            return null;
        }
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
        executor.execute(() -> {
            Linux.unmap(chunk);
            allocatedBytes.addAndGet(-CHUNK_BYTES);
        });
    }

    /** Ends the thread once the released chunks are unmapped. */
    @Override
    public synchronized void close() {
        executor.shutdown();
    }
}
