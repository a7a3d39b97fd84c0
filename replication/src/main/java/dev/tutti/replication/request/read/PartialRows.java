package dev.tutti.replication.request.read;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;

/** Checks merges of answers that left out the rest of a row's unselected atoms; see {@link ReadResult#rows}. */
final class PartialRows {
    private PartialRows() {}

    /**
     * Returns whether mergedRows prove that each partial row of the answer exists. If not, another replica has deleted
     * the atom by which the row exists in the answer, and the atoms that were left out decide.
     *
     * @param command reads exactly the rows that mergedRows cover
     */
    static boolean areDecided(ReadCommand command, byte[] answer, byte[] mergedRows) {
        var mergedRow = new RowCursor().reset(mergedRows);
        boolean hasMergedRow = mergedRow.next();
        for (RowCursor row = new RowCursor().reset(answer); row.next(); ) {
            if (row.isFragment() && isCovered(command, row)) {
                while (hasMergedRow && mergedRow.compareKey(row) < 0) {
                    hasMergedRow = mergedRow.next();
                }
                if (!hasMergedRow || mergedRow.compareKey(row) != 0 || !isDecided(command, row, mergedRow)) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean isCovered(ReadCommand command, RowCursor row) {
        return !row.isRegular()
                || command.slices().stream()
                        .anyMatch(slice -> row.compareKey(slice.start()) >= 0 && row.compareKey(slice.end()) < 0);
    }

    /** An atom by which the merged row exists must be one that partialRow could not have left out or superseded. */
    private static boolean isDecided(ReadCommand command, RowCursor partialRow, RowCursor mergedRow) {
        for (AtomCursor atom = new AtomCursor().reset(mergedRow); atom.next(); ) {
            if (atom.columnId() > command.lastKeyColumnId()
                    && !command.isUnselected(atom)
                    && atom.isLive(command.nowSeconds())) {
                return true;
            }
        }
        for (AtomCursor proof = new AtomCursor().reset(mergedRow); proof.next(); ) {
            if (command.provesExistence(proof)) {
                return !command.isUnselected(proof) || hasUnselectedAtomFrom(command, partialRow, proof);
            }
        }
        return false;
    }

    private static boolean hasUnselectedAtomFrom(ReadCommand command, RowCursor row, AtomCursor start) {
        for (AtomCursor atom = new AtomCursor().reset(row); atom.next(); ) {
            if (command.isUnselected(atom) && atom.compareCell(start) >= 0) {
                return true;
            }
        }
        return false;
    }
}
