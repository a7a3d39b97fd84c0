package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.COLUMN_ID;
import static dev.tutti.storage.TestMutations.createDelete;
import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createMutation;
import static dev.tutti.storage.TestMutations.createRowKey;
import static dev.tutti.storage.TestMutations.createSlice;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads do not examine again what an earlier read found deleted, and return the same rows as if they did. */
class DeletedRowsTest {
    private static final long SECOND = 1_000_000;
    private static final PartitionKey KEY = TestMutations.createKey(0);
    private static final int ROW_COUNT = 60;
    private static final int ROW_BYTES = 25;

    private final EngineFixture fixture = new EngineFixture(1, EngineFixture.createCachingSettings());
    private final ReferenceStore model = new ReferenceStore(new TreeMap<>());

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void readsRowBehindDeletedRowsFromOneBlock(long repairedHlcTime) {
        assertFewBlocksAfterFirstRead(repairedHlcTime, row -> createDelete(KEY, createRowKey(row), 1));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void readsRowBehindRangeTombstonesFromOneBlock(long repairedHlcTime) {
        assertFewBlocksAfterFirstRead(
                repairedHlcTime,
                row -> createDelete(KEY, RowKeys.createRangeTombstoneKey(createSlice(row, row + 1)), 1));
    }

    @Test
    void keepsHashOfExpiredCellWhoseValueCompactionErases() {
        fixture.write(TestMutations.createMutation(
                KEY,
                createRowKey(0),
                1,
                writer -> writer.writeCell(TestMutations.COLUMN_ID, null, 1, 5, new byte[8], 0, 8)));
        long fullHash = readOmittedHash(false);
        long expected = readOmittedHash(true);

        fixture.policy = new TestPolicy(RetentionPolicy.NONE, RetentionPolicy.NONE, List.of(), List.of(), 6_000_000);
        fixture.await(fixture.engine.flush());
        fixture.await(fixture.engine.compact());
        fixture.restartAfterPowerLoss();

        assertThat(readOmittedHash(false)).as("hash that covers the value").isNotEqualTo(fullHash);
        assertThat(readOmittedHash(true)).isNotZero().isEqualTo(expected);
    }

    /** Passes the command through its wire format, as for a remote replica. */
    private long readOmittedHash(boolean omitsExpiry) {
        var encoded = new ByteWriter();
        new ReadCommand(KEY, List.of(RowSlice.ALL), false, 1, 10)
                .withVisibility(List.of(), 0, 1, omitsExpiry)
                .writeTo(encoded);
        return fixture.await(fixture.startRead(ReadCommand.readFrom(new ByteReader(encoded.toByteArray()))))
                .omittedHash();
    }

    /** The cluster enables the second kind of hash while summaries with the first are cached. */
    @Test
    void usesSummaryOnlyForItsKindOfHash() {
        List<Mutation> deletes = IntStream.range(0, 1_500)
                .mapToObj(row -> createDelete(KEY, createRowKey(row), 1))
                .toList();
        deletes.forEach(model::apply);
        fixture.writeFile(deletes);

        for (boolean omitsExpiry : List.of(false, true, false, true)) {
            ReadCommand command = new ReadCommand(KEY, List.of(RowSlice.ALL), false, 1, 0)
                    .withVisibility(List.of(), 0, 1, omitsExpiry);
            assertThat(fixture.await(fixture.startRead(command)).omittedHash())
                    .isEqualTo(model.read(command).omittedHash());
        }
    }

    private void assertFewBlocksAfterFirstRead(long repairedHlcTime, IntFunction<Mutation> createDeletion) {
        int deletedCount = 1_500;
        Mutation insert = createInsert(KEY, deletedCount, 1);
        var mutations = new ArrayList<>(List.of(insert));
        IntStream.range(0, deletedCount).mapToObj(createDeletion).forEach(mutations::add);
        fixture.writeFile(mutations);
        var command =
                new ReadCommand(KEY, List.of(RowSlice.ALL), false, 1, 0).withVisibility(List.of(), repairedHlcTime, 1);
        ReadResult firstResult = fixture.await(fixture.startRead(command));
        fixture.write(createInsert(KEY, deletedCount + 1, 2));
        long blockCount = fixture.engine.getStatistics().readBlockCount();

        ReadResult result = fixture.await(fixture.startRead(command));

        assertThat(result.rows()).isEqualTo(insert.rows());
        assertThat(result.omittedHash()).isEqualTo(firstResult.omittedHash());
        assertThat(result.omittedHash() == 0).isEqualTo(repairedHlcTime == 1);
        assertThat(fixture.engine.getStatistics().readBlockCount() - blockCount).isLessThanOrEqualTo(1);
    }

    @Test
    void passesDeletedRowsOnceForConcurrentReadsOfPartitionThatIsWritten() {
        int deletedCount = 30_000;
        fixture.writeFile(IntStream.range(0, deletedCount)
                .mapToObj(row -> createDelete(KEY, createRowKey(row), 1))
                .toList());
        ReadCommand command = new ReadCommand(KEY, List.of(RowSlice.ALL), false, 1, 0).withVisibility(List.of(), 0, 1);
        Mutation insert = createInsert(KEY, deletedCount, 2);
        fixture.write(insert);
        var durability = new CompletableFuture<Void>();
        fixture.engine.write(createInsert(KEY, deletedCount + 1, 2), WriteCallback.completing(durability));

        var reads =
                IntStream.range(0, 10).mapToObj(_ -> fixture.startRead(command)).toList();

        assertThat(reads)
                .allSatisfy(read -> assertThat(fixture.await(read).rows()).isEqualTo(insert.rows()));
        long blockCount = fixture.engine.getStatistics().readBlockCount();
        fixture.await(durability);
        fixture.await(fixture.startRead(command));
        assertThat(fixture.engine.getStatistics().readBlockCount() - blockCount).isLessThanOrEqualTo(1);
        // Each of the reads passes a part on the loop.
        assertThat(blockCount)
                .isLessThan(2L
                        * deletedCount
                        * ROW_BYTES
                        / EngineFixture.createCachingSettings().blockBytes());
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 40);
    }

