package dev.tutti.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaxHlcTimeTableTest {
    private static final long START_MICROS = 1_800_000_000_000_000L;
    private static final int RANGE_COUNT = 8;

    @ParameterizedTest
    @ValueSource(ints = {0, 256, 1 << 16})
    void boundsEveryPartitionWhateverIsEvictedOrWrittenLate(int tableBytes) {
        var table = new MaxHlcTimeTable(tableBytes, RANGE_COUNT, Long.MIN_VALUE);
        var expectedTimes = new HashMap<PartitionKey, Long>();
        var random = new SplittableRandom(1);
        for (int index = 0; index < 2_000; index++) {
            PartitionKey key = createKey(random.nextInt(100));
            long hlcTime = START_MICROS + 100L * index - random.nextInt(50_000);
            table.recordWrite(key, hlcTime);
            expectedTimes.merge(key, hlcTime, Math::max);

            assertThat(expectedTimes.entrySet())
                    .allMatch(entry -> table.getMaxHlcTime(entry.getKey()) >= entry.getValue());
        }
    }

    @Test
    void keepsBoundOfOldPartitionsLowWhileQuarterOfEntriesIsRecent() {
        int entryCount = 1 << 13;
        var table = new MaxHlcTimeTable((long) entryCount * Long.BYTES, RANGE_COUNT, START_MICROS);
        IntStream.range(0, entryCount / 4)
                .forEach(index -> table.recordWrite(createKey(index), START_MICROS + 1_000_000));

        long raisedCount = IntStream.range(entryCount, entryCount + 10_000)
                .filter(index -> table.getMaxHlcTime(createKey(index)) > START_MICROS)
                .count();
        assertThat(raisedCount).isLessThan(50);
    }

    private static PartitionKey createKey(int index) {
        return PartitionKey.of(
                1 + index % 2,
                ByteBuffer.allocate(Integer.BYTES).putInt(index / 2).array());
    }
}
