package dev.tutti.cql.driver;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * How the system tables of one node differ between two epochs. A node with a new address is both removed and added.
 *
 * @param hasChangedTokens also true if only a rack has changed, since drivers derive replicas from both
 * @param newestPeer the peer with the highest id in the later epoch
 */
record RingDifference(
        List<NodeInfo> removedNodes,
        List<NodeInfo> addedNodes,
        boolean hasChangedTokens,
        NodeInfo localNode,
        Optional<NodeInfo> newestPeer) {

    static RingDifference compare(ClusterMetadata previous, ClusterMetadata next, NodeInfo localNode) {
        Map<Integer, List<Long>> previousTokens = computeTokens(previous);
        Map<Integer, List<Long>> nextTokens = computeTokens(next);
        List<NodeInfo> previousNodes =
                previousTokens.keySet().stream().map(previous::requireNode).toList();
        List<NodeInfo> nextNodes =
                nextTokens.keySet().stream().map(next::requireNode).toList();
        return new RingDifference(
                subtractNodes(previousNodes, nextNodes),
                subtractNodes(nextNodes, previousNodes),
                !nextTokens.equals(previousTokens) || !listRacks(nextNodes).equals(listRacks(previousNodes)),
                localNode,
                nextNodes.reversed().stream()
                        .filter(node -> node.id() != localNode.id())
                        .findFirst());
    }

    boolean hasSameNodes() {
        return removedNodes.isEmpty() && addedNodes.isEmpty();
    }

    private static List<String> listRacks(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::rack).toList();
    }

    /** Returns the tokens by ascending node id. Like the system tables, it omits the nodes that have none. */
    private static Map<Integer, List<Long>> computeTokens(ClusterMetadata metadata) {
        Map<Integer, List<Long>> tokens = metadata.computeAdvertisedTokens();
        tokens.values().removeIf(List::isEmpty);
        return tokens;
    }

    /** Returns the nodes that are missing from others or have another address there. */
    private static List<NodeInfo> subtractNodes(List<NodeInfo> nodes, List<NodeInfo> others) {
        Map<Integer, String> addressesById = others.stream().collect(Collectors.toMap(NodeInfo::id, NodeInfo::address));
        return nodes.stream()
                .filter(node -> !node.address().equals(addressesById.get(node.id())))
                .toList();
    }
}
