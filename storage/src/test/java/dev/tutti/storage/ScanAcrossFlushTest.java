package dev.tutti.storage;

import static dev.tutti.storage.EngineFixture.ALL_RANGES;
import static dev.tutti.storage.TestMutations.createDelete;
import static dev.tutti.storage.TestMutations.createInsert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.Tokens;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scanner that outlasts the flush of its memtable. */
class ScanAcrossFlushTest {
    private static final int PARTITION_COUNT = 200;
    private static final ScanRequest ALL_ATOMS = new ScanRequest(null, ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null);

    private final EngineFixture fixture =
            new EngineFixture(1, StorageSettings.createDefault(EngineFixture.RANGE_COUNT, 1 << 30));
    private final List<PartitionKey> keys = IntStream.range(0, PARTITION_COUNT)
            .mapToObj(TestMutations::createKey)
            .toList();

    @Test
    void reservesMemtableRangeThatScanRetains() throws StorageException {
        IntStream.range(0, 64)
                .forEach(row -> fixture.write(createInsert(keys.getFirst(), row, 10, new byte[64 << 10])));
        var otherRanges = (BitSet) ALL_RANGES.clone();
        otherRanges.clear(Tokens.getRange(keys.getFirst().token(), EngineFixture.RANGE_COUNT));

        try (PartitionScanner scanner = fixture.engine.openScanner(ALL_ATOMS);
                PartitionScanner otherScanner = fixture.engine.openScanner(
                        new ScanRequest(null, otherRanges, ScanRequest.ALL_HLC_TIMES, null))) {
            scanner.nextPartition();
            fixture.await(fixture.engine.flush());

            assertThat(scanner.estimateMemoryBytes()).isGreaterThan(4 << 20);
            assertThat(otherScanner.estimateMemoryBytes()).isLessThan(512 << 10);
        }
    }

    @Test
    void releasesFlushedMemtable() throws StorageException {
        int valueBytes = 200_000;
        keys.forEach(key -> fixture.write(createInsert(key, 0, 10, new byte[valueBytes])));
        PartitionScanner scanner = fixture.engine.openScanner(ALL_ATOMS);
        scanner.nextPartition();
        long initialHeapBytes = measureLiveHeapBytes();

        fixture.await(fixture.engine.flush());

        assertThat(initialHeapBytes - measureLiveHeapBytes())
                .as("released bytes")
                .isGreaterThan((long) PARTITION_COUNT * valueBytes / 2);
        assertThat(EngineFixture.drainScanner(scanner)).hasSize(PARTITION_COUNT - 1);
    }

    /** A discard of all rows deletes the flushed file at once. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesRangeThatHasGrownSinceTheReservation(boolean isDiscarded) throws StorageException {
        List<PartitionKey> rangeKeys = keys.stream()
                .filter(key -> Tokens.getRange(key.token(), EngineFixture.RANGE_COUNT) == 0)
                .toList();
        PartitionScanner scanner = fixture.engine.openScanner(ALL_ATOMS);
        List<WeakReference<byte[]>> writes =
                rangeKeys.stream().map(this::writeLargeValue).toList();
        scanner.nextPartition();
        assertThat(countRetainedWrites(writes)).isEqualTo(writes.size());

        fixture.await(isDiscarded ? fixture.engine.discard(null, ALL_RANGES, 10) : fixture.engine.flush());

        assertThat(countRetainedWrites(writes))
                .as("only the current partition stays")
                .isLessThanOrEqualTo(1);
        assertThat(EngineFixture.drainScanner(scanner)).hasSize(rangeKeys.size() - 1);
    }

    /** A scanner reserves nothing for a range below 4 MiB. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 80})
    void retainsNoMoreThanReservedOfPartitionThatGrowsBeforeScanReachesIt(int initialRowCount) throws StorageException {
        int valueBytes = 64 << 10;
        IntStream.range(0, initialRowCount).forEach(row -> writeValue(keys.getFirst(), row, valueBytes));
        try (PartitionScanner scanner = fixture.engine.openScanner(ALL_ATOMS)) {
            IntStream.range(initialRowCount, 192).forEach(row -> writeValue(keys.getFirst(), row, valueBytes));
            scanner.nextPartition();
            fixture.await(fixture.engine.flush());

            int rowCount = 0;
            while (scanner.nextRow()) {
                assertThat(scanner.getRow().copyKey()).isEqualTo(TestMutations.createRowKey(rowCount++));
            }
            assertThat(rowCount).isGreaterThanOrEqualTo(initialRowCount);
            assertThat((long) rowCount * valueBytes)
                    .as("retained bytes")
                    .isLessThanOrEqualTo(Math.max(4 << 20, scanner.estimateMemoryBytes()));
        }
    }

    @Test
    void returnsEarlierWritesBesideOmittedLargeOnes() throws StorageException {
        keys.stream().skip(10).forEach(key -> fixture.write(createInsert(key, 0, 10)));
        SortedMap<PartitionKey, byte[]> expected = fixture.scanAll();
        PartitionScanner scanner = fixture.engine.openScanner(ALL_ATOMS);

        keys.subList(9, 11).forEach(key -> writeValue(key, 1, 5 << 20));

        assertThat(EngineFixture.drainScanner(scanner)).containsExactlyEntriesOf(expected);
        assertThat(fixture.scanAll().get(keys.get(9))).hasSizeGreaterThan(5 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 77, PARTITION_COUNT})
    void returnsSameRowsAfterFlushCompactionAndDiscard(int passedCount) throws StorageException {
        fixture.writeFile(
                keys.stream().limit(100).map(key -> createInsert(key, 0, 10)).toList());
        for (PartitionKey key : keys.subList(50, PARTITION_COUNT)) {
            fixture.write(createDelete(key, RowKeys.getPartitionTombstoneKey(), 20));
            fixture.write(createInsert(key, 1, 30));
        }
        SortedMap<PartitionKey, byte[]> expected = fixture.scanAll();
        PartitionScanner scanner = fixture.engine.openScanner(ALL_ATOMS);
        for (int count = 0; count < passedCount; count++) {
            scanner.nextPartition();
            expected.remove(scanner.getPartitionKey());
        }

        // This flushes, and hides the tombstones in the same manifest change.
        fixture.await(fixture.engine.discard(null, ALL_RANGES, 20));
        fixture.await(fixture.engine.compact());
        fixture.simulation.runFor(Duration.ofSeconds(1));

        assertThat(EngineFixture.drainScanner(scanner)).containsExactlyEntriesOf(expected);
    }

    private void writeValue(PartitionKey key, int row, int valueBytes) {
        fixture.write(createInsert(key, row, 10, new byte[valueBytes]));
    }

    private WeakReference<byte[]> writeLargeValue(PartitionKey key) {
        Mutation mutation = createInsert(key, 0, 10, new byte[2 << 20]);
        fixture.write(mutation);
        return new WeakReference<>(mutation.rows());
    }

    private static long countRetainedWrites(List<WeakReference<byte[]>> writes) {
        System.gc();
        return writes.stream().filter(rows -> !rows.refersTo(null)).count();
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
