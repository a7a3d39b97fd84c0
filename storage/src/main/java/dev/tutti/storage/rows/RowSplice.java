package dev.tutti.storage.rows;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;

/**
 * Merges a few rows into a longer row list by replacing only the span that they touch. Reusable; not thread-safe.
 */
public final class RowSplice {
    private final RowMerger merger = new RowMerger();
    private final ByteWriter replacement = new ByteWriter();
    private final RowListWriter replacementWriter = new RowListWriter(replacement);
    private final RowCursor oldRow = new RowCursor();
    private final RowCursor newRow = new RowCursor();
    private int spanStart;
    private int spanEnd;
    private int listEnd;

    /**
     * Prepares the merge of update[updateStart, updateEnd) into list[start, end).
     *
     * @return the number of bytes by which the list grows; may be negative
     */
    public int prepare(byte[] list, int start, int end, byte[] update, int updateStart, int updateEnd) {
        listEnd = end;
        oldRow.reset(list, start, end - start);
        newRow.reset(update, updateStart, updateEnd - updateStart);
        boolean hasOldRow = oldRow.next();
        int order = 0;
        if (newRow.next()) {
            while (hasOldRow && (order = oldRow.compareKey(newRow)) < 0) {
                hasOldRow = oldRow.next();
            }
        }
        spanStart = hasOldRow ? oldRow.rowOffset() : end;
        if (newRow.next()) {
            // Several rows: the merge itself finds where they stop overlapping.
            spanEnd = end;
        } else {
            spanEnd = hasOldRow && order == 0 ? spanStart + oldRow.rowLength() : spanStart;
        }
        replacement.clear();
        merger.mergeRowLists(
                oldRow.reset(list, spanStart, spanEnd - spanStart),
                newRow.reset(update, updateStart, updateEnd - updateStart),
                replacementWriter);
        return replacement.length() - (spanEnd - spanStart);
    }

    /** Writes list with the prepared change to the same offsets of target, which may be list itself. */
    public void apply(byte[] list, byte[] target) {
        if (target != list) {
            System.arraycopy(list, 0, target, 0, spanStart);
        }
        int replacementEnd = spanStart + replacement.length();
        if (target != list || replacementEnd != spanEnd) {
            System.arraycopy(list, spanEnd, target, replacementEnd, listEnd - spanEnd);
        }
        System.arraycopy(replacement.array(), 0, target, spanStart, replacement.length());
    }
}
