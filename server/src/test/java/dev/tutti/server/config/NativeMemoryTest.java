package dev.tutti.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NativeMemoryTest {
    @Test
    void warnsOfTheSizesUnderWhichOverloadedNodesWereKilled() {
        assertThat(new NativeMemory(1_400L << 20, 6).describeShortage(2_000L << 20))
                .hasValueSatisfying(warning -> assertThat(warning).contains("1400 MiB", "2000 MiB", "TUTTI_HEAP_SIZE"));
    }

    /** The default heap is a quarter of the limit, and the manual advises at most half. */
    @ParameterizedTest
    @CsvSource({"640, 4", "1024, 4", "1024, 2", "2048, 2", "8192, 2", "262144, 2"})
    void acceptsDefaultAndAdvisedHeaps(long limitMebibytes, int heapDivisor) {
        long heapBytes = (limitMebibytes << 20) / heapDivisor;
        int shardCount = HeapDivision.computeDefaultShardCount(256, heapBytes, 256);

        assertThat(new NativeMemory(heapBytes, shardCount).describeShortage(limitMebibytes << 20))
                .isEmpty();
    }
}
