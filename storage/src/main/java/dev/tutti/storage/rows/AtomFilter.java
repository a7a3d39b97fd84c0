package dev.tutti.storage.rows;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Removes atoms from rows. A result is valid until the next call. Reusable; not thread-safe. */
public final class AtomFilter {
    private final AtomCursor atom = new AtomCursor();
    private final ByteWriter buffer = new ByteWriter();
    private final RowListWriter writer = new RowListWriter(buffer);
    private final RowCursor filteredRow = new RowCursor();

    /** Returns the current row with only the accepted atoms, copying it only if needed; null if there is none. */
    public @Nullable RowCursor filterRow(RowCursor row, Predicate<AtomCursor> isAccepted) {
        boolean hasAccepted = false;
        boolean hasRejected = false;
        for (atom.reset(row); atom.next(); ) {
            if (isAccepted.test(atom)) {
                hasAccepted = true;
            } else {
                hasRejected = true;
            }
        }
        if (!hasAccepted || !hasRejected) {
            return hasAccepted ? row : null;
        }
        buffer.clear();
        writer.copyRow(row, isAccepted);
        filteredRow.reset(buffer.array(), 0, buffer.length()).next();
        return filteredRow;
    }

    /** Resets rows to a copy of its remaining rows with only the accepted atoms. */
    public void filterRowList(RowCursor rows, Predicate<AtomCursor> isAccepted) {
        buffer.clear();
        while (rows.next()) {
            writer.copyRow(rows, isAccepted);
        }
        rows.reset(buffer.array(), 0, buffer.length());
    }
}
