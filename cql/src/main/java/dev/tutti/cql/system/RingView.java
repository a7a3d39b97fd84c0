package dev.tutti.cql.system;

import dev.tutti.cluster.metadata.NodeInfo;
import java.util.List;
import java.util.Set;

/**
 * How the node tables are presented to one connection, to allow for its driver.
 *
 * @param hasTokensPerRange whether the tokens suit a driver that never reads a known node's tokens again
 * @param remoteNodeIds the nodes that are shown in another data center, so that the driver stops using them
 * @param aliasedNodeIds the nodes that get a second peer row, with their client address but another identity
 * @param renamedRackNodeIds the nodes that are shown in another rack, so that the driver reads all tokens
 * @param retainedNodes the nodes that are shown even once they have left, so that the driver keeps their connections open
 */
public record RingView(
        boolean hasTokensPerRange,
        Set<Integer> remoteNodeIds,
        Set<Integer> aliasedNodeIds,
        Set<Integer> renamedRackNodeIds,
        List<NodeInfo> retainedNodes) {
    public static final RingView DEFAULT = new RingView(false, Set.of(), Set.of(), Set.of(), List.of());

    public RingView withTokensPerRange() {
        return new RingView(true, remoteNodeIds, aliasedNodeIds, renamedRackNodeIds, retainedNodes);
    }

    public RingView withRemoteNodeIds(Set<Integer> nodeIds) {
        return new RingView(hasTokensPerRange, nodeIds, aliasedNodeIds, renamedRackNodeIds, retainedNodes);
    }

    public RingView withAliasedNodeIds(Set<Integer> nodeIds) {
        return new RingView(hasTokensPerRange, remoteNodeIds, nodeIds, renamedRackNodeIds, retainedNodes);
    }

    public RingView withRenamedRackNodeIds(Set<Integer> nodeIds) {
        return new RingView(hasTokensPerRange, remoteNodeIds, aliasedNodeIds, nodeIds, retainedNodes);
    }

    public RingView withRetainedNodes(List<NodeInfo> nodes) {
        return new RingView(hasTokensPerRange, remoteNodeIds, aliasedNodeIds, renamedRackNodeIds, nodes);
    }

    public boolean isRetained(int nodeId) {
        return retainedNodes.stream().anyMatch(node -> node.id() == nodeId);
    }
}
