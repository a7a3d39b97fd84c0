package dev.tutti.core.runtime;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Memory beside the heap for the block cache of one shard, in chunks of equal size. Thread-safe. */
public interface CacheMemory {
    int getChunkBytes();

    /** Returns how many chunks the shard may hold now. That falls when something else needs the memory. Blocks. */
    int measureMaxChunkCount();

    /** Returns null if the operating system refuses. Blocks. */
    @Nullable
    MemorySegment allocateChunk();

    /** Nothing may access chunk afterwards. Blocks. */
    void releaseChunk(MemorySegment chunk);
}
