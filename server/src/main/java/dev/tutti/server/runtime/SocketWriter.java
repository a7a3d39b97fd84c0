package dev.tutti.server.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes to one socket, either through Netty or on the loop's {@link SendThread}. Its methods are called on the loop.
 *
 * <p>Bytes stay in order because only one of the two paths has any at a time. When the kernel takes less than a whole
 * buffer from the send thread, that thread returns the remainder, and every later buffer, to Netty's queue.
 */
final class SocketWriter {
    private final NettyEventLoop loop;
    private final Channel channel;

    /** The bytes given to the send thread that have reached neither the kernel nor Netty. */
    private final AtomicLong delegatedBytes = new AtomicLong();

    /** False if the socket has TLS or no native descriptor. */
    private boolean canDelegate;

    /**
     * The send thread's own descriptor of the socket. Netty may close the original at any time, after which its number
     * could name another client's socket.
     */
    private @Nullable FileDescriptor duplicate;

    /** Set by the send thread; cleared by the loop while delegatedBytes is zero. */
    private volatile boolean isReturningBuffers;

    SocketWriter(NettyEventLoop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
        canDelegate = Linux.IS_AVAILABLE
                && channel instanceof UnixChannel
                && channel.pipeline().get(SslHandler.class) == null;
    }

    /** Returns the bytes that the kernel has not accepted yet. */
    long getUnsentBytes() {
        return delegatedBytes.get() + getNettyBacklogBytes();
    }

    /** Takes ownership of buffer, which is direct and not empty. */
    void write(ByteBuf buffer) {
        SendThread sendThread = loop.getSendThread();
        boolean hasDelegatedBytes = delegatedBytes.get() > 0;
        FileDescriptor descriptor =
                sendThread != null && (hasDelegatedBytes || (loop.isBusy() && getNettyBacklogBytes() == 0))
                        ? findDuplicate(sendThread)
                        : null;
        if (sendThread == null || descriptor == null) {
            writeThroughNetty(buffer);
            return;
        }
        if (!hasDelegatedBytes) {
            isReturningBuffers = false;
        }
        delegatedBytes.addAndGet(buffer.readableBytes());
        sendThread.submit(() -> sendDelegated(descriptor, buffer));
    }

    /** Closes the socket once everything written so far has reached the kernel. */
    void closeAfterWrites() {
        Runnable close = () -> {
            var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        };
        SendThread sendThread = loop.getSendThread();
        if (sendThread == null || delegatedBytes.get() == 0) {
            close.run();
        } else {
            sendThread.submit(() -> loop.execute(close));
        }
    }

    private long getNettyBacklogBytes() {
        var outboundBuffer = channel.unsafe().outboundBuffer();
        return outboundBuffer == null ? 0 : outboundBuffer.totalPendingWriteBytes();
    }

    private void writeThroughNetty(ByteBuf buffer) {
        var _ = channel.writeAndFlush(buffer, channel.voidPromise());
    }

    /** Returns null if the socket cannot be written on the send thread, or has closed. */
    private @Nullable FileDescriptor findDuplicate(SendThread sendThread) {
        if (!canDelegate || !channel.isActive()) {
            return null;
        }
        if (duplicate == null) {
            int number = Linux.duplicateDescriptor(((UnixChannel) channel).fd().intValue());
            canDelegate = number >= 0;
            if (canDelegate) {
                duplicate = new FileDescriptor(number);
                var _ = channel.closeFuture().addListener(_ -> sendThread.submit(() -> Linux.closeDescriptor(number)));
            }
        }
        return duplicate;
    }

    /** Runs on the send thread. */
    private void sendDelegated(FileDescriptor descriptor, ByteBuf buffer) {
        int length = buffer.readableBytes();
        if (!isReturningBuffers) {
            buffer.skipBytes(trySend(descriptor, buffer.nioBuffer()));
        }
        if (!buffer.isReadable()) {
            buffer.release();
            delegatedBytes.addAndGet(-length);
            return;
        }
        isReturningBuffers = true;
        loop.execute(() -> {
            delegatedBytes.addAndGet(-length);
            writeThroughNetty(buffer);
        });
    }

    /** Returns the number of bytes sent. After an error that is zero, and Netty meets the error itself. */
    private static int trySend(FileDescriptor descriptor, ByteBuffer bytes) {
        try {
            return descriptor.write(bytes, bytes.position(), bytes.limit());
        } catch (IOException _) {
            return 0;
        }
    }
}
