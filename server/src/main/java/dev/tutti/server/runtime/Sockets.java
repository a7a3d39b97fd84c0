package dev.tutti.server.runtime;

import dev.tutti.server.config.NativeMemory;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Creates TCP sockets on epoll where it is available, and on NIO elsewhere. */
public final class Sockets {
    private static final boolean IS_EPOLL = Epoll.isAvailable();

    /**
     * A peer's messages belong to requests that are admitted already. If they had to share an iteration equally with
     * new requests, a busy replica would fall ever further behind the others.
     */
    private static final int MAX_PEER_READS_PER_ITERATION = 16;

    /** Keeps one busy client from delaying the others, and lets backpressure act between reads. */
    private static final int MAX_CLIENT_READS_PER_ITERATION = 2;

    private static final long MAX_BUFFER_BYTES = Math.min(
            PlatformDependent.maxDirectMemory(),
            NativeMemory.computeSocketBufferBytes(Runtime.getRuntime().maxMemory()));

    /** Each arena that a thread has used keeps a chunk of 4 MiB. Those stay within an eighth of the budget. */
    private static final long BUFFER_BYTES_PER_ARENA = 32 << 20;

    static final PooledByteBufAllocator ALLOCATOR = new PooledByteBufAllocator(
            true,
            PooledByteBufAllocator.defaultNumHeapArena(),
            Math.clamp(
                    MAX_BUFFER_BYTES / BUFFER_BYTES_PER_ARENA,
                    1,
                    2 * Runtime.getRuntime().availableProcessors()),
            PooledByteBufAllocator.defaultPageSize(),
            PooledByteBufAllocator.defaultMaxOrder(),
            PooledByteBufAllocator.defaultSmallCacheSize(),
            PooledByteBufAllocator.defaultNormalCacheSize(),
            PooledByteBufAllocator.defaultUseCacheForAllThreads());

    private static final Map<ChannelOption<?>, Object> OPTIONS = Map.of(
            ChannelOption.TCP_NODELAY,
            true,
            ChannelOption.SO_KEEPALIVE,
            true,
            ChannelOption.ALLOCATOR,
            ALLOCATOR,
            ChannelOption.RECVBUF_ALLOCATOR,
            new ReadBufferAllocator(MAX_PEER_READS_PER_ITERATION));

    static {
        // Sampled leak detection records stack traces on the event loops.
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
    }

    private Sockets() {}

    /** Gives channel a client's smaller share of each iteration. Call this before the first read. */
    public static void limitClientReads(Channel channel) {
        channel.config().setRecvByteBufAllocator(new ReadBufferAllocator(MAX_CLIENT_READS_PER_ITERATION));
    }

    /**
     * Lets later iterations read as much from a client as from a peer, or no longer. Large requests would otherwise wait in the socket, where
     * nothing sees their age or refuses them.
     */
    public static void setLargeClientRequests(Channel channel, boolean areLarge) {
        channel.config()
                .<ReadBufferAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(areLarge ? MAX_PEER_READS_PER_ITERATION : MAX_CLIENT_READS_PER_ITERATION);
    }

    static IoHandlerFactory createIoHandlerFactory() {
        return IS_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Returns a bootstrap for connections from localAddress, whose pipelines initializer sets up. */
    public static Bootstrap createConnector(NettyEventLoop loop, String localAddress, Consumer<Channel> initializer) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop.getIoLoop())
                .channel(IS_EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
                .localAddress(createAddress(localAddress, 0))
                .disableResolver()
                .handler(createInitializer(initializer));
        // Without this option, bind reserves an ephemeral port across all destinations.
        return IS_EPOLL ? bootstrap.option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true) : bootstrap;
    }

    /**
     * Opens a listening socket. Blocks, so it must not be called on an event loop.
     *
     * @param initializer called on loop with each accepted connection
     */
    public static Channel listen(NettyEventLoop loop, InetSocketAddress address, Consumer<Channel> initializer)
            throws IOException {
        var binding = new ServerBootstrap()
                .group(loop.getIoLoop(), loop.getIoLoop())
                .channel(IS_EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(initializer))
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address.getHostString() + " port " + address.getPort() + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        return binding.channel();
    }

    /** Returns the part of their budget that the socket buffers take. */
    public static double getUsedBufferShare() {
        return (double) ALLOCATOR.metric().usedDirectMemory() / MAX_BUFFER_BYTES;
    }

    /**
     * Returns whether the kernel has sent new data on channel within the last periodNanos, or false without epoll. A full
     * socket accepts output only once a third of its buffer is free, which takes a slow reader many seconds.
     */
    public static boolean hasTransmittedWithin(Channel channel, long periodNanos) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
            return false;
        }
        EpollTcpInfo info = socket.tcpInfo();
        return info.retransmits() == 0 && TimeUnit.MILLISECONDS.toNanos(info.lastDataSent()) < periodNanos;
    }

    public static InetSocketAddress createAddress(String ipLiteral, int port) {
        return new InetSocketAddress(InetAddress.ofLiteral(ipLiteral), port);
    }

    /** Returns the peer's IP literal, or "unknown" if the connection was reset before it was accepted. */
    public static String getRemoteHost(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress address
                ? address.getAddress().getHostAddress()
                : "unknown";
    }

    /** Closes channel without waiting. A failure to close leaves nothing to do. */
    public static void close(Channel channel) {
        var _ = channel.close();
    }

    /** Closes channel with a TCP reset, which discards the data that the kernel has not sent. */
    public static void abort(Channel channel) {
        if (channel.isActive()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
        }
        close(channel);
    }

    /**
     * Hands a registered channel to target without losing input, and calls continuation there, before the next read.
     * If the channel closes on the way, continuation is not called.
     */
    public static void moveChannel(Channel channel, NettyEventLoop target, Runnable continuation) {
        channel.config().setAutoRead(false);
        Runnable resume = () -> {
            if (channel.isActive()) {
                continuation.run();
                channel.config().setAutoRead(true);
            }
        };
        if (target.getIoLoop().inEventLoop()) {
            resume.run();
            return;
        }
        var _ = channel.deregister().addListener(_ -> {
            var _ = target.getIoLoop().register(channel).addListener(_ -> target.runGuarded(resume));
        });
    }

    private static ChannelHandler createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOptions(OPTIONS);
                initializer.accept(channel);
            }
        };
    }
}
