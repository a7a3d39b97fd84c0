package dev.tutti.cluster;

import dev.tutti.cluster.metadata.NodeState;
import java.util.List;
import java.util.UUID;

/**
 * One node's view of the cluster, for operators.
 *
 * @param isAcceptorFenced whether this node is an acceptor that may not vote until its peers have confirmed its disk
 * @param movingRangeCount the number of (keyspace, range) pairs that are moving
 */
public record ClusterStatus(
        String clusterName,
        UUID clusterId,
        long epoch,
        int localNodeId,
        boolean isClockTrusted,
        boolean isAcceptorFenced,
        int movingRangeCount,
        List<Member> members) {

    /**
     * @param ownership the fraction of the ring of which the node holds a copy, at the highest replication factor
     * @param unfilledRangeCount the number of (keyspace, range) pairs that the node has yet to fill
     */
    public record Member(
            int id,
            UUID hostId,
            String address,
            String rack,
            NodeState state,
            NodeStatus status,
            boolean isAcceptor,
            double ownership,
            int unfilledRangeCount) {}
}
