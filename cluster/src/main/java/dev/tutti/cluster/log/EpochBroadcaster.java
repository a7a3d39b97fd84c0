package dev.tutti.cluster.log;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Announces an epoch down a tree of the members and collects who holds it durably. The tree follows the node ids, so
 * every origin uses the same few connections. Gossip reaches the nodes that it misses. Confined to the control loop.
 */
public final class EpochBroadcaster {
    /** A dead node that is not yet convicted must not hold a statement past the Java driver's 2 s timeout. */
    static final double MEMBER_WAIT_INTERVALS = 1.5;

    private static final int FAN_OUT = 10;
    private static final int MAX_SAMPLED_NODE_COUNT = 3;
    private static final double TIMEOUT_INTERVALS = 4;
    /** The share of its time that a node gives to its subtree, so that a partial result still arrives in time. */
    private static final double SUBTREE_TIMEOUT_SHARE = 0.7;

    /** After this long, the origin bypasses the tree, in which an unresponsive node holds up its subtree. */
    static final double BYPASS_DELAY_INTERVALS = 0.5;

    private static final double REFUSAL_POLL_INTERVALS = 0.1;

    /** Long enough for the reboot of the only other member. */
    private static final double DEPARTURE_TIMEOUT_INTERVALS = 300;

    private static final double DEPARTURE_RETRY_INTERVALS = 0.25;

    /** @param acceptsRefusal whether the node may answer with isRefusing. Requires that subtreeIds is empty. */
    record Announcement(UUID clusterId, long epoch, List<Integer> subtreeIds, long timeoutNanos, boolean acceptsRefusal)
            implements MemberContext.Request {}

    /**
     * @param nodeIds the nodes that hold the epoch durably
     * @param isRefusing the node does not, but plans no statement by an older schema or older roles
     */
    record EpochApplication(List<Integer> nodeIds, boolean isRefusing) {}

    private static final RpcMethod<Announcement, EpochApplication> ANNOUNCE =
            new RpcMethod<>("metadata.announce", Announcement.class, EpochApplication.class);

    private final MemberContext context;
    private final EpochFetcher fetcher;
    private final MetadataLease lease;

    /** The highest epoch that each member has confirmed to this node. */
    private final Map<Integer, Long> appliedEpochs = new HashMap<>();

    private final Set<Integer> directlyAskedIds = new HashSet<>();
    private CompletableFuture<?> latestBroadcast = CompletableFuture.completedFuture(null);
    private long latestBroadcastEpoch;

    public EpochBroadcaster(MemberContext context, EpochFetcher fetcher, MetadataLease lease) {
        this.context = context;
        this.fetcher = fetcher;
        this.lease = lease;
        context.register(ANNOUNCE, (sender, request) -> handleAnnouncement(sender.address(), request));
    }

    private CompletableFuture<EpochApplication> handleAnnouncement(String senderAddress, Announcement request) {
        long deadlineNanos = context.getNowNanos() + request.timeoutNanos();
        // Every change would otherwise wait out its timeout for a node whose disk hangs, and so would the node's
        // subtree.
        CompletableFuture<?> fetch = context.log().isDiskHung() && !request.acceptsRefusal()
                ? fetcher.fetchPlanningEpoch(request.epoch(), senderAddress)
                : fetcher.fetchEpoch(request.epoch(), senderAddress);
        CompletableFuture<EpochApplication> answer = fetch.thenCompose(
                        _ -> announceToGroups(request.epoch(), request.subtreeIds(), deadlineNanos))
                .thenApply(nodeIds -> new EpochApplication(
                        context.getMetadata().getEpoch() < request.epoch()
                                ? nodeIds
                                : Stream.concat(Stream.of(context.localNodeId()), nodeIds.stream())
                                        .toList(),
                        false));
        if (request.acceptsRefusal()) {
            answerOnceRefusing(request.epoch(), answer);
        }
        return answer;
    }

