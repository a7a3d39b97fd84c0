package dev.tutti.testkit.simulation;

import dev.tutti.core.runtime.BlockLoader;
import dev.tutti.core.runtime.CacheMemory;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.ThreadBlockLoader;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each read its own latency, so that those of one batch complete in any order, and fails some. Its cache memory is
 * tiny, and grows and shrinks at random.
 */
record SimulatedBlockLoader(EventLoop loop, SimulatedDisk disk, LongSupplier failureDelayNanos)
        implements BlockLoader, CacheMemory {
    private static final int CHUNK_BYTES = 2 << 10;

    @Override
    public void loadBlocks(List<? extends Read> reads) {
        for (Read read : reads) {
            if (disk.drawBlockLoadFailure()) {
                loop.schedule(
                        failureDelayNanos.getAsLong(), () -> read.complete(new IOException("the block load failed")));
            } else {
                new ThreadBlockLoader(loop).loadBlocks(List.of(read));
            }
        }
    }

    @Override
    public CacheMemory getCacheMemory() {
        return this;
    }

    @Override
    public int getChunkBytes() {
        return CHUNK_BYTES;
    }

    @Override
    public int getMaxChunkCount() {
        return disk.drawBlockCacheChunkCount();
    }

    @Override
    public @Nullable MemorySegment allocateChunk(int heldChunkCount) {
        return heldChunkCount < getMaxChunkCount() ? MemorySegment.ofArray(new byte[CHUNK_BYTES]) : null;
    }

    /** A later read of the chunk fails its checksum. */
    @Override
    public void releaseChunk(MemorySegment chunk) {
        chunk.fill((byte) -1);
    }
}
