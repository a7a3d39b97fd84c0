package dev.tutti.cluster.gossip;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.gossip.GossipProtocol.ClockReading;
import dev.tutti.cluster.gossip.GossipProtocol.IndirectAck;
import dev.tutti.cluster.gossip.GossipProtocol.IndirectPing;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.log.MetadataLease;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * SWIM with Lifeguard's local health, over the fixed neighbours of an {@link Overlay}. An idle node sends three pings
 * per interval at any cluster size; news is pushed to all neighbours at once. Confined to the control loop.
 */
public final class Gossiper {
    private static final double PROBE_TIMEOUT_INTERVALS = 1.5;
    private static final double HELPER_TIMEOUT_INTERVALS = 1.5;
    private static final double INDIRECT_TIMEOUT_INTERVALS = 2;
    private static final double PUSH_DELAY_INTERVALS = 0.05;
    private static final int HELPER_COUNT = 3;
    private static final int MAX_LOCAL_HEALTH_PENALTY = 3;

    private final MemberContext context;
    private final EpochFetcher fetcher;
    private final LivenessTable livenessTable;
    private final RumorTable table;
    private final RumorExchange exchange;
    private final Set<Integer> indirectlyProbedIds = new HashSet<>();
    private Overlay overlay;
    private Overlay.Neighbours neighbours = new Overlay.Neighbours(List.of(), List.of());
    private int tickCount;
    private boolean isPushScheduled;
    /** Rises while helpers do not answer either, which suggests that this node is the slow one. Stretches timeouts. */
    private int localHealthPenalty;

    public Gossiper(MemberContext context, EpochFetcher fetcher, MetadataLease lease, LivenessTable livenessTable) {
        this.context = context;
        this.fetcher = fetcher;
        this.livenessTable = livenessTable;
        overlay = new Overlay(List.of(), context.localNodeId());
        table = new RumorTable(context.localNodeId(), this::handleRumorChange);
        exchange = new RumorExchange(context, fetcher, lease, table);
    }

    /** Completes once the neighbours that answer promptly have supplied their rumors, clocks and epochs. */
    public CompletableFuture<?> start() {
        context.register(
                GossipProtocol.INDIRECT_PING,
                (_, request) -> exchange.checkReachable(request.targetId(), context.toNanos(HELPER_TIMEOUT_INTERVALS)));
        context.log().addListener(this::handleMetadata);
        handleMetadata(context.getMetadata());
        table.announce(NodeStatus.STARTING);
        context.time().expectTicks(context.intervalNanos());
        context.loop().scheduleRepeatedly(context.intervalNanos(), this::tick);
        ClusterMetadata metadata = context.getMetadata();
        return Futures.collect(neighbours.getAllIds().stream()
                .map(nodeId -> exchange.exchangeRumors(nodeId, context.intervalNanos())
                        .thenCompose(epoch -> fetcher.fetchEpoch(
                                epoch,
                                context.getControlEndpoint(metadata, nodeId).address()))
                        .handle((_, failure) -> failure == null))
                .toList());
    }

    public void announceStatus(NodeStatus status) {
        table.announce(status);
        pushRumors();
    }

    /** Measures the neighbours' clocks without waiting for the next tick. */
    public void pingNeighbours() {
        neighbours.getAllIds().forEach(this::contactNeighbour);
    }

    public CompletableFuture<Long> fetchBootId(int nodeId) {
        return exchange.fetchBootId(nodeId, context.toNanos(PROBE_TIMEOUT_INTERVALS));
    }

    private void handleMetadata(ClusterMetadata metadata) {
        overlay = new Overlay(metadata.getNodes(), context.localNodeId());
        table.removeNodes(metadata::isNodeRemoved);
        context.time().setOnlyMember(metadata.getNodes().size() == 1);
        for (int nodeId = 1; nodeId < metadata.getCheckpoint().topology().nextNodeId(); nodeId++) {
            handleRumorChange(nodeId);
        }
        updateNeighbours();
    }

    private void handleRumorChange(int nodeId) {
        livenessTable.setStatus(nodeId, context.getMetadata().getNode(nodeId) == null ? null : table.getStatus(nodeId));
        schedulePush();
    }

    private void updateNeighbours() {
        neighbours = overlay.selectNeighbours(table::isHealthy);
        exchange.retainLinks(neighbours.getAllIds());
    }

