package dev.tutti.server.runtime;

import dev.tutti.core.bytes.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last handler of a pipeline, between Netty's buffers and the byte arrays that the node works on. A socket or TLS
 * error closes the channel; any other exception stops the node. Confined to the channel's loop.
 */
public abstract class SocketHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SocketHandler.class);
    private static final SpareBuffer SPARE_OUTPUT = new SpareBuffer();

    protected final NettyEventLoop loop;
    protected final Channel channel;

    protected SocketHandler(NettyEventLoop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
    }

    /** Consumes input, which is released afterwards. */
    protected abstract void handleInput(ByteBuf input);

    /** Called once, after the channel has closed, and never from within a write. */
    protected abstract void handleClose();

    /** Returns the bytes that the kernel has not accepted yet. */
    public final long getUnsentBytes() {
        var outboundBuffer = channel.unsafe().outboundBuffer();
        return outboundBuffer == null ? 0 : outboundBuffer.totalPendingWriteBytes() - outboundBuffer.currentProgress();
    }

    /** Writes output to the socket in one system call, and empties it. */
    protected final void writeAndClear(ByteWriter output) {
        // A backlog is counted by its length, so only its first buffer may have a larger capacity.
        ByteBuf buffer = output.length() <= SpareBuffer.CAPACITY_BYTES && getUnsentBytes() == 0
                ? SPARE_OUTPUT.acquireBuffer()
                : channel.alloc().directBuffer(output.length());
        buffer.writeBytes(output.array(), 0, output.length());
        output.clear();
        var _ = channel.writeAndFlush(buffer, channel.voidPromise());
    }

    /** Appends all of input to target. */
    public static void copyInput(ByteBuf input, ByteWriter target) {
        int length = input.readableBytes();
        int offset = target.reserve(length);
        input.readBytes(target.array(), offset, length);
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        var input = (ByteBuf) message;
        loop.runGuarded(this, new InputTask(this, input));
        input.release();
    }

    /** Under the launcher's flags, creating a lambda that captures values is a native call. */
    private record InputTask(SocketHandler handler, ByteBuf input) implements Runnable {
        @Override
        public void run() {
            handler.handleInput(input);
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        loop.runGuarded(this::handleClose);
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOGGER.debug("Closing {}: {}", channel, cause.toString());
        } else {
            LOGGER.warn("Closing {}", channel, cause);
        }
        Sockets.close(channel);
    }
}
