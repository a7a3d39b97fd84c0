package dev.tutti.cluster.change;

import static dev.tutti.cluster.change.ChangeFailedException.Reason.NOT_FOUND;
import static dev.tutti.cluster.change.MetadataBuilder.require;

import dev.tutti.cluster.metadata.MovePhase;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.ReplicaSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Promotes and demotes learners, and ends their moves; see docs/internals/learners.md. All ranges of a joining node change
 * their {@link MovePhase} in one epoch, so that no quorum depends on a node whose join has not ended.
 */
record MovePhaseEditor(MetadataBuilder builder) {
    void demoteNodes(List<Integer> nodeIds) {
        Predicate<ReplicaSet> isDemoted =
                replicas -> replicas.isPromoted() && nodeIds.stream().anyMatch(replicas::isIncoming);
        require(streamMoves().anyMatch(isDemoted), NOT_FOUND, "none of nodeIds=" + nodeIds + " is promoted");
        replaceMoves(replicas -> isDemoted.test(replicas) ? demote(replicas) : replicas);
    }

    /** Takes each move as far as the reports and the members' liveness allow. */
    void updatePhases() {
        if (streamMoves().findAny().isEmpty()) {
            return;
        }
        Predicate<ReplicaSet> needsLearners = createLearnerTest();
        replaceMoves(replicas -> {
            if (needsLearners.test(replicas)) {
                return replicas.isPromoted() ? demote(replicas) : replicas;
            }
            return replicas.hasLearners() ? replicas.withPromotedLearners() : replicas;
        });
        Predicate<ReplicaSet> isUnfinished =
                extendToJoins(replicas -> replicas.hasLearners() || awaitsReport(replicas));
        replaceMoves(replicas -> isUnfinished.test(replicas) ? replicas : replicas.withCutover());
    }

    boolean needsPhaseChange() {
        Predicate<ReplicaSet> needsLearners = createLearnerTest();
        return streamMoves().anyMatch(replicas -> needsLearners.test(replicas) != replicas.hasLearners());
    }

    /** Returns a test for the moves that could not end within seconds, and so must not be joint. */
    private Predicate<ReplicaSet> createLearnerTest() {
        return extendToJoins(
                replicas -> (replicas.hasLearners() && awaitsReport(replicas)) || awaitsDownNode(replicas));
    }

    private ReplicaSet demote(ReplicaSet replicas) {
        return replicas.withTarget(replicas.target(), builder.epoch, /* hasLearners= */ true);
    }

    private static boolean awaitsReport(ReplicaSet replicas) {
        return replicas.pendingBootstrap().length > 0;
    }

    private boolean awaitsDownNode(ReplicaSet replicas) {
        return replicas.streamIncomingAndDeparting()
                .mapToObj(builder::requireNode)
                .anyMatch(node -> node.state() != NodeState.REMOVING && builder.isDown(node));
    }

    /** Returns a test for the moves that satisfy condition, or that joining nodes connect to such a move. */
    private Predicate<ReplicaSet> extendToJoins(Predicate<ReplicaSet> condition) {
        var joinerIds = new BitSet();
        Predicate<ReplicaSet> extended =
                condition.or(replicas -> streamJoiners(replicas).anyMatch(joinerIds::get));
        int previousCount;
        do {
            previousCount = joinerIds.cardinality();
            streamMoves().filter(extended).flatMapToInt(this::streamJoiners).forEach(joinerIds::set);
        } while (joinerIds.cardinality() > previousCount);
        return extended;
    }

    private IntStream streamJoiners(ReplicaSet replicas) {
        return Arrays.stream(replicas.target())
                .filter(replicas::isIncoming)
                .mapToObj(builder::requireNode)
                .filter(node -> node.state() == NodeState.JOINING)
                .mapToInt(NodeInfo::id);
    }

    private Stream<ReplicaSet> streamMoves() {
        return builder.keyspaces.values().stream()
                .flatMap(keyspace -> keyspace.replicaSets().streamValues())
                .filter(replicas -> replicas.movePhase() != null);
    }

    private void replaceMoves(UnaryOperator<ReplicaSet> operator) {
        builder.keyspaces.replaceAll((_, keyspace) -> keyspace.withReplicaSets(keyspace.replicaSets()
                .map(replicas -> replicas.movePhase() == null ? replicas : operator.apply(replicas))));
    }
}
