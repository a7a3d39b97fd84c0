package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.COLLECTION_COLUMN_ID;
import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static dev.tutti.storage.TestMutations.createMutation;
import static dev.tutti.storage.TestMutations.createRowKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowSlice;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After an accepted data loss, a damaged block costs only its own rows. */
class SalvageTest {
    private static final PartitionKey KEY = createKey(1);
    private static final int CELL_COUNT = 600;

    /** A damaged index loses a segment: four blocks, or four fragments of a large row. */
    private static final int MAX_LOST_CELL_COUNT = 60;

    private final EngineFixture fixture = new EngineFixture(1, EngineFixture.createManualFlushSettings());
    private boolean isDataLossAccepted;

    static IntStream listPercentages() {
        return IntStream.range(0, 27).map(index -> 3 * index);
    }

    @ParameterizedTest
    @MethodSource("listPercentages")
    void keepsIntactRowsThroughRestartAndCompaction(int percentage) throws StorageException {
        corruptFile(writePartition(), percentage);
        assertThat(fixture.readTimestamps(KEY)).isEmpty();

        isDataLossAccepted = true;
        fixture.await(fixture.engine.salvagePartitions());

        List<Long> timestamps = fixture.readTimestamps(KEY);
        assertThat(timestamps).hasSizeBetween(CELL_COUNT - MAX_LOST_CELL_COUNT, CELL_COUNT - 1);
        fixture.restartAfterPowerLoss();
        byte[] expected = fixture.scanAll().get(KEY);
        assertThat(countAtoms(expected)).isEqualTo(timestamps.size());
        for (boolean isReversed : List.of(true, false)) {
            var command = new ReadCommand(KEY, List.of(RowSlice.ALL), isReversed, Integer.MAX_VALUE, 0);
            assertThat(fixture.await(fixture.startRead(command)).rows()).isEqualTo(expected);
        }
        fixture.await(fixture.engine.compact());
        assertThat(fixture.readTimestamps(KEY)).isEqualTo(timestamps);
    }

    /** The operator has run the command on another node, and this one finds its second block afterwards. */
    @Test
    void salvagesWithoutRequestAndAfterFurtherDamage() {
        Path file = writePartition();
        corruptFile(file, 5);

        isDataLossAccepted = true;
        fixture.await(fixture.engine.compact().handle((_, _) -> true));
        fixture.simulation.runFor(Duration.ofSeconds(2));
        corruptFile(file, 60);

        assertThat(fixture.readTimestamps(KEY)).hasSizeBetween(CELL_COUNT - 2 * MAX_LOST_CELL_COUNT, CELL_COUNT - 2);
    }

    /** Writes small rows, and between them one large row. */
    private Path writePartition() {
        fixture.engine.setDataLossSource(() -> isDataLossAccepted);
        fixture.writeFile(
                IntStream.range(0, CELL_COUNT).mapToObj(SalvageTest::createCell).toList());
        return fixture.listFiles("data-").getFirst();
    }

    private static Mutation createCell(int index) {
        long time = index + 1L;
        if (index < 200 || index >= 400) {
            return createInsert(KEY, index, time);
        }
        byte[] path = {(byte) index};
        return createMutation(
                KEY,
                createRowKey(200),
                time,
                writer -> writer.writeCell(COLLECTION_COLUMN_ID, path, time, Atoms.NO_EXPIRY, path, 0, 1));
    }

    private void corruptFile(Path file, int percentage) {
        fixture.disk.flipBit(file, fixture.disk.readFile(file).length * percentage / 100);
        assertThat(catchThrowable(fixture::scanAll)).isInstanceOf(StorageException.class);
        fixture.simulation.runUntil(() -> fixture.engine.getDamage() != null);
        fixture.await(fixture.engine.acknowledgeDamage(fixture.engine.getDamage()));
    }

    private static int countAtoms(byte[] rows) {
        int atomCount = 0;
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (AtomCursor atom = new AtomCursor().reset(row); atom.next(); ) {
                atomCount++;
            }
        }
        return atomCount;
    }
}
