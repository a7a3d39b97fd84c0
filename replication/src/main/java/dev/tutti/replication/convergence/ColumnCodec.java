package dev.tutti.replication.convergence;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Run-length encodes the differences between consecutive values, so that a column of equal or evenly spaced values
 * takes a few bytes however many ranges it describes.
 */
final class ColumnCodec {
    private static final int MAX_ROW_COUNT = 1 << 24;

    private ColumnCodec() {}

    /** Visits each row once, since rows are scattered over the heap. rowWriter stores a row's values by column. */
    static <T> byte[] encode(List<T> rows, int columnCount, BiConsumer<T, long[]> rowWriter) {
        var encoder = new Encoder<>(columnCount, rowWriter);
        rows.forEach(encoder::addRow);
        return encoder.finish();
    }

    /** Does the work of {@link #encode} one row at a time. Not thread-safe. */
    static final class Encoder<T> {
        private final BiConsumer<T, long[]> rowWriter;
        private final ColumnEncoder[] columns;
        private final long[] values;
        private int rowCount;

        Encoder(int columnCount, BiConsumer<T, long[]> rowWriter) {
            this.rowWriter = rowWriter;
            columns = new ColumnEncoder[columnCount];
            Arrays.setAll(columns, _ -> new ColumnEncoder());
            values = new long[columnCount];
        }

        void addRow(T row) {
            rowWriter.accept(row, values);
            for (int column = 0; column < columns.length; column++) {
                columns[column].add(values[column]);
            }
            rowCount++;
        }

        byte[] finish() {
            var output = new ByteWriter().writeVarInt(rowCount);
            for (ColumnEncoder column : columns) {
                column.endRun();
                output.writeBytes(column.runs.toByteArray());
            }
            return output.toByteArray();
        }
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

    private static final class ColumnEncoder {
        private final ByteWriter runs = new ByteWriter();
        private long previous;
        private long runDelta;
        private int runLength;

        void add(long value) {
            if (value - previous != runDelta) {
                endRun();
                runDelta = value - previous;
            }
            previous = value;
            runLength++;
        }

        void endRun() {
            if (runLength > 0) {
                runs.writeVarLong((runDelta << 1) ^ (runDelta >> (Long.SIZE - 1)))
                        .writeVarInt(runLength);
                runLength = 0;
            }
        }
    }
}
