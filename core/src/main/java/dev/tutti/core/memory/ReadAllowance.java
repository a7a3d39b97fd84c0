package dev.tutti.core.memory;

import java.util.IdentityHashMap;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;

/**
 * The memory that one read on a worker thread has reserved for large blocks and many range tombstones, whose sizes it
 * learns only as it goes. The checks have no effect outside {@link #callWithin}. Confined to that thread.
 */
public final class ReadAllowance {
    /** Ends a read before it allocates what its allowance does not cover. */
    @SuppressWarnings("serial")
    public static final class ExceededException extends RuntimeException {
        private final long suggestedBytes;

        private ExceededException(long suggestedBytes) {
            super(null, null, false, false);
            this.suggestedBytes = suggestedBytes;
        }

        /** Returns an allowance with which the read gets considerably further. */
        public long getSuggestedBytes() {
            return suggestedBytes;
        }
    }

    /** The number of read threads bounds the memory of blocks up to this size. */
    private static final int MAX_UNRESERVED_BLOCK_BYTES = 96 << 10;

    /** A block is held as stored and as decompressed. */
    private static final int COPIES_PER_BLOCK = 2;

    /** The largest row is also in the merge, the result's buffer and the result. */
    private static final int COPIES_OF_LARGEST_BLOCK = 3;

    /** A power of two. */
    private static final int HEADER_ROWS_PER_CHECK = 1024;

    /** A range tombstone takes two entries of a tree, and may be in the result and in a summary. */
    private static final long BYTES_PER_HEADER_ROW = 400;

    private static final int HEADER_GROWTH_FACTOR = 4;
    private static final ScopedValue<ReadAllowance> CURRENT = ScopedValue.newInstance();

    private final long reservedBytes;
    private final IdentityHashMap<Object, Integer> blockBytesByReader = new IdentityHashMap<>(2);
    private long blockBytes;
    private long headerBytes;

    private ReadAllowance(long reservedBytes) {
        this.reservedBytes = reservedBytes;
    }

    /** Runs read, which throws {@link ExceededException} if it needs more than reservedBytes. */
    public static <T> T callWithin(long reservedBytes, Supplier<T> read) {
        return ScopedValue.where(CURRENT, new ReadAllowance(reservedBytes)).call(read::get);
    }

    /** Call this before reader, which keeps one block at a time, allocates for a block of sizeBytes. */
    public static void checkBlock(Object reader, int sizeBytes) {
        if (sizeBytes > MAX_UNRESERVED_BLOCK_BYTES && CURRENT.isBound()) {
            CURRENT.get().addBlock(reader, sizeBytes);
        }
    }

    /** Call this for each header row of a partition, with their count and the size of the kept range tombstones so far. */
    public static void checkHeaderRow(int rowCount, long tombstoneBytes) {
        if (((rowCount & (HEADER_ROWS_PER_CHECK - 1)) == 0 || tombstoneBytes > MAX_UNRESERVED_BLOCK_BYTES)
                && CURRENT.isBound()) {
            ReadAllowance allowance = CURRENT.get();
            allowance.headerBytes = Math.max(BYTES_PER_HEADER_ROW * rowCount, COPIES_PER_BLOCK * tombstoneBytes);
            allowance.check(allowance.blockBytes + HEADER_GROWTH_FACTOR * allowance.headerBytes);
        }
    }

    private void addBlock(Object reader, int sizeBytes) {
        blockBytesByReader.merge(reader, sizeBytes, Math::max);
        LongSummaryStatistics sizes = blockBytesByReader.values().stream()
                .mapToLong(Integer::longValue)
                .summaryStatistics();
        blockBytes = COPIES_PER_BLOCK * sizes.getSum() + COPIES_OF_LARGEST_BLOCK * sizes.getMax();
        check(Math.max(blockBytes + headerBytes, reservedBytes + reservedBytes / 2));
    }

    private void check(long suggestedBytes) {
        if (blockBytes + headerBytes > reservedBytes) {
            throw new ExceededException(suggestedBytes);
        }
    }
}
