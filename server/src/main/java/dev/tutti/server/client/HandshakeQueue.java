package dev.tutti.server.client;

import dev.tutti.server.runtime.NettyEventLoop;
import dev.tutti.server.runtime.Sockets;
import dev.tutti.server.security.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes accepted connections through their TLS handshakes, at a bounded rate and away from the shards, so that a fleet
 * that connects at once does not delay open sessions. See journal/design/login-storms.md. Confined to its loop.
 */
final class HandshakeQueue {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_STARTS_PER_PERIOD = 4;

    /** Keeps the input that follows the handshake until the handler is removed, and closes the channel on an error. */
    static final class EarlyInput extends ChannelInboundHandlerAdapter {
        private final Queue<Object> messages = new ArrayDeque<>(1);

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            messages.add(message);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            for (Object message; (message = messages.poll()) != null; ) {
                if (context.channel().isActive()) {
                    context.fireChannelRead(message);
                } else {
                    ReferenceCountUtil.release(message);
                }
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Sockets.close(context.channel());
        }
    }

    private final NettyEventLoop loop;
    private final Tls tls;
    private final long timeoutNanos;
    private final Consumer<Channel> continuation;
    private final Queue<Channel> channels = new ArrayDeque<>();
    private boolean isScheduled;

    /** @param continuation gets each channel that is ready for CQL; it must remove the {@link EarlyInput} */
    HandshakeQueue(NettyEventLoop loop, Tls tls, long timeoutNanos, Consumer<Channel> continuation) {
        this.loop = loop;
        this.tls = tls;
        this.timeoutNanos = timeoutNanos;
        this.continuation = continuation;
    }

    /** Queues a channel that is being registered with the loop. */
    void addChannel(Channel channel) {
        channel.config().setAutoRead(false);
        channel.pipeline().addLast(new EarlyInput());
        channels.add(channel);
        if (!isScheduled) {
            isScheduled = true;
            // The channel can move only after its registration has completed.
            loop.execute(this::startHandshakes);
        }
    }

    private void startHandshakes() {
        int startCount = 0;
        for (Channel channel; startCount < MAX_STARTS_PER_PERIOD && (channel = channels.poll()) != null; ) {
            if (channel.isActive()) {
                startCount++;
                startHandshake(channel);
            }
        }
        isScheduled = startCount > 0;
        if (isScheduled) {
            loop.schedule(PERIOD_NANOS, this::startHandshakes);
        }
    }

    private void startHandshake(Channel channel) {
        SslHandler handler = tls.createClientListenerHandler(channel);
        if (handler == null) {
            continuation.accept(channel);
            return;
        }
        handler.setHandshakeTimeout(timeoutNanos, TimeUnit.NANOSECONDS);
        channel.pipeline().addFirst(handler);
        channel.config().setAutoRead(true);
        var _ = handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                continuation.accept(channel);
            }
        });
    }
}
