package dev.tutti.replication.convergence;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Run-length encodes the differences between consecutive values, so that a column of equal or evenly spaced values
 * takes a few bytes however many ranges it describes.
 */
final class ColumnCodec {
    private static final int MAX_ROW_COUNT = 1 << 24;

    private ColumnCodec() {}

    static <T> byte[] encode(List<T> rows, List<ToLongFunction<T>> columns) {
        var output = new ByteWriter().writeVarInt(rows.size());
        for (ToLongFunction<T> column : columns) {
            long previous = 0;
            long runDelta = 0;
            int runLength = 0;
            for (T row : rows) {
                long value = column.applyAsLong(row);
                if (value - previous != runDelta) {
                    writeRun(output, runDelta, runLength);
                    runDelta = value - previous;
                    runLength = 0;
                }
                previous = value;
                runLength++;
            }
            writeRun(output, runDelta, runLength);
        }
        return output.toByteArray();
    }

    /**
     * Returns the values by column and row.
     *
     * @throws MalformedDataException if encoded does not hold columnCount columns
     */
    static long[][] decode(byte[] encoded, int columnCount) {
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

    private static void writeRun(ByteWriter output, long delta, int length) {
        if (length > 0) {
            output.writeVarLong((delta << 1) ^ (delta >> (Long.SIZE - 1))).writeVarInt(length);
        }
    }
}
