package dev.tutti.cluster.gossip;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.log.MemberContext;
import dev.tutti.core.runtime.RpcMethod;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages of the failure detector. Rumors are packed as by {@link Rumor#pack}. */
final class GossipProtocol {
    /**
     * A probe that also exchanges rumors. It asks for those after knownSequence if the receiver's start is still
     * knownBootId, and else for all.
     */
    record Ping(
            UUID clusterId,
            String clusterName,
            int targetId,
            long epoch,
            long clusterMicros,
            long knownBootId,
            long knownSequence,
            long[] rumors) {
        Ping {
            requireNonNull(clusterId, "clusterId");
            requireNonNull(rumors, "rumors");
        }
    }

    /** @param heldStepMicros the step of the wall clock that wallMicros leaves out */
    record Ack(
            long epoch,
            long wallMicros,
            long heldStepMicros,
            long clusterMicros,
            long bootId,
            long sequence,
            long[] rumors) {
        Ack {
            requireNonNull(rumors, "rumors");
        }
    }

    /** Asks the receiver to probe targetId, in case only the sender's link to it is bad. */
    record IndirectPing(UUID clusterId, int targetId) implements MemberContext.Request {}

    /** The clocks of an {@link Ack}. */
    record ClockReading(long wallMicros, long heldStepMicros, long clusterMicros) {}

    /** A negative one still proves that the prober's own network works. */
    record IndirectAck(boolean isReachable, @Nullable ClockReading targetClocks) {}

    static final RpcMethod<Ping, Ack> PING = new RpcMethod<>("gossip.ping", Ping.class, Ack.class);
    static final RpcMethod<IndirectPing, IndirectAck> INDIRECT_PING =
            new RpcMethod<>("gossip.indirectPing", IndirectPing.class, IndirectAck.class);

    private GossipProtocol() {}
}
