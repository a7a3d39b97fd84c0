package dev.tutti.server.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * One direct buffer per thread, which successive system calls reuse. Netty's pool would visit a dozen objects for each of
 * them. See journal/design/statement-overhead.md. Thread-safe.
 */
final class SpareBuffer extends FastThreadLocal<ByteBuf> {
    static final int CAPACITY_BYTES = 16 << 10;

    /** Returns an empty buffer of {@link #CAPACITY_BYTES} that nobody else uses. The caller releases it, on any thread. */
    ByteBuf acquireBuffer() {
        ByteBuf buffer = get();
        // A full socket, or a TLS handler with a partial record, has kept the previous buffer.
        if (buffer.refCnt() > 1) {
            remove();
            buffer = get();
        }
        return buffer.clear().retain();
    }

    @Override
    protected ByteBuf initialValue() {
        return Sockets.ALLOCATOR.directBuffer(CAPACITY_BYTES, CAPACITY_BYTES);
    }

    @Override
    protected void onRemoval(ByteBuf buffer) {
        buffer.release();
    }
}
