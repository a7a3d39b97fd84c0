package dev.tutti.storage.read;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.RangeDeletions;
import dev.tutti.core.data.RowSlice;
import java.util.Arrays;
import java.util.List;

/** The effect of any number of range tombstones on given rows, in memory proportional to the rows. Not thread-safe. */
final class RowDeletions {
    private final byte[][] keys;

    /** A segment tree whose leaves start at keys.length. A row's timestamp is the maximum on its path to the root. */
    private final long[] timestamps;

    /** @param ascendingKeys distinct row keys */
    RowDeletions(List<byte[]> ascendingKeys) {
        keys = ascendingKeys.toArray(byte[][]::new);
        timestamps = new long[2 * keys.length];
        Arrays.fill(timestamps, Atoms.NO_DELETION);
    }

    void addTombstone(RowSlice slice, long timestamp) {
        for (int low = findLeaf(slice.start()), high = findLeaf(slice.end()); low < high; low /= 2, high /= 2) {
            if (low % 2 == 1) {
                raiseTimestamp(low++, timestamp);
            }
            if (high % 2 == 1) {
                raiseTimestamp(--high, timestamp);
            }
        }
    }

    /** Returns the leaf of the first row at or above key. */
    private int findLeaf(byte[] key) {
        int index = Arrays.binarySearch(keys, key, Arrays::compareUnsigned);
        return keys.length + (index >= 0 ? index : -index - 1);
    }

    private void raiseTimestamp(int node, long timestamp) {
        timestamps[node] = Math.max(timestamps[node], timestamp);
    }

    /** The result is valid only for the given rows. */
    RangeDeletions build() {
        var builder = new RangeDeletions.Builder();
        for (int node = 2; node < timestamps.length; node++) {
            raiseTimestamp(node, timestamps[node / 2]);
        }
        for (int index = 0; index < keys.length; index++) {
            if (timestamps[keys.length + index] != Atoms.NO_DELETION) {
                builder.add(RowSlice.ofRow(keys[index]), timestamps[keys.length + index]);
            }
        }
        return builder.build(RangeDeletions.NONE);
    }
}
