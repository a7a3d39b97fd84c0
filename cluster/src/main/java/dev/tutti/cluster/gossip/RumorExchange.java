package dev.tutti.cluster.gossip;

import dev.tutti.cluster.gossip.GossipProtocol.Ack;
import dev.tutti.cluster.gossip.GossipProtocol.ClockReading;
import dev.tutti.cluster.gossip.GossipProtocol.IndirectAck;
import dev.tutti.cluster.gossip.GossipProtocol.Ping;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.log.MetadataLease;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.Endpoint;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pings peers and answers their pings. Each ping carries the rumors that the other end lacks, in both directions,
 * along with epochs and a clock sample. The caller keeps all state of a link. Confined to the control loop.
 */
final class RumorExchange {
    private static final Logger LOGGER = LoggerFactory.getLogger(RumorExchange.class);

    private static final long[] NO_RUMORS = {};

    private static final class Link {
        long peerBootId;
        long receivedSequence;
        long acknowledgedSequence;
        boolean isBusy;
    }

    private final MemberContext context;
    private final EpochFetcher fetcher;
    private final MetadataLease lease;
    private final RumorTable table;
    private final Set<String> foreignAddresses = new HashSet<>();
    private final long bootId;
    private final Map<Integer, Link> links = new HashMap<>();

    RumorExchange(MemberContext context, EpochFetcher fetcher, MetadataLease lease, RumorTable table) {
        this.context = context;
        this.fetcher = fetcher;
        this.lease = lease;
        this.table = table;
        bootId = context.loop().getRandom().nextLong();
        context.rpc().register(GossipProtocol.PING, this::handlePing);
    }

    boolean isBusy(int nodeId) {
        return getLink(nodeId).isBusy;
    }

    boolean hasUnsentRumors(int nodeId) {
        return getLink(nodeId).acknowledgedSequence < table.getSequence();
    }

    void retainLinks(Collection<Integer> nodeIds) {
        links.keySet().retainAll(nodeIds);
    }

    /** Exchanges rumors with a member. Returns its epoch, or fails with an RpcException. */
    CompletableFuture<Long> exchangeRumors(int nodeId, long timeoutNanos) {
        Link link = getLink(nodeId);
        link.isBusy = true;
        long sentSequence = table.getSequence();
        boolean isFullTable = link.acknowledgedSequence == 0;
        long[] rumors = table.getChangesAfter(link.acknowledgedSequence);
        return sendPing(nodeId, link.peerBootId, link.receivedSequence, rumors, timeoutNanos)
                .whenComplete((_, _) -> link.isBusy = false)
                .thenApply(ack -> {
                    // A peer that has restarted has forgotten everything before this ping.
                    link.acknowledgedSequence = isFullTable || ack.bootId() == link.peerBootId ? sentSequence : 0;
                    link.peerBootId = ack.bootId();
                    link.receivedSequence = ack.sequence();
                    return ack.epoch();
                });
    }

    /** Probes a member without exchanging rumors. Never fails. */
    CompletableFuture<IndirectAck> checkReachable(int nodeId, long timeoutNanos) {
        return sendProbe(nodeId, timeoutNanos)
                .thenApply(ack -> new IndirectAck(
                        true, new ClockReading(ack.wallMicros(), ack.heldStepMicros(), ack.clusterMicros())))
                .exceptionally(_ -> new IndirectAck(false, null));
    }

    /** Probes a member without exchanging rumors. Fails with an RpcException. */
    CompletableFuture<Long> fetchBootId(int nodeId, long timeoutNanos) {
        return sendProbe(nodeId, timeoutNanos).thenApply(Ack::bootId);
    }

    private CompletableFuture<Ack> sendProbe(int nodeId, long timeoutNanos) {
        return sendPing(nodeId, 0, Long.MAX_VALUE, NO_RUMORS, timeoutNanos);
    }

    private CompletableFuture<Ack> sendPing(
            int nodeId, long knownBootId, long knownSequence, long[] rumors, long timeoutNanos) {
        ClusterMetadata metadata = context.getMetadata();
        if (metadata.getNode(nodeId) == null) {
            return MemberContext.refuse("nodeId=" + nodeId + " is not a member");
        }
        Endpoint target = context.getControlEndpoint(metadata, nodeId);
        var ping = new Ping(
                context.getClusterId(),
                metadata.getIdentity().name(),
                nodeId,
                metadata.getEpoch(),
                context.time().getClusterClock().getEstimateMicros(),
                knownBootId,
                knownSequence,
                rumors);
        long sendNanos = context.getNowNanos();
        return context.rpc()
                .call(target, GossipProtocol.PING, ping, timeoutNanos)
                .thenApply(ack -> {
                    // A shard that sees the clock confirmed by this peer must also see the peer alive.
                    mergeRumors(ack.rumors());
                    lease.recordPeerEpoch(ack.epoch());
                    context.time()
                            .recordSample(
                                    nodeId, ack.wallMicros(), ack.heldStepMicros(), ack.clusterMicros(), sendNanos);
                    context.time().getClusterClock().acceptPeerEstimate(ack.clusterMicros());
                    fetcher.noticeEpoch(ack.epoch(), target.address());
                    return ack;
                });
    }

    private CompletableFuture<Ack> handlePing(Endpoint sender, Ping ping) {
        if (!context.getClusterId().equals(ping.clusterId())) {
            if (foreignAddresses.add(sender.address())) {
                LOGGER.warn(
                        "Refusing {}, which belongs to another cluster (clusterName={}) with a member at this address",
                        sender.address(),
                        ping.clusterName());
            }
            return MemberContext.refuse("the node belongs to clusterId=" + context.getClusterId());
        }
        if (ping.targetId() != context.localNodeId()) {
            return MemberContext.refuse("the node has nodeId=" + context.localNodeId());
        }
        fetcher.noticeEpoch(ping.epoch(), sender.address());
        context.time().getClusterClock().acceptPeerEstimate(ping.clusterMicros());
        mergeRumors(ping.rumors());
        boolean isCursorValid = ping.knownBootId() == bootId || ping.knownSequence() == Long.MAX_VALUE;
        return CompletableFuture.completedFuture(new Ack(
                Math.max(context.getMetadata().getEpoch(), lease.getRefusedEpoch()),
                context.time().getAnnouncedMicros(),
                context.time().getHeldStepMicros(),
                context.time().getClusterClock().getEstimateMicros(),
                bootId,
                table.getSequence(),
                table.getChangesAfter(isCursorValid ? ping.knownSequence() : 0)));
    }

    private void mergeRumors(long[] rumors) {
        ClusterMetadata metadata = context.getMetadata();
        for (long packed : rumors) {
            Rumor rumor = Rumor.unpack(packed);
            if (!metadata.isNodeRemoved(rumor.nodeId())) {
                table.merge(rumor);
            }
        }
    }

    private Link getLink(int nodeId) {
        return links.computeIfAbsent(nodeId, _ -> new Link());
    }
}
