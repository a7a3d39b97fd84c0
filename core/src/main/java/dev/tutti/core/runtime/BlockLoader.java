package dev.tutti.core.runtime;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the blocks that {@link FileHandle#tryRead} did not find in memory, without blocking its event loop. It neither
 * verifies nor retries them. Confined to that loop.
 */
public interface BlockLoader {
    /** A read of consecutive bytes. Its file stays open until it is complete. */
    interface Read {
        FileHandle getFile();

        long getPosition();

        int getLength();

        /** Returns the array whose start is to be filled, which belongs to the loader until {@link #complete}. */
        byte[] getTarget();

        /** @param failure null if all bytes were read */
        void complete(@Nullable IOException failure);
    }

    /**
     * Starts reads, at the latest before the loop sleeps, so one submission may cover all calls of an iteration. Each
     * read completes once, on the loop, in any order, and never within this call.
     */
    void loadBlocks(List<? extends Read> reads);

    /** Returns the memory in which the caller should cache blocks; null if the page cache keeps what this loads. */
    default @Nullable CacheMemory getCacheMemory() {
        return null;
    }
}
