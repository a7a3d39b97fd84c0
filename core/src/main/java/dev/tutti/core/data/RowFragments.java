package dev.tutti.core.data;

/**
 * Storage and transfers hold a large row as <i>fragments</i>: consecutive entries of a row list that have the same key,
 * ascending cells and {@link RowCursor#isFragment}. Each is a valid row, whose tombstones also cover the later ones.
 * Mutations and read results have one entry per row.
 *
 * <p>An instance decides where a row is split. The boundaries depend only on the atoms, and a changed atom moves only
 * those near it, so replicas can compare fragments by hash. Not thread-safe.
 */
public final class RowFragments {
    /** The least that an atom takes beside its path and value. */
    private static final int MIN_ATOM_HEADER_BYTES = 2;

    private final int minFragmentBytes;
    /** At least the key's size, so that repeating the key at most doubles a row. */
    private int limitBytes;

    private long fragmentBytes;
    private long maxAtomBytes;

    /**
     * @param minFragmentBytes a fragment ends between this size and twice that. Its largest atom does not count, so a
     *     row with one large value stays whole.
     */
    public RowFragments(int minFragmentBytes) {
        this.minFragmentBytes = minFragmentBytes;
    }

    /** Returns a size that is at most the current atom's, and does not depend on its neighbours. */
    public static int measureAtom(AtomCursor atom) {
        return MIN_ATOM_HEADER_BYTES + Math.max(0, atom.pathLength()) + atom.valueLength();
    }

    /** Returns whether the current row by itself makes several fragments. Ends the fragment that was begun. */
    public boolean isSplittable(RowCursor row) {
        if (row.bodyLength() <= minFragmentBytes) {
            return false;
        }
        beginFragment(row.keyLength());
        // A cursor in a field would retain a huge row until the next large one.
        for (var atom = new AtomCursor().reset(row); atom.next(); ) {
            if (!tryAddAtom(atom)) {
                return true;
            }
        }
        return false;
    }

    public void beginFragment(int keyLength) {
        limitBytes = Math.max(minFragmentBytes, keyLength);
        fragmentBytes = 0;
        maxAtomBytes = 0;
    }

    /** Returns false if the current atom starts the next fragment. The first atom is always added. */
    public boolean tryAddAtom(AtomCursor next) {
        int atomBytes = measureAtom(next);
        fragmentBytes += atomBytes;
        maxAtomBytes = Math.max(maxAtomBytes, atomBytes);
        long countedBytes = fragmentBytes - maxAtomBytes;
        return countedBytes <= limitBytes
                || (countedBytes <= 2L * limitBytes
                        && Math.floorMod(next.computeCellHash(), 1 + limitBytes / 2) >= atomBytes);
    }

    /** Returns the row list with one entry per row; rows itself if it has no fragment. */
    public static byte[] join(byte[] rows) {
        var row = new RowCursor().reset(rows);
        boolean hasFragment = false;
        while (!hasFragment && row.next()) {
            hasFragment = row.isFragment();
        }
        if (!hasFragment) {
            return rows;
        }
        var writer = new RowListWriter();
        var atom = new AtomCursor();
        boolean hasRow = row.reset(rows).next();
        for (; hasRow; writer.endRow()) {
            byte[] key = row.copyKey();
            for (writer.beginRow(key); hasRow && row.compareKey(key) == 0; hasRow = row.next()) {
                for (atom.reset(row); atom.next(); ) {
                    writer.copyAtom(atom);
                }
            }
        }
        return writer.output().toByteArray();
    }
}
