package dev.tutti.cluster.metadata;

import java.util.List;
import java.util.function.IntPredicate;

/** The rule by which acceptors confirm to a restarted node that its epoch is the latest. */
public final class AcceptorQuorum {
    private AcceptorQuorum() {}

    /**
     * Returns whether the acceptors that satisfy isConfirming include a member of every majority of metadata's acceptors.
     *
     * @param isAsking selects the restarted node, whose own disk proves nothing
     */
    public static boolean canConfirmEpoch(ClusterMetadata metadata, IntPredicate isAsking, IntPredicate isConfirming) {
        List<Integer> otherIds = metadata.getAcceptorIds().stream()
                .filter(id -> !isAsking.test(id))
                .toList();
        int requiredCount = Math.min(
                otherIds.size(),
                QuorumPolicy.getIntersectionCount(metadata.getAcceptorIds().size()));
        return otherIds.stream().filter(isConfirming::test).count() >= requiredCount;
    }
}
