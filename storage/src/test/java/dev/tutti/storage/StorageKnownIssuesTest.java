package dev.tutti.storage;

import static dev.tutti.storage.EngineFixture.RANGE_COUNT;
import static dev.tutti.storage.TestMutations.COLLECTION_COLUMN_ID;
import static dev.tutti.storage.TestMutations.createDelete;
import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static dev.tutti.storage.TestMutations.createMutation;
import static dev.tutti.storage.TestMutations.createRowKey;
import static dev.tutti.storage.TestMutations.createSlice;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ElementSlice;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The issues of memory and disk space in docs/reference/known-issues.md. */
class StorageKnownIssuesTest {
    private static final int GROWN_ELEMENT_COUNT = 65;
    private static final int GROWN_ELEMENT_BYTES = 1 << 20;
    private static final PartitionKey KEY = createKey(0);
    private static final StorageSettings SMALL_SETTINGS = new StorageSettings(
            RANGE_COUNT, 1 << 20, 4096, 64 << 10, 1024, 32 << 10, 4 << 20, 1 << 20, 0, 192 << 10, 1_000_000_000);
    private static final StorageSettings LARGE_SETTINGS = new StorageSettings(
            RANGE_COUNT, 16 << 20, 4096, 64 << 10, 4096, 4 << 20, 64 << 20, 8 << 20, 0, 0, 1_000_000_000);

    private final SplittableRandom random = new SplittableRandom(1);

    /** The elements of a list have no keys by which a statement could select a slice. */
    @Test
    @ExpectedFailure("size of the refused result")
    void readsListThatWritesHaveGrown() {
        EngineFixture fixture = growRowBeyondReadLimit();

        assertThat(fixture.await(fixture.startRead(EngineFixture.createFullRead(KEY)))
                        .oversizeBytes())
                .as("size of the refused result")
                .isZero();
    }

    @Test
    void readsRowThatWritesHaveGrown() {
        EngineFixture fixture = growRowBeyondReadLimit();

        var indexes = new ArrayList<Integer>();
        for (int first = 0; first < GROWN_ELEMENT_COUNT; first += 30) {
            ReadCommand command = EngineFixture.createFullRead(KEY)
                    .withElementSlices(
                            List.of(new ElementSlice(COLLECTION_COLUMN_ID, createPath(first), createPath(first + 29))));
            for (RowCursor row = new RowCursor()
                            .reset(fixture.await(fixture.startRead(command)).rows());
                    row.next(); ) {
                for (AtomCursor atom = new AtomCursor().reset(row); atom.next(); ) {
                    if (atom.valueLength() == GROWN_ELEMENT_BYTES) {
                        indexes.add(Bytes.getInt(atom.array(), atom.pathOffset()));
                    }
                }
            }
        }

        assertThat(indexes)
                .isEqualTo(IntStream.range(0, GROWN_ELEMENT_COUNT).boxed().toList());
    }

    private static EngineFixture growRowBeyondReadLimit() {
        var fixture = new EngineFixture(1, LARGE_SETTINGS);
        IntStream.range(0, GROWN_ELEMENT_COUNT)
                .forEach(index -> fixture.write(createElement(index, new byte[GROWN_ELEMENT_BYTES])));
        return fixture;
    }

    @Test
    @ExpectedFailure("reservation of the scan")
    void reservesValueThatIsWrittenAndFlushedBeforeScanReachesIt() throws StorageException {
        var fixture = new EngineFixture(1, LARGE_SETTINGS);
        var request = new ScanRequest(null, EngineFixture.ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null);
        try (PartitionScanner scanner = fixture.engine.openScanner(request)) {
            long reservedBytes = scanner.estimateMemoryBytes();
            fixture.write(createInsert(KEY, 0, 10, new byte[8 << 20]));
            fixture.await(fixture.engine.flush());
            long retainedBytes = scanner.nextPartition() && scanner.nextRow()
                    ? scanner.getRow().rowLength()
                    : 0;

            assertThat(reservedBytes).as("reservation of the scan").isGreaterThanOrEqualTo(retainedBytes);
        }
    }

    @Test
    @ExpectedFailure("the disk is full")
    void freesSpaceWithinLargePartitionAfterOtherProgramFillsDisk() {
        var fixture = new EngineFixture(1, SMALL_SETTINGS);
        fixture.writeFile(IntStream.range(0, 3_000)
                .mapToObj(row -> createInsert(KEY, row, 10, createValue()))
                .toList());
        fixture.await(fixture.engine.compact());
        fixture.simulation.runFor(Duration.ofSeconds(30));
        fillDisk(fixture, 0);
        fillDisk(fixture, 1 << 20);

        fixture.write(createDelete(KEY, RowKeys.createRangeTombstoneKey(createSlice(0, 1_500)), 20));
        fixture.simulation.runFor(Duration.ofMinutes(1));

        assertThat(fixture.engine.isDiskFull()).as("the disk is full").isFalse();
    }

    @Test
    @ExpectedFailure("admission of the delete")
    void admitsManyDeletesAfterOtherProgramTakesSpareSpace() {
        var fixture = new EngineFixture(1, SMALL_SETTINGS);
        fixture.write(createInsert(KEY, 0, 10));
        fixture.simulation.runFor(Duration.ofSeconds(30));
        fillDisk(fixture, 0);
        fillDisk(fixture, 0);

        for (int partition = 0; partition < 1_000; partition++) {
            Mutation delete = createDelete(createKey(partition), RowKeys.getPartitionTombstoneKey(), 20);
            assertThat(fixture.engine.write(delete, WriteCallback.completing(new CompletableFuture<>())))
                    .as("admission of the delete")
                    .isEqualTo(WriteAdmission.ACCEPTED);
        }
    }

    private static byte[] createPath(int index) {
        return new ByteWriter().writeInt(index).toByteArray();
    }

    private static Mutation createElement(int index, byte[] value) {
        byte[] path = createPath(index);
        return createMutation(
                KEY,
                createRowKey(0),
                10,
                writer -> writer.writeCell(COLLECTION_COLUMN_ID, path, 10, Atoms.NO_EXPIRY, value, 0, value.length));
    }

    private static void fillDisk(EngineFixture fixture, long freeBytes) {
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + freeBytes);
        fixture.simulation.runFor(Duration.ofSeconds(10));
    }

    private byte[] createValue() {
        var value = new byte[1_000];
        random.nextBytes(value);
        return value;
    }
}
