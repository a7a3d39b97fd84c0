package dev.tutti.core.data;

/** Checks the order of a row list from another node, on which every merge and search relies. Reusable; not thread-safe. */
public final class RowOrder {
    private final RowCursor previousRow = new RowCursor();
    private final RowCursor row = new RowCursor();
    private final AtomCursor previousAtom = new AtomCursor();
    private final AtomCursor atom = new AtomCursor();

    /** Returns whether the row keys, and the cells within each entry, ascend. Only fragments may share a key. */
    public boolean isAscending(byte[] rows) {
        previousRow.reset(rows);
        for (row.reset(rows); row.next(); previousRow.next()) {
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
