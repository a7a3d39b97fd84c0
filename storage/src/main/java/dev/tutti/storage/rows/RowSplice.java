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

    /** Makes the prepared change in list, which must have room for it. */
    public void applyInPlace(byte[] list) {
        if (spanStart + replacement.length() != spanEnd) {
            copyTail(list, list);
        }
        System.arraycopy(replacement.array(), 0, list, spanStart, replacement.length());
    }

    /** Returns a copy of list, from offset 0 and with the prepared change, in an array of that capacity. */
    public byte[] applyToCopy(byte[] list, int capacity) {
        var copy = new byte[capacity];
        System.arraycopy(list, 0, copy, 0, spanStart);
        System.arraycopy(replacement.array(), 0, copy, spanStart, replacement.length());
        copyTail(list, copy);
        return copy;
    }

    private void copyTail(byte[] list, byte[] target) {
        System.arraycopy(list, spanEnd, target, spanStart + replacement.length(), listEnd - spanEnd);
    }
}
