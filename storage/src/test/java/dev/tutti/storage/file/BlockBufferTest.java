package dev.tutti.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class BlockBufferTest {
    private final BlockBuffer.Pool pool = new BlockBuffer.Pool();

    @Test
    void reusesBufferOnlyAfterItsLastRelease() {
        BlockBuffer shared = pool.acquireBuffer(3_000).retain();

        shared.release();
        assertThat(pool.acquireBuffer(3_000)).isNotSameAs(shared);

        shared.release();
        assertThat(pool.acquireBuffer(3_100).getArray()).hasSizeGreaterThanOrEqualTo(3_100);
        assertThat(pool.acquireBuffer(2_900)).isSameAs(shared);
    }

    @Test
    void keepsNoLargeBuffer() {
        BlockBuffer large = pool.acquireBuffer(100_000);
        large.release();

        assertThat(pool.acquireBuffer(100_000)).isNotSameAs(large);
        assertThatIllegalStateException().isThrownBy(large::release);
    }
}
