package dev.tutti.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Root indexes stay within the memory for indexes, whatever the length of the keys. */
class RootIndexTest {
    private static final int INDEX_CACHE_BYTES = 64 << 10;

    /** Each row has a block, and each segment has four blocks. */
    private static final int ROW_COUNT = 1600;

    private final EngineFixture fixture = new EngineFixture(
            1,
            new StorageSettings(
                    EngineFixture.RANGE_COUNT,
                    64 << 20,
                    4096,
                    INDEX_CACHE_BYTES,
                    256,
                    1 << 20,
                    64 << 20,
                    8 << 20,
                    0,
                    0,
                    500_000_000));

    @ParameterizedTest
    @CsvSource({"480, 0", "0, 480", "100, 100", "500, 0", "600, 0"})
    void readsEveryRowWithinBudgetAlsoAfterCorruptionOfRootKeys(int partitionKeyBytes, int rowKeyBytes) {
        var key = PartitionKey.of(TestMutations.TABLE_ID, new byte[partitionKeyBytes + 1]);
        List<Mutation> mutations = IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> TestMutations.createMutation(
                        key,
                        createRowKey(rowKeyBytes, row),
                        1,
                        writer -> writer.writeCell(
                                TestMutations.COLUMN_ID, null, 1, Atoms.NO_EXPIRY, new byte[256], 0, 256)))
                .toList();
        fixture.writeFile(mutations);
        fixture.await(fixture.engine.compact());
        fixture.restartAfterPowerLoss();
        assertThat(fixture.engine.getStatistics().indexBytes()).isLessThanOrEqualTo(INDEX_CACHE_BYTES);

        // These bytes lie in the root's keys, which precede the summary.
        Path file = fixture.listFiles("data-").getLast();
        int sizeBytes = fixture.disk.readFile(file).length;
        IntStream.range(10, 40).forEach(index -> fixture.disk.flipBit(file, sizeBytes - 150 * index));
        for (int row = ROW_COUNT - 1; row >= 0; row -= 3) {
            var command =
                    new ReadCommand(key, List.of(RowSlice.ofRow(createRowKey(rowKeyBytes, row))), row % 2 == 0, 1, 0);
            assertThat(fixture.await(fixture.startRead(command)).rows())
                    .isEqualTo(mutations.get(row).rows());
        }
        assertThat(fixture.engine.getStatistics().indexBytes()).isLessThanOrEqualTo(INDEX_CACHE_BYTES);
    }

    private static byte[] createRowKey(int prefixBytes, int row) {
        return RowKeys.createRegularKey(
                new ByteWriter().writeBytes(new byte[prefixBytes]).writeInt(row).toByteArray());
    }
}
