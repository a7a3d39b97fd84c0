package dev.tutti.bench.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RingSliceTest {
    /** Key 1 has token 6292367497774912474, and key 2 has -8218881827949364593. */
    @ParameterizedTest
    @CsvSource({"1, 8", "2, 0"})
    void assignsKeyToExactlyOneOfTenSlices(long partitionKey, int expectedIndex) {
        assertThat(IntStream.range(0, 10).filter(index -> new RingSlice(index, 10).containsKey(partitionKey)))
                .containsExactly(expectedIndex);
    }

    @Test
    void rejectsCountBelowOne() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new RingSlice(0, 0))
                .withMessageContaining("count=0");
    }
}
