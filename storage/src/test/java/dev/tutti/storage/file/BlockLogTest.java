package dev.tutti.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockLogTest {
    private static final int CHUNK_BYTES = 4096;

    /** The second bucket count is so small that buckets overflow. */
    @ParameterizedTest
    @ValueSource(ints = {256, 2})
    void returnsOnlyExactBlocksWhileItGrowsAndShrinks(int bucketCount) {
        var log = new BlockLog(new BlockSlots(bucketCount), CHUNK_BYTES);
        var random = new Random(bucketCount);
        int hitCount = 0;
        for (int step = 0; step < 100_000; step++) {
            int choice = random.nextInt(400);
            if (choice < 2 && log.getChunkCount() < 6) {
                log.addChunk(MemorySegment.ofArray(new byte[CHUNK_BYTES]));
            } else if (choice < 4 && log.getChunkCount() > 0) {
                log.removeChunk().fill((byte) -1);
            } else {
                hitCount += readThrough(log, random.nextInt(random.nextInt(300) + 1)) ? 1 : 0;
            }
        }
        assertThat(hitCount).isGreaterThan(5_000);
    }

    @Test
    void keepsUsedBlocksWhileOthersPassThrough() {
        var log = new BlockLog(new BlockSlots(256), CHUNK_BYTES);
        IntStream.range(0, 4).forEach(_ -> log.addChunk(MemorySegment.ofArray(new byte[CHUNK_BYTES])));
        int hotCount = 10;
        IntStream.range(0, hotCount).forEach(block -> readThrough(log, block));

        for (int coldBlock = hotCount; coldBlock < 10_000; coldBlock++) {
            assertThat(readThrough(log, coldBlock)).isFalse();
            assertThat(readThrough(log, coldBlock % hotCount)).isTrue();
        }
        assertThat(readThrough(log, hotCount)).isFalse();
    }

    /** Returns whether the block was cached, and adds it otherwise. */
    private static boolean readThrough(BlockLog log, int block) {
        var random = new Random(block * 0x9E3779B97F4A7C15L);
        var expected = new byte[random.nextInt(1, CHUNK_BYTES / 8)];
        random.nextBytes(expected);
        var actual = new byte[expected.length];
        boolean isHit = log.copyBlock(block % 3, block / 3, actual, actual.length, true);
        if (isHit) {
            assertThat(actual).isEqualTo(expected);
        } else {
            log.addBlock(block % 3, block / 3, expected, expected.length);
        }
        return isHit;
    }
}
