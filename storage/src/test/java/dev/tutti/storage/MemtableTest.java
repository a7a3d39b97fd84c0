package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowMerger;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.memtable.MemtableScan;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.RowChunks;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Uses the production sizes, at which partitions fill many slabs. */
class MemtableTest {
    private static final int RANGE_COUNT = 16;
    private static final StorageSettings SETTINGS = StorageSettings.createDefault(RANGE_COUNT, 0);

    private final Memtable memtable = new Memtable(SETTINGS);

    @Test
    void countsVersionsThatScanPinsBeyondItsLimitUntilItEnds() {
        int valueBytes = 600_000;
        for (int partition = 0; partition < 3; partition++) {
            memtable.apply(createInsert(createKey(partition), 0, 10, new byte[valueBytes]));
        }
        MemtableScan scan = memtable.openBoundedScan(KeySelection.selectTables(null, RANGE_COUNT), 1_000_000);
        for (int partition = 0; partition < 3; partition++) {
            memtable.apply(createInsert(createKey(partition), 0, 20, new byte[valueBytes]));
        }
        assertThat(memtable.getSizeBytes()).isGreaterThan(6L * valueBytes - 1_000_000);

        scan.releaseMemtable();

        assertThat(memtable.getSizeBytes()).isBetween(3L * valueBytes, 3L * valueBytes + 10_000);
    }

    @Test
    void returnsMergedRowsOfEveryPartition() {
        var random = new SplittableRandom(1);
        var merger = new RowMerger();
        var expectedRows = new TreeMap<PartitionKey, byte[]>();
        int partitionCount = 20_000;
        for (int time = 1; time <= 30_000; time++) {
            PartitionKey key = createKey(1 + random.nextInt(2), random.nextInt(partitionCount));
            var value = new byte[random.nextInt(random.nextInt(10) == 0 ? 1500 : 260)];
            random.nextBytes(value);
            Mutation mutation = createInsert(key, random.nextInt(3), time, value);
            memtable.apply(mutation);
            expectedRows.merge(key, mutation.rows(), merger::mergeRowLists);
        }

        for (int partition = 0; partition < partitionCount; partition++) {
            PartitionKey key = createKey(partition);
            assertThat(copyRows(memtable.openSnapshot(key))).isEqualTo(expectedRows.getOrDefault(key, Bytes.EMPTY));
        }
        MemtableScan scan = memtable.scan(KeySelection.selectTables(null, RANGE_COUNT));
        for (Map.Entry<PartitionKey, byte[]> expected : expectedRows.entrySet()) {
            assertThat(scan.nextPartition()).isEqualTo(expected.getKey());
            var rows = new ByteWriter();
            while (scan.nextRow()) {
                copyRow(scan.getRow(), rows);
            }
            assertThat(rows.toByteArray()).isEqualTo(expected.getValue());
        }
        assertThat(scan.nextPartition()).isNull();
    }

    @Test
    void changesVersionButNoSnapshotWithEachWrite() {
        PartitionKey key = createKey(1);
        for (int time = 1; time <= 100; time++) {
            Object version = memtable.getVersion(key);
            RowChunks snapshot = memtable.openSnapshot(key);
            byte[] expectedRows = copyRows(snapshot);
            memtable.apply(createInsert(createKey(1 + time), 0, time));
            assertThat(memtable.getVersion(key)).isEqualTo(version);

            memtable.apply(createInsert(key, time / 2, time));

            assertThat(memtable.getVersion(key)).isNotEqualTo(version);
            assertThat(copyRows(snapshot)).isEqualTo(expectedRows);
        }
    }

    @Test
    void countsReplacedSlabEntryInSize() {
        Mutation first = createInsert(createKey(1), 0, 1);
        memtable.apply(first);
        long previousBytes = memtable.getSizeBytes();

        memtable.apply(createInsert(createKey(1), 0, 2));

        assertThat(memtable.getSizeBytes()).isGreaterThan(previousBytes + first.rows().length);
    }

    private static byte[] copyRows(@Nullable RowChunks chunks) {
        var rows = new ByteWriter();
        var row = new RowCursor();
        for (boolean hasChunk = chunks != null && chunks.seekChunk(Bytes.EMPTY, 0, row);
                hasChunk;
                hasChunk = Objects.requireNonNull(chunks).nextChunk(row)) {
            while (row.next()) {
                copyRow(row, rows);
            }
        }
        return rows.toByteArray();
    }

    private static void copyRow(RowCursor row, ByteWriter target) {
        target.writeBytes(row.array(), row.rowOffset(), row.rowLength());
    }
}
