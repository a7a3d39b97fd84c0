package dev.tutti.core.data;

import dev.tutti.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The combined effect of range tombstones, searchable by row key. Immutable. */
public final class RangeDeletions {
    public static final RangeDeletions NONE = new RangeDeletions(new byte[0][], new long[0]);

    static final int ENTRY_OVERHEAD_BYTES = 40;

    /** The ascending keys at which the deletion timestamp changes, and the timestamp that holds from each on. */
    private final byte[][] keys;

    private final long[] timestamps;

    private RangeDeletions(byte[][] keys, long[] timestamps) {
        this.keys = keys;
        this.timestamps = timestamps;
    }

    private record Deletion(RowSlice slice, long timestamp) {}

    /** Collects range tombstones in any order. Reusable; not thread-safe. */
    public static final class Builder {
        private static final Comparator<Deletion> START_ORDER =
                (first, second) -> Bytes.compareKeys(first.slice.start(), second.slice.start());
        private static final Comparator<Deletion> LATEST_FIRST =
                (first, second) -> Long.compare(second.timestamp, first.timestamp);

        /** What a stored tombstone takes beside its bounds. */
        private static final int ATOM_BYTES = 24;

        private List<Deletion> deletions = new ArrayList<>();
        private long storedBytes;

        /** Deletes slice up to and including timestamp. */
        public void add(RowSlice slice, long timestamp) {
            if (slice.isEmpty()) {
                return;
            }
            // A queue's next tombstone usually replaces its last.
            if (!isEmpty() && timestamp >= deletions.getLast().timestamp && slice.contains(deletions.getLast().slice)) {
                storedBytes -= measureTombstone(deletions.removeLast().slice);
            }
            deletions.add(new Deletion(slice, timestamp));
            storedBytes += measureTombstone(slice);
        }

        private static int measureTombstone(RowSlice slice) {
            return ATOM_BYTES + slice.start().length + slice.end().length;
        }

        /** Returns about the stored size of the tombstones that the builder keeps. */
        long getStoredBytes() {
            return storedBytes;
        }

        boolean isEmpty() {
            return deletions.isEmpty();
        }

        void clear() {
            storedBytes = 0;
            if (!isEmpty()) {
                deletions = new ArrayList<>();
            }
        }

        /** Returns the effect of earlier and of what was added, and empties the builder. */
        public RangeDeletions build(RangeDeletions earlier) {
            for (int index = 0; index + 1 < earlier.keys.length; index++) {
                if (earlier.timestamps[index] != Atoms.NO_DELETION) {
                    deletions.add(new Deletion(
                            new RowSlice(earlier.keys[index], earlier.keys[index + 1]), earlier.timestamps[index]));
                }
            }
            deletions.sort(START_ORDER);
            RangeDeletions result = sweep();
            clear();
            return result;
        }

        /** The timestamp can change only where a deletion starts, or where the latest of the open ones ends. */
        private RangeDeletions sweep() {
            var keys = new byte[2 * deletions.size()][];
            var timestamps = new long[keys.length];
            int count = 0;
            var open = new PriorityQueue<>(LATEST_FIRST);
            for (int next = 0; next < deletions.size() || !open.isEmpty(); ) {
                byte[] key =
                        open.isEmpty() || startsBy(next, open.element().slice.end())
                                ? deletions.get(next).slice.start()
                                : open.element().slice.end();
                while (startsBy(next, key)) {
                    open.add(deletions.get(next++));
                }
                while (!open.isEmpty() && Bytes.compareKeys(open.element().slice.end(), key) <= 0) {
                    open.remove();
                }
                long timestamp = open.isEmpty() ? Atoms.NO_DELETION : open.element().timestamp;
                if (count == 0 || timestamp != timestamps[count - 1]) {
                    keys[count] = key;
                    timestamps[count++] = timestamp;
                }
            }
            return new RangeDeletions(Arrays.copyOf(keys, count), Arrays.copyOf(timestamps, count));
        }

        private boolean startsBy(int index, byte[] key) {
            return index < deletions.size()
                    && Bytes.compareKeys(deletions.get(index).slice.start(), key) <= 0;
        }
    }

    /** Returns the estimated heap use, in linear time. */
    public long computeSizeBytes() {
        return Arrays.stream(keys)
                .mapToLong(key -> key.length + ENTRY_OVERHEAD_BYTES)
                .sum();
    }

    /** Returns a hash that depends only on the effect, and not on the tombstones that cause it. */
    public long computeHash() {
        long hash = 0;
        for (int index = 0; index < keys.length; index++) {
            hash += Bytes.combineHashes(Bytes.computeHash(keys[index]), timestamps[index]);
        }
        return hash;
    }

    /** Returns the timestamp up to which the current row, a regular one, is deleted; or {@link Atoms#NO_DELETION}. */
    long findTimestamp(RowCursor row) {
        return keys.length == 0
                ? Atoms.NO_DELETION
                : findTimestamp(row.array(), row.keyOffset(), row.keyLength(), true);
    }

    /** Returns whether both ends of slice are deleted, as they are if that slice was added. */
    public boolean coversEnds(RowSlice slice) {
        return findTimestamp(slice.start(), 0, slice.start().length, true) != Atoms.NO_DELETION
                && findTimestamp(slice.end(), 0, slice.end().length, false) != Atoms.NO_DELETION;
    }

    /** Returns the timestamp that holds at a key, or just below it unless isInclusive. */
    private long findTimestamp(byte[] array, int offset, int length, boolean isInclusive) {
        int low = 0;
        int high = keys.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = Bytes.compareKeys(keys[middle], 0, keys[middle].length, array, offset, length);
            if (order < 0 || (order == 0 && isInclusive)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low == 0 ? Atoms.NO_DELETION : timestamps[low - 1];
    }

    /** Returns the first key before which the entries exceed byteCount, which is never the least one; or null. */
    byte @Nullable [] findKeyAfterBytes(long byteCount) {
        long precedingBytes = 0;
        for (byte[] key : keys) {
            if (precedingBytes > byteCount) {
                return key;
            }
            precedingBytes += key.length + ENTRY_OVERHEAD_BYTES;
        }
        return null;
    }

    /** Returns the deletions below endKey, which {@link #findKeyAfterBytes} has returned. */
    RangeDeletions truncateAt(byte[] endKey) {
        int count = Arrays.binarySearch(keys, endKey, Arrays::compareUnsigned) + 1;
        long[] keptTimestamps = Arrays.copyOf(timestamps, count);
        keptTimestamps[count - 1] = Atoms.NO_DELETION;
        return new RangeDeletions(Arrays.copyOf(keys, count), keptTimestamps);
    }
}
