package dev.tutti.server.client;

import dev.tutti.core.bytes.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Arrays;

/** One connection's responses that wait on the heap while the socket buffers are short. Confined to its shard's loop. */
final class DeferredOutput {
    /** A connection with deferred output takes this much of the socket buffers. */
    static final int CHUNK_BYTES = 32 << 10;

    /** The bytes that the connections of one loop may still defer. */
    static final class Budget {
        private long freeBytes;

        Budget(long capacityBytes) {
            freeBytes = capacityBytes;
        }
    }

    private final Budget budget;
    private final ArrayDeque<byte[]> chunks = new ArrayDeque<>(0);
    private long byteCount;

    DeferredOutput(Budget budget) {
        this.budget = budget;
    }

    long getByteCount() {
        return byteCount;
    }

    boolean isEmpty() {
        return chunks.isEmpty();
    }

    /** Appends frames and empties it, unless that would exceed the budget. */
    boolean tryAppend(ByteWriter frames) {
        int length = frames.length();
        if (length > budget.freeBytes) {
            return false;
        }
        for (int offset = 0; offset < length; offset += CHUNK_BYTES) {
            chunks.add(Arrays.copyOfRange(frames.array(), offset, Math.min(length, offset + CHUNK_BYTES)));
        }
        addByteCount(length);
        frames.clear();
        return true;
    }

    ByteBuf removeChunk() {
        byte[] chunk = chunks.remove();
        addByteCount(-chunk.length);
        return Unpooled.wrappedBuffer(chunk);
    }

    void clear() {
        chunks.clear();
        addByteCount(-byteCount);
    }

    private void addByteCount(long delta) {
        byteCount += delta;
        budget.freeBytes -= delta;
    }
}
