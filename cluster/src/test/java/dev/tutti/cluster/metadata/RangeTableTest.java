package dev.tutti.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Cbor;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RangeTableTest {
    private static final int RANGE_COUNT = 64;

    record Holder(RangeTable<Integer> table) {}

    /** The format that protocol version 3 reads and writes. */
    record PlainHolder(List<RangeTable.Run<Integer>> table) {}

    /** Nodes compare the hashes of encoded tables, so equal content must have equal runs. */
    @Test
    void mapsAndCombinesIntoSameRunsAsGenerating() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 200; trial++) {
            RangeTable<Integer> first = drawTable(random);
            RangeTable<Integer> second = drawTable(random);

            assertThat(first.map(value -> value / 2).getRuns())
                    .isEqualTo(RangeTable.generate(RANGE_COUNT, range -> first.get(range) / 2)
                            .getRuns());
            assertThat(first.combine(second, Math::max).getRuns())
                    .isEqualTo(RangeTable.generate(RANGE_COUNT, range -> Math.max(first.get(range), second.get(range)))
                            .getRuns());
        }
    }

    @Test
    void decodesBothEncodingsIntoSameRunsAndBytes() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 200; trial++) {
            RangeTable<Integer> plain = drawTable(random);
            assertThat(Cbor.encode(new Holder(plain))).isEqualTo(Cbor.encode(new PlainHolder(plain.getRuns())));

            for (RangeTable<Integer> table : List.of(plain, plain.withEncodedRepeats())) {
                byte[] encoded = Cbor.encode(new Holder(table));
                Holder decoded = Cbor.decode(encoded, 0, encoded.length, Holder.class);

                assertThat(decoded.table().getRuns()).isEqualTo(plain.getRuns());
                assertThat(Cbor.encode(decoded)).isEqualTo(encoded);
            }
        }
    }

    private static RangeTable<Integer> drawTable(SplittableRandom random) {
        int[] values = random.ints(RANGE_COUNT, 0, 4).toArray();
        int runLength = 1 + random.nextInt(RANGE_COUNT);
        return RangeTable.generate(RANGE_COUNT, range -> values[range / runLength]);
    }
}
