package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class SpareBufferTest {
    private final SpareBuffer spare = new SpareBuffer();

    @AfterEach
    void releaseSpare() {
        spare.remove();
    }

    @Test
    void reusesReleasedBuffer() {
        ByteBuf first = spare.acquireBuffer().writeInt(1);
        first.release();

        ByteBuf second = spare.acquireBuffer();

        assertThat(second).isSameAs(first);
        assertThat(second.writableBytes()).isEqualTo(SpareBuffer.CAPACITY_BYTES);
        second.release();
    }

    @Test
    void leavesUnreleasedBufferToItsUser() {
        ByteBuf first = spare.acquireBuffer().writeInt(1);

        spare.acquireBuffer().writeInt(2).release();

        assertThat(first.readInt()).isEqualTo(1);
        assertThat(first.release()).as("the last reference").isTrue();
    }
}
