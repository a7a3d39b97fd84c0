package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Transport;
import dev.tutti.server.config.InternodeSettings;
import dev.tutti.server.runtime.ConnectionLimiter;
import dev.tutti.server.runtime.DescriptorShare;
import dev.tutti.server.runtime.NettyEventLoop;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.runtime.ShardThreads;
import dev.tutti.server.runtime.Sockets;
import dev.tutti.server.runtime.ThrottledLog;
import dev.tutti.server.security.Tls;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A node's internode port and the transports of its loops. The control loop accepts connections and reads their
 * handshakes; each then moves to the loop that it names. Thread-safe.
 */
public final class InternodeNetwork {
    private static final long INCOMPATIBILITY_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final int MAX_PENDING_HANDSHAKES = 4096;
    private static final int MAX_PENDING_HANDSHAKES_PER_ADDRESS = 1024;

    private final ThrottledLog log = new ThrottledLog(LoggerFactory.getLogger(InternodeNetwork.class));
    private final ConnectionLimiter pendingHandshakes = new ConnectionLimiter(
            "internode", DescriptorShare.PEERS, MAX_PENDING_HANDSHAKES, MAX_PENDING_HANDSHAKES_PER_ADDRESS);
    private final String address;
    private final InternodeSettings settings;
    private final Tls tls;
    private final NettyEventLoop controlLoop;

    /** The control loop's transport, then those of the shards. */
    private final List<LoopTransport> transports = new ArrayList<>();

    private final ShardThreads shardThreads;

    /** By address, the number of threads that a peer last reported for its shards. */
    private final Map<String, AtomicInteger> peerThreadCounts = new ConcurrentHashMap<>();

    /** By address, that of the certificate in a peer's last handshake. The certificate names the address. */
    private final Map<String, String> peerFingerprints = new ConcurrentHashMap<>();

    private final Set<String> refusingAddresses = ConcurrentHashMap.newKeySet();

    private volatile String clusterId = "";
    private volatile @Nullable Incompatibility lastIncompatibility;

    private record Incompatibility(String reason, long timeNanos) {}

    public InternodeNetwork(String address, InternodeSettings settings, Tls tls, NodeThreads threads) {
        this.address = address;
        this.settings = settings;
        this.tls = tls;
        controlLoop = threads.getControlLoop();
        shardThreads = threads.getShardThreads();
        transports.add(new LoopTransport(this, settings, controlLoop, Endpoint.ofControl(address)));
        for (NettyEventLoop loop : threads.getShardLoops()) {
            transports.add(new LoopTransport(this, settings, loop, new Endpoint(address, transports.size() - 1)));
        }
        transports.forEach(LoopTransport::start);
    }

    /** Opens the port, which closes with the node's threads. */
    public void listen() throws IOException {
        var _ = Sockets.listen(controlLoop, Sockets.createAddress(address, settings.port()), this::acceptChannel);
    }

    public Transport getTransport(int shard) {
        return findTransport(shard).orElseThrow();
    }

    /** Returns why a peer that answered could not be connected to, if that happened recently. */
    public Optional<String> findRecentIncompatibility() {
        return Optional.ofNullable(lastIncompatibility)
                .filter(last -> System.nanoTime() - last.timeNanos() < INCOMPATIBILITY_EXPIRY_NANOS)
                .map(Incompatibility::reason);
    }

    /** Opens the shards to the nodes of this cluster. Until then they have no connection to any other node. */
    public void setClusterId(UUID id) {
        clusterId = id.toString();
    }

    /** Two control loops check the id per message instead, so that a mistakenly founded cluster can be stopped. */
    private static boolean needsClusterId(Endpoint source, Endpoint target) {
        return source.shard() != Endpoint.CONTROL_SHARD || target.shard() != Endpoint.CONTROL_SHARD;
    }

    private boolean isAwaitingClusterId(Endpoint source, Endpoint target) {
        return needsClusterId(source, target) && clusterId.isEmpty();
    }

