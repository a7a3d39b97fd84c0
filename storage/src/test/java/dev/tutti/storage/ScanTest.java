package dev.tutti.storage;

import static dev.tutti.storage.EngineFixture.ALL_RANGES;
import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What scans and reads cost in blocks, and what ingests accept. */
class ScanTest {
    private static final PartitionKey KEY = createKey(0);

    private final EngineFixture fixture = new EngineFixture();

    private static List<Mutation> createInserts(int partitionStep, long time) {
        return IntStream.iterate(0, partition -> partition < 2000, partition -> partition + partitionStep)
                .mapToObj(partition -> createInsert(createKey(partition), (int) time, time))
                .toList();
    }

    private long countScannedBlocks(BitSet ranges, long minHlcTime) throws StorageException {
        return countScannedBlocks(new ScanRequest(null, ranges, minHlcTime, null));
    }

    private long countScannedBlocks(ScanRequest request) throws StorageException {
        long initialCount = fixture.engine.getStatistics().scannedBlockCount();
        fixture.scan(request);
        fixture.simulation.runFor(Duration.ofMillis(1));
        return fixture.engine.getStatistics().scannedBlockCount() - initialCount;
    }

    @Test
    void readsOnlyBlocksOfSelectedRangesAndUnrepairedAtoms() throws StorageException {
        fixture.writeFile(createInserts(1, 10));
        fixture.writeFile(createInserts(20, 20));
        fixture.policy = new TestPolicy(10, RetentionPolicy.NONE);
        fixture.await(fixture.engine.compact());

        long totalCount = countScannedBlocks(ALL_RANGES, ScanRequest.ALL_HLC_TIMES);

        assertThat(countScannedBlocks(ALL_RANGES, 20)).isZero();
        assertThat(countScannedBlocks(ALL_RANGES, 10)).isBetween(1L, totalCount / 15);
        assertThat(countScannedBlocks(BitSet.valueOf(new long[] {1 << 5}), 0)).isBetween(1L, totalCount / 10);
    }

    @Test
    void readsNoFileWhoseHlcTimesAreIgnoredInTheRange() throws StorageException {
        fixture.writeFile(createInserts(20, 10));
        fixture.writeFile(createInserts(1, 20));
        long totalCount = countScannedBlocks(ALL_RANGES, 0);

        assertThat(countScannedBlocks(createRequest((_, min, max) -> min >= 20 && max <= 20)))
                .isBetween(1L, totalCount / 10);
        assertThat(countScannedBlocks(createRequest((range, min, _) -> min >= 20 && range % 4 < 2)))
                .isBetween(totalCount / 3, 2 * totalCount / 3);
        assertThat(countScannedBlocks(createRequest((_, min, _) -> min > 20))).isEqualTo(totalCount);
    }

    private static ScanRequest createRequest(ScanRequest.IgnoredTimes ignoredTimes) {
        return new ScanRequest(null, ALL_RANGES, 0, null, ignoredTimes);
    }

    @Test
    void keepsReplacedFilesReadableForOpenScanner() throws StorageException {
        fixture.writeFile(createInserts(10, 10));
        PartitionScanner scanner = fixture.engine.openScanner(new ScanRequest(null, ALL_RANGES, 0, null));

        fixture.await(fixture.engine.discard(null, ALL_RANGES, Long.MAX_VALUE));
        fixture.await(fixture.engine.compact());

        assertThat(EngineFixture.drainScanner(scanner)).hasSize(200);
    }

