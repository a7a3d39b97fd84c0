package dev.tutti.replication;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;

/** Builds row lists of row markers. */
public final class TestRows {
    public static final long ABSENT = 0;

    private TestRows() {}

    /** Returns one row for each index of timestamps that is not {@link #ABSENT}. */
    public static byte[] createRows(long... timestamps) {
        var writer = new RowListWriter();
        for (int row = 0; row < timestamps.length; row++) {
            if (timestamps[row] != ABSENT) {
                writer.beginRow(RowKeys.createRegularKey(new byte[] {(byte) row}));
                writer.writeCell(Atoms.ROW_MARKER_COLUMN, null, timestamps[row], Atoms.NO_EXPIRY, Bytes.EMPTY, 0, 0);
                writer.endRow();
            }
        }
        return writer.output().toByteArray();
    }

    public static ReadResult createAnswer(long... timestamps) {
        return new ReadResult(createRows(timestamps), null);
    }
}
