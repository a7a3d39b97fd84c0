package dev.tutti.replication.request.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SequenceTableTest {
    private static final long FIRST_ID = Integer.MAX_VALUE - 100L;

    @Test
    void agreesWithSortedMapWhileGrowingAndShrinking() {
        var table = new SequenceTable<Integer>(FIRST_ID);
        var expected = new TreeMap<Long, Integer>();
        var random = new SplittableRandom(1);
        for (int step = 0; step < 100_000; step++) {
            expected.put(table.add(step), step);
            long id = table.getNextId() - 1 - random.nextInt(50);
            assertThat(table.get(id)).isEqualTo(expected.remove(id));
            table.remove(id);
            boolean isDraining = step / 20_000 % 2 == 1;
            while (isDraining && expected.size() > 10) {
                table.remove(expected.pollFirstEntry().getKey());
            }
            if (step % 5_000 == 0) {
                assertThat(LongStream.range(table.getOldestId(), table.getNextId())
                                .mapToObj(table::get)
                                .filter(Objects::nonNull)
                                .toList())
                        .isEqualTo(List.copyOf(expected.values()));
            }
            assertThat(table.size()).isEqualTo(expected.size());
        }
        assertThat(table.getOldestId()).isEqualTo(expected.firstKey());
    }

    @Test
    void findsNothingUnderIdThatSharesSlot() {
        var table = new SequenceTable<String>(FIRST_ID);
        long id = table.add("value");
        assertThat(table.get(id + (1 << 20))).isNull();
        assertThat(table.get(id - (1 << 20))).isNull();
    }
}
