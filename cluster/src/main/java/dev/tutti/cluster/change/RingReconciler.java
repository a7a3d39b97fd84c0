package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.placement.AcceptorSelector;
import dev.tutti.cluster.placement.RingPlanner;
import dev.tutti.cluster.version.ClusterFeature;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Ends every epoch: points the ranges at the placement that the members and replication factors call for, and
 * completes the joins and departures that have nothing left to move. No operation has state of its own, so any number
 * may overlap, and cancelling one is just another change.
 */
record RingReconciler(MetadataBuilder builder) {
    /** @param plannedRing the result of planning this epoch, or null if it is not known */
    void reconcile(@Nullable RangeTable<int[]> plannedRing) {
        if (plannedRing == null) {
            planTargetRing();
        } else {
            builder.targetRing = plannedRing;
        }
        builder.keyspaces.replaceAll((_, keyspace) -> retargetKeyspace(keyspace));
        new MovePhaseEditor(builder).updatePhases();
        settleRing();
        completeNodeStates();
        builder.acceptorIds =
                new AcceptorSelector(builder.base.topology(), builder::isDown).selectAcceptors(builder.nodes.values());
    }

    private void planTargetRing() {
        List<NodeInfo> nodes = filterPlaceable(builder.nodes.values());
        SortedSet<Integer> factors = collectFactors(builder.keyspaces.values());
        List<Integer> nodeIds = collectIds(nodes);
        List<NodeInfo> previousNodes = filterPlaceable(builder.base.topology().nodes());
        List<Integer> previousIds = collectIds(previousNodes);
        if (nodeIds.equals(previousIds)
                && collectRacks(nodes).equals(collectRacks(previousNodes))
                && RingPlanner.getMaxSlotCount(factors)
                        == RingPlanner.getMaxSlotCount(
                                collectFactors(builder.base.schema().keyspaces()))) {
            return;
        }
        // Planning from the settled ring, not from the last target, takes back the moves that are no longer needed.
        RangeTable<int[]> base = builder.settledRing;
        if (builder.base.schema().keyspaces().isEmpty()) {
            base = RingPlanner.createEmptyRing(builder.identity.rangeCount());
        } else if (Set.copyOf(previousIds).containsAll(nodeIds)) {
            base = keepSuccessors(Set.copyOf(nodeIds));
        }
        builder.targetRing = RingPlanner.planRing(base, nodes, factors);
    }

    /**
     * Returns the settled ring with each departing node replaced by the staying one that already succeeds it. A further
     * departure only adds to that node's share, so planning its ranges anew would abandon bootstraps for nothing.
     */
    private RangeTable<int[]> keepSuccessors(Set<Integer> stayingIds) {
        return RangeTable.generate(builder.identity.rangeCount(), range -> {
            int[] settled = builder.settledRing.get(range);
            PrimitiveIterator.OfInt successors = Arrays.stream(builder.targetRing.get(range))
                    .filter(nodeId -> stayingIds.contains(nodeId)
                            && Arrays.stream(settled).noneMatch(id -> id == nodeId))
                    .iterator();
            return Arrays.stream(settled)
                    .map(nodeId -> !stayingIds.contains(nodeId) && successors.hasNext() ? successors.nextInt() : nodeId)
                    .toArray();
        });
    }

    private KeyspaceMetadata retargetKeyspace(KeyspaceMetadata keyspace) {
        RangeTable<int[]> targets = selectReplicas(builder.targetRing, keyspace);
        if (keyspace.creationEpoch() == builder.epoch) {
            return keyspace.withReplicaSets(selectReplicas(builder.settledRing, keyspace)
                    .combine(targets, (settled, target) -> placeNewRange(keyspace, settled, target)));
        }
        return keyspace.withReplicaSets(keyspace.replicaSets()
                .combine(
                        targets,
                        (replicas, target) -> Arrays.equals(replicas.target(), target)
                                ? replicas
                                : replicas.withTarget(
                                        target, builder.epoch, mayHaveLearners(keyspace, replicas, target))));
    }

