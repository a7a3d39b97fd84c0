package dev.tutti.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import java.util.SplittableRandom;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RibbonFilterTest {
    private static final int QUERY_COUNT = 100_000;

    @ParameterizedTest
    @CsvSource({"0, 7, 0", "1, 7, 0.012", "36, 7, 0.012", "95, 5, 0.04", "4000, 7, 0.012", "16000, 1, 0.51", "500, 0, 1"
    })
    void admitsAllMembersAndFewOthers(int hashCount, int resultBits, double maxFalsePositiveRate) {
        var random = new SplittableRandom(hashCount);
        var hashes = new LongArrayList();
        random.longs(hashCount).forEach(hashes::addLong);
        if (hashCount > 0) {
            // A partition that spans blocks adds its hash repeatedly.
            hashes.addLong(hashes.getLong(0));
        }
        var output = new ByteWriter();

        RibbonFilter.write(hashes, resultBits, output);

        byte[] content = output.toByteArray();
        RibbonFilter filter = RibbonFilter.readFrom(new ByteReader(content));
        assertThat(hashes).allMatch(hash -> filter.mightContain(content, hash));
        assertThat(random.longs(QUERY_COUNT)
                        .filter(hash -> filter.mightContain(content, hash))
                        .count())
                .isLessThanOrEqualTo((long) (maxFalsePositiveRate * QUERY_COUNT));
        assertThat(content.length).isLessThanOrEqualTo((int) (resultBits * (hashCount * 1.1 + 90) / Byte.SIZE) + 3);
    }
}
