package dev.tutti.server.client;

import dev.tutti.core.memory.MemoryPool;
import dev.tutti.cql.CqlService;
import dev.tutti.server.config.ClientSettings;
import dev.tutti.server.runtime.ConnectionLimiter;
import dev.tutti.server.runtime.DescriptorShare;
import dev.tutti.server.runtime.NettyEventLoop;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.runtime.Sockets;
import dev.tutti.server.security.Tls;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/** The CQL port. The accepting loop hands each connection to the shard with the fewest. Thread-safe. */
public final class ClientListener {
    /** @param channels the open connections, those still moving to loop included */
    private record Shard(int index, NettyEventLoop loop, Set<Channel> channels, ClientSocket.Buffers buffers) {}

    /** A draining node must refuse connections by the time it closes idle ones, or their driver would use it again. */
    public static final long DRAIN_ACCEPT_PERIOD_NANOS = ConnectionDrain.IDLE_PERIOD_NANOS;

    private final ClientSettings settings;

    private final CqlService cql;
    private final List<Shard> shards;
    private final ConnectionLimiter limiter;
    private final Channel serverChannel;

    /** Opens the port. Blocks. */
    public ClientListener(
            InetSocketAddress address, ClientSettings settings, Tls tls, NodeThreads threads, CqlService cql)
            throws IOException {
        this(address, settings, tls, threads, cql, Sockets::getUsedBufferShare);
    }

    /** @param usedBufferShare returns the part of their budget that the socket buffers take */
    ClientListener(
            InetSocketAddress address,
            ClientSettings settings,
            Tls tls,
            NodeThreads threads,
            CqlService cql,
            DoubleSupplier usedBufferShare)
            throws IOException {
        this.settings = settings;

        this.cql = cql;
        List<NettyEventLoop> loops = threads.getShardLoops();
        long maxDeferredBytes = loops.getFirst().getMemory().getSharedCapacityBytes(MemoryPool.RESULT) / loops.size();
        shards = IntStream.range(0, loops.size())
                .mapToObj(index -> new Shard(
                        index,
                        loops.get(index),
                        ConcurrentHashMap.newKeySet(),
                        new ClientSocket.Buffers(usedBufferShare, maxDeferredBytes)))
                .toList();
        limiter = new ConnectionLimiter(
                "CQL", DescriptorShare.CLIENTS, settings.maxConnections(), settings.maxConnectionsPerAddress());
        NettyEventLoop acceptLoop = threads.getAcceptLoop();
        var handshakes = new HandshakeQueue(acceptLoop, tls, settings.loginTimeoutNanos(), this::assignChannel);
        serverChannel = Sockets.listen(acceptLoop, address, channel -> {
            if (limiter.tryAdmit(channel)) {
                limiter.setEvictable(channel, true);
                Sockets.limitClientReads(channel);
                handshakes.addChannel(channel);
            }
        });
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) serverChannel.localAddress();
    }

    public int getConnectionCount() {
        return limiter.getConnectionCount();
    }

    public void stopAccepting() {
        Sockets.close(serverChannel);
    }

    /** Starts to close the connections for which {@link ConnectionDrain} says so. Call it periodically. */
    public void continueDraining() {
        for (Shard shard : shards) {
            shard.loop()
                    .execute(() -> shard.channels().forEach(channel -> {
                        ClientSocket socket = channel.pipeline().get(ClientSocket.class);
                        if (socket != null) {
                            socket.continueDraining();
                        }
                    }));
        }
    }

    private void assignChannel(Channel channel) {
        Shard shard = shards.stream()
                .min(Comparator.comparingInt(candidate -> candidate.channels().size()))
                .orElseThrow();
        shard.channels().add(channel);
        var _ = channel.closeFuture().addListener(_ -> shard.channels().remove(channel));
        Sockets.moveChannel(channel, shard.loop(), () -> {
            channel.pipeline()
                    .addLast(new ClientSocket(
                            shard.loop(),
                            channel,
                            settings,
                            shard.buffers(),
                            () -> {
                                limiter.setEvictable(channel, false);
                                if (!limiter.isAdmitted(channel)) {
                                    Sockets.abort(channel);
                                }
                            },
                            socket -> cql.openConnection(shard.index(), socket)));
            channel.pipeline().remove(HandshakeQueue.EarlyInput.class);
        });
    }
}
