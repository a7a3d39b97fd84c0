package dev.tutti.replication.request.counter;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Selects the atoms of a partition of counters that can be handed over although others are too old. All cells of a statement have
 * one writer id, so the cells of different writers are independent.
 */
public final class LateCounterRows {
    private record Counter(int rowIndex, int columnId) {}

    private final long refusedTimestamp;
    private final long foldableTimestamp;
    private final Map<Long, Long> minTimestampsByWriterId = new HashMap<>();

    /** The writers that have cells in several counters, which one statement may have changed. */
    private final Set<Long> multiCounterWriterIds = new HashSet<>();

    /** No cell up to this is selected, because it is refused or an omitted tombstone may cover it. */
    private long omittedTimestamp;

    private LateCounterRows(long refusedTimestamp, long foldableTimestamp) {
        this.refusedTimestamp = refusedTimestamp;
        this.foldableTimestamp = Math.max(foldableTimestamp, refusedTimestamp);
        omittedTimestamp = refusedTimestamp;
    }

    /**
     * @param refusedTimestamp the highest timestamp that replicas refuse
     * @param foldableTimestamp the highest timestamp that a fold may cover. A cell up to it is selected only if that cannot split a statement
     */
    public static byte[] selectAtoms(byte[] rows, long refusedTimestamp, long foldableTimestamp) {
        var selection = new LateCounterRows(refusedTimestamp, foldableTimestamp);
        selection.recordWriters(rows);
        var output = new RowListWriter();
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            output.beginRow(row);
            for (atom.reset(row); atom.next(); ) {
                if (selection.isSelected(atom)) {
                    output.copyAtom(atom);
                }
            }
            output.endRow();
        }
        return output.output().toByteArray();
    }

    private void recordWriters(byte[] rows) {
        var countersByWriterId = new HashMap<Long, Counter>();
        var atom = new AtomCursor();
        int rowIndex = 0;
        for (RowCursor row = new RowCursor().reset(rows); row.next(); rowIndex++) {
            for (atom.reset(row); atom.next(); ) {
                if (atom.isTombstone()) {
                    omittedTimestamp =
                            isSelected(atom) ? omittedTimestamp : Math.max(omittedTimestamp, atom.timestamp());
                } else if (atom.hasPath()) {
                    long writerId = CounterCells.getWriterId(atom);
                    var counter = new Counter(rowIndex, atom.columnId());
                    minTimestampsByWriterId.merge(writerId, atom.timestamp(), Math::min);
                    if (!countersByWriterId
                            .computeIfAbsent(writerId, _ -> counter)
                            .equals(counter)) {
                        multiCounterWriterIds.add(writerId);
                    }
                }
            }
        }
    }

    private boolean isSelected(AtomCursor atom) {
        if (atom.isTombstone()) {
            return atom.timestamp() > foldableTimestamp;
        }
        if (!atom.hasPath()) {
            return atom.timestamp() > refusedTimestamp;
        }
        long writerId = CounterCells.getWriterId(atom);
        if (writerId == CounterCells.FOLD_WRITER_ID) {
            // A fold's cell must be selected exactly if its tombstone is.
            return atom.timestamp() - 1 > foldableTimestamp;
        }
        return multiCounterWriterIds.contains(writerId)
                ? Objects.requireNonNull(minTimestampsByWriterId.get(writerId)) > foldableTimestamp
                : atom.timestamp() > omittedTimestamp;
    }
}
