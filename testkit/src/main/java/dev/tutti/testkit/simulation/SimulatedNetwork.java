package dev.tutti.testkit.simulation;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages between transports. Those within one machine are reliable. A delayed message may reach a later
 * process at its target address.
 */
public final class SimulatedNetwork {
    private static final long MIN_LATENCY_NANOS = 50_000;
    private static final long MAX_LATENCY_NANOS = 500_000;

    public record Message(Endpoint sender, Endpoint target, MessageType type, byte[] payload) {
        /** Returns the name of the method that an RPC request calls, or the empty string for any other message. */
        public String getRpcMethod() {
            if (type != MessageType.RPC_REQUEST) {
                return "";
            }
            var input = new ByteReader(payload);
            input.skip(Long.BYTES);
            return new String(input.readSizedBytes(), StandardCharsets.UTF_8);
        }

        /** Returns the id that an RPC request shares with its response. */
        public long getRpcCallId() {
            return new ByteReader(payload).readLong();
        }

        public boolean isLocal() {
            return sender.address().equals(target.address());
        }
    }

    private record Link(String senderAddress, String targetAddress) {}

    private final Simulation simulation;
    private final RandomGenerator random;
    private final Map<Endpoint, SimulatedTransport> transports = new HashMap<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private NetworkConditions conditions = NetworkConditions.RELIABLE;
    private Predicate<Message> dropFilter = _ -> false;
    private long sentMessageCount;
    private long sentByteCount;

    SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
        random = simulation.createRandom();
    }

    public void setConditions(NetworkConditions conditions) {
        this.conditions = conditions;
    }

    /** Silently drops the messages that dropFilter accepts when they are sent, those within one machine included. */
    public void setDropFilter(Predicate<Message> dropFilter) {
        this.dropFilter = dropFilter;
    }

    /** Blocks one direction. */
    public void block(String senderAddress, String targetAddress) {
        blockedLinks.add(new Link(senderAddress, targetAddress));
    }

    /** Blocks both directions between every two different addresses of the two sides. */
    public void partition(Collection<String> firstSide, Collection<String> secondSide) {
        for (String first : firstSide) {
            for (String second : secondSide) {
                block(first, second);
                block(second, first);
            }
        }
    }

    /** Unblocks all links. The conditions and the drop filter stay. */
    public void heal() {
        blockedLinks.clear();
    }

    /** Returns the number of messages sent between machines. */
    public long getSentMessageCount() {
        return sentMessageCount;
    }

    /** Returns the payload bytes sent between machines. */
    public long getSentByteCount() {
        return sentByteCount;
    }

    /** Delivers a message that a drop filter has held back. */
    public void deliver(Message message) {
        SimulatedTransport target = findReachableTransport(message.sender(), message.target());
        SimulatedTransport sender = transports.get(message.sender());
        if (target != null) {
            simulation.addToTraceHash(message.payload(), 0, message.payload().length);
            target.receive(message, sender);
        } else if (sender != null) {
            SimulatedTransport previous = transports.get(message.target());
            sender.reportFailure(message.target(), previous == null || previous.refusesConnections());
        }
    }

    SimulatedTransport bind(Endpoint endpoint, SimulatedProcess process) {
        var transport = new SimulatedTransport(simulation, endpoint, process);
        transports.put(endpoint, transport);
        return transport;
    }

    @Nullable
    SimulatedTransport findReachableTransport(Endpoint sender, Endpoint target) {
        SimulatedTransport transport = transports.get(target);
        return transport == null || transport.isClosed() || isBlocked(sender, target) ? null : transport;
    }

    boolean isConnectionRefused(Endpoint sender, Endpoint target) {
        SimulatedTransport transport = transports.get(target);
        return !isBlocked(sender, target) && (transport == null || transport.refusesConnections());
    }

    private boolean isBlocked(Endpoint sender, Endpoint target) {
        return !blockedLinks.isEmpty()
                && !sender.address().equals(target.address())
                && blockedLinks.contains(new Link(sender.address(), target.address()));
    }

    void send(Message message) {
        if (dropFilter.test(message)) {
            return;
        }
        if (message.isLocal()) {
            SimulatedTransport target = transports.get(message.target());
            if (target != null) {
                simulation.schedule(MIN_LATENCY_NANOS, () -> target.receive(message, null));
            }
            return;
        }
        sentMessageCount++;
        sentByteCount += message.payload().length;
        if (!isDrawn(conditions.lossProbability())) {
            scheduleDelivery(message, isDrawn(conditions.delayProbability()));
        }
        if (isDrawn(conditions.duplicationProbability())) {
            scheduleDelivery(message, random.nextBoolean());
        }
    }

    private boolean isDrawn(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private void scheduleDelivery(Message message, boolean isDelayed) {
        long latencyNanos = random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
        // Cubing makes short delays common while still reaching maxDelay.
        double fraction = isDelayed ? random.nextDouble() : 0;
        latencyNanos += (long)
                (fraction * fraction * fraction * (double) conditions.maxDelay().toNanos());
        simulation.schedule(latencyNanos, () -> deliver(message));
    }
}
