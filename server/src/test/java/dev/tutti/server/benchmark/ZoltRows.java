package dev.tutti.server.benchmark;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import java.util.List;
import java.util.SplittableRandom;

/** Generates the replica operations of the zolt workload. */
final class ZoltRows {
    private static final double ZIPF_EXPONENT = 0.99;
    /** The key of listener 0 in {@code tutti bench --seed 1}. */
    private static final long FIRST_KEY = 1L << 44;

    private static final int RESUME = 0;
    private static final int LIKES = 1;
    private static final int PLAYLIST = 2;
    private static final int[][] VALUE_LENGTHS = {{8, 6}, {8}, {8, 8, 24}};

    private final SplittableRandom random = new SplittableRandom();
    private final RowListWriter writer = new RowListWriter();
    private final byte[] value = new byte[24];
    private final int listenerCount;
    private final int[] rowCounts;
    private final boolean isUniform;
    private final int firstTableId;
    private final double zipfSpan;
    private long time = 1_800_000_000_000_000L;
    private long preloadedRowCount;

    /** @param libraryRowCount the rows of each partition of likes and playlist */
    ZoltRows(int listenerCount, int libraryRowCount, boolean isUniform) {
        this(0, listenerCount, libraryRowCount, isUniform);
    }

    /** Returns the operations on the rows of {@code bench/load-files}, whose three tables have consecutive ids. */
    static ZoltRows ofLoadedFiles(int firstTableId, int listenerCount, boolean isUniform) {
        return new ZoltRows(firstTableId, listenerCount, 20, isUniform);
    }

    private ZoltRows(int firstTableId, int listenerCount, int libraryRowCount, boolean isUniform) {
        this.firstTableId = firstTableId;
        this.isUniform = isUniform;
        this.listenerCount = listenerCount;
        rowCounts = new int[] {5, libraryRowCount, libraryRowCount};
        zipfSpan = Math.pow(listenerCount + 1, 1 - ZIPF_EXPONENT) - 1;
    }

    long getRowCount() {
        return (long) listenerCount * (rowCounts[RESUME] + rowCounts[LIKES] + rowCounts[PLAYLIST]);
    }

    /** Returns each row once in {@link #getRowCount} calls. */
    Mutation createPreloadWrite() {
        long rowsPerListener = getRowCount() / listenerCount;
        int listener = (int) (preloadedRowCount / rowsPerListener);
        int row = (int) (preloadedRowCount++ % rowsPerListener);
        int table = RESUME;
        while (row >= rowCounts[table]) {
            row -= rowCounts[table++];
        }
        return createWrite(table, listener, row, false);
    }

    Mutation createWrite() {
        int choice = random.nextInt(27);
        int table = choice < 18 ? RESUME : choice < 23 ? LIKES : PLAYLIST;
        return createWrite(table, drawListener(), random.nextInt(rowCounts[table]), choice == 22 || choice == 26);
    }

    ReadCommand createRead() {
        return random.nextInt(73) < 58 ? createPointRead() : createSliceRead();
    }

    ReadCommand createPointRead() {
        int table = random.nextInt(58) < 35 ? RESUME : LIKES;
        RowSlice slice = RowSlice.ofRow(createRowKey(random.nextInt(rowCounts[table])));
        return new ReadCommand(createKey(table, drawListener()), List.of(slice), false, 1, 0);
    }

    ReadCommand createSliceRead() {
        int table = random.nextInt(3) == 0 ? LIKES : PLAYLIST;
        return new ReadCommand(createKey(table, drawListener()), List.of(RowSlice.ALL), false, 50, 0);
    }

    /** Inverts the continuous approximation of the Zipf distribution. */
    private int drawListener() {
        if (isUniform) {
            return random.nextInt(listenerCount);
        }
        return (int) Math.pow(1 + random.nextDouble() * zipfSpan, 1 / (1 - ZIPF_EXPONENT)) - 1;
    }

    private PartitionKey createKey(int table, int listener) {
        return PartitionKey.of(
                firstTableId + table,
                new ByteWriter(Long.BYTES).writeLong(FIRST_KEY + listener).array());
    }

    private static byte[] createRowKey(int row) {
        return RowKeys.createRegularKey(
                new ByteWriter(Integer.BYTES).writeInt(row ^ Integer.MIN_VALUE).array());
    }

    private Mutation createWrite(int table, int listener, int row, boolean isDelete) {
        time += random.nextInt(1, 20);
        writer.output().clear();
        writer.beginRow(createRowKey(row));
        if (isDelete) {
            writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, time);
        } else {
            writer.writeCell(Atoms.ROW_MARKER_COLUMN, null, time, Atoms.NO_EXPIRY, value, 0, 0);
            int columnId = Atoms.FIRST_USER_COLUMN;
            for (int length : VALUE_LENGTHS[table]) {
                Bytes.putLong(value, 0, random.nextLong(1L << 40));
                writer.writeCell(columnId++, null, time, Atoms.NO_EXPIRY, value, 0, length);
            }
        }
        writer.endRow();
        var mutation = new Mutation(createKey(table, listener), writer.output().toByteArray());
        mutation.assignHlcTime(time + random.nextInt(1000));
        return mutation;
    }
}
