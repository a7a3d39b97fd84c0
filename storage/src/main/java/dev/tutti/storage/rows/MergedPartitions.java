package dev.tutti.storage.rows;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeDeletionWindow;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Merges memtables and files, and removes the atoms that partition and range tombstones shadow. */
public final class MergedPartitions implements RowIterator {
    /** 4 MiB, or about 40,000 range tombstones. A partition with more has them read again for each such part. */
    private static final int FRAGMENTS_PER_DELETION_WINDOW = 256;

    private final PartitionIterator[] sources;

    /** Each source's current partition; null once it is exhausted. */
    private final @Nullable PartitionKey[] sourceKeys;

    private final boolean[] needsAdvance;
    private final MergedRows rows;
    private final RangeDeletionWindow rangeDeletions;
    private final AtomCursor tombstone = new AtomCursor();
    private final AtomFilter shadowFilter = new AtomFilter();
    private final Predicate<AtomCursor> isUnshadowed = this::isUnshadowed;
    private long partitionDeletionTimestamp;
    private long deletionTimestamp;
    private boolean isRowShadowed;
    private RowCursor row = new RowCursor();

    /** @param minFragmentBytes see {@link dev.tutti.core.data.RowFragments} */
    public MergedPartitions(List<? extends PartitionIterator> sources, int minFragmentBytes) {
        this(sources, new MergedRows(minFragmentBytes).enablePauses(), minFragmentBytes);
    }

    public MergedPartitions(List<? extends PartitionIterator> sources, MergedRows rows, int minFragmentBytes) {
        rangeDeletions = new RangeDeletionWindow((long) FRAGMENTS_PER_DELETION_WINDOW * minFragmentBytes);
        this.rows = rows;
        this.sources = sources.toArray(PartitionIterator[]::new);
        sourceKeys = new PartitionKey[sources.size()];
        needsAdvance = new boolean[sources.size()];
        Arrays.fill(needsAdvance, true);
    }

    /** See {@link PartitionIterator#nextPartition}. */
    public @Nullable PartitionKey nextPartition() {
        PartitionKey least = null;
        for (int index = 0; index < sources.length; index++) {
            if (needsAdvance[index]) {
                sourceKeys[index] = sources[index].nextPartition();
            }
            PartitionKey key = sourceKeys[index];
            if (key != null && (least == null || key.compareTo(least) < 0)) {
                least = key;
            }
        }
        rows.begin(false);
        partitionDeletionTimestamp = Atoms.NO_DELETION;
        rangeDeletions.begin(RowSlice.ALL);
        for (int index = 0; index < sources.length; index++) {
            needsAdvance[index] = least != null && least.equals(sourceKeys[index]);
            if (needsAdvance[index]) {
                rows.addSource(sources[index]);
            }
        }
        return least;
    }

    @Override
    public boolean nextRow() {
        while (nextRowIncludingShadowed()) {
            if (!isRowShadowed) {
                return true;
            }
        }
        return false;
    }

    /** Like {@link #nextRow}, but also stops on a row for which {@link #isRowShadowed} holds, so its work is bounded. */
    public boolean nextRowIncludingShadowed() {
        if (!rows.nextRow()) {
            return false;
        }
        if (rows.isPaused()) {
            isRowShadowed = true;
            row = rows.getRow();
            return true;
        }
        deletionTimestamp = visitRow(rows.getRow());
        RowCursor unshadowed = deletionTimestamp == Atoms.NO_DELETION
                ? rows.getRow()
                : shadowFilter.filterRow(rows.getRow(), isUnshadowed);
        isRowShadowed = unshadowed == null;
        row = unshadowed == null ? rows.getRow() : unshadowed;
        return true;
    }

    /** Returns whether all atoms of the current row are deleted. Only its position and size may then be used. */
    public boolean isRowShadowed() {
        return isRowShadowed;
    }

    /** Returns the partition's rows with their shadowed atoms. Use it instead of {@link #nextRow}, not beside it. */
    public RowIterator getUnfilteredRows() {
        return rows;
    }

    /** Records a partition or range tombstone, and returns the timestamp at or below which the row is shadowed. */
    private long visitRow(RowCursor mergedRow) {
        long timestamp = partitionDeletionTimestamp;
        if (mergedRow.isRegular()) {
            if (rangeDeletions.endsBefore(mergedRow)) {
                reloadRangeDeletions(mergedRow.copyKey());
            }
            return Math.max(timestamp, rangeDeletions.findTimestamp(mergedRow));
        }
        if (mergedRow.keyKind() == RowKeys.RANGE_TOMBSTONE) {
            rangeDeletions.addTombstone(mergedRow);
        } else if (mergedRow.keyKind() == RowKeys.PARTITION_TOMBSTONE
                && tombstone.reset(mergedRow).next()) {
            partitionDeletionTimestamp = tombstone.timestamp();
        }
        return timestamp;
    }

    private void reloadRangeDeletions(byte[] firstRowKey) {
        rangeDeletions.begin(new RowSlice(firstRowKey, RowSlice.ALL.end()));
        for (int index = 0; index < sources.length; index++) {
            if (needsAdvance[index]) {
                for (RowIterator header = sources[index].reopenHeader(); header.nextRow(); ) {
                    if (header.getRow().keyKind() == RowKeys.RANGE_TOMBSTONE) {
                        rangeDeletions.addTombstone(header.getRow());
                    }
                }
            }
        }
    }

    private boolean isUnshadowed(AtomCursor atom) {
        return atom.timestamp() > deletionTimestamp;
    }

    @Override
    public RowCursor getRow() {
        return row;
    }
}
