package dev.tutti.replication.request.counter;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * The stored form of a counter: one cell per writer and period, whose sums add up to its value.
 *
 * <pre>
 * timestamp  when the cell was opened; all versions of a cell share it
 * path       writer id (8 bytes), timestamp (8)
 * value      update time (8), sum (8), and in a cell that was opened soon after a delete its first update time (8)
 * </pre>
 *
 * The update time is positive and rises with each version, so the tie-break of equal timestamps keeps the latest.
 */
public final class CounterCells {
    /** The writer of the cells that replace older ones. */
    static final long FOLD_WRITER_ID = 0;

    static final long NO_FIRST_UPDATE = Long.MIN_VALUE;

    private static final int FIELD_PAIR_BYTES = 2 * Long.BYTES;

    private CounterCells() {}

    public static long getSum(AtomCursor cell) {
        return Bytes.getLong(cell.array(), cell.valueOffset() + Long.BYTES);
    }

    /** Returns the latest request timestamp of the cell's increments, in microseconds. */
    public static long getUpdateMicros(AtomCursor cell) {
        return Bytes.getLong(cell.array(), cell.valueOffset());
    }

    /** Returns the update time of the cell's first version, or {@link #NO_FIRST_UPDATE} if it is not stored. */
    static long getFirstUpdateMicros(AtomCursor cell) {
        return cell.valueLength() > FIELD_PAIR_BYTES
                ? Bytes.getLong(cell.array(), cell.valueOffset() + FIELD_PAIR_BYTES)
                : NO_FIRST_UPDATE;
    }

    /** Returns the highest timestamp of a fold in rows, or {@link Long#MIN_VALUE}. */
    public static long findLatestFold(byte[] rows) {
        return findMaxTimestamp(rows, atom -> atom.hasPath() && getWriterId(atom) == FOLD_WRITER_ID);
    }

    /** Returns the highest timestamp of a tombstone in rows, or {@link Long#MIN_VALUE}. */
    public static long findLatestTombstone(byte[] rows) {
        return findMaxTimestamp(rows, AtomCursor::isTombstone);
    }

    private static long findMaxTimestamp(byte[] rows, Predicate<AtomCursor> isSelected) {
        long timestamp = Long.MIN_VALUE;
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                if (isSelected.test(atom)) {
                    timestamp = Math.max(timestamp, atom.timestamp());
                }
            }
        }
        return timestamp;
    }

    static long getWriterId(AtomCursor cell) {
        return Bytes.getLong(cell.array(), cell.pathOffset());
    }

    static void writeCell(
            RowListWriter rows,
            int columnId,
            long writerId,
            long timestamp,
            long updateMicros,
            long sum,
            long firstUpdateMicros) {
        byte[] value = encodePair(updateMicros, sum);
        if (firstUpdateMicros != NO_FIRST_UPDATE) {
            value = Arrays.copyOf(value, FIELD_PAIR_BYTES + Long.BYTES);
            Bytes.putLong(value, FIELD_PAIR_BYTES, firstUpdateMicros);
        }
        rows.writeCell(columnId, encodePair(writerId, timestamp), timestamp, Atoms.NO_EXPIRY, value, 0, value.length);
    }

    private static byte[] encodePair(long first, long second) {
        var pair = new byte[FIELD_PAIR_BYTES];
        Bytes.putLong(pair, 0, first);
        Bytes.putLong(pair, Long.BYTES, second);
        return pair;
    }
}
