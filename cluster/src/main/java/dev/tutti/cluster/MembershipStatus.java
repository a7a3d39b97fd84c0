package dev.tutti.cluster;

import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.time.TimeService;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;

/**
 * One node's view of the cluster, for operators.
 *
 * @param canCoordinate whether the peers confirm the wall clock, or the time before its step
 * @param isClusterClockSet whether the node can assign HLC times, without which it refuses writes
 * @param clockOffsetMicros this node's wall time minus the median of its peers'
 * @param clockStepBackMicros see {@link TimeService#computeStepBackMicros}
 * @param clusterClockLagMicros the trusted wall time minus the time of HLC times and purging
 * @param isAcceptorFenced whether this node is an acceptor that may not vote until its peers have confirmed its disk
 * @param movingRangeCount the number of (keyspace, range) pairs that are moving
 * @param pendingDataLosses those accepted through this node that the metadata does not record yet
 */
public record MembershipStatus(
        String clusterName,
        UUID clusterId,
        long epoch,
        int localNodeId,
        boolean isClockMeasured,
        boolean isClockTrusted,
        boolean canCoordinate,
        boolean isClusterClockSet,
        long clockOffsetMicros,
        long clockStepBackMicros,
        long clusterClockLagMicros,
        boolean isAcceptorFenced,
        int movingRangeCount,

        List<Member> members,
        List<AcceptedDataLoss> pendingDataLosses) {

    /**
     * @param ownership the fraction of the ring of which the node holds a copy, in the keyspace where it is largest
     * @param pendingBootstrapRangeCount the number of (keyspace, range) pairs that the node has yet to bootstrap
     */
    public record Member(
            int id,
            UUID hostId,
            String address,
            String rack,
            NodeState state,
            NodeStatus status,
            boolean isAcceptor,
            boolean isExcluded,
            double ownership,
            int pendingBootstrapRangeCount) {}

    static MembershipStatus collect(
            ClusterService cluster, boolean isAcceptorFenced, List<AcceptedDataLoss> pendingDataLosses) {
        ClusterMetadata metadata = cluster.getMetadata();
        int nodeIdLimit = metadata.getCheckpoint().topology().nextNodeId();
        var maxOwnedCounts = new int[nodeIdLimit];
        var pendingBootstrapCounts = new int[nodeIdLimit];
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            var ownedCounts = new int[nodeIdLimit];
            for (RangeTable.Run<ReplicaSet> run : keyspace.replicaSets().getRuns()) {
                Arrays.stream(run.value().current()).forEach(nodeId -> ownedCounts[nodeId] += run.length());
                Arrays.stream(run.value().pendingBootstrap())
                        .forEach(nodeId -> pendingBootstrapCounts[nodeId] += run.length());
            }
            Arrays.setAll(maxOwnedCounts, nodeId -> Math.max(maxOwnedCounts[nodeId], ownedCounts[nodeId]));
        }
        BitSet excludedIds = metadata.collectExcludedNodeIds();
        List<Member> members = metadata.getNodes().stream()
                .map(node -> new Member(
                        node.id(),
                        node.hostId(),
                        node.address(),
                        node.rack(),
                        node.state(),
                        cluster.getLiveness().getNodeStatus(node.id()),
                        metadata.getAcceptorIds().contains(node.id()),
                        excludedIds.get(node.id()),
                        (double) maxOwnedCounts[node.id()] / metadata.getRangeCount(),
                        pendingBootstrapCounts[node.id()]))
                .toList();
        TimeService time = cluster.getTimeService();
        return new MembershipStatus(
                metadata.getIdentity().name(),
                metadata.getIdentity().id(),
                metadata.getEpoch(),
                cluster.getLocalNodeId(),
                time.isClockMeasured(),
                time.isClockTrusted(),
                time.canCoordinate(),
                time.getClusterClock().isSet(),
                time.computeOffsetMicros(),
                time.computeStepBackMicros(),
                time.getClusterClock().getLagMicros(),
                isAcceptorFenced,
                metadata.countRanges(ReplicaSet::isMoving),
                members,
                pendingDataLosses);
    }
}
