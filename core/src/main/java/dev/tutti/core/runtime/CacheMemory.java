package dev.tutti.core.runtime;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Memory beside the heap for the block cache of one shard, in chunks of equal size. Thread-safe. */
public interface CacheMemory {
    /** The kernel kills the node if another process takes all free memory within two such intervals. */
    long LIMIT_CHECK_INTERVAL_NANOS = 25_000_000;

    int getChunkBytes();

    /** Returns how many chunks the shard may keep. That falls when something else needs the memory. Does not block. */
    int getMaxChunkCount();

    /** Returns null if the shard may have no more than heldChunkCount, or if the operating system refuses. Blocks. */
    @Nullable
    MemorySegment allocateChunk(int heldChunkCount);

    /** Nothing may access chunk afterwards. Does not block. */
    void releaseChunk(MemorySegment chunk);
}
