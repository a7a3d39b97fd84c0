package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.server.runtime.SocketHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;

/**
 * Reads the peer's {@link Handshake}. The result fails with {@link MalformedDataException} or {@link SSLException} if
 * the peer is incompatible, and with another {@link IOException} if the connection breaks.
 */
final class HandshakeReader extends SimpleChannelInboundHandler<ByteBuf> {
    /** @param remainder the bytes that followed the handshake in the same read */
    record Result(Handshake handshake, byte[] remainder) {}

    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private final ByteWriter input = new ByteWriter();

    /** Completes on the channel's loop, within the read that completed the handshake. */
    CompletableFuture<Result> getResult() {
        return result;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
        if (result.isDone()) {
            throw new MalformedDataException("the peer sent data before the handshake was answered");
        }
        SocketHandler.copyInput(message, input);
        var reader = new ByteReader(input.array(), 0, input.length());
        Handshake.decode(reader)
                .ifPresent(handshake -> result.complete(new Result(handshake, reader.readBytes(reader.remaining()))));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent completion && !completion.isSuccess()) {
            result.completeExceptionally(completion.cause());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        result.completeExceptionally(new IOException("the connection closed during the handshake"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!result.completeExceptionally(cause.getCause() instanceof SSLException tlsFailure ? tlsFailure : cause)) {
            var _ = context.close();
        }
    }
}