    @Test
    void seesPartitionAsOfOneMoment() throws StorageException {
        fixture.write(createInsert(KEY, 0, 1));
        try (PartitionScanner scanner = fixture.engine.openScanner(new ScanRequest(null, ALL_RANGES, 0, null))) {
            assertThat(scanner.nextPartition() && scanner.nextRow()).isTrue();

            fixture.write(createInsert(KEY, 1, 2));

            assertThat(scanner.nextRow()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seeksWithinWidePartition(boolean isReversed) {
        List<Mutation> rows = IntStream.range(0, 100_000)
                .mapToObj(row -> createInsert(KEY, row, row))
                .toList();
        fixture.await(fixture.stage(rows).commit());
        var command = new ReadCommand(KEY, List.of(TestMutations.createSlice(30_000, 70_001)), isReversed, 1, 0);
        fixture.await(fixture.startRead(command));
        long initialCount = fixture.engine.getStatistics().readBlockCount();

        ReadResult result = fixture.await(fixture.startRead(command));

        assertThat(result.rows())
                .isEqualTo(rows.get(isReversed ? 70_000 : 30_000).rows());
        assertThat(result.boundary()).isNotNull();
        assertThat(fixture.engine.getStatistics().readBlockCount() - initialCount)
                .isLessThan(5);
    }

    @Test
    void movesReadThroughManyTombstonesOffTheLoop() {
        fixture.disk.setCacheMissProbability(0);
        var rows = new ArrayList<Mutation>();
        IntStream.range(0, 3000)
                .forEach(row -> rows.add(TestMutations.createDelete(KEY, TestMutations.createRowKey(row), 1)));
        rows.add(createInsert(KEY, 3000, 2));
        fixture.await(fixture.stage(rows).commit());

        assertThat(fixture.readTimestamps(KEY)).containsExactly(2L);
        assertThat(fixture.engine.getStatistics().diskReadCount()).isEqualTo(1);
    }

    @Test
    void rejectsIngestOutOfOrderOrOutsideItsRanges() throws IOException {
        byte[] rows = createInsert(KEY, 0, 1).rows();
        Ingest repeating = fixture.engine.beginIngest(ALL_RANGES);
        repeating.append(KEY, rows, 0, rows.length);
        Ingest outside = fixture.engine.beginIngest(new BitSet());

        for (Ingest ingest : List.of(repeating, outside)) {
            assertThatThrownBy(() -> ingest.append(KEY, rows, 0, rows.length))
                    .isInstanceOf(MalformedDataException.class);
            assertThat(ingest.commit()).isCompletedExceptionally();
        }
        assertThat(fixture.scanAll()).isEmpty();
    }

    @Test
    void keepsBufferedIngestAfterPowerLoss() throws IOException {
        Ingest ingest = fixture.engine.beginIngest(ALL_RANGES);
        ingest.setBuffered(true);
        for (int row = 0; row < 3000; row++) {
            byte[] rows = createInsert(KEY, row, 2).rows();
            ingest.append(KEY, rows, 0, rows.length);
        }

        fixture.await(ingest.commit());
        fixture.restartAfterPowerLoss();

        assertThat(fixture.readTimestamps(KEY)).hasSize(3000);
    }

    @Test
    void doesNotDiscardIngestCommittedAfterTheCall() {
        Ingest ingest = fixture.stage(List.of(createInsert(KEY, 1, 2)));
        var _ = fixture.startWrite(createInsert(KEY, 0, 1));

        var discard = fixture.engine.discard(null, ALL_RANGES, Long.MAX_VALUE);
        fixture.await(ingest.commit());
        fixture.await(discard);
        fixture.restartAfterPowerLoss();

        assertThat(fixture.readTimestamps(KEY)).containsExactly(2L);
    }

    @Test
    void delaysIngestsWhileCompactionIsBehind() {
        var isCompactionResumed = new CompletableFuture<Void>();
        fixture.compactionGate = isCompactionResumed;
        CompletableFuture<Void> commit;
        int fileCount = 0;
        do {
            commit = fixture.stage(List.of(createInsert(KEY, fileCount++, 1))).commit();
            fixture.simulation.runFor(Duration.ofSeconds(1));
        } while (commit.isDone() && fileCount < 64);
        assertThat(commit).isNotDone();
        fixture.write(createInsert(KEY, fileCount, 1));

        isCompactionResumed.complete(null);
        fixture.await(commit);

        assertThat(fixture.readTimestamps(KEY)).hasSize(fileCount + 1);
    }
}