    private void answerOnceRefusing(long epoch, CompletableFuture<EpochApplication> answer) {
        if (answer.isDone()) {
            return;
        }
        context.loop().schedule(context.toNanos(REFUSAL_POLL_INTERVALS), () -> {
            if (lease.tryRefuseUntil(epoch)) {
                answer.complete(new EpochApplication(List.of(), true));
            }
            answerOnceRefusing(epoch, answer);
        });
    }

    /** Announces an epoch that this node holds. Completes once every live member has confirmed or failed. */
    public CompletableFuture<?> broadcast(long epoch) {
        appliedEpochs.keySet().removeIf(context.getMetadata()::isNodeRemoved);
        var broadcast = announceToAll(epoch);
        context.loop().schedule(context.toNanos(BYPASS_DELAY_INTERVALS), () -> {
            if (!broadcast.isDone()) {
                announceDirectly(epoch);
            }
        });
        latestBroadcast = broadcast;
        latestBroadcastEpoch = epoch;
        return broadcast;
    }

    /** Completes when a broadcast of this epoch or a later one has ended or is overdue. */
    public CompletableFuture<?> waitForMembers(long epoch) {
        CompletableFuture<?> broadcast = latestBroadcastEpoch >= epoch ? latestBroadcast : broadcast(epoch);
        return broadcast.isDone()
                ? broadcast
                : CompletableFuture.anyOf(broadcast, context.loop().delay(context.toNanos(MEMBER_WAIT_INTERVALS)));
    }

    /** Completes with true once one of a few random live nodes of nodeIds holds the epoch durably, or else with false. */
    public CompletableFuture<Boolean> announceToAny(List<Integer> nodeIds, long epoch) {
        var liveIds = new ArrayList<>(nodeIds.stream().filter(context::isAlive).toList());
        Collections.shuffle(liveIds, context.loop().getRandom());
        var result = new CompletableFuture<Boolean>();
        context.loop()
                .requireSuccess(Futures.collect(liveIds.stream()
                                .limit(MAX_SAMPLED_NODE_COUNT)
                                .map(nodeId -> announceToGroup(epoch, List.of(nodeId), computeDeadlineNanos())
                                        .thenApply(holderIds -> holderIds.contains(nodeId) && result.complete(true)))
                                .toList())
                        .thenRun(() -> result.complete(false)));
        return result;
    }

    /**
     * Completes once a member of metadata, which this node has left, holds its epoch durably, or after a timeout. This
     * node may be the only one that knows the decision, and a sole acceptor that reboots without it waits for this node.
     */
    public CompletableFuture<Void> announceDeparture(ClusterMetadata metadata) {
        long deadlineNanos = context.getNowNanos() + context.toNanos(DEPARTURE_TIMEOUT_INTERVALS);
        return Futures.repeatWhile(
                context.loop(),
                () -> announceToRandomMember(metadata)
                        .thenApply(_ -> false)
                        .exceptionallyCompose(_ -> context.loop()
                                .delay(context.toNanos(DEPARTURE_RETRY_INTERVALS))
                                .thenApply(_ -> context.getNowNanos() < deadlineNanos)));
    }

    /** Ignores liveness, which a node that has left no longer learns. */
    private CompletableFuture<EpochApplication> announceToRandomMember(ClusterMetadata metadata) {
        List<NodeInfo> members = List.copyOf(metadata.getNodes());
        int nodeId =
                members.get(context.loop().getRandom().nextInt(members.size())).id();
        long timeoutNanos = context.toNanos(MEMBER_WAIT_INTERVALS);
        var request = new Announcement(context.getClusterId(), metadata.getEpoch(), List.of(), timeoutNanos, false);
        return context.callMember(metadata, nodeId, ANNOUNCE, request, timeoutNanos);
    }

    /** Completes with the members that have confirmed the epoch in answer to this call. Never fails. */
    CompletableFuture<List<Integer>> announceToAll(long epoch) {
        List<Integer> nodeIds =
                context.getMetadata().getNodes().stream().map(NodeInfo::id).toList();
        return announceToGroups(epoch, nodeIds, computeDeadlineNanos());
    }

