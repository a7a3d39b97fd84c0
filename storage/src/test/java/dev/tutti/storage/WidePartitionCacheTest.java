package dev.tutti.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WidePartitionCacheTest {
    private static final PartitionKey KEY = TestMutations.createKey(1);
    private static final int ROW_COUNT = 1_000;

    /** Smaller blocks would make the rows of random writes into fragments, which are not cached. */
    private static final StorageSettings SETTINGS = new StorageSettings(
            EngineFixture.RANGE_COUNT,
            64 << 20,
            4 << 20,
            1 << 20,
            2048,
            32 << 10,
            64 << 20,
            8 << 20,
            0,
            0,
            500_000_000);

    private final EngineFixture fixture = new EngineFixture(1, SETTINGS);
    private final ReferenceStore model = new ReferenceStore(new TreeMap<>());

    @BeforeEach
    void writePartition() {
        List<Mutation> inserts = IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> TestMutations.createInsert(KEY, row, 1))
                .toList();
        fixture.writeFile(inserts);
        inserts.forEach(model::apply);
    }

    private void write(Mutation mutation) {
        fixture.write(mutation);
        model.apply(mutation);
    }

    /** Checks a read, and returns whether the cache answered it. */
    private boolean read(ReadCommand command) {
        long hitCount = fixture.engine.getStatistics().cacheHitCount();
        assertThat(fixture.await(fixture.startRead(command)).rows())
                .isEqualTo(model.read(command).rows());
        return fixture.engine.getStatistics().cacheHitCount() > hitCount;
    }

    private boolean readAll() {
        return read(EngineFixture.createFullRead(KEY));
    }

    private void readUntilCached() {
        for (int readCount = 0; !readAll(); readCount++) {
            assertThat(readCount).isLessThan(200);
            fixture.simulation.runFor(Duration.ofMillis(10));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void answersLikeTheSourcesThroughWritesAndFlushes(int seed) {
        var random = new SplittableRandom(seed);
        int hitCount = 0;
        for (int step = 2; step < 3_000; step++) {
            if (random.nextInt(10) == 0) {
                write(TestMutations.createRandom(random, KEY, ROW_COUNT, step + random.nextInt(100)));
            } else if (random.nextInt(200) == 0) {
                fixture.await(fixture.engine.flush());
            } else {
                int row = random.nextInt(ROW_COUNT);
                RowSlice slice = TestMutations.createSlice(row, row + random.nextInt(1, 100));
                hitCount += read(new ReadCommand(KEY, List.of(slice), random.nextBoolean(), random.nextInt(1, 50), 0))
                        ? 1
                        : 0;
            }
        }
        assertThat(hitCount).isGreaterThan(1_500);
    }

    /** Some of these loads overlap the write, which their snapshot of the memtable lacks. */
    @Test
    void appliesWritesThatBecomeVisibleDuringALoad() {
        for (int attempt = 0; attempt < 100; attempt++) {
            fixture.restartAfterPowerLoss();
            Mutation insert = TestMutations.createInsert(KEY, attempt, 2);
            CompletableFuture<Void> write = fixture.startWrite(insert);
            fixture.simulation.runFor(Duration.ofNanos(20_000L * attempt));
            for (int readCount = 0; readCount < 40; readCount++) {
                var _ = fixture.startRead(EngineFixture.createFullRead(KEY));
            }
            fixture.await(write);
            model.apply(insert);

            readUntilCached();
        }
    }

    @Test
    void forgetsThePartitionAfterAnIngest() {
        readUntilCached();
        Mutation insert = TestMutations.createInsert(KEY, 5, 2);

        fixture.await(fixture.stage(List.of(insert)).commit());
        model.apply(insert);

        readUntilCached();
    }

    /** The cache keeps the rows that the purged tombstone deleted, and a summary from the files lacks that tombstone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsRowsDeletedWhenASummaryIsFoundAfterThePurge(boolean deletesPartition) {
        readUntilCached();
        RowSlice deletedSlice = TestMutations.createSlice(500, 520);
        write(TestMutations.createDelete(
                KEY,
                deletesPartition ? RowKeys.getPartitionTombstoneKey() : RowKeys.createRangeTombstoneKey(deletedSlice),
                2));
        fixture.policy = new TestPolicy(2, 2);
        fixture.await(fixture.engine.compact());
        IntStream.range(0, 40)
                .forEach(row -> write(TestMutations.createDelete(KEY, TestMutations.createRowKey(row), 3)));
        IntStream.range(ROW_COUNT, ROW_COUNT + 100).forEach(row -> write(TestMutations.createInsert(KEY, row, 3)));

        read(EngineFixture.createFullRead(KEY).withVisibility(List.of(), 3));

        read(new ReadCommand(KEY, List.of(deletedSlice), false, 100, 0).withVisibility(List.of(), 3));
    }

    @Test
    void loadsAPartitionThatIsWrittenAfterEveryRead() {
        for (int time = 2; !readAll(); time++) {
            assertThat(time).isLessThan(200);
            write(TestMutations.createInsert(KEY, 0, time));
        }
    }

    @Test
    void loadsAPartitionWhoseLongReadsAreOutnumberedByWrites() {
        for (int time = 2; !readAll(); time++) {
            assertThat(time).isLessThan(20);
            for (int row = 0; row < 10; row++) {
                write(TestMutations.createInsert(KEY, row, time));
            }
        }
    }

    @Test
    void dropsAPartitionThatIsOnlyWritten() {
        readUntilCached();

        IntStream.range(2, 2_000).forEach(time -> write(TestMutations.createInsert(KEY, 0, time)));

        assertThat(readAll()).isFalse();
    }
}