    private void tick() {
        table.tick();
        // The sample of a former neighbour is never renewed, so it would confirm a drifting clock indefinitely.
        List<Integer> neighbourIds = neighbours.getAllIds();
        context.time()
                .tick(
                        context.intervalNanos(),
                        nodeId -> !livenessTable.isAlive(nodeId) || !neighbourIds.contains(nodeId),
                        2 * livenessTable.getDownNodeIds().size()
                                < context.getMetadata().getNodes().size());
        neighbours.probedIds().forEach(this::contactNeighbour);
        List<Integer> otherIds = neighbours.otherIds();
        // A seed that has lost its disk must notice this cluster before an operator founds a second one.
        otherIds.stream().filter(nodeId -> !table.isHealthy(nodeId)).forEach(this::contactNeighbour);
        if (!otherIds.isEmpty()) {
            contactNeighbour(otherIds.get(Math.floorMod(tickCount++, otherIds.size())));
        }
    }

    private void schedulePush() {
        if (!isPushScheduled) {
            isPushScheduled = true;
            context.loop().schedule(context.toNanos(PUSH_DELAY_INTERVALS), () -> {
                isPushScheduled = false;
                pushRumors();
            });
        }
    }

    private void pushRumors() {
        updateNeighbours();
        neighbours.getAllIds().stream()
                .filter(nodeId -> livenessTable.isAlive(nodeId) && exchange.hasUnsentRumors(nodeId))
                .forEach(this::contactNeighbour);
    }

    private void contactNeighbour(int nodeId) {
        if (exchange.isBusy(nodeId)) {
            return;
        }
        // The accusation names the incarnation that failed to answer, so it cannot hit one that has started since.
        Rumor probed = table.getRumor(nodeId);
        long timeoutNanos = context.toNanos(PROBE_TIMEOUT_INTERVALS * (1 + localHealthPenalty));
        context.loop()
                .requireSuccess(exchange.exchangeRumors(nodeId, timeoutNanos).handle((_, failure) -> {
                    if (failure == null) {
                        localHealthPenalty = Math.max(0, localHealthPenalty - 1);
                        if (exchange.hasUnsentRumors(nodeId)) {
                            schedulePush();
                        }
                    } else if (neighbours.probedIds().contains(nodeId) && indirectlyProbedIds.add(nodeId)) {
                        probeIndirectly(probed);
                    }
                    return null;
                }));
    }

    /** The first sample must come from a direct answer, which carries an epoch; see {@link MetadataLease#recordPeerEpoch}. */
    private void recordRelayedClocks(int nodeId, @Nullable ClockReading clocks, long sendNanos) {
        if (clocks != null && context.time().isClockMeasured()) {
            context.time()
                    .recordSample(
                            nodeId, clocks.wallMicros(), clocks.heldStepMicros(), clocks.clusterMicros(), sendNanos);
        }
    }

    private void probeIndirectly(Rumor probed) {
        int nodeId = probed.nodeId();
        ClusterMetadata metadata = context.getMetadata();
        var request = new IndirectPing(context.getClusterId(), nodeId);
        long timeoutNanos = context.toNanos(INDIRECT_TIMEOUT_INTERVALS * (1 + localHealthPenalty));
        long sendNanos = context.getNowNanos();
        List<CompletableFuture<@Nullable IndirectAck>> calls = neighbours.getAllIds().stream()
                .filter(helperId -> helperId != nodeId && table.isHealthy(helperId))
                .limit(HELPER_COUNT)
                .map(helperId -> context.callMember(
                                metadata, helperId, GossipProtocol.INDIRECT_PING, request, timeoutNanos)
                        .<@Nullable IndirectAck>handle((ack, _) -> {
                            recordRelayedClocks(nodeId, ack == null ? null : ack.targetClocks(), sendNanos);
                            return ack;
                        }))
                .toList();
        context.loop().requireSuccess(Futures.collect(calls).thenAccept(results -> {
            indirectlyProbedIds.remove(nodeId);
            List<IndirectAck> acks = results.stream().filter(Objects::nonNull).toList();
            if (acks.isEmpty() && !results.isEmpty()) {
                localHealthPenalty = Math.min(MAX_LOCAL_HEALTH_PENALTY, localHealthPenalty + 1);
            }
            if (acks.stream().noneMatch(IndirectAck::isReachable)
                    && !context.getMetadata().isNodeRemoved(nodeId)) {
                table.merge(probed.withAccusation(Rumor.Accusation.SUSPECTED));
            }
        }));
    }
}
