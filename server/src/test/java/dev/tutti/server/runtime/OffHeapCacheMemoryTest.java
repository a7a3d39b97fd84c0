package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OffHeapCacheMemoryTest {
    @Test
    @Timeout(60)
    void lowersItsLimitWithoutBeingAsked() throws InterruptedException {
        assumeTrue(Linux.IS_AVAILABLE);
        var spareBytes = new AtomicLong(OffHeapCacheMemory.CHUNK_BYTES);
        try (var memory = new OffHeapCacheMemory(spareBytes::get, Long.MAX_VALUE, 1)) {
            MemorySegment chunk = Objects.requireNonNull(memory.allocateChunk(0));
            assertThat(memory.getMaxChunkCount()).isPositive();

            spareBytes.set(-OffHeapCacheMemory.CHUNK_BYTES);
            while (memory.getMaxChunkCount() > 0) {
                Thread.sleep(5);
            }

            assertThat(memory.allocateChunk(0)).isNull();
            memory.releaseChunk(chunk);
        }
    }
}
