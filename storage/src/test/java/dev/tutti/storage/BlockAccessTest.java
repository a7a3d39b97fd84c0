package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static dev.tutti.storage.TestMutations.createRowKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads load only the blocks that hold their rows. */
class BlockAccessTest {
    private static final int LARGE_VALUE_BYTES = 10_000;

    private final EngineFixture fixture = new EngineFixture(1, EngineFixture.createManualFlushSettings());
    private final List<PartitionKey> keys =
            IntStream.range(0, 100).mapToObj(TestMutations::createKey).sorted().toList();

    @Test
    void readsOneBlockForRowAtEndOfItsBlock() {
        PartitionKey key = createKey(0);
        fixture.writeFile(IntStream.range(0, 20)
                .mapToObj(row -> createInsert(key, row, 1, createLargeValue()))
                .toList());

        fixture.await(fixture.startRead(new ReadCommand(key, List.of(RowSlice.ofRow(createRowKey(7))), false, 10, 0)));

        assertThat(fixture.engine.getStatistics().readBlockCount()).isEqualTo(1);
    }

    /** The file also has a later row, so the discard does not hide all of it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2_000})
    void scansNoBlockOfDiscardedRows(int partitionCount) throws StorageException {
        fixture.compactionGate = new CompletableFuture<>();
        IntStream.range(0, 2_000)
                .forEach(row -> fixture.write(createInsert(createKey(row % partitionCount), row, 1, new byte[100])));
        Mutation later = createInsert(createKey(0), 1_000, 3);
        fixture.writeFile(List.of(later));
        fixture.await(fixture.engine.discard(null, EngineFixture.ALL_RANGES, 2));

        assertThat(fixture.scanAll().values()).containsExactly(later.rows());
        fixture.simulation.runFor(Duration.ofMillis(1));
        assertThat(fixture.engine.getStatistics().scannedBlockCount()).isBetween(1L, 4L);
    }

    @Test
    void readsOneRowOnlyFromFilesThatHoldIt() {
        int fileCount = 3;
        for (int file = 0; file < fileCount; file++) {
            int row = file;
            fixture.writeFile(
                    keys.stream().map(key -> createInsert(key, row, row + 1)).toList());
        }

        for (PartitionKey key : keys) {
            ReadResult result = fixture.await(
                    fixture.startRead(new ReadCommand(key, List.of(RowSlice.ofRow(createRowKey(1))), false, 10, 0)));
            assertThat(result.rows()).isEqualTo(createInsert(key, 1, 2).rows());
        }

        // One file has about one block per five partitions, and a reader keeps its last block.
        assertThat(fixture.engine.getStatistics().readBlockCount()).isLessThan(keys.size() / 3);
    }

    @Test
    void admitsPartitionToFullCacheAtItsSecondMiss() {
        fixture.writeFile(keys.stream().map(key -> createInsert(key, 0, 1)).toList());
        keys.subList(1, keys.size()).forEach(fixture::readTimestamps);

        for (int expectedHitCount : new int[] {0, 0, 1}) {
            assertThat(fixture.readTimestamps(keys.getFirst())).containsExactly(1L);
            assertThat(fixture.engine.getStatistics().cacheHitCount()).isEqualTo(expectedHitCount);
        }
    }

    @Test
    void admitsPartitionToEmptyCacheAtItsSecondMissIfFilesAreFarLarger() {
        fixture.writeFile(keys.stream().map(key -> createInsert(key, 0, 1)).toList());
        fixture.writeFile(IntStream.range(0, 20)
                .mapToObj(row -> createInsert(keys.getLast(), row, 1, createLargeValue()))
                .toList());

        for (int expectedHitCount : new int[] {0, 0, 1}) {
            assertThat(fixture.readTimestamps(keys.getFirst())).containsExactly(1L);
            assertThat(fixture.engine.getStatistics().cacheHitCount()).isEqualTo(expectedHitCount);
        }
    }

    @Test
    void keepsLargeRowOutOfBlockOfPrecedingPartition() throws StorageException {
        fixture.writeFile(
                List.of(createInsert(keys.getFirst(), 0, 1), createInsert(keys.getLast(), 0, 1, createLargeValue())));

        try (PartitionScanner scanner = fixture.engine.openScanner(
                new ScanRequest(null, EngineFixture.ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null))) {
            assertThat(scanner.nextPartition()).isTrue();

            assertThat(scanner.getReadBytes()).isLessThan(LARGE_VALUE_BYTES);
        }
    }

    @Test
    void skipsRestOfWidePartitionThroughIndex() throws StorageException {
        int rowCount = 100;
        fixture.writeFile(IntStream.rangeClosed(0, rowCount)
                .mapToObj(row ->
                        createInsert(row < rowCount ? keys.getFirst() : keys.getLast(), row, 1, createLargeValue()))
                .toList());

        try (PartitionScanner scanner = fixture.engine.openScanner(
                new ScanRequest(null, EngineFixture.ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null))) {
            assertThat(scanner.nextPartition()).isTrue();
            assertThat(scanner.nextPartition()).isTrue();

            assertThat(scanner.getPartitionKey()).isEqualTo(keys.getLast());
            assertThat(scanner.getReadBytes()).isLessThan(rowCount / 5L * LARGE_VALUE_BYTES);
        }
    }

    @Test
    void cachesLargeBlocksThatAreReadRepeatedly() {
        var cachingFixture = new EngineFixture(1, EngineFixture.createCachingSettings());
        List<PartitionKey> readKeys = keys.subList(0, 2);
        cachingFixture.writeFile(readKeys.stream()
                .map(key -> createInsert(key, 0, 1, createLargeValue()))
                .toList());
        Runnable readAll = () -> readKeys.forEach(
                key -> assertThat(cachingFixture.readTimestamps(key)).containsExactly(1L));
        readAll.run();
        readAll.run();
        long blockCount = cachingFixture.engine.getStatistics().readBlockCount();

        readAll.run();

        assertThat(cachingFixture.engine.getStatistics().readBlockCount()).isEqualTo(blockCount);
    }

    /** Returns a value that does not compress. */
    private static byte[] createLargeValue() {
        var value = new byte[LARGE_VALUE_BYTES];
        new SplittableRandom(0).nextBytes(value);
        return value;
    }
}
