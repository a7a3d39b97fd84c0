package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.createInsert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargestPartitionsTest {
    private static final int VALUE_BYTES = 16 << 10;
    private static final int ROWS_PER_MIB = 64;

    private final EngineFixture fixture =
            new EngineFixture(1, StorageSettings.createDefault(EngineFixture.RANGE_COUNT, 1 << 30));
    private final Random random = new Random(1);

    @Test
    void listsLargePartitionsOverAllFilesAfterRestart() {
        PartitionKey large = TestMutations.createKey(1);
        PartitionKey largest = TestMutations.createKey(2);
        fixture.writeFile(createRows(large, 0, 20 * ROWS_PER_MIB));
        fixture.writeFile(createRows(largest, 0, 20 * ROWS_PER_MIB));
        fixture.writeFile(createRows(largest, 20 * ROWS_PER_MIB, 40 * ROWS_PER_MIB));
        fixture.writeFile(createRows(TestMutations.createKey(3), 0, 1));

        PartitionKey medium = TestMutations.createKey(4);
        fixture.writeFile(createRows(medium, 0, ROWS_PER_MIB));

        fixture.restartAfterPowerLoss();
        fixture.simulation.runFor(Duration.ofSeconds(10));

        List<PartitionSize> sizes = fixture.engine.getStatistics().largestPartitions();
        assertThat(sizes)
                .extracting(PartitionSize::token)
                .containsExactly(largest.token(), large.token(), medium.token());
        assertThat(sizes.getFirst().storedBytes()).isBetween(39L << 20, 41L << 20);
    }

    private List<Mutation> createRows(PartitionKey key, int startRow, int endRow) {
        return IntStream.range(startRow, endRow)
                .mapToObj(row -> {
                    var value = new byte[VALUE_BYTES];
                    random.nextBytes(value);
                    return createInsert(key, row, 10, value);
                })
                .toList();
    }
}
