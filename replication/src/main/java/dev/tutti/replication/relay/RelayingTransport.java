package dev.tutti.replication.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.core.runtime.Transport;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's transport, which sends through a third node where the {@link RelayTable} says so. That only delays, reorders
 * or loses messages, as any network may, so no protocol depends on it. Confined to the shard's event loop.
 *
 * <pre>
 * RELAYED  the origin and the target, each a sized address and a shard (4 bytes); the inner type (1); its payload
 * </pre>
 */
public final class RelayingTransport implements Transport {
    private final Transport direct;
    private final RelayTable relays;
    private final @Nullable MessageHandler[] handlers = new MessageHandler[MessageType.values().length];

    public RelayingTransport(Transport direct, RelayTable relays) {
        this.direct = direct;
        this.relays = relays;
        direct.setHandler(MessageType.RELAYED, (_, payload) -> handleRelayedMessage(payload));
    }

    @Override
    public boolean send(Endpoint target, MessageType type, ByteWriter payload) {
        NodeInfo relay = relays.findRelay(target.address());
        return (relay == null || target.shard() == Endpoint.CONTROL_SHARD)
                ? direct.send(target, type, payload)
                : sendThrough(relay, target, type, payload);
    }

    private boolean sendThrough(NodeInfo relay, Endpoint target, MessageType type, ByteWriter payload) {
        Endpoint origin = getLocalEndpoint();
        var message = new ByteWriter();
        writeEndpoint(message, origin);
        writeEndpoint(message, target);
        message.writeByte(type.ordinal()).writeBytes(payload.array(), 0, payload.length());
        return direct.send(
                new Endpoint(relay.address(), origin.shard() % relay.shardCount()), MessageType.RELAYED, message);
    }

    /** A relay forwards directly, so no message circulates. */
    private void handleRelayedMessage(ByteReader payload) {
        int startPosition = payload.position();
        int length = payload.remaining();
        Endpoint origin = readEndpoint(payload);
        Endpoint target = readEndpoint(payload);
        if (!target.equals(getLocalEndpoint())) {
            var message = new ByteWriter(length).writeBytes(payload.array(), startPosition, length);
            var _ = direct.send(target, MessageType.RELAYED, message);
            return;
        }
        int typeCode = payload.readUnsignedByte();
        MessageHandler handler = typeCode < handlers.length ? handlers[typeCode] : null;
        if (handler != null) {
            handler.handleMessage(origin, payload);
        }
    }

    private static void writeEndpoint(ByteWriter output, Endpoint endpoint) {
        output.writeSizedBytes(endpoint.address().getBytes(UTF_8)).writeInt(endpoint.shard());
    }

    private static Endpoint readEndpoint(ByteReader input) {
        return new Endpoint(new String(input.readSizedBytes(), UTF_8), input.readInt());
    }

    @Override
    public void setHandler(MessageType type, MessageHandler handler) {
        handlers[type.ordinal()] = handler;
        direct.setHandler(type, handler);
    }

    /** The broken link to a relayed peer says nothing about its responses. */
    @Override
    public void addDisconnectListener(Consumer<Endpoint> listener) {
        direct.addDisconnectListener(endpoint -> {
            if (relays.findRelay(endpoint.address()) == null) {
                listener.accept(endpoint);
            }
        });
    }

    @Override
    public Endpoint getLocalEndpoint() {
        return direct.getLocalEndpoint();
    }

    @Override
    public boolean isConnectionRefused(String address) {
        return direct.isConnectionRefused(address);
    }

    @Override
    public Optional<String> findCertificateFingerprint(String address) {
        return direct.findCertificateFingerprint(address);
    }
}
