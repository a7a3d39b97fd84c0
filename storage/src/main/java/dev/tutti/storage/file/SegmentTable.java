package dev.tutti.storage.file;

import dev.tutti.core.data.PartitionKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The cached segment indexes of one file, and a directory that leads from a key to the words of its segment's filter. Most
 * probes of a file end at that filter. They read about six lines of the processor's cache here, where the way through the
 * root and the {@link BlockIndex} has thirty. Thread-safe.
 *
 * <pre>
 * directory entry: position of the separator (32 bits), {@link RibbonFilter#pack packed filter} once it is known (32 bits)
 * </pre>
 *
 * A <i>position</i> is a prefix of table id and token, scaled to the file's extent. It never decreases with the key.
 */
final class SegmentTable {
    static final int UNKNOWN = -1;

    /** A directory entry and two references. */
    static final int BYTES_PER_SEGMENT = 24;

    /** Tokens are uniform, so the segment is usually this near to the interpolated one. */
    private static final int MAX_EXPECTED_DISTANCE = 4;

    private static final int POSITION_BITS = 31;
    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(Object[].class);

    private final long[] directory;

    /** Per segment, its cached index, and the array with its filter if that is a {@link RibbonFilter}. */
    private final @Nullable Object[] slots;

    private final int segmentCount;
    private final int firstTableId;
    private final int lastTableId;
    private final int tableBits;
    private final long firstPrefix;
    private final int positionShift;
    private final float segmentsPerPosition;

    SegmentTable(BlockIndex root) {
        segmentCount = root.getEntryCount();
        directory = new long[segmentCount];
        slots = new Object[2 * segmentCount];
        int last = segmentCount - 1;
        firstTableId = root.getTableId(0);
        lastTableId = root.getTableId(last);
        tableBits = Integer.SIZE - Integer.numberOfLeadingZeros(lastTableId - firstTableId);
        firstPrefix = computePrefix(firstTableId, root.getToken(0));
        long extent = computePrefix(lastTableId, root.getToken(last)) - firstPrefix;
        // The positions of separators start at 1, and leave room for a greater one.
        positionShift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(extent) - (POSITION_BITS - 1));
        segmentsPerPosition = last / (1f + (extent >>> positionShift));
        for (int segment = 0; segment < segmentCount; segment++) {
            directory[segment] =
                    (long) computePosition(root.getTableId(segment), root.getToken(segment)) << Integer.SIZE;
        }
    }

    /** Returns an unsigned number that never decreases with a key of this file's tables. */
    private long computePrefix(int tableId, long token) {
        return ((long) (tableId - firstTableId) << 1 << (Long.SIZE - 1 - tableBits))
                | ((token ^ Long.MIN_VALUE) >>> tableBits);
    }

    int computePosition(PartitionKey key) {
        return computePosition(key.tableId(), key.token());
    }

    private int computePosition(int tableId, long token) {
        if (tableId > lastTableId) {
            return Integer.MAX_VALUE;
        }
        long prefix = computePrefix(tableId, token);
        if (tableId < firstTableId || Long.compareUnsigned(prefix, firstPrefix) < 0) {
            return 0;
        }
        long position = (prefix - firstPrefix) >>> positionShift;
        return Long.compareUnsigned(position, Integer.MAX_VALUE) >= 0 ? Integer.MAX_VALUE : (int) position + 1;
    }

    private int estimateSegment(int position) {
        return Math.min(segmentCount - 1, (int) (position * segmentsPerPosition));
    }

    /** Starts to load what {@link #findSegment} and the use of its result read. The result has no meaning. */
    int prefetchSegment(int position) {
        int segment = estimateSegment(position);
        return (int) directory[segment] + (slots[2 * segment] == null ? 0 : 1);
    }

    /**
     * Returns the only segment that can hold a partition with that position, or {@link #UNKNOWN} if the root has to decide
     * because the position is that of a separator or above the last.
     */
    int findSegment(int position) {
        int low = 0;
        int high = segmentCount;
        int middle = estimateSegment(position);
        for (boolean isFirstStep = true; low < high; isFirstStep = false) {
            if (getPosition(middle) < position) {
                low = middle + 1;
                middle = isFirstStep ? Math.min(high - 1, middle + MAX_EXPECTED_DISTANCE) : (low + high) >>> 1;
            } else {
                high = middle;
                middle = isFirstStep ? Math.max(low, middle - MAX_EXPECTED_DISTANCE) : (low + high) >>> 1;
            }
        }
        return low < segmentCount && position < getPosition(low) ? low : UNKNOWN;
    }

    private int getPosition(int segment) {
        return (int) (directory[segment] >>> Integer.SIZE);
    }

    /** Returns the array that has the segment's filter of partitions; null unless that is a cached {@link RibbonFilter}. */
    byte @Nullable [] getFilterContent(int segment) {
        return (byte[]) (Object) SLOT.getAcquire(slots, 2 * segment + 1);
    }

    /** Valid once {@link #getFilterContent} has returned an array. */
    int getPackedFilter(int segment) {
        return (int) directory[segment];
    }

    @Nullable
    BlockIndex getIndex(int segment) {
        return (BlockIndex) (Object) SLOT.getAcquire(slots, 2 * segment);
    }

    /** Returns false if the segment has an index already. */
    boolean tryAddIndex(int segment, BlockIndex index) {
        if (!SLOT.compareAndSet(slots, 2 * segment, (Object) null, (Object) index)) {
            return false;
        }
        if (index instanceof CompactIndex compact
                && compact.getPartitionFilter().canPack()) {
            directory[segment] |= compact.getPartitionFilter().pack();
            SLOT.setRelease(slots, 2 * segment + 1, (Object) compact.getContent());
        }
        return true;
    }

    /** Returns the segment's index to one caller only. The call that added it must have returned. */
    @Nullable
    BlockIndex removeIndex(int segment) {
        SLOT.setRelease(slots, 2 * segment + 1, (Object) null);
        return (BlockIndex) (Object) SLOT.getAndSet(slots, 2 * segment, (Object) null);
    }

    int getSegmentCount() {
        return segmentCount;
    }
}
