package dev.tutti.cql.read;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.RangeDeletions;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;

/**
 * Hashes of what a statement sees of a read's result.
 *
 * @param rowHash covers the regular rows and the tombstones. Dead atoms count, since they reveal a row that was written
 *     and deleted between two reads.
 * @param staticHash covers the live selected static cells, and whether any static cell is live
 */
record RowDigest(long rowHash, long staticHash) {
    /** @param command selects exactly the rows that result covers */
    static RowDigest compute(ReadCommand command, ReadResult result) {
        long rowHash = result.omittedHash();
        long staticHash = 0;
        var atom = new AtomCursor();
        // Equal replicas may return different range tombstones, but their effect within the slices is the same.
        var deletions = new RangeDeletions.Builder();
        for (RowCursor row = new RowCursor().reset(result.rows()); row.next(); ) {
            if (row.keyKind() == RowKeys.STATIC) {
                staticHash = hashStaticRow(command, atom.reset(row));
            } else if (row.keyKind() != RowKeys.RANGE_TOMBSTONE) {
                rowHash += hashRow(command, row.computeKeyHash(), atom.reset(row));
            } else if (atom.reset(row).next()) {
                RowSlice deletedSlice = RowKeys.decodeRangeTombstone(row);
                command.slices().forEach(slice -> deletions.add(slice.intersect(deletedSlice), atom.timestamp()));
            }
        }
        return new RowDigest(rowHash + deletions.build(RangeDeletions.NONE).computeHash(), staticHash);
    }

    private static long hashRow(ReadCommand command, long keyHash, AtomCursor atom) {
        long hash = 0;
        boolean hasMarker = false;
        for (boolean hasAtom = atom.next(); hasAtom; ) {
            int columnId = atom.columnId();
            if (columnId >= Atoms.FIRST_USER_COLUMN
                    && columnId <= command.lastKeyColumnId()
                    && !command.isUnselected(columnId)) {
                var cells = new ClusteringCellDigest(keyHash, columnId);
                for (; hasAtom && atom.columnId() == columnId; hasAtom = atom.next()) {
                    cells.addCell(atom);
                }
                hash += cells.computeHash();
                continue;
            }
            // Behind a live marker, unselected cells do not even decide whether the row exists.
            hash += hasMarker && command.isUnselected(atom) ? 0 : atom.computeHash(keyHash);
            hasMarker |= columnId == Atoms.ROW_MARKER_COLUMN && atom.isLive(command.nowSeconds());
            hasAtom = atom.next();
        }
        return hash;
    }

    /** Returns 0, as for a partition without a static row, if no cell is live. */
    private static long hashStaticRow(ReadCommand command, AtomCursor atom) {
        long cellHash = 0;
        boolean isLive = false;
        while (atom.next()) {
            if (atom.isLive(command.nowSeconds())) {
                isLive = true;
                cellHash += command.isUnselected(atom) ? 0 : atom.computeHash(0);
            }
        }
        return isLive ? Bytes.combineHashes(cellHash, 1) : 0;
    }
}
