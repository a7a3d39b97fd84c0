package dev.tutti.cluster.absence;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.admission.RemovalGuard;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the first live acceptor exclude the members that stay down or never finish their start, so that the other replicas can restart without them; see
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
                .addStatusListener((nodeId, status) -> timers.recordStatus(nodeId, status, context.getNowNanos()));
        context.log().addListener(this::recordExclusions);
        recordExclusions(context.getMetadata());
        runCheck();
    }

    private void recordExclusions(ClusterMetadata metadata) {
        timers.recordExclusions(metadata.collectExcludedNodeIds(), context.getNowNanos());
    }

    private void runCheck() {
        ClusterMetadata metadata = context.getMetadata();
        List<Integer> overdueIds = metadata.getNodes().stream()
                .filter(node -> node.state() != NodeState.REMOVING && isOverdue(metadata, node.id()))
                .map(NodeInfo::id)
                .toList();
        if (overdueIds.isEmpty() || !context.isFirstLiveAcceptor()) {
            scheduleFirstAttempt();
            return;
        }
        context.loop()
                .requireSuccess(listAbsentNodes(metadata, overdueIds)
                        .thenAccept(absentIds -> startExclusion(metadata, absentIds)));
    }

    private boolean isOverdue(ClusterMetadata metadata, int nodeId) {
        NodeStatus status = context.liveness().getNodeStatus(nodeId);
        boolean mayBeAbsent = status == NodeStatus.DOWN
                || (status == NodeStatus.STARTING
                        && nodeId != context.localNodeId()
                        && metadata.isEnabled(ClusterFeature.EXCLUSION_OF_STARTING_NODES));
        return mayBeAbsent && timers.isOverdue(nodeId, status, context.getNowNanos());
    }

    /** Omits the starting nodes whose shards answer, since those catch up or warm up. */
    private CompletableFuture<List<Integer>> listAbsentNodes(ClusterMetadata metadata, List<Integer> overdueIds) {
        var absentIds = new LinkedHashSet<>(overdueIds);
        return Futures.collect(overdueIds.stream()
                        .filter(context::isAlive)
                        .map(nodeId -> removals.listHeldRanges(metadata, nodeId).thenAccept(reports -> {
                            if (!reports.isEmpty()) {
                                absentIds.remove(nodeId);
                            }
                        }))
                        .toList())
                .thenApply(_ -> List.copyOf(absentIds));
    }

    private void startExclusion(ClusterMetadata metadata, List<Integer> absentIds) {
        List<Integer> survivorIds =
                canUseExclusion(metadata, absentIds) ? listSurvivors(metadata, absentIds, List.of()) : List.of();
        if (survivorIds.isEmpty()) {
            scheduleFirstAttempt();
            return;
        }
        var _ = excludeNodes(metadata, absentIds, survivorIds).whenComplete((_, _) -> {
            scheduleCheck();
            checkDelayIntervals = Math.min(2 * checkDelayIntervals, MAX_RETRY_DELAY_INTERVALS);
        });
    }

    private void scheduleFirstAttempt() {
        checkDelayIntervals = 1;
        scheduleCheck();
    }

    private void scheduleCheck() {
        context.loop().schedule(context.toNanos(checkDelayIntervals), this::runCheck);
    }

    /** A restarted replica needs other acceptors to confirm the exclusion. Three nodes with one down lack them. */
    private boolean canUseExclusion(ClusterMetadata metadata, List<Integer> absentIds) {
        var tolerance = new RebootTolerance(metadata, nodeId -> isPresent(nodeId, absentIds));
        return proposer.hasLiveMajority(metadata)
                && streamPresentIds(metadata, absentIds).anyMatch(tolerance::toleratesNodeReboot);
    }

    private boolean isPresent(int nodeId, List<Integer> absentIds) {
        return context.isAlive(nodeId) && !absentIds.contains(nodeId);
    }

    private Stream<Integer> streamPresentIds(ClusterMetadata metadata, List<Integer> absentIds) {
        return metadata.getNodes().stream().map(NodeInfo::id).filter(nodeId -> isPresent(nodeId, absentIds));
    }

    /** Returns the live members of the ranges that the exclusion would change. */
    private List<Integer> listSurvivors(ClusterMetadata metadata, List<Integer> nodeIds, List<Integer> unreadyIds) {
        IntPredicate isAvailable = nodeId -> isPresent(nodeId, nodeIds) && !unreadyIds.contains(nodeId);
        return metadata.getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.replicaSets().streamValues())
                .filter(replicas -> !replicas.equals(replicas.withExcluded(nodeIds::contains, isAvailable, 1)))
                .map(ReplicaSet::members)
                .flatMapToInt(Arrays::stream)
                .filter(nodeId -> isPresent(nodeId, nodeIds))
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
            List<Integer> startingIds = nodeIds.stream()
                    .filter(nodeId -> isOverdue(metadata, nodeId) && context.isAlive(nodeId))
                    .toList();
            var exclusion = new RingChange.ExcludeNodes(
                    nodeIds,
                    Stream.concat(unreadyIds.stream(), startingIds.stream()).toList());
            return syncLiveMembers(metadata, nodeIds)
                    .thenCompose(_ -> proposer.propose(exclusion))
                    .thenAccept(result -> LOGGER.info(
                            "epoch {} excludes the nodes {} from majorities, because they are down or do not start",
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
    private CompletableFuture<?> syncLiveMembers(ClusterMetadata metadata, List<Integer> absentIds) {
        var request = new SyncRequest(context.getClusterId());
        return Futures.collect(streamPresentIds(metadata, absentIds)
                .map(nodeId -> context.callMember(
                        metadata, nodeId, SYNC_METADATA, request, context.toNanos(SYNC_TIMEOUT_INTERVALS)))
                .toList());
    }
}