    /** A node whose join is running is a learner in a new keyspace too, so that it can still die or be cancelled. */
    private ReplicaSet placeNewRange(KeyspaceMetadata keyspace, int[] settled, int[] target) {
        boolean mayHaveLearners = target.length == keyspace.replication().factor()
                && Arrays.stream(target).anyMatch(nodeId -> hasState(nodeId, NodeState.JOINING))
                && (builder.isEnabled(ClusterFeature.LEARNERS_BESIDE_DEPARTURES)
                        || (settled.length == target.length
                                && Arrays.stream(settled).allMatch(nodeId -> hasState(nodeId, NodeState.NORMAL))));
        int[] current = mayHaveLearners
                ? new InitialReplicaSelector(builder)
                        .selectReplicas(settled, target)
                        .orElse(target)
                : target;
        return ReplicaSet.of(current, current, builder.epoch).withTarget(target, builder.epoch, mayHaveLearners);
    }

    private boolean hasState(int nodeId, NodeState state) {
        NodeInfo node = builder.nodes.get(nodeId);
        return node != null && node.state() == state;
    }

    /**
     * While a range has learners, its quorums are those of its current replicas. They must not shrink in a cluster that has,
     * or had, fewer nodes than the factor. Nor may one copy be a quorum once the factor is above 1.
     */
    private boolean mayHaveLearners(KeyspaceMetadata keyspace, ReplicaSet replicas, int[] target) {
        int factor = keyspace.replication().factor();
        int currentCount = replicas.current().length;
        boolean hadEnoughReplicas = replicas.movePhase() != null
                || builder.base.schema().keyspaces().stream()
                        .anyMatch(previous -> previous.id() == keyspace.id()
                                && previous.replication().factor() <= currentCount);
        return hadEnoughReplicas && target.length >= factor && (currentCount > 1 || factor == 1);
    }

    /** A list that is only reordered waits for the last move, so that a cancellation restores the tokens. */
    private void settleRing() {
        RangeTable<int[]> previous = builder.settledRing;
        var movingRanges = new BitSet();
        var movedRanges = new BitSet();
        for (KeyspaceMetadata keyspace : builder.keyspaces.values()) {
            RangeTable<int[]> settledReplicas = selectReplicas(previous, keyspace);
            for (int range = 0; range < previous.getRangeCount(); range++) {
                ReplicaSet replicas = keyspace.replicaSets().get(range);
                if (replicas.isMoving()) {
                    movingRanges.set(range);
                } else if (!Arrays.equals(replicas.current(), settledReplicas.get(range))) {
                    movedRanges.set(range);
                }
            }
        }
        movedRanges.andNot(movingRanges);
        builder.settledRing = movingRanges.isEmpty()
                ? builder.targetRing
                : RangeTable.generate(
                        previous.getRangeCount(),
                        range -> (movedRanges.get(range) ? builder.targetRing : previous).get(range));
    }

    /** Returns the keyspace's part of each preference list, ascending. */
    private static RangeTable<int[]> selectReplicas(RangeTable<int[]> ring, KeyspaceMetadata keyspace) {
        return ring.map(list -> Arrays.stream(list)
                .limit(keyspace.replication().factor())
                .sorted()
                .toArray());
    }

    private void completeNodeStates() {
        var memberIds = new BitSet();
        var pendingIds = new BitSet();
        builder.keyspaces.values().stream()
                .flatMap(keyspace -> keyspace.replicaSets().streamValues())
                .forEach(replicas -> {
                    for (int nodeId : replicas.members()) {
                        memberIds.set(nodeId);
                        if (!replicas.isCurrent(nodeId)) {
                            pendingIds.set(nodeId);
                        }
                    }
                });
        builder.nodes
                .values()
                .removeIf(node -> node.state().isDeparting() && !memberIds.get(node.id()) && !isLeavingAcceptor(node));
        builder.nodes.replaceAll((nodeId, node) ->
                node.state() == NodeState.JOINING && !pendingIds.get(nodeId) ? node.withState(NodeState.NORMAL) : node);
    }

    /**
     * An acceptor of this epoch may be the only node that knows it, or its vote may be needed to find it. It therefore
     * stays until the next epoch, which is decided without it.
     */
    private boolean isLeavingAcceptor(NodeInfo node) {
        return node.state() == NodeState.LEAVING
                && builder.base.topology().acceptorIds().contains(node.id());
    }

    private static List<NodeInfo> filterPlaceable(Collection<NodeInfo> nodes) {
        return nodes.stream().filter(node -> node.state().isPlaceable()).toList();
    }

    private static List<Integer> collectIds(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::id).toList();
    }

    private static List<String> collectRacks(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::rack).toList();
    }

    private static SortedSet<Integer> collectFactors(Collection<KeyspaceMetadata> keyspaces) {
        return keyspaces.stream()
                .map(keyspace -> keyspace.replication().factor())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
