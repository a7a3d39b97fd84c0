package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.server.runtime.Sockets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delivers to an endpoint of another node, over a connection that either side opened. Both directions share it, so
 * that replies carry the TCP acknowledgements. The link connects on the first message, and holds messages until then.
 * While a lost segment blocks that connection, it sends on another one.
 */
final class RemoteLink implements TransportLink {
    private record Sharer(LoopTransport source, Endpoint target) {}

    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

    /** A failed attempt that no other has followed for this long says nothing about the peer any more. */
    private static final long FAILURE_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_SMALL_MESSAGE_BYTES = 2 << 10;

    /** A link may queue this much however many socket buffers are in use. */
    private static final int MAX_UNCHECKED_BACKLOG_BYTES = 64 << 10;

    private static final double MAX_LARGE_MESSAGE_BUFFER_SHARE = 0.9;

    /** Each stays blocked for over 200 ms at a time if the kernel's retransmission timeout cannot be lowered. */
    private static final int MAX_CONNECTION_COUNT = 8;

    private static final Comparator<Endpoint> ENDPOINT_ORDER = Comparator.comparing(Endpoint::address);

    private final LoopTransport transport;
    private final Endpoint target;
    private final int maxOutputBytes;
    private final Runnable flushTask = this::flush;

    /** All of them deliver incoming messages. There are several after both sides connected at the same time, or after losses. */
    private final List<Connection> connections = new ArrayList<>();

    /** The pairs of shards that send through this link too, and so learn of its failure. */
    private final Set<Sharer> sharers = new LinkedHashSet<>();

    private final Inbox inbox;
    private final LossEstimate lossEstimate = new LossEstimate();

    private FrameWriter output = new FrameWriter();
    private @Nullable Connection sendingConnection;
    private boolean isFlushQueued;
    private boolean isConnecting;

    /** Whether the transport has forgotten this link, which a {@link SharedLink} may still refer to. */
    private boolean isDropped;

    /** How far the message that filled the output went beyond maxOutputBytes. */
    private long overshootBytes;

    /** Zero unless the last attempt to connect failed. */
    private long backoffNanos;

    private long failureNanos;

    RemoteLink(LoopTransport transport, Endpoint target, Inbox inbox, int maxOutputBytes) {
        this.inbox = inbox;
        this.transport = transport;
        this.target = target;
        this.maxOutputBytes = maxOutputBytes;
    }

    Endpoint getTarget() {
        return target;
    }

    @Override
    public boolean send(MessageType type, ByteWriter payload) {
        Connection connection = sendingConnection;
        if (connection == null && !connectUnlessFailing()) {
            return false;
        }
        if (!hasRoom(
                output.getByteCount() + (connection == null ? 0 : connection.getUnsentBytes()), payload.length())) {
            return false;
        }
        output.addMessage(type, payload);
        queueFlush();
        return true;
    }

    Inbox getInbox() {
        return inbox;
    }

    LossEstimate getLossEstimate() {
        return lossEstimate;
    }

    void addSharer(LoopTransport source, Endpoint sharedTarget) {
        sharers.add(new Sharer(source, sharedTarget));
    }

    boolean isUsableOnCurrentThread() {
        return transport.getLoop().isOnCurrentThread();
    }

    /** Sends between other shards of the same two nodes. Returns false, and starts to connect, without a connection. */
    boolean sendAddressed(MessageType type, int sourceShard, int targetShard, ByteWriter payload) {
        Connection connection = sendingConnection;
        if (connection == null) {
            if (!isDropped) {
                var _ = connectUnlessFailing();
            }
            return false;
        }
        if (!hasRoom(output.getByteCount() + connection.getUnsentBytes(), payload.length())) {
            return false;
        }
        output.addAddressedMessage(type, sourceShard, targetShard, payload);
        queueFlush();
        return true;
    }

    /** Small messages have room beyond the large ones, or one large value would fail the small requests behind it. */
    private boolean hasRoom(long backlogBytes, int messageBytes) {
        if (backlogBytes > MAX_UNCHECKED_BACKLOG_BYTES && isBufferBudgetExhausted(messageBytes)) {
            return false;
        }
        if (backlogBytes < maxOutputBytes) {
            overshootBytes = Math.max(0, backlogBytes + messageBytes - maxOutputBytes);
            return true;
        }
        return messageBytes <= MAX_SMALL_MESSAGE_BYTES && backlogBytes < overshootBytes + maxOutputBytes * 5L / 4;
    }

