package dev.tutti.server.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/** Sizes a socket's reads by its previous ones. Reads of the smallest size use the thread's {@link SpareBuffer}. */
final class ReadBufferAllocator extends AdaptiveRecvByteBufAllocator {
    /** A read that fills its buffer costs a second system call, so the buffer does not shrink below this. */
    private static final int MIN_READ_BYTES = SpareBuffer.CAPACITY_BYTES;

    private static final int MAX_READ_BYTES = 128 << 10;
    private static final SpareBuffer SPARE_BUFFER = new SpareBuffer();

    private static final class ReusingHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle adaptiveHandle;

        ReusingHandle(ExtendedHandle adaptiveHandle) {
            super(adaptiveHandle);
            this.adaptiveHandle = adaptiveHandle;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return guess() == MIN_READ_BYTES ? SPARE_BUFFER.acquireBuffer() : super.allocate(allocator);
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
            return adaptiveHandle.continueReading(mayHaveMoreData);
        }
    }

    /** @param maxReadCount the most reads from one socket in an iteration */
    ReadBufferAllocator(int maxReadCount) {
        super(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES);
        maxMessagesPerRead(maxReadCount);
    }

    @Override
    public ExtendedHandle newHandle() {
        return new ReusingHandle((ExtendedHandle) super.newHandle());
    }
}
