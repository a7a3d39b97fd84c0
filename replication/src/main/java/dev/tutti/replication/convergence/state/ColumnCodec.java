package dev.tutti.replication.convergence.state;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Run-length encodes the differences between consecutive values, so that a column of equal or evenly spaced values
 * takes a few bytes however many ranges it describes.
 */
public final class ColumnCodec {
    private static final int MAX_ROW_COUNT = 1 << 24;

    private ColumnCodec() {}

    /** Visits each row once, since rows are scattered over the heap. rowWriter stores a row's values by column. */
    public static <T> byte[] encode(List<T> rows, int columnCount, BiConsumer<T, long[]> rowWriter) {
        var columns = new long[columnCount][rows.size()];
        var values = new long[columnCount];
        for (int row = 0; row < rows.size(); row++) {
            rowWriter.accept(rows.get(row), values);
            for (int column = 0; column < columnCount; column++) {
                columns[column][row] = values[column];
            }
        }
        return encode(columns);
    }

    /** @param columns at least one, all of the same length */
    static byte[] encode(long[][] columns) {
        var output = new ByteWriter().writeVarInt(columns[0].length);
        for (long[] column : columns) {
            for (int start = 0, end; start < column.length; start = end) {
                long delta = column[start] - (start == 0 ? 0 : column[start - 1]);
                end = start + 1;
                while (end < column.length && column[end] - column[end - 1] == delta) {
                    end++;
                }
                output.writeVarLong((delta << 1) ^ (delta >> (Long.SIZE - 1))).writeVarInt(end - start);
            }
        }
        return output.toByteArray();
    }

    /**
     * Returns the values by column and row.
     *
     * @throws MalformedDataException if encoded does not hold columnCount columns
     */
    public static long[][] decode(byte[] encoded, int columnCount) {
        var input = new ByteReader(encoded);
        int rowCount = input.readVarInt();
        if (rowCount > MAX_ROW_COUNT) {
            throw new MalformedDataException("rowCount=" + rowCount + " exceeds " + MAX_ROW_COUNT);
        }
        var columns = new long[columnCount][rowCount];
        for (long[] column : columns) {
            long value = 0;
            for (int index = 0; index < rowCount; ) {
                long zigzag = input.readVarLong();
                int runLength = input.readVarInt();
                if (runLength > rowCount - index) {
                    throw new MalformedDataException("runLength=" + runLength + " exceeds rowCount=" + rowCount);
                }
                for (int end = index + runLength; index < end; index++) {
                    value += (zigzag >>> 1) ^ -(zigzag & 1);
                    column[index] = value;
                }
            }
        }
        return columns;
    }

    /** Returns the single column in encoded, or rowCount zeros if encoded is null. */
    static long[] decodeOptionalColumn(byte @Nullable [] encoded, int rowCount) {
        return encoded == null ? new long[rowCount] : decode(encoded, 1)[0];
    }
}
