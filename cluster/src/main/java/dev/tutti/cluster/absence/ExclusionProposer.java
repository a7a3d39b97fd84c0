package dev.tutti.cluster.absence;

import dev.tutti.cluster.admission.RemovalGuard;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the first live acceptor exclude the members that stay down, so that the other replicas can restart without them; see
 * docs/internals/exclusion.md. No rule here is needed for safety. Confined to the control loop.
 */
public final class ExclusionProposer {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExclusionProposer.class);
    private static final double SYNC_TIMEOUT_INTERVALS = 2;
    private static final double MAX_RETRY_DELAY_INTERVALS = 32;

    record SyncRequest(UUID clusterId) implements MemberContext.Request {}

    /** Answers once the member has written its metadata file again. */
    private static final RpcMethod<SyncRequest, Boolean> SYNC_METADATA =
            new RpcMethod<>("metadata.sync", SyncRequest.class, Boolean.class);

    private final MemberContext context;
    private final Proposer proposer;
    private final RemovalGuard removals;
    private final AbsenceTimers timers;
    private double checkDelayIntervals = 1;

    public ExclusionProposer(MemberContext context, Proposer proposer, RemovalGuard removals) {
        this.context = context;
        this.proposer = proposer;
        this.removals = removals;
        timers = new AbsenceTimers(context.intervalNanos());
    }

    public void start() {
        context.register(SYNC_METADATA, (_, _) -> context.log().rewriteHead().thenApply(_ -> true));
        context.liveness()
                .addStatusListener(
                        (nodeId, _) -> timers.recordLiveness(nodeId, context.isAlive(nodeId), context.getNowNanos()));
        context.log().addListener(this::recordExclusions);
        recordExclusions(context.getMetadata());
        runCheck();
    }

    private void recordExclusions(ClusterMetadata metadata) {
        timers.recordExclusions(metadata.collectExcludedNodeIds(), context.getNowNanos());
    }

    private void runCheck() {
        ClusterMetadata metadata = context.getMetadata();
        List<Integer> overdueIds = context.liveness().getDownNodeIds().stream()
                .filter(nodeId -> timers.isOverdue(nodeId, context.getNowNanos()))
                .filter(nodeId -> metadata.getNode(nodeId) != null
                        && metadata.requireNode(nodeId).state() != NodeState.REMOVING)
                .toList();
        List<Integer> survivorIds = overdueIds.isEmpty() || !context.isFirstLiveAcceptor() || !canUseExclusion(metadata)
                ? List.of()
                : listSurvivors(metadata, overdueIds, List.of());
        if (survivorIds.isEmpty()) {
            checkDelayIntervals = 1;
            scheduleCheck();
            return;
        }
        var _ = excludeNodes(metadata, overdueIds, survivorIds).whenComplete((_, _) -> {
            scheduleCheck();
            checkDelayIntervals = Math.min(2 * checkDelayIntervals, MAX_RETRY_DELAY_INTERVALS);
        });
    }

    private void scheduleCheck() {
        context.loop().schedule(context.toNanos(checkDelayIntervals), this::runCheck);
    }

    /** A restarted replica needs other acceptors to confirm the exclusion. Three nodes with one down lack them. */
    private boolean canUseExclusion(ClusterMetadata metadata) {
        return proposer.hasLiveMajority(metadata)
                && streamLiveIds(metadata).count()
                        > QuorumPolicy.getIntersectionCount(
                                metadata.getAcceptorIds().size());
    }

    private Stream<Integer> streamLiveIds(ClusterMetadata metadata) {
        return metadata.getNodes().stream().map(NodeInfo::id).filter(context::isAlive);
    }

    /** Returns the live members of the ranges that the exclusion would change. */
    private List<Integer> listSurvivors(ClusterMetadata metadata, List<Integer> nodeIds, List<Integer> unreadyIds) {
        IntPredicate isAvailable = nodeId -> context.isAlive(nodeId) && !unreadyIds.contains(nodeId);
        return metadata.getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.replicaSets().streamValues())
                .filter(replicas -> !replicas.equals(replicas.withExcluded(nodeIds::contains, isAvailable, 1)))
                .map(ReplicaSet::members)
                .flatMapToInt(Arrays::stream)
                .filter(context::isAlive)
                .distinct()
                .boxed()
                .toList();
    }

    private CompletableFuture<?> excludeNodes(
            ClusterMetadata metadata, List<Integer> nodeIds, List<Integer> survivorIds) {
        return listUnreadyNodes(metadata, survivorIds).thenCompose(unreadyIds -> {
            if (listSurvivors(metadata, nodeIds, unreadyIds).isEmpty()) {
                return CompletableFuture.completedFuture(null);
            }
            return syncLiveMembers(metadata)
                    .thenCompose(_ -> proposer.propose(new RingChange.ExcludeNodes(nodeIds, unreadyIds)))
                    .thenAccept(result -> LOGGER.info(
                            "epoch {} excludes the nodes {} from majorities, because they are down",
                            result.getEpoch(),
                            nodeIds));
        });
    }

    /** A replica that cannot answer reads covers nobody, so an exclusion beside it would only cost an inclusion. */
    private CompletableFuture<List<Integer>> listUnreadyNodes(ClusterMetadata metadata, List<Integer> nodeIds) {
        var unreadyIds = new ArrayList<Integer>();
        return Futures.collect(nodeIds.stream()
                        .map(nodeId -> removals.listHeldRanges(metadata, nodeId).thenAccept(reports -> {
                            int heldCount = reports.stream()
                                    .mapToInt(report ->
                                            BitSet.valueOf(report.ranges()).cardinality())
                                    .sum();
                            if (heldCount < metadata.countRanges(replicas -> replicas.isCurrent(nodeId))) {
                                unreadyIds.add(nodeId);
                            }
                        }))
                        .toList())
                .thenApply(_ -> unreadyIds);
    }

    /** Fails if a member has a full or hung disk. It could not apply the epoch, and replicas would refuse its requests. */
    private CompletableFuture<?> syncLiveMembers(ClusterMetadata metadata) {
        var request = new SyncRequest(context.getClusterId());
        return Futures.collect(streamLiveIds(metadata)
                .map(nodeId -> context.callMember(
                        metadata, nodeId, SYNC_METADATA, request, context.toNanos(SYNC_TIMEOUT_INTERVALS)))
                .toList());
    }
}
