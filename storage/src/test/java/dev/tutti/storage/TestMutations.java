package dev.tutti.storage;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSlice;
import java.util.ArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Builds mutations whose partitions and rows are numbered. Times are in microseconds. */
final class TestMutations {
    static final int TABLE_ID = 1;
    static final int COLUMN_ID = Atoms.FIRST_USER_COLUMN;
    static final int COLLECTION_COLUMN_ID = COLUMN_ID + 1;

    private TestMutations() {}

    static PartitionKey createKey(int tableId, int partition) {
        return PartitionKey.of(tableId, new ByteWriter().writeInt(partition).toByteArray());
    }

    static PartitionKey createKey(int partition) {
        return createKey(TABLE_ID, partition);
    }

    static byte[] createRowKey(int row) {
        return RowKeys.createRegularKey(new ByteWriter().writeInt(row).toByteArray());
    }

    static RowSlice createSlice(int startRow, int endRow) {
        return new RowSlice(createRowKey(startRow), createRowKey(endRow));
    }

    static Mutation createMutation(PartitionKey key, byte[] rowKey, long hlcTime, Consumer<RowListWriter> writeAtoms) {
        var writer = new RowListWriter();
        writer.beginRow(rowKey);
        writeAtoms.accept(writer);
        writer.endRow();
        var mutation = new Mutation(key, writer.output().toByteArray());
        mutation.assignHlcTime(hlcTime);
        return mutation;
    }

    /** Writes one cell whose timestamp and HLC time are time. */
    static Mutation createInsert(PartitionKey key, int row, long time) {
        return createInsert(key, row, time, new ByteWriter().writeLong(time).toByteArray());
    }

    static Mutation createInsert(PartitionKey key, int row, long time, byte[] value) {
        return createMutation(
                key,
                createRowKey(row),
                time,
                writer -> writer.writeCell(COLUMN_ID, null, time, Atoms.NO_EXPIRY, value, 0, value.length));
    }

    static Mutation createDelete(PartitionKey key, byte[] rowKey, long time) {
        return createMutation(
                key, rowKey, time, writer -> writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, time));
    }

    /** Returns a few rows of any kind, all with that timestamp and HLC time. */
    static Mutation createRandom(RandomGenerator random, PartitionKey key, int rowCount, long time) {
        var rowLists = new ArrayList<byte[]>();
        for (int count = random.nextInt(4) == 0 ? random.nextInt(1, 30) : 1; count > 0; count--) {
            rowLists.add(
                    createRandomRow(random, key, random.nextInt(rowCount), time).rows());
        }
        return new Mutation(key, new RowMerger().mergeRowLists(rowLists));
    }

    private static Mutation createRandomRow(RandomGenerator random, PartitionKey key, int row, long time) {
        int choice = random.nextInt(1000);
        if (choice < 2) {
            return createDelete(key, RowKeys.getPartitionTombstoneKey(), time);
        }
        if (choice < 15) {
            RowSlice slice = createSlice(row, row + random.nextInt(1, 20));
            return createDelete(key, RowKeys.createRangeTombstoneKey(slice), time);
        }
        byte[] rowKey = choice < 30 ? RowKeys.getStaticKey() : createRowKey(row);
        if (choice >= 900) {
            return createDelete(key, rowKey, time);
        }
        // The marker, then cells and collections alternately.
        int columnId =
                random.nextBoolean() ? COLLECTION_COLUMN_ID : random.nextInt(Atoms.ROW_MARKER_COLUMN, COLUMN_ID + 5);
        boolean isCollection = columnId > COLUMN_ID && (columnId - COLLECTION_COLUMN_ID) % 2 == 0;
        byte[] path = isCollection ? new byte[] {(byte) random.nextInt(random.nextBoolean() ? 3 : 60)} : null;
        if (choice >= 800) {
            return createMutation(
                    key, rowKey, time, writer -> writer.writeTombstone(columnId, choice % 2 == 0 ? path : null, time));
        }
        var value = new byte[random.nextInt(200) == 0 ? random.nextInt(6000) : random.nextInt(12)];
        random.nextBytes(value);
        long expirySeconds = choice >= 700 ? time / 1_000_000 + random.nextInt(1, 200) : Atoms.NO_EXPIRY;
        return createMutation(
                key,
                rowKey,
                time,
                writer -> writer.writeCell(columnId, path, time, expirySeconds, value, 0, value.length));
    }
}
