package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.core.runtime.Transport;
import dev.tutti.server.config.InternodeSettings;
import dev.tutti.server.runtime.NettyEventLoop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's links and message handlers. Confined to that loop. */
final class LoopTransport implements Transport {
    static final int TICKS_PER_FAILURE_TIMEOUT = 10;

    /** A larger message is a batch by itself, and would use up the other shards' output limit. */
    private static final int MAX_SHARED_MESSAGE_BYTES = 16 << 10;

    private final InternodeNetwork network;
    private final InternodeSettings settings;
    private final NettyEventLoop loop;
    private final Endpoint localEndpoint;
    private final long tickNanos;
    private final Map<Endpoint, TransportLink> links = new HashMap<>();
    private final Map<Endpoint, SharedLink> sharedLinks = new HashMap<>();
    private final @Nullable MessageHandler[] handlers = new MessageHandler[MessageType.values().length];

    /** A listener may add another, as when a failed round completes the start of a shard. */
    private final List<Consumer<Endpoint>> disconnectListeners = new CopyOnWriteArrayList<>();

    LoopTransport(InternodeNetwork network, InternodeSettings settings, NettyEventLoop loop, Endpoint localEndpoint) {
        this.network = network;
        this.settings = settings;
        this.loop = loop;
        this.localEndpoint = localEndpoint;
        tickNanos = Math.ceilDiv(settings.failureTimeoutNanos(), TICKS_PER_FAILURE_TIMEOUT);
    }

    /** May be called on any thread. */
    void start() {
        loop.execute(() -> loop.scheduleRepeatedly(tickNanos, this::handleTick));
    }

    private void handleTick() {
        links.values().removeIf(link -> !link.handleTick());
        sharedLinks.clear();
    }

    @Override
    public boolean isConnectionRefused(String address) {
        return network.isConnectionRefused(address);
    }

    @Override
    public Optional<String> findCertificateFingerprint(String address) {
        return network.findCertificateFingerprint(address);
    }

    @Override
    public Endpoint getLocalEndpoint() {
        return localEndpoint;
    }

    @Override
    public boolean send(Endpoint target, MessageType type, ByteWriter message) {
        if (message.length() > MAX_PAYLOAD_BYTES) {
            warn("Dropped a " + type + " of " + message.length() + " bytes; the limit is " + MAX_PAYLOAD_BYTES);
            return false;
        }
        if (isShareable(target, type, message) && getSharedLink(target).trySend(type, message)) {
            return true;
        }
        TransportLink link = links.get(target);
        if (link == null) {
            link = createLink(target);
            if (link == null) {
                return false;
            }
            links.put(target, link);
        }
        return link.send(type, message);
    }

    /** Calls keep the shards' own connection open, so that it is ready when the shards get a thread each. */
    private boolean isShareable(Endpoint target, MessageType type, ByteWriter message) {
        return type != MessageType.RPC_REQUEST
                && type != MessageType.RPC_RESPONSE
                && message.length() <= MAX_SHARED_MESSAGE_BYTES
                && target.shard() != Endpoint.CONTROL_SHARD
                && localEndpoint.shard() != Endpoint.CONTROL_SHARD
                && !target.address().equals(localEndpoint.address());
    }

    private SharedLink getSharedLink(Endpoint target) {
        SharedLink link = sharedLinks.get(target);
        if (link == null) {
            link = new SharedLink(network, this, target);
            sharedLinks.put(target, link);
        }
        return link;
    }

    /** Returns null for a shard that this node does not have. */
    private @Nullable TransportLink createLink(Endpoint target) {
        if (!target.address().equals(localEndpoint.address())) {
            return createRemoteLink(target);
        }
        return network.findTransport(target.shard())
                .map(transport -> new LocalLink(
                        loop,
                        transport.getLoop(),
                        new Inbox(network, transport, localEndpoint, 0),
                        settings.maxOutputBytes()))
                .orElse(null);
    }

    @Override
    public void setHandler(MessageType type, MessageHandler handler) {
        handlers[type.ordinal()] = handler;
    }

    @Override
    public void addDisconnectListener(Consumer<Endpoint> listener) {
        disconnectListeners.add(listener);
    }

    /** Passes a message to its handler. The payload is valid only during the call. */
    void dispatchMessage(Endpoint sender, int typeCode, ByteReader payload) {
        MessageHandler handler = typeCode < handlers.length ? handlers[typeCode] : null;
        try {
            if (handler != null) {
                handler.handleMessage(sender, payload);
            }
        } catch (MalformedDataException e) {
            warn("Dropped a " + MessageType.values()[typeCode] + " from " + sender + ": " + e.getMessage());
        }
    }

    /** @param target an endpoint of another node */
    RemoteLink getRemoteLink(Endpoint target) {
        return (RemoteLink) links.computeIfAbsent(target, this::createRemoteLink);
    }

    private RemoteLink createRemoteLink(Endpoint target) {
        return new RemoteLink(
                this, target, new Inbox(network, this, target, settings.maxOutputBytes()), settings.maxOutputBytes());
    }

    int getThreadCount() {
        return network.getThreadCount();
    }

    /** Takes over a channel of this loop whose handshake has succeeded. */
    void registerChannel(Channel channel, HandshakeReader.Result peer, boolean isOutbound) {
        RemoteLink link = getRemoteLink(peer.handshake().source());
        var connection = new Connection(this, link, channel, isOutbound);
        channel.pipeline().replace(HandshakeReader.class, "connection", connection);
        link.addConnection(connection);
        connection.handleInput(Unpooled.wrappedBuffer(peer.remainder()));
    }

    /** No message waits for a retry, and those of all shards to a dead node are due together. */
    void connect(RemoteLink link, boolean isRetry) {
        Runnable attempt = () -> network.connect(this, link);
        if (isRetry) {
            loop.executeBackground("reconnect", attempt);
        } else {
            loop.execute(attempt);
        }
    }

    void reportDisconnect(Endpoint target) {
        loop.execute(() -> disconnectListeners.forEach(listener -> listener.accept(target)));
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    long getIdleTickCount() {
        return settings.idleTimeoutNanos() / tickNanos;
    }

    void warn(String message) {
        network.warn(message);
    }
}
