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
 * @param isDivisible false for counters, whose cells each contain parts of many writes
 * @param watermark the range's, if rows come from a scan that has applied all tombstones; else {@link #NO_WATERMARK}
 */
record UnrepairedRows(PartitionKey key, byte[] rows, boolean isDivisible, long watermark) {
    static final long NO_WATERMARK = Long.MIN_VALUE;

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
        return new Mutation(key, output.output().toByteArray());
    }

    /** Returns the whole writes above refusedTimestamp, or null if those are none or all. */
    @Nullable
    UnrepairedRows selectNewerWrites(long refusedTimestamp) {
        if (!isDivisible) {
            return null;
        }
        var intervals = new WriteIntervals(Integer.MAX_VALUE);
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                intervals.addAtom(atom.hlcTime(), atom.timestamp(), 0);
            }
        }
        long cut = intervals.findCut(refusedTimestamp, Long.MAX_VALUE);
        if (cut == WriteIntervals.NO_CUT || cut == Long.MAX_VALUE) {
            return null;
        }
        var output = new RowListWriter();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            var _ = output.copyRow(row, kept -> kept.timestamp() > cut);
        }
        return new UnrepairedRows(key, output.output().toByteArray(), true, watermark);
    }
}
