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
 * Shortens a read so that its result needs few range tombstones: it ends before too many begin, and leaves out those that
 * the newest one over its first key supersedes. Not thread-safe.
 */
final class TombstoneWindow {
    private static final int MAX_WINDOW_BYTES = 8 << 20;
    private static final int TOMBSTONE_OVERHEAD_BYTES = 64;

    /** @param entryKey the bound of a tombstone that the read reaches first */
    private record Entry(byte[] entryKey, int sizeBytes) {}

    private final boolean isReversed;
    private final Comparator<byte[]> readOrder;
    private final byte[] firstKey;
    private final PriorityQueue<Entry> farthestFirst;
    private long windowBytes;
    private byte @Nullable [] boundary;
    private byte[] endKey;
    private RowSlice newestSlice = RowSlice.ALL;
    private long newestTimestamp = Atoms.NO_DELETION;

    /** @param maxBoundary if not null, the read ends there at the latest */
    TombstoneWindow(ReadCommand command, byte @Nullable [] maxBoundary) {
        isReversed = command.isReversed();
        Comparator<byte[]> keyOrder = Arrays::compareUnsigned;
        readOrder = isReversed ? keyOrder.reversed() : keyOrder;
        farthestFirst = new PriorityQueue<>(Comparator.comparing(Entry::entryKey, readOrder.reversed()));
        var extent = new RowSlice(
                command.slices().getFirst().start(), command.slices().getLast().end());
        firstKey = getEntryKey(extent);
        boundary = maxBoundary;
        endKey = maxBoundary == null ? getExitKey(extent) : maxBoundary;
    }

    /** Adds a tombstone that overlaps the command's slices and that the command does not omit. */
    void addTombstone(RowSlice slice, long timestamp) {
        byte[] entryKey = getEntryKey(slice);
        if (readOrder.compare(entryKey, firstKey) <= 0) {
            if (timestamp > newestTimestamp || (timestamp == newestTimestamp && !endsWithinNewest(getExitKey(slice)))) {
                newestSlice = slice;
                newestTimestamp = timestamp;
            }
        } else if (readOrder.compare(entryKey, endKey) < 0) {
            var entry = new Entry(entryKey, TOMBSTONE_OVERHEAD_BYTES + slice.start().length + slice.end().length);
            farthestFirst.add(entry);
            windowBytes += entry.sizeBytes();
            while (windowBytes > MAX_WINDOW_BYTES) {
                Entry farthest = farthestFirst.remove();
                windowBytes -= farthest.sizeBytes();
                endKey = farthest.entryKey();
                boundary = endKey;
            }
        }
    }

    /** Returns the {@link ReadResult#boundary} at which the read must end. Call it after all tombstones were added. */
    byte @Nullable [] getBoundary() {
        return boundary;
    }

    /** Returns whether another added tombstone deletes everything that this one does before the boundary. */
    boolean isSuperseded(RowSlice slice, long timestamp) {
        return timestamp <= newestTimestamp
                && !slice.equals(newestSlice)
                && (endsWithinNewest(getExitKey(slice)) || endsWithinNewest(endKey));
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