    /** maxOutputBytes bounds one link, and a node has one for each shard of each peer. */
    private boolean isBufferBudgetExhausted(int messageBytes) {
        return sendingConnection != null
                && sendingConnection.getUnsentBytes() > 0
                && Sockets.getUsedBufferShare()
                        > (messageBytes <= MAX_SMALL_MESSAGE_BYTES ? 1 : MAX_LARGE_MESSAGE_BUFFER_SHARE);
    }

    /** Starts an attempt if one is due. Returns false if the previous attempt failed recently. */
    private boolean connectUnlessFailing() {
        if (!isConnecting) {
            expireFailure();
            if (backoffNanos == 0 || System.nanoTime() - failureNanos >= backoffNanos) {
                isConnecting = true;
                transport.connect(this, backoffNanos > 0);
            }
        }
        return backoffNanos == 0;
    }

    private void expireFailure() {
        if (System.nanoTime() - failureNanos > FAILURE_EXPIRY_NANOS) {
            backoffNanos = 0;
        }
    }

    private void queueFlush() {
        if (!isFlushQueued) {
            isFlushQueued = true;
            transport.getLoop().runFlush(flushTask);
        }
    }

    private void flush() {
        isFlushQueued = false;
        if (output.getByteCount() == 0) {
            return;
        }
        if (sendingConnection != null) {
            output.addThreadCount(transport.getThreadCount());
            sendingConnection = selectUnblockedConnection(sendingConnection);
            sendingConnection.sendMessages(output.seal());
        } else {
            var _ = connectUnlessFailing();
        }
    }

    /** Keeps a connection with a backlog: its path is full, and the output limit counts only the sending connection. */
    private Connection selectUnblockedConnection(Connection current) {
        if (!current.isBlockedByLoss() || current.getUnsentBytes() > 0) {
            return current;
        }
        for (Connection other : connections) {
            if (!other.equals(current) && other.canSend() && !other.isBlockedByLoss()) {
                return other;
            }
        }
        if (!isConnecting && connections.size() < MAX_CONNECTION_COUNT) {
            isConnecting = true;
            transport.connect(this, false);
        }
        return current;
    }

    void addConnection(Connection connection) {
        connections.add(connection);
        if (connection.isOutbound()) {
            isConnecting = false;
        }
        backoffNanos = 0;
        if (sendingConnection == null || isPreferred(connection, sendingConnection)) {
            sendingConnection = connection;
            queueFlush();
        }
    }

    /** Both sides choose alike: the newer of one side's connections, or else the one that the lower address opened. */
    private boolean isPreferred(Connection added, Connection current) {
        boolean isLocalLower = ENDPOINT_ORDER.compare(transport.getLocalEndpoint(), target) < 0;
        return added.isOutbound() == current.isOutbound() || added.isOutbound() == isLocalLower;
    }

    void handleConnectFailure() {
        isConnecting = false;
        if (sendingConnection == null) {
            backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
            failureNanos = System.nanoTime();
            output = new FrameWriter();
            reportDisconnect();
        }
    }

    /** Stops sending on a connection that is closing, and falls back to another one if there is one. */
    void stopSending(Connection connection) {
        if (connection.equals(sendingConnection)) {
            sendingConnection = connections.reversed().stream()
                    .filter(Connection::canSend)
                    .findFirst()
                    .orElse(null);
            queueFlush();
        }
    }

    /** @param isOrderly whether both sides agreed to close, so that no message was lost */
    void removeConnection(Connection connection, boolean isOrderly) {
        boolean wasSending = connection.equals(sendingConnection);
        connections.remove(connection);
        stopSending(connection);
        if (!isOrderly && (wasSending || sendingConnection == null)) {
            reportDisconnect();
        }
    }

    private void reportDisconnect() {
        sharers.add(new Sharer(transport, target));
        sharers.forEach(sharer -> sharer.source().reportDisconnect(sharer.target()));
    }

    @Override
    public boolean handleTick() {
        List.copyOf(connections).forEach(Connection::handleTick);
        lossEstimate.handleTick();
        if (!isConnecting) {
            expireFailure();
        }
        isDropped = connections.isEmpty() && !isConnecting && backoffNanos == 0 && output.getByteCount() == 0;
        return !isDropped;
    }
}
