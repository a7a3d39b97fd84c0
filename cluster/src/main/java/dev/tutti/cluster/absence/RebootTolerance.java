package dev.tutti.cluster.absence;

import dev.tutti.cluster.metadata.AcceptorQuorum;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Predicts after which reboots the covered replicas beside an excluded node count again: those to which the acceptors can
 * confirm the exclusion. {@code tutti status} reports that, and the simulator checks it.
 *
 * @param canVote whether a node is up, and no fenced acceptor
 */
public record RebootTolerance(ClusterMetadata metadata, IntPredicate canVote) {
    /** Returns whether the node could use an exclusion after it alone has rebooted. */
    public boolean toleratesNodeReboot(int nodeId) {
        return AcceptorQuorum.canConfirmEpoch(metadata, id -> id == nodeId, canVote);
    }

    /** Returns whether the node could use an exclusion after its whole rack has rebooted. */
    public boolean toleratesRackReboot(int nodeId) {
        String rack = metadata.requireNode(nodeId).rack();
        return AcceptorQuorum.canConfirmEpoch(
                metadata,
                id -> id == nodeId,
                canVote.and(id -> !metadata.requireNode(id).rack().equals(rack)));
    }

    /** Returns the replicas that count in the ranges from which the node with excludedId is excluded, ascending by id. */
    public List<NodeInfo> listRemainingReplicas(int excludedId) {
        return metadata.getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.replicaSets().streamValues())
                .filter(replicas -> replicas.isExcluded(excludedId))
                .flatMapToInt(replicas -> Arrays.stream(replicas.current()).filter(id -> !replicas.isExcluded(id)))
                .distinct()
                .sorted()
                .mapToObj(metadata::requireNode)
                .toList();
    }
}
