package dev.tutti.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.ListingScope;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeListing;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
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

    /** Repaired tombstones are not in the result, whose size therefore does not bound them. */
    @Test
    void refusesReadThatWouldKeepTooManyOmittedTombstones() {
        var large = new EngineFixture(1, EngineFixture.createManualFlushSettings());
        for (int index = 0; index < 9_000; index++) {
            byte[] prefix = Arrays.copyOf(TestMutations.createRowKey(index), 2_000);
            large.write(TestMutations.createDelete(KEY, RowKeys.createRangeTombstoneKey(RowSlice.ofPrefix(prefix)), 1));
        }
        large.write(TestMutations.createInsert(KEY, 9_000, 1));
        ReadCommand readAll = EngineFixture.createFullRead(KEY).withVisibility(List.of(), 1);
        var readOne = new ReadCommand(KEY, List.of(TestMutations.createSlice(9_000, 9_001)), false, 1, 0)
                .withVisibility(List.of(), 0, 1);
        var listAll = readAll.selectPartition(new PartitionKey(KEY.tableId(), Long.MIN_VALUE, new byte[0]), 1);

        assertThat(large.await(large.startRead(readAll)).oversizeBytes())
                .isGreaterThan(ReadResultBuilder.MAX_ANSWER_BYTES);
        assertThat(large.await(large.startRead(readOne)).rows()).isNotEmpty();
        ReadResult listing = large.await(large.startListing(listAll, new ListingScope(EngineFixture.ALL_RANGES, 1)));
        assertThat(RangeListing.decode(KEY.tableId(), listing))
                .singleElement()
                .matches(partition -> partition.result() == null);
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
                new ScanRequest(null, EngineFixture.ALL_RANGES, ScanRequest.ALL_STAMPS, null))) {
            for (scanner.nextPartition(); scanner.nextRow(); ) {
                if (scanner.getRow().isRegular()) {
                    keys.add(Arrays.toString(scanner.getRow().copyKey()));
                }
            }
        }
        return keys;
    }
}
