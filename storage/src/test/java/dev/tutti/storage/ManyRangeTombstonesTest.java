package dev.tutti.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.PartitionTombstones;
import dev.tutti.core.data.RangeScan;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan or compaction applies more range tombstones than it holds at a time. */
class ManyRangeTombstonesTest {
    private static final PartitionKey KEY = TestMutations.createKey(0);
    private static final int ROW_COUNT = 400;
    private static final int TOMBSTONE_COUNT = 300;
    private static final int MAX_TIME = 1000;

    private final EngineFixture fixture = new EngineFixture(1, StorageSettings.createTiny(EngineFixture.RANGE_COUNT));

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void dropsExactlyTheShadowedRows(int seed) throws StorageException {
        var random = new Random(seed);
        int[] writeTimes = random.ints(ROW_COUNT, 1, MAX_TIME).toArray();
        var deletionTimes = new int[ROW_COUNT];
        for (int index = 0; index < TOMBSTONE_COUNT; index++) {
            int start = random.nextInt(ROW_COUNT - 1);
            int end = Math.min(ROW_COUNT - 1, start + 1 + random.nextInt(index % 50 == 0 ? 40 : 2));
            int time = random.nextInt(1, MAX_TIME);
            IntStream.range(start, end).forEach(row -> deletionTimes[row] = Math.max(deletionTimes[row], time));
            byte[] key = RowKeys.createRangeTombstoneKey(TestMutations.createSlice(start, end));
            write(TestMutations.createDelete(KEY, key, time), random);
        }
        for (int row = 0; row < ROW_COUNT; row++) {
            write(TestMutations.createInsert(KEY, row, writeTimes[row]), random);
        }
        List<String> expectedKeys = IntStream.range(0, ROW_COUNT)
                .filter(row -> writeTimes[row] > deletionTimes[row])
                .mapToObj(row -> Arrays.toString(TestMutations.createRowKey(row)))
                .toList();

        assertThat(scanRegularKeys()).isEqualTo(expectedKeys);
        fixture.await(fixture.engine.flush());
        fixture.await(fixture.engine.compact());
        assertThat(scanRegularKeys()).isEqualTo(expectedKeys);
    }

    /** Of the rows under 36 MB of tombstones, every third is newer than its own, and a wide one covers some of those. */
    @Test
    void readsRowsUnderMoreRangeTombstonesThanItMayKeep() {
        var large = new EngineFixture(1, EngineFixture.createManualFlushSettings());
        var expectedRows = new ArrayList<Integer>();
        for (int row = 0; row < 9_000; row++) {
            byte[] key = createLongKey(row);
            long time = row % 3 == 0 ? 3 : 1;
            large.write(TestMutations.createDelete(KEY, RowKeys.createRangeTombstoneKey(RowSlice.ofPrefix(key)), 2));
            large.write(TestMutations.createMutation(
                    KEY,
                    key,
                    time,
                    writer ->
                            writer.writeCell(TestMutations.COLUMN_ID, null, time, Atoms.NO_EXPIRY, Bytes.EMPTY, 0, 0)));
            if (time == 3 && (row < 99 || row >= 8_700)) {
                expectedRows.add(row);
            }
        }
        var wideSlice = new RowSlice(createLongKey(99), createLongKey(8_700));
        large.write(TestMutations.createDelete(KEY, RowKeys.createRangeTombstoneKey(wideSlice), 4));
        ReadCommand readAll = EngineFixture.createFullRead(KEY);
        var reversed = new ReadCommand(KEY, readAll.slices(), true, Integer.MAX_VALUE, 0);
        var readOne = new ReadCommand(KEY, List.of(RowSlice.ofRow(createLongKey(0))), false, 1, 0)
                .withVisibility(List.of(), 0, 4);
        var listAll = readAll.selectPartition(new PartitionKey(KEY.tableId(), Long.MIN_VALUE, new byte[0]), 1);

        assertThat(readRows(large, readAll.withVisibility(List.of(), 4))).isEqualTo(expectedRows);
        assertThat(readRows(large, reversed.withVisibility(List.of(), 4))).isEqualTo(expectedRows);
        assertThat(large.await(large.startRead(readAll.withVisibility(List.of(), 0, 4)))
                        .omittedHash())
                .isEqualTo(large.await(large.startRead(readOne)).omittedHash())
                .isNotZero();
        assertThat(readRows(large, readOne)).containsExactly(0);
        // Tombstones that a replica may lack are part of the result.
        assertThat(readRows(large, readAll)).isEqualTo(expectedRows);

        for (ReadCommand command : List.of(readAll, reversed)) {
            assertThat(readDeletionTimes(large, command, 9_000))
                    .isEqualTo(IntStream.range(0, 9_000)
                            .mapToLong(row -> row >= 99 && row < 8_700 ? 4 : 2)
                            .toArray());
        }
        ReadResult rangeScan =
                large.await(large.startRangeScan(listAll, new RangeScanScope(EngineFixture.ALL_RANGES, 1)));
        assertThat(RangeScan.decode(KEY.tableId(), rangeScan))
                .singleElement()
                .matches(partition -> partition.result() == null);
    }

