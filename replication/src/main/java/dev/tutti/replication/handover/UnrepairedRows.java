package dev.tutti.replication.handover;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.replication.snapshot.BulkWriter;
import org.jspecify.annotations.Nullable;

/**
 * Whole writes of one partition, which are handed over together.
 *
 * @param rows a row list whose atoms still have their HLC times
 * @param hasAppliedAllTombstones false if the scan has skipped the tombstones up to the watermark, which may cover rows
 */
record UnrepairedRows(UnrepairedPartition partition, byte[] rows, boolean hasAppliedAllTombstones) {
    PartitionKey getKey() {
        return partition.key();
    }

    Mutation createMutation() {
        var output = new RowListWriter();
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            output.beginRow(row);
            for (atom.reset(row); atom.next(); ) {
                BulkWriter.writeAtom(atom, atom.columnId(), output);
            }
            output.endRow();
        }
        return new Mutation(getKey(), output.output().toByteArray());
    }

    /** Returns the whole writes above refusedTimestamp, or null if those are none or all. */
    @Nullable
    UnrepairedRows selectNewerWrites(long refusedTimestamp) {
        if (!partition.isDivisible()) {
            return null;
        }
        var intervals = new WriteIntervals(Integer.MAX_VALUE, partition.unmarkedHlcTime());
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                intervals.addAtom(atom.hlcTime(), atom.timestamp(), 0);
                // Another write may have superseded an atom just below, such as the tombstone of a replaced collection.
                intervals.addAtom(atom.hlcTime(), atom.timestamp() - 1, 0);
            }
        }
        long cut = intervals.findCut(Math.max(refusedTimestamp, intervals.getMaxMixedTimestamp()), Long.MAX_VALUE);
        if (cut == WriteIntervals.NO_CUT || cut == Long.MAX_VALUE) {
            return null;
        }
        var output = new RowListWriter();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            var _ = output.copyRow(row, kept -> kept.timestamp() > cut);
        }
        return new UnrepairedRows(partition, output.output().toByteArray(), hasAppliedAllTombstones);
    }
}