    private Handshake createHandshake(Endpoint source, Endpoint target) {
        return new Handshake(needsClusterId(source, target) ? clusterId : "", source, target, "");
    }

    Optional<LoopTransport> findTransport(int shard) {
        int index = shard - Endpoint.CONTROL_SHARD;
        return index >= 0 && index < transports.size() ? Optional.of(transports.get(index)) : Optional.empty();
    }

    Optional<String> findCertificateFingerprint(String nodeAddress) {
        return nodeAddress.equals(address)
                ? tls.findInternodeFingerprint()
                : Optional.ofNullable(peerFingerprints.get(nodeAddress));
    }

    boolean isConnectionRefused(String nodeAddress) {
        return refusingAddresses.contains(nodeAddress);
    }

    private void recordPeerCertificate(Channel channel, Endpoint peer) {
        Tls.findPeerFingerprint(channel).ifPresent(fingerprint -> peerFingerprints.put(peer.address(), fingerprint));
    }

    int getThreadCount() {
        return shardThreads.getActiveCount();
    }

    /** Until the peer has reported, each of its shards is taken to have a thread. */
    AtomicInteger getPeerThreadCount(String peerAddress) {
        return peerThreadCounts.computeIfAbsent(peerAddress, _ -> new AtomicInteger(Integer.MAX_VALUE));
    }

    int getShardCount() {
        return transports.size() - 1;
    }

    void warn(String message) {
        log.warn(message);
    }

    /** Opens a connection for link. Called on the transport's loop. */
    void connect(LoopTransport transport, RemoteLink link) {
        Endpoint target = link.getTarget();
        if (isAwaitingClusterId(transport.getLocalEndpoint(), target)) {
            link.handleConnectFailure();
            return;
        }
        InetSocketAddress socketAddress;
        try {
            socketAddress = Sockets.createAddress(target.address(), settings.port());
        } catch (IllegalArgumentException _) {
            link.handleConnectFailure();
            return;
        }
        var reader = new HandshakeReader();
        ChannelFuture attempt = Sockets.createConnector(transport.getLoop(), address, channel -> {
                    tls.addInternodeConnectorHandler(channel, socketAddress);
                    channel.pipeline().addLast(reader);
                })
                .connect(socketAddress);
        Channel channel = attempt.channel();
        Handshake request = createHandshake(transport.getLocalEndpoint(), target);
        var _ = attempt.addListener(_ -> {
            if (attempt.cause() instanceof ConnectException && !(attempt.cause() instanceof ConnectTimeoutException)) {
                refusingAddresses.add(target.address());
            } else {
                refusingAddresses.remove(target.address());
            }
            if (attempt.isSuccess()) {
                sendHandshake(channel, request);
            } else {
                // Netty calls this on its global executor if it could not create the socket, as on EMFILE.
                transport.getLoop().execute(() -> reader.getResult().completeExceptionally(attempt.cause()));
            }
        });
        Consumer<Throwable> failureHandler = failure -> {
            reportIncompatibility("to " + target, failure);
            // A shard's link is also refused briefly after the peer has lowered its shard count.
            if (failure instanceof MalformedDataException && target.equals(Endpoint.ofControl(target.address()))) {
                lastIncompatibility = new Incompatibility(String.valueOf(failure.getMessage()), System.nanoTime());
            }
            if (channel.isRegistered()) {
                Sockets.abort(channel);
            }
            link.handleConnectFailure();
        };
        awaitHandshake(transport.getLoop(), reader, failureHandler, reply -> {
            String refusal = reply.handshake().refusal();
            if (refusal.isEmpty() && reply.handshake().source().equals(target)) {
                recordPeerCertificate(channel, target);
                findClusterMismatch(reply.handshake())
                        .ifPresentOrElse(
                                mismatch -> failureHandler.accept(new MalformedDataException(mismatch)),
                                () -> transport.registerChannel(channel, reply, true));
            } else {
                failureHandler.accept(new MalformedDataException("the peer refused it: " + refusal));
            }
        });
    }