    /** Each delete of a queue covers all earlier ones. Together they exceed the largest result. */
    @Test
    void readsRowsUnderNestedRangeTombstonesThatReplicasMayLack() {
        var large = new EngineFixture(1, EngineFixture.createManualFlushSettings());
        int deleteCount = 1_100;
        for (int row = 0; row < deleteCount; row++) {
            var slice = new RowSlice(RowSlice.ALL.start(), Arrays.copyOf(createLongKey(row), 62_000));
            large.write(TestMutations.createDelete(KEY, RowKeys.createRangeTombstoneKey(slice), 2 + row));
        }
        large.write(TestMutations.createMutation(
                KEY,
                createLongKey(deleteCount),
                1,
                writer -> writer.writeCell(TestMutations.COLUMN_ID, null, 1, Atoms.NO_EXPIRY, Bytes.EMPTY, 0, 0)));

        for (boolean isReversed : List.of(false, true)) {
            var command = new ReadCommand(KEY, List.of(RowSlice.ALL), isReversed, Integer.MAX_VALUE, 0);
            assertThat(readRows(large, command)).containsExactly(deleteCount);
            assertThat(readDeletionTimes(large, command, deleteCount)).containsOnly(1 + deleteCount);
        }
    }

    /** Each delete ends before all earlier ones, so none supersedes another. Together they exceed the largest result. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsKeyUnderManyUnrepairedRangeTombstones(boolean isReversed) {
        var large = new EngineFixture(1, EngineFixture.createManualFlushSettings());
        int deleteCount = 1_100;
        var expectedTimes = new long[deleteCount + 1];
        Arrays.fill(expectedTimes, Atoms.NO_DELETION);
        for (int index = 0; index < deleteCount; index++) {
            byte[] bound = Arrays.copyOf(createLongKey(isReversed ? index : deleteCount - index), 62_000);
            var slice =
                    isReversed ? new RowSlice(bound, RowSlice.ALL.end()) : new RowSlice(RowSlice.ALL.start(), bound);
            // Equal timestamps must not supersede each other.
            int timestamp = 2 + index / 2;
            large.write(TestMutations.createDelete(KEY, RowKeys.createRangeTombstoneKey(slice), timestamp));
            Arrays.fill(
                    expectedTimes,
                    isReversed ? index + 1 : 0,
                    isReversed ? deleteCount + 1 : deleteCount - index + 1,
                    timestamp);
        }
        var command = new ReadCommand(KEY, List.of(RowSlice.ALL), isReversed, Integer.MAX_VALUE, 0);

        assertThat(readDeletionTimes(large, command, deleteCount + 1)).isEqualTo(expectedTimes);
    }

    /** Returns, for each {@link #createLongKey} below rowCount, the deletion that the result which covers it shows. */
    private static long[] readDeletionTimes(EngineFixture source, ReadCommand command, int rowCount) {
        var times = new long[rowCount];
        readParts(source, command, (covered, result) -> {
            var tombstones = new PartitionTombstones();
            for (RowCursor row = new RowCursor().reset(result.rows()); row.next() && !row.isRegular(); ) {
                tombstones.visitRow(row);
            }
            for (int index = 0; index < rowCount; index++) {
                RowCursor row = new RowCursor()
                        .reset(TestMutations.createDelete(KEY, createLongKey(index), 1)
                                .rows());
                if (row.next() && row.compareKey(covered.start()) >= 0 && row.compareKey(covered.end()) < 0) {
                    times[index] = tombstones.visitRow(row);
                }
            }
        });
        return times;
    }

    /** Follows the boundaries of a command with one slice, and passes each result with the slice that it covers. */
    private static void readParts(EngineFixture source, ReadCommand command, BiConsumer<RowSlice, ReadResult> action) {
        for (ReadCommand part = command; ; ) {
            ReadResult result = source.await(source.startRead(part));
            assertThat(result.oversizeBytes()).isZero();
            byte[] boundary = result.boundary();
            action.accept(
                    (boundary == null ? part : part.stopAt(boundary, 1))
                            .slices()
                            .getFirst(),
                    result);
            if (boundary == null) {
                return;
            }
            part = part.resumeAt(boundary, Integer.MAX_VALUE);
        }
    }

    private static byte[] createLongKey(int row) {
        return Arrays.copyOf(
                RowKeys.createRegularKey(new ByteWriter().writeInt(row).toByteArray()), 2_000);
    }

    /** Follows the boundaries, and returns the rows of {@link #createLongKey} in ascending order. */
    private static List<Integer> readRows(EngineFixture source, ReadCommand command) {
        var rows = new ArrayList<Integer>();
        readParts(source, command, (_, result) -> {
            for (RowCursor row = new RowCursor().reset(result.rows()); row.next(); ) {
                if (row.isRegular()) {
                    rows.add(Bytes.getInt(row.copyKey(), 1));
                } else {
                    AtomCursor tombstone = new AtomCursor().reset(row);
                    tombstone.next();
                    assertThat(tombstone.hlcTime())
                            .as("stamp of a returned tombstone")
                            .isGreaterThan(command.hashedHlcTime());
                }
            }
        });
        return rows.stream().sorted().toList();
    }

    private void write(Mutation mutation, Random random) {
        fixture.write(mutation);
        if (random.nextInt(250) == 0) {
            fixture.await(fixture.engine.flush());
        }
    }

    private List<String> scanRegularKeys() throws StorageException {
        var keys = new ArrayList<String>();
        try (PartitionScanner scanner = fixture.engine.openScanner(
                new ScanRequest(null, EngineFixture.ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null))) {
            for (scanner.nextPartition(); scanner.nextRow(); ) {
                if (scanner.getRow().isRegular()) {
                    keys.add(Arrays.toString(scanner.getRow().copyKey()));
                }
            }
        }
        return keys;
    }
}
