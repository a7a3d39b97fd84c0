package dev.tutti.core.data;

import org.jspecify.annotations.Nullable;

/**
 * Applies a partition's partition tombstone and range tombstones to its other rows. Feed it the merged header rows in
 * ascending order before any regular row. Reusable; not thread-safe.
 */
public final class PartitionTombstones {
    private final AtomCursor atom = new AtomCursor();

    private final RangeDeletions.Builder builder = new RangeDeletions.Builder();
    private RangeDeletions rangeDeletions = RangeDeletions.NONE;
    private @Nullable RangeDeletions initialDeletions;

    private long partitionDeletionTimestamp = Atoms.NO_DELETION;

    public void clear() {
        reset(null);
    }

    /** Starts a partition with the effect of range tombstones that will not be visited; they are not modified. */
    void reset(@Nullable RangeDeletions newInitialDeletions) {
        initialDeletions = newInitialDeletions;
        builder.clear();
        partitionDeletionTimestamp = Atoms.NO_DELETION;
        rangeDeletions = RangeDeletions.NONE;
    }

    long getPartitionDeletionTimestamp() {
        return partitionDeletionTimestamp;
    }

    /** Returns about the stored size of the range tombstones that are kept, until the first regular row. */
    long getRangeTombstoneBytes() {
        return builder.getStoredBytes();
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
            if (!builder.isEmpty()) {
                rangeDeletions = builder.build(rangeDeletions);
            }
            if (initialDeletions != null) {
                deletionTimestamp = Math.max(deletionTimestamp, initialDeletions.findTimestamp(row));
            }
            return Math.max(deletionTimestamp, rangeDeletions.findTimestamp(row));
        }
        if (kind != RowKeys.STATIC && atom.reset(row).next()) {
            if (kind == RowKeys.PARTITION_TOMBSTONE) {
                partitionDeletionTimestamp = atom.timestamp();
            } else {
                builder.add(RowKeys.decodeRangeTombstone(row), atom.timestamp());
            }
        }
        return deletionTimestamp;
    }
}