    private void acceptChannel(Channel channel) {
        if (!pendingHandshakes.tryAdmit(channel)) {
            return;
        }
        var reader = new HandshakeReader();
        tls.addInternodeListenerHandler(channel);
        channel.pipeline().addLast(reader);
        Consumer<Throwable> failureHandler = failure -> {
            reportIncompatibility("from " + Sockets.getRemoteHost(channel), failure);
            if (failure instanceof MalformedDataException) {
                Endpoint local = Endpoint.ofControl(address);
                sendHandshake(channel, new Handshake("", local, local, String.valueOf(failure.getMessage())));
            }
            Sockets.close(channel);
        };
        awaitHandshake(controlLoop, reader, failureHandler, request -> {
            if (isAwaitingClusterId(
                    request.handshake().source(), request.handshake().target())) {
                // Every start passes through this state, so neither side logs it.
                Sockets.close(channel);
                return;
            }
            Tls.findCertificateMismatch(channel, request.handshake().source().address())
                    .or(() -> findRefusal(request.handshake()))
                    .ifPresentOrElse(
                            refusal -> failureHandler.accept(new MalformedDataException(refusal)),
                            () -> admitChannel(channel, request));
        });
    }

    private Optional<String> findRefusal(Handshake request) {
        Endpoint target = request.target();
        if (!target.address().equals(address) || request.source().address().equals(address)) {
            return Optional.of("a connection from " + request.source() + " to " + target + " reached " + address);
        }
        if (findTransport(target.shard()).isEmpty()) {
            return Optional.of(address + " has no shard " + target.shard());
        }
        return findClusterMismatch(request);
    }

    /** A control loop may omit the id, since it exchanges no rows. */
    private Optional<String> findClusterMismatch(Handshake peer) {
        String peerAddress = peer.source().address();
        if (peer.clusterId().isEmpty()) {
            return peer.source().shard() == Endpoint.CONTROL_SHARD
                            || peer.target().shard() == Endpoint.CONTROL_SHARD
                    ? Optional.empty()
                    : Optional.of(peerAddress + " has not stated its cluster yet");
        }
        return peer.clusterId().equals(clusterId)
                ? Optional.empty()
                : Optional.of(peerAddress + " belongs to cluster " + peer.clusterId() + ", and " + address
                        + " to cluster " + clusterId);
    }

    private void admitChannel(Channel channel, HandshakeReader.Result request) {
        pendingHandshakes.release(channel);
        Handshake peer = request.handshake();
        recordPeerCertificate(channel, peer.source());
        LoopTransport transport = findTransport(peer.target().shard()).orElseThrow();
        Sockets.moveChannel(channel, transport.getLoop(), () -> {
            sendHandshake(channel, createHandshake(transport.getLocalEndpoint(), /* target= */ peer.source()));
            transport.registerChannel(channel, request, false);
        });
    }

    /** Calls exactly one of the handlers, on loop. */
    private void awaitHandshake(
            NettyEventLoop loop,
            HandshakeReader reader,
            Consumer<Throwable> failureHandler,
            Consumer<HandshakeReader.Result> successHandler) {
        Cancellable timeout = loop.schedule(
                settings.failureTimeoutNanos(), () -> reader.getResult().completeExceptionally(new TimeoutException()));
        var _ = reader.getResult()
                .whenComplete((result, failure) -> loop.runGuarded(() -> {
                    timeout.cancel();
                    if (failure == null) {
                        successHandler.accept(result);
                    } else {
                        failureHandler.accept(failure);
                    }
                }));
    }

    /** A peer that is merely unreachable is the failure detector's business, and is not logged here. */
    private void reportIncompatibility(String direction, Throwable failure) {
        if (failure instanceof MalformedDataException || failure instanceof SSLException) {
            warn("The internode connection " + direction + " failed: " + failure.getMessage());
        }
    }

    private static void sendHandshake(Channel channel, Handshake handshake) {
        ByteWriter message = handshake.encode();
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(message.array(), 0, message.length()));
    }
}
