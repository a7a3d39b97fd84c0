package dev.tutti.cluster.log;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Announces an epoch down a tree of the members and collects who holds it durably. The tree follows the node ids, so
 * every origin uses the same few connections. Gossip reaches the nodes that it misses. Confined to the control loop.
 */
public final class EpochBroadcaster {
    private static final int FAN_OUT = 10;
    private static final double TIMEOUT_INTERVALS = 4;
    /** The share of its time that a node gives to its subtree, so that a partial result still arrives in time. */
    private static final double SUBTREE_TIMEOUT_SHARE = 0.7;

    private static final double MAJORITY_TIMEOUT_INTERVALS = 10;

    record Announcement(UUID clusterId, long epoch, List<Integer> subtreeIds, long timeoutNanos)
            implements MemberContext.Request {}

    record Adoption(List<Integer> nodeIds) {}

    private static final RpcMethod<Announcement, Adoption> ANNOUNCE =
            new RpcMethod<>("metadata.announce", Announcement.class, Adoption.class);

    private final MemberContext context;
    private final IntPredicate isAlive;

    public EpochBroadcaster(MemberContext context, EpochFetcher fetcher, IntPredicate isAlive) {
        this.context = context;
        this.isAlive = isAlive;
        context.register(ANNOUNCE, (sender, request) -> {
            long deadlineNanos = context.getNowNanos() + request.timeoutNanos();
            return fetcher.fetchEpoch(request.epoch(), sender.address())
                    .thenCompose(_ -> announceToGroups(request.epoch(), request.subtreeIds(), deadlineNanos))
                    .thenApply(nodeIds -> new Adoption(Stream.concat(Stream.of(context.localNodeId()), nodeIds.stream())
                            .toList()));
        });
    }

    /** Returns the members that confirmed in time that they hold the epoch, which this node must hold. Never fails. */
    public CompletableFuture<List<Integer>> broadcast(long epoch) {
        List<Integer> nodeIds =
                context.getMetadata().getNodes().stream().map(NodeInfo::id).toList();
        return announceToGroups(epoch, nodeIds, context.getNowNanos() + context.toNanos(TIMEOUT_INTERVALS));
    }

    /** Repeats the broadcast until a majority of every range of the keyspace holds the epoch. */
    public CompletableFuture<Void> waitUntilMajoritiesAdopt(int keyspaceId, long epoch) {
        long deadlineNanos = context.getNowNanos() + context.toNanos(MAJORITY_TIMEOUT_INTERVALS);
        var adopterIds = new HashSet<Integer>();
        return Futures.repeatWhile(
                context.loop(),
                () -> broadcast(epoch).thenCompose(nodeIds -> {
                    adopterIds.addAll(nodeIds);
                    if (coversMajorities(keyspaceId, adopterIds)) {
                        return CompletableFuture.completedFuture(false);
                    }
                    if (context.getNowNanos() - deadlineNanos >= 0) {
                        throw new ChangeFailedException(
                                ChangeFailedException.Reason.OUTCOME_UNKNOWN,
                                "epoch=" + epoch
                                        + " is decided, but has not reached a majority of every range's replicas");
                    }
                    return context.loop().delay(context.intervalNanos()).thenApply(_ -> true);
                }));
    }

    private boolean coversMajorities(int keyspaceId, Set<Integer> adopterIds) {
        KeyspaceMetadata keyspace = context.getMetadata().getKeyspace(keyspaceId);
        return keyspace == null
                || keyspace.replicaSets()
                        .streamValues()
                        .flatMap(replicas -> Stream.of(replicas.current(), replicas.target()))
                        .allMatch(ids -> 2
                                        * Arrays.stream(ids)
                                                .filter(adopterIds::contains)
                                                .count()
                                > ids.length);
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
    private CompletableFuture<List<Integer>> announceToGroup(long epoch, List<Integer> group, long deadlineNanos) {
        ClusterMetadata metadata = context.getMetadata();
        List<Integer> remaining = group.stream()
                .dropWhile(nodeId -> metadata.getNode(nodeId) == null || !isAlive.test(nodeId))
                .toList();
        long timeoutNanos = deadlineNanos - context.getNowNanos();
        if (remaining.isEmpty() || timeoutNanos <= 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<Integer> subtreeIds = remaining.subList(1, remaining.size());
        var request = new Announcement(
                context.getClusterId(), epoch, subtreeIds, (long) (timeoutNanos * SUBTREE_TIMEOUT_SHARE));
        return context.rpc()
                .call(metadata.getControlEndpoint(remaining.getFirst()), ANNOUNCE, request, timeoutNanos)
                .thenApply(Adoption::nodeIds)
                .exceptionallyCompose(_ -> announceToGroup(epoch, subtreeIds, deadlineNanos));
    }
}
