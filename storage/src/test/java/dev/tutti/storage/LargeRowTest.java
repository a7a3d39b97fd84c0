package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.COLLECTION_COLUMN_ID;
import static dev.tutti.storage.TestMutations.createMutation;
import static dev.tutti.storage.TestMutations.createRowKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work and the memory for a part of a row do not grow with the row. */
class LargeRowTest {
    private static final PartitionKey KEY = TestMutations.createKey(0);
    private static final int TITLE_COLUMN_ID = COLLECTION_COLUMN_ID + 1;
    private static final int VALUE_BYTES = 100;
    private static final int WRITE_COUNT = 40;
    private static final int ELEMENTS_PER_WRITE = 100;
    private static final int ROW_BYTES = 2 * WRITE_COUNT * ELEMENTS_PER_WRITE * VALUE_BYTES;
    private static final int MAX_PART_BLOCK_COUNT = 40;

    private final EngineFixture fixture = new EngineFixture(1, EngineFixture.createManualFlushSettings());
    private final ReferenceStore model = new ReferenceStore(new TreeMap<>());

    /** Writes a small column between two large collections, whose elements arrive interleaved. */
    @BeforeEach
    void writeRow() {
        for (int index = 0; index < WRITE_COUNT; index++) {
            int firstElement = index;
            write(createMutation(KEY, createRowKey(1), 1, writer -> {
                for (int columnId = COLLECTION_COLUMN_ID; columnId <= TITLE_COLUMN_ID + 1; columnId++) {
                    boolean isTitle = columnId == TITLE_COLUMN_ID;
                    for (int count = 0; count < (isTitle ? 1 : ELEMENTS_PER_WRITE); count++) {
                        byte[] path = new ByteWriter()
                                .writeInt(firstElement + count * WRITE_COUNT)
                                .toByteArray();
                        writer.writeCell(
                                columnId,
                                isTitle ? null : path,
                                1,
                                Atoms.NO_EXPIRY,
                                new byte[VALUE_BYTES],
                                0,
                                VALUE_BYTES);
                    }
                }
            }));
        }
        fixture.await(fixture.engine.flush());
        fixture.await(fixture.engine.compact());
    }

    @Test
    void scansRowInBoundedFragments() throws StorageException {
        int scannedBytes = 0;
        try (PartitionScanner scanner = fixture.engine.openScanner(
                new ScanRequest(null, EngineFixture.ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null))) {
            for (scanner.nextPartition();
                    scanner.nextRow();
                    scannedBytes += scanner.getRow().rowLength()) {
                assertThat(scanner.getRow().rowLength()).isLessThan(ROW_BYTES / 100);
            }
        }

        assertThat(scannedBytes).isGreaterThan(ROW_BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsSmallColumnFromFewBlocks(boolean isReversed) {
        assertReadOfFewBlocks(new ReadCommand(KEY, List.of(RowSlice.ALL), isReversed, 1, 0, ~(1L << TITLE_COLUMN_ID)));
    }

    @Test
    void skipsDroppedColumns() {
        assertReadOfFewBlocks(EngineFixture.createFullRead(KEY)
                .withVisibility(List.of(COLLECTION_COLUMN_ID, TITLE_COLUMN_ID + 1), 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsFilesOfDeletedRow(boolean deletesPartition) {
        write(TestMutations.createDelete(
                KEY, deletesPartition ? RowKeys.getPartitionTombstoneKey() : createRowKey(1), 2));

        assertReadOfFewBlocks(EngineFixture.createFullRead(KEY));
    }

    @Test
    void skipsFilesOfDeletedCollections() {
        write(createMutation(KEY, createRowKey(1), 2, writer -> {
            writer.writeTombstone(COLLECTION_COLUMN_ID, null, 2);
            writer.writeTombstone(TITLE_COLUMN_ID + 1, null, 2);
        }));

        assertReadOfFewBlocks(EngineFixture.createFullRead(KEY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scansFewBlocksOfDeletedElements(boolean deletesRow) throws StorageException {
        write(TestMutations.createInsert(KEY, 2, 1));
        fixture.await(fixture.engine.flush());
        fixture.await(fixture.engine.compact());
        write(createMutation(KEY, createRowKey(1), 2, writer -> {
            writer.writeTombstone(deletesRow ? Atoms.ROW_TOMBSTONE_COLUMN : COLLECTION_COLUMN_ID, null, 2);
            writer.writeTombstone(TITLE_COLUMN_ID + 1, null, 2);
        }));

        assertThat(fixture.scanAll().values())
                .containsExactly(model.read(EngineFixture.createFullRead(KEY)).rows());

        fixture.simulation.runFor(Duration.ofMillis(1));
        assertThat(fixture.engine.getStatistics().scannedBlockCount()).isBetween(1L, (long) MAX_PART_BLOCK_COUNT);
    }

    @Test
    void measuresResultForWhichTooLittleIsReserved() {
        ReadCommand command = EngineFixture.createFullRead(KEY);

        ReadResult oversize = fixture.await(fixture.startRead(command.withReservedBytes(ROW_BYTES / 10)));
        ReadResult whole = fixture.await(fixture.startRead(command.withReservedBytes(oversize.getSizeBytes())));

        assertThat(oversize.rows()).isEmpty();
        assertThat(oversize.getSizeBytes()).isBetween(ROW_BYTES, 2 * ROW_BYTES);
        assertThat(whole.rows()).isEqualTo(model.read(command).rows());
    }

    private void assertReadOfFewBlocks(ReadCommand command) {
        long blockCount = fixture.engine.getStatistics().readBlockCount();

        ReadResult result = fixture.await(fixture.startRead(command));

        assertThat(result.rows()).isEqualTo(model.read(command).rows()).hasSizeLessThan(ROW_BYTES / 100);
        assertThat(fixture.engine.getStatistics().readBlockCount() - blockCount).isLessThan(MAX_PART_BLOCK_COUNT);
    }

    private void write(Mutation mutation) {
        fixture.write(mutation);
        model.apply(mutation);
    }
}