    /** Completes with whether the member has answered that it plans no statement by a schema or roles before epoch. */
    CompletableFuture<Boolean> askMember(int nodeId, long epoch, long deadlineNanos) {
        if (!context.isAlive(nodeId)) {
            return CompletableFuture.completedFuture(false);
        }
        long timeoutNanos = Math.max(1, deadlineNanos - context.getNowNanos());
        var request = new Announcement(context.getClusterId(), epoch, List.of(), timeoutNanos, true);
        return sendAnnouncement(nodeId, request, timeoutNanos)
                .thenApply(epochApplication -> epochApplication.isRefusing()
                        || epochApplication.nodeIds().contains(nodeId))
                .exceptionally(_ -> false);
    }

    /** Returns whether the member has confirmed to this node that it holds the epoch durably. */
    public boolean hasAppliedEpoch(int nodeId, long epoch) {
        return appliedEpochs.getOrDefault(nodeId, 0L) >= epoch;
    }

    private Stream<NodeInfo> streamUnresponsiveNodes(long epoch) {
        return context.getMetadata().getNodes().stream().filter(node -> !hasAppliedEpoch(node.id(), epoch));
    }

    private void announceDirectly(long epoch) {
        for (NodeInfo node : streamUnresponsiveNodes(epoch).toList()) {
            if (directlyAskedIds.add(node.id())) {
                context.loop()
                        .requireSuccess(announceToGroup(epoch, List.of(node.id()), computeDeadlineNanos())
                                .thenRun(() -> directlyAskedIds.remove(node.id())));
            }
        }
    }

    long computeDeadlineNanos() {
        return context.getNowNanos() + context.toNanos(TIMEOUT_INTERVALS);
    }

    private CompletableFuture<List<Integer>> announceToGroups(long epoch, List<Integer> nodeIds, long deadlineNanos) {
        int groupSize = Math.ceilDiv(nodeIds.size(), FAN_OUT);
        var results = new ArrayList<CompletableFuture<List<Integer>>>();
        for (int start = 0; start < nodeIds.size(); start += groupSize) {
            List<Integer> group = nodeIds.subList(start, Math.min(nodeIds.size(), start + groupSize));
            results.add(announceToGroup(epoch, group, deadlineNanos));
        }
        return Futures.collect(results)
                .thenApply(groups -> groups.stream().flatMap(List::stream).toList());
    }

    /** Hands the group to its first live node, or to the next if that one fails early. */
    CompletableFuture<List<Integer>> announceToGroup(long epoch, List<Integer> group, long deadlineNanos) {
        ClusterMetadata metadata = context.getMetadata();
        List<Integer> remaining = group.stream()
                .dropWhile(nodeId -> metadata.getNode(nodeId) == null || !context.isAlive(nodeId))
                .toList();
        long timeoutNanos = deadlineNanos - context.getNowNanos();
        if (remaining.isEmpty() || timeoutNanos <= 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<Integer> subtreeIds = remaining.subList(1, remaining.size());
        var request = new Announcement(
                context.getClusterId(), epoch, subtreeIds, (long) (timeoutNanos * SUBTREE_TIMEOUT_SHARE), false);
        return sendAnnouncement(remaining.getFirst(), request, timeoutNanos)
                .thenApply(EpochApplication::nodeIds)
                .exceptionallyCompose(_ -> announceToGroup(epoch, subtreeIds, deadlineNanos));
    }

    private CompletableFuture<EpochApplication> sendAnnouncement(int nodeId, Announcement request, long timeoutNanos) {
        return context.callMember(context.getMetadata(), nodeId, ANNOUNCE, request, timeoutNanos)
                .thenApply(epochApplication -> {
                    epochApplication
                            .nodeIds()
                            .forEach(appliedNodeId -> appliedEpochs.merge(appliedNodeId, request.epoch(), Math::max));
                    return epochApplication;
                });
    }
}
