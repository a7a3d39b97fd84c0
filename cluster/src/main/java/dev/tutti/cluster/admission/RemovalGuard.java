package dev.tutti.cluster.admission;

import dev.tutti.cluster.Liveness;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Refuses the removal of a node unless the replicas that hold its ranges intersect every majority. The metadata does not
 * show that: a live replica may be rebuilding, or its disk may be an old copy. Confined to the control loop.
 */
public final class RemovalGuard {
    private static final double QUERY_TIMEOUT_INTERVALS = 2;

    /**
     * The ranges of one keyspace in which one shard is a current replica and has lost no acknowledged write.
     *
     * @param epoch the shard's, by which it judged that
     * @param ranges a {@link BitSet}
     */
    public record HeldRanges(int keyspaceId, long epoch, byte[] ranges) {}

    record Query(UUID clusterId, long diskId) implements MemberContext.Request {}

    record Report(List<HeldRanges> held) {}

    private static final RpcMethod<Query, Report> LIST_HELD_RANGES =
            new RpcMethod<>("cluster.heldRanges", Query.class, Report.class);

    private final MemberContext context;
    private final Liveness liveness;

    /** Until its shards run, a node has confirmed no range. */
    private Supplier<CompletableFuture<List<HeldRanges>>> heldRangeSource =
            () -> CompletableFuture.completedFuture(List.of());

    public RemovalGuard(MemberContext context, Liveness liveness, long localDiskId) {
        this.context = context;
        this.liveness = liveness;
        context.register(
                LIST_HELD_RANGES,
                (_, query) -> query.diskId() == localDiskId
                        ? heldRangeSource.get().thenApply(Report::new)
                        : MemberContext.refuse("the address has diskId=" + localDiskId));
    }

    /** @param source its future may complete on any thread */
    public void setHeldRangeSource(Supplier<CompletableFuture<List<HeldRanges>>> source) {
        heldRangeSource = source;
    }

    /**
     * Asks the node's peers what they hold, and returns the precondition of the removal. Fails with
     * {@link ChangeFailedException} if that is false already, since even a rejected proposal tells restarted acceptors
     * not to wait for the node.
     */
    public CompletableFuture<Consumer<ClusterMetadata>> createPrecondition(int nodeId) {
        ClusterMetadata queried = context.getMetadata();
        var reportsByNodeId = new HashMap<Integer, Report>();
        List<CompletableFuture<Report>> queries = queried.getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.replicaSets().streamValues())
                .filter(replicas -> replicas.isCurrent(nodeId))
                .flatMap(replicas -> Arrays.stream(replicas.current()).boxed())
                .distinct()
                .filter(peerId -> peerId != nodeId && liveness.isAlive(peerId))
                .map(peerId -> queryNode(queried, peerId).thenApply(report -> {
                    reportsByNodeId.put(peerId, report);
                    return report;
                }))
                .toList();
        return Futures.collect(queries).thenApply(_ -> {
            requireHolders(queried, nodeId, reportsByNodeId, ChangeFailedException.Reason.UNSAFE);
            // A later epoch can have replicas that were not asked, so a repeated request may succeed.
            return base -> requireHolders(base, nodeId, reportsByNodeId, ChangeFailedException.Reason.UNAVAILABLE);
        });
    }

    private CompletableFuture<Report> queryNode(ClusterMetadata metadata, int nodeId) {
        var query =
                new Query(context.getClusterId(), metadata.requireNode(nodeId).diskId());
        return context.rpc()
                .call(
                        context.getControlEndpoint(metadata, nodeId),
                        LIST_HELD_RANGES,
                        query,
                        context.toNanos(QUERY_TIMEOUT_INTERVALS))
                .exceptionally(_ -> new Report(List.of()));
    }

    /** Leaves a node that is unknown, alive or already being removed to the editor of the change. */
    private void requireHolders(
            ClusterMetadata metadata,
            int nodeId,
            Map<Integer, Report> reportsByNodeId,
            ChangeFailedException.Reason reason) {
        NodeInfo removed = metadata.getNode(nodeId);
        if (removed == null || removed.state() == NodeState.REMOVING || liveness.isAlive(nodeId)) {
            return;
        }
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            var heldByNodeId = new HashMap<Integer, BitSet>();
            reportsByNodeId.forEach((peerId, report) -> heldByNodeId.put(peerId, selectHeld(keyspace, peerId, report)));
            for (int range = 0; range < metadata.getRangeCount(); range++) {
                ReplicaSet replicas = keyspace.replicaSets().get(range);
                if (replicas.isCurrent(nodeId)) {
                    List<String> others = listNonHolders(metadata, replicas, range, heldByNodeId);
                    int holderCount = replicas.current().length - others.size();
                    if (holderCount < replicas.getIntersectionCount()) {
                        throw new ChangeFailedException(
                                reason,
                                "removing node " + nodeId + " at " + removed.address()
                                        + " could lose acknowledged writes of keyspace " + keyspace.name()
                                        + ": in range=" + range + ", holderCount=" + holderCount
                                        + " is below requiredCount=" + replicas.getIntersectionCount() + ", because "
                                        + others + " are down, rebuilding, unconfirmed or of an older release. Start"
                                        + " the replicas that are down; use --replace for one whose disk is lost,"
                                        + " or `tutti trust-disk` for a restarted one whose disk is no old copy");
                    }
                }
            }
        }
    }

    /** A report from before the node's admission to a range describes another disk or an earlier membership. */
    private static BitSet selectHeld(KeyspaceMetadata keyspace, int nodeId, Report report) {
        var selected = new BitSet();
        report.held().stream()
                .filter(held -> held.keyspaceId() == keyspace.id())
                .forEach(held -> BitSet.valueOf(held.ranges()).stream()
                        .filter(range -> keyspace.replicaSets().get(range).getAdmissionEpoch(nodeId) <= held.epoch())
                        .forEach(selected::set));
        return selected;
    }

    private static List<String> listNonHolders(
            ClusterMetadata metadata, ReplicaSet replicas, int range, Map<Integer, BitSet> heldByNodeId) {
        return Arrays.stream(replicas.current())
                .mapToObj(metadata::requireNode)
                .filter(node -> node.state() == NodeState.REMOVING
                        || !heldByNodeId.getOrDefault(node.id(), new BitSet()).get(range))
                .map(NodeInfo::address)
                .toList();
    }
}
