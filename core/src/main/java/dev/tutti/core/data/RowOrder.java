package dev.tutti.core.data;

/** Checks the order of a row list from another node, on which every merge and search relies. */
public final class RowOrder {
    private RowOrder() {}

    /** Returns whether the row keys, and the cells within each entry, ascend. Only fragments may share a key. */
    public static boolean isAscending(byte[] rows) {
        var previousRow = new RowCursor().reset(rows);
        var previousAtom = new AtomCursor();
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); previousRow.next()) {
            int order = row.rowOffset() == 0 ? -1 : previousRow.compareKey(row);
            if (order > 0 || (order == 0 && !row.isFragment())) {
                return false;
            }
            previousAtom.reset(row);
            atom.reset(row).next();
            while (previousAtom.next() && atom.next()) {
                if (previousAtom.compareCell(atom) >= 0) {
                    return false;
                }
            }
        }
        return true;
    }
}
