package dev.tutti.storage.read;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Shortens a read so that its result needs few range tombstones: it ends before too many begin or end, and leaves out those that
 * the newest one over its first key, or over all of its keys, supersedes. Not thread-safe.
 */
final class TombstoneWindow {
    private static final int MAX_WINDOW_BYTES = 8 << 20;
    private static final int TOMBSTONE_OVERHEAD_BYTES = 64;

    /** @param key the first bound of the tombstone that lies behind the read's first key */
    private record Entry(byte[] key, RowSlice slice, long timestamp) {}

    private final boolean isReversed;
    private final Comparator<byte[]> readOrder;
    private final byte[] firstKey;
    private final PriorityQueue<Entry> farthestFirst;
    private long windowBytes;
    private byte @Nullable [] boundary;
    private byte[] endKey;
    private RowSlice newestSlice = RowSlice.ALL;
    private long newestTimestamp = Atoms.NO_DELETION;

    /** The size of the tombstones over the first key. */
    private long initialBytes;

    /** The newest tombstone over the first key that did not fit the window, and therefore spans all of it. */
    private @Nullable Entry spanning;

    /** @param maxBoundary if not null, the read ends there at the latest */
    TombstoneWindow(ReadCommand command, byte @Nullable [] maxBoundary) {
        isReversed = command.isReversed();
        Comparator<byte[]> keyOrder = Arrays::compareUnsigned;
        readOrder = isReversed ? keyOrder.reversed() : keyOrder;
        farthestFirst = new PriorityQueue<>(Comparator.comparing(Entry::key, readOrder.reversed()));
        var extent = new RowSlice(
                command.slices().getFirst().start(), command.slices().getLast().end());
        firstKey = getEntryKey(extent);
        boundary = maxBoundary;
        endKey = maxBoundary == null ? getExitKey(extent) : maxBoundary;
    }

    /** Adds a tombstone that overlaps the command's slices and that the command does not omit. */
    void addTombstone(RowSlice slice, long timestamp) {
        if (coversFirstKey(slice)) {
            initialBytes += estimateBytes(slice);
            if (timestamp > newestTimestamp || (timestamp == newestTimestamp && !endsWithinNewest(getExitKey(slice)))) {
                newestSlice = slice;
                newestTimestamp = timestamp;
            }
        } else {
            addEntry(new Entry(getEntryKey(slice), slice, timestamp));
        }
    }

    /** Returns whether the added tombstones over the first key are so many that they must be passed to {@link #addTombstoneEnd}. */
    boolean needsTombstoneEnds() {
        return initialBytes > MAX_WINDOW_BYTES;
    }

    /** Takes each tombstone for a second time, once all were added. */
    void addTombstoneEnd(RowSlice slice, long timestamp) {
        if (coversFirstKey(slice) && !isSuperseded(slice, timestamp)) {
            addEntry(new Entry(getExitKey(slice), slice, timestamp));
        }
    }

    private void addEntry(Entry entry) {
        if (readOrder.compare(entry.key(), endKey) >= 0) {
            recordIfSpanning(entry);
            return;
        }
        farthestFirst.add(entry);
        windowBytes += estimateBytes(entry.slice());
        while (windowBytes > MAX_WINDOW_BYTES) {
            Entry farthest = farthestFirst.remove();
            windowBytes -= estimateBytes(farthest.slice());
            endKey = farthest.key();
            boundary = endKey;
            recordIfSpanning(farthest);
        }
    }

    /** @param entry has a key at or behind endKey */
    private void recordIfSpanning(Entry entry) {
        if (coversFirstKey(entry.slice()) && (spanning == null || entry.timestamp() > spanning.timestamp())) {
            spanning = entry;
        }
    }

    private boolean coversFirstKey(RowSlice slice) {
        return readOrder.compare(getEntryKey(slice), firstKey) <= 0;
    }

    private static int estimateBytes(RowSlice slice) {
        return TOMBSTONE_OVERHEAD_BYTES + slice.start().length + slice.end().length;
    }

    /** Returns the {@link ReadResult#boundary} at which the read must end. Call it after all tombstones were added. */
    byte @Nullable [] getBoundary() {
        return boundary;
    }

    /** Returns whether another added tombstone deletes everything that this one does before the boundary. */
    boolean isSuperseded(RowSlice slice, long timestamp) {
        boolean isWithinNewest =
                timestamp <= newestTimestamp && (endsWithinNewest(getExitKey(slice)) || endsWithinNewest(endKey));
        boolean isWithinSpanning =
                spanning != null && timestamp <= spanning.timestamp() && !slice.equals(spanning.slice());
        return !slice.equals(newestSlice) && (isWithinNewest || isWithinSpanning);
    }

    private boolean endsWithinNewest(byte[] exitKey) {
        return readOrder.compare(exitKey, getExitKey(newestSlice)) <= 0;
    }

    private byte[] getEntryKey(RowSlice slice) {
        return isReversed ? slice.end() : slice.start();
    }

    private byte[] getExitKey(RowSlice slice) {
        return isReversed ? slice.start() : slice.end();
    }
}