    /**
     * Timestamps are unrelated to HLC times, and the reads' watermarks, clocks and dropped columns go back and forth.
     */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void matchesReferenceStoreWhileRowsAreDeletedAndRewritten(int seed) {
        var random = new SplittableRandom(seed);
        fixture.disk.setCacheMissProbability(random.nextDouble(0.5));
        var checks = new ArrayList<CompletableFuture<Void>>();
        for (int second = 100; second < 1_500; second++) {
            int choice = random.nextInt(200);
            if (choice < 80) {
                Mutation mutation = createWrite(random, second);
                fixture.write(mutation);
                model.apply(mutation);
            } else if (choice < 196) {
                ReadCommand command = createRead(random, second);
                if (second % 300 > 100 && random.nextInt(10) > 0) {
                    // The watermark stands still.
                    command = command.withVisibility(
                            command.hiddenColumnIds(), second / 300 * 300L * SECOND, command.repairedHlcTime());
                }
                ReadResult expected = model.read(command);
                checks.add(fixture.startRead(command).thenAccept(actual -> {
                    assertThat(actual.rows()).isEqualTo(expected.rows());
                    assertThat(actual.omittedHash()).isEqualTo(expected.omittedHash());
                }));
            } else if (choice < 198) {
                fixture.await(fixture.engine.flush());
            } else if (choice < 199) {
                Mutation mutation = createWrite(random, second);
                fixture.await(fixture.stage(List.of(mutation)).commit());
                model.apply(mutation);
            } else {
                fixture.await(fixture.engine.discard(null, EngineFixture.ALL_RANGES, Long.MAX_VALUE));
                model.discard(_ -> true, Long.MAX_VALUE);
            }
        }
        checks.forEach(fixture::await);
    }

    private static Mutation createWrite(RandomGenerator random, int second) {
        long timestamp = (second - random.nextInt(random.nextInt(4) == 0 ? 100 : 2)) * SECOND;
        int row = random.nextInt(ROW_COUNT);
        int choice = random.nextInt(100);
        Mutation mutation;
        if (choice < 1) {
            mutation = createDelete(KEY, RowKeys.getPartitionTombstoneKey(), timestamp);
        } else if (choice < 25) {
            int start = row / 4 * 4;
            RowSlice slice = createSlice(start, start + 4 * random.nextInt(1, 3));
            mutation = createDelete(KEY, RowKeys.createRangeTombstoneKey(slice), timestamp);
        } else if (choice < 65) {
            mutation = createDelete(KEY, createRowKey(row), timestamp);
        } else if (choice < 90) {
            byte[] rowKey = choice < 70 ? RowKeys.getStaticKey() : createRowKey(row);
            long expirySeconds = second + random.nextLong(30);
            mutation = createMutation(
                    KEY,
                    rowKey,
                    0,
                    writer -> writer.writeCell(COLUMN_ID, null, timestamp, expirySeconds, new byte[1], 0, 1));
        } else {
            mutation = createInsert(KEY, row, timestamp);
        }
        mutation.assignHlcTime(second * SECOND);
        return mutation;
    }

    private static ReadCommand createRead(RandomGenerator random, int second) {
        int[] bounds = random.ints(0, ROW_COUNT).distinct().limit(4).sorted().toArray();
        List<RowSlice> slices = random.nextBoolean()
                ? List.of(RowSlice.ALL)
                : List.of(createSlice(bounds[0], bounds[1]), createSlice(bounds[2], bounds[3]));
        return new ReadCommand(KEY, slices, random.nextBoolean(), random.nextInt(1, 10), second - random.nextInt(10))
                .withVisibility(
                        random.nextInt(10) == 0 ? List.of(COLUMN_ID) : List.of(),
                        (second - random.nextInt(20)) * SECOND);
    }
}
