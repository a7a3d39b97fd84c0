package dev.tutti.storage.rows;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PurgeTime;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;

/**
 * Empties the values of expired cells, and backdates their expiry so that they stay dead if the clocks step back. Unlike a
 * tombstone, such a cell loses to an expiring one with an equal timestamp. A result is valid until the next call. Reusable; not thread-safe.
 */
public final class ExpiredValueFilter {
    private final AtomCursor atom = new AtomCursor();
    private final RowListWriter writer = new RowListWriter();
    private final RowCursor filteredRow = new RowCursor();

    /** Returns the current row without the values whose expiry is at or below expiryHorizon, copying it only if needed. */
    public RowCursor filterRow(RowCursor row, long expiryHorizon) {
        if (!hasExpiredValue(row, expiryHorizon)) {
            return row;
        }
        writer.output().clear();
        writer.beginRow(row);
        if (row.isFragment()) {
            writer.markFragment();
        }
        for (atom.reset(row); atom.next(); ) {
            if (PurgeTime.isExpiredAt(atom, expiryHorizon)) {
                writer.copyAsExpired(atom);
            } else {
                writer.copyAtom(atom);
            }
        }
        writer.endRow();
        filteredRow.reset(writer.output().array(), 0, writer.output().length()).next();
        return filteredRow;
    }

    private boolean hasExpiredValue(RowCursor row, long expiryHorizon) {
        for (atom.reset(row); atom.next(); ) {
            if (atom.expirySeconds() != Atoms.EARLIEST_EXPIRY && PurgeTime.isExpiredAt(atom, expiryHorizon)) {
                return true;
            }
        }
        return false;
    }
}
