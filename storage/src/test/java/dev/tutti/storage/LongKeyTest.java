package dev.tutti.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The heap that indexes take does not grow with the length of the keys. */
class LongKeyTest {
    private static final int ROW_COUNT = 160;
    private static final int MAX_INDEX_BYTES = 1 << 20;

    private final EngineFixture fixture =
            new EngineFixture(1, StorageSettings.createDefault(EngineFixture.RANGE_COUNT, 1L << 30));

    @ParameterizedTest
    @CsvSource({"65000, 65000, 1", "65000, 65000, 16", "65000, 0, 160", "0, 65000, 2"})
    void readsRowsWithSmallIndexes(int partitionKeyBytes, int rowKeyBytes, int partitionCount) {
        var value = new byte[5000];
        for (int row = 1; row <= ROW_COUNT; row++) {
            long timestamp = row;
            Mutation mutation = TestMutations.createMutation(
                    createKey(partitionKeyBytes, row % partitionCount),
                    createRowKey(rowKeyBytes, row),
                    timestamp,
                    writer -> writer.writeCell(
                            TestMutations.COLUMN_ID, null, timestamp, Atoms.NO_EXPIRY, value, 0, value.length));
            fixture.write(mutation);
            if (row % (ROW_COUNT / 2) == 0) {
                fixture.await(fixture.engine.flush());
            }
        }
        fixture.await(fixture.engine.compact());
        fixture.restartAfterPowerLoss();

        for (int row = 1; row <= ROW_COUNT; row++) {
            byte[] rowKey = createRowKey(rowKeyBytes, row);
            var slice = new RowSlice(rowKey, RowKeys.computeSuccessor(rowKey));
            var command = new ReadCommand(
                    createKey(partitionKeyBytes, row % partitionCount), List.of(slice), row % 2 == 0, 1, 0);
            RowCursor rows = new RowCursor()
                    .reset(fixture.await(fixture.startRead(command)).rows());
            assertThat(rows.next()).isTrue();
            assertThat(rows.copyKey()).isEqualTo(rowKey);
        }
        assertThat(fixture.engine.getStatistics().indexBytes()).isLessThan(MAX_INDEX_BYTES);
    }

    private static PartitionKey createKey(int prefixBytes, int partition) {
        return PartitionKey.of(TestMutations.TABLE_ID, createKeyBytes(prefixBytes, partition));
    }

    private static byte[] createRowKey(int prefixBytes, int row) {
        return RowKeys.createRegularKey(createKeyBytes(prefixBytes, row));
    }

    private static byte[] createKeyBytes(int prefixBytes, int suffix) {
        return new ByteWriter()
                .writeBytes(new byte[prefixBytes])
                .writeInt(suffix)
                .toByteArray();
    }
}
