package dev.tutti.storage.file;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeySelection;
import java.util.List;

/**
 * A sorted file without the parts that the manifest hides. Immutable.
 *
 * @param discards those that apply to this file
 * @param damagedBlocks those that were reported
 */
public record LiveFile(SortedFile file, List<Discard> discards, List<DamagedBlock> damagedBlocks) {
    static final long NOTHING_DISCARDED = Long.MIN_VALUE;

    /** Returns the stamp at or below which the partition's atoms are hidden, or {@link #NOTHING_DISCARDED}. */
    long getDiscardedStamp(PartitionKey key) {
        if (!damagedBlocks.isEmpty() && damagedBlocks.stream().anyMatch(block -> block.spans(key))) {
            return Long.MAX_VALUE;
        }
        return discards.isEmpty() ? NOTHING_DISCARDED : getDiscardedStamp(key.tableId(), file.getRange(key.token()));
    }

    private long getDiscardedStamp(int tableId, int range) {
        long stamp = NOTHING_DISCARDED;
        for (Discard discard : discards) {
            if (discard.covers(tableId, range)) {
                stamp = Math.max(stamp, discard.maxStamp());
            }
        }
        return stamp;
    }

    public boolean hasDiscardedAtoms(int tableId, int range) {
        return getDiscardedStamp(tableId, range) != NOTHING_DISCARDED;
    }

    boolean isDamaged(long blockOffset) {
        return !damagedBlocks.isEmpty() && damagedBlocks.stream().anyMatch(block -> block.offset() == blockOffset);
    }

    /** Returns whether the summary admits a selected atom. */
    public boolean overlaps(KeySelection selection) {
        if (selection.includesStamp(file.getSummary().maxStamp())) {
            for (FileSummary.TableSummary table : file.getSummary().tables()) {
                if (selection.includesTable(table.tableId())) {
                    return selection.getRanges().intersects(file.getRanges());
                }
            }
        }
        return false;
    }
}
