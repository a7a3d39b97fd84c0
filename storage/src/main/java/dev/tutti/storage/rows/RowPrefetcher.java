package dev.tutti.storage.rows;

/**
 * Loads a row list into the processor's cache before it is parsed. The offset of each row and atom depends on the
 * previous one, so a parser waits for one cache miss at a time, whereas these loads are independent and overlap. See
 * journal/measurements/saturation-profiles.md.
 */
public final class RowPrefetcher {
    private static final int CACHE_LINE_BYTES = 64;

    /** The default size of the largest cached partition. A longer list consists of large values, which a parser skips. */
    private static final int MAX_LIST_BYTES = 16 << 10;

    /** A chunk is longer only if it has a large row, which the read may not select. */
    private static final int MAX_CHUNK_BYTES = 4 << 10;

    private RowPrefetcher() {}

    /** Prefetches one of the {@link RowChunks} of a partition, which is rows[0, length). */
    public static void prefetchChunk(byte[] rows, int length) {
        prefetchRows(rows, 0, Math.min(length, MAX_CHUNK_BYTES));
    }

    /** Prefetches array[start, end), or nothing if end is at or below start. */
    public static void prefetchRows(byte[] array, int start, int end) {
        int limit = start + Math.min(end - start, MAX_LIST_BYTES);
        int sum = limit > start ? array[limit - 1] : 0;
        for (int offset = start; offset < limit; offset += CACHE_LINE_BYTES) {
            sum += array[offset];
        }
        // The condition is never true. It keeps the compiler from removing the loads, without a store to shared memory.
        if (sum == Integer.MIN_VALUE) {
            throw new AssertionError("the sum of the prefetched bytes from start=" + start + " has overflowed");
        }
    }
}
