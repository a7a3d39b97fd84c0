package dev.tutti.testkit.simulation;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.core.runtime.Transport;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One loop's view of the network. A killed peer is reported within a millisecond and an unresponsive one within
 * seconds; after that, {@link #send} returns false until the peer is reachable again. Since no payload is ever altered,
 * a handler that finds one malformed has a bug, and its exception stops the process.
 */
final class SimulatedTransport implements Transport {
    private static final long MAX_REFUSAL_DELAY_NANOS = 1_000_000;
    private static final long MAX_SILENT_FAILURE_DELAY_NANOS = 5_000_000_000L;
    private static final long RECONNECT_DELAY_NANOS = 50_000_000;

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final Endpoint endpoint;
    private final SimulatedProcess process;
    private final RandomGenerator random;
    private final Map<MessageType, MessageHandler> handlers = new EnumMap<>(MessageType.class);

    /** A listener may add another, as when a failed round completes the start of a shard. */
    private final List<Consumer<Endpoint>> disconnectListeners = new CopyOnWriteArrayList<>();

    private final Set<SimulatedTransport> connectedSenders = new LinkedHashSet<>();
    private final Set<Endpoint> unreportedFailures = new HashSet<>();
    private final Map<Endpoint, Long> reconnectNanosByTarget = new HashMap<>();
    private boolean refusesConnections;

    SimulatedTransport(Simulation simulation, Endpoint endpoint, SimulatedProcess process) {
        this.simulation = simulation;
        this.endpoint = endpoint;
        this.process = process;
        network = simulation.getNetwork();
        random = simulation.createRandom();
    }

    @Override
    public Endpoint getLocalEndpoint() {
        return endpoint;
    }

    @Override
    public boolean send(Endpoint target, MessageType type, ByteWriter payload) {
        if (payload.length() > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException("payload of " + payload.length() + " bytes exceeds MAX_PAYLOAD_BYTES");
        }
        if (isClosed() || !tryConnect(target)) {
            return false;
        }
        var message = new Message(endpoint, target, type, payload.toByteArray());
        long workNanos = chargeMessage(payload.length());
        if (workNanos == 0) {
            network.send(message);
        } else {
            simulation.schedule(workNanos, () -> network.send(message));
        }
        return true;
    }

    private long chargeMessage(int byteCount) {
        return endpoint.shard() == Endpoint.CONTROL_SHARD ? 0 : process.chargeMessage(byteCount);
    }

    private boolean tryConnect(Endpoint target) {
        Long reconnectNanos = reconnectNanosByTarget.get(target);
        if (reconnectNanos == null) {
            return true;
        }
        if (simulation.getNowNanos() < reconnectNanos || network.findReachableTransport(endpoint, target) == null) {
            return false;
        }
        reconnectNanosByTarget.remove(target);
        return true;
    }

    @Override
    public void setHandler(MessageType type, MessageHandler handler) {
        handlers.put(type, handler);
    }

    @Override
    public void addDisconnectListener(Consumer<Endpoint> listener) {
        disconnectListeners.add(listener);
    }

    @Override
    public boolean isConnectionRefused(String address) {
        return network.isConnectionRefused(endpoint, Endpoint.ofControl(address));
    }

    boolean isClosed() {
        return !process.isRunning();
    }

    boolean refusesConnections() {
        return refusesConnections;
    }

    void receive(Message message, @Nullable SimulatedTransport sender) {
        if (sender != null) {
            connectedSenders.add(sender);
        }
        process.runTask(endpoint.shard(), () -> {
            var _ = chargeMessage(message.payload().length);
            MessageHandler handler = handlers.get(message.type());
            if (handler != null) {
                handler.handleMessage(message.sender(), new ByteReader(message.payload()));
            }
        });
    }

    void reportFailure(Endpoint target, boolean isRefusal) {
        if (isClosed() || !unreportedFailures.add(target)) {
            return;
        }
        long delayNanos = random.nextLong(isRefusal ? MAX_REFUSAL_DELAY_NANOS : MAX_SILENT_FAILURE_DELAY_NANOS);
        simulation.schedule(
                delayNanos,
                () -> process.runTask(() -> {
                    unreportedFailures.remove(target);
                    if (isRefusal || network.findReachableTransport(endpoint, target) == null) {
                        reconnectNanosByTarget.put(target, simulation.getNowNanos() + RECONNECT_DELAY_NANOS);
                        disconnectListeners.forEach(listener -> listener.accept(target));
                    }
                }));
    }

    void close(boolean shouldNotifyPeers) {
        refusesConnections = shouldNotifyPeers;
        if (shouldNotifyPeers) {
            connectedSenders.forEach(sender -> sender.reportFailure(endpoint, true));
        }
        connectedSenders.clear();
    }
}
