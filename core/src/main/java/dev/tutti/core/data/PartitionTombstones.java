package dev.tutti.core.data;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies a partition's partition tombstone and range tombstones to its other rows. Feed it the merged header rows in
 * ascending order before any regular row. Reusable; not thread-safe.
 */
public final class PartitionTombstones {
    private final AtomCursor atom = new AtomCursor();

    /** Maps each key at which the deletion timestamp changes to the timestamp that holds from there on. */
    private final NavigableMap<byte[], Long> rangeDeletions = new TreeMap<>(Arrays::compareUnsigned);

    private long partitionDeletionTimestamp = Atoms.NO_DELETION;

    /** The last range tombstone, which is not in rangeDeletions yet. A queue's next one usually replaces it. */
    private @Nullable RowSlice pendingSlice;

    private long pendingTimestamp;

    public void clear() {
        pendingSlice = null;
        partitionDeletionTimestamp = Atoms.NO_DELETION;
        if (!rangeDeletions.isEmpty()) {
            rangeDeletions.clear();
        }
    }

    /**
     * Records the current row if it is a partition or range tombstone.
     *
     * @return the timestamp at or below which the row's atoms are shadowed, or {@link Atoms#NO_DELETION}
     */
    public long visitRow(RowCursor row) {
        long deletionTimestamp = partitionDeletionTimestamp;
        byte kind = row.keyKind();
        if (kind == RowKeys.REGULAR) {
            applyPendingDeletion();
            return rangeDeletions.isEmpty()
                    ? deletionTimestamp
                    : Math.max(deletionTimestamp, getRangeDeletion(rangeDeletions.floorEntry(row.copyKey())));
        }
        if (kind != RowKeys.STATIC && atom.reset(row).next()) {
            if (kind == RowKeys.PARTITION_TOMBSTONE) {
                partitionDeletionTimestamp = atom.timestamp();
            } else {
                recordRangeDeletion(RowKeys.decodeRangeTombstone(row), atom.timestamp());
            }
        }
        return deletionTimestamp;
    }

    private void recordRangeDeletion(RowSlice slice, long timestamp) {
        if (pendingSlice != null && (timestamp < pendingTimestamp || !slice.contains(pendingSlice))) {
            applyPendingDeletion();
        }
        pendingSlice = slice;
        pendingTimestamp = timestamp;
    }

    private void applyPendingDeletion() {
        if (pendingSlice != null) {
            addRangeDeletion(pendingSlice, pendingTimestamp);
            pendingSlice = null;
        }
    }

    private void addRangeDeletion(RowSlice slice, long timestamp) {
        if (slice.isEmpty()) {
            return;
        }
        rangeDeletions.put(slice.end(), getRangeDeletion(rangeDeletions.floorEntry(slice.end())));
        rangeDeletions.put(slice.start(), getRangeDeletion(rangeDeletions.floorEntry(slice.start())));
        long previous = getRangeDeletion(rangeDeletions.lowerEntry(slice.start()));
        for (var entries = rangeDeletions
                        .subMap(slice.start(), slice.end())
                        .entrySet()
                        .iterator();
                entries.hasNext(); ) {
            Map.Entry<byte[], Long> entry = entries.next();
            long raised = Math.max(entry.getValue(), timestamp);
            if (raised == previous) {
                entries.remove();
            } else {
                entry.setValue(raised);
            }
            previous = raised;
        }
    }

    private static long getRangeDeletion(Map.@Nullable Entry<byte[], Long> entry) {
        return entry == null ? Atoms.NO_DELETION : entry.getValue();
    }
}
