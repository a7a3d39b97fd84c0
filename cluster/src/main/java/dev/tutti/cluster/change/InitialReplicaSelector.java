package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Chooses the replicas that serve a range of a new keyspace until the joining nodes of its target have caught up. */
record InitialReplicaSelector(MetadataBuilder builder) {
    /**
     * Returns as many ascending node ids as target has, none of them joining, or empty if the cluster has too few. The
     * settled replicas that stay are kept. The range is empty, so any other node can fill a remaining slot.
     */
    Optional<int[]> selectReplicas(int[] settled, int[] target) {
        var selected = new ArrayList<NodeInfo>();
        var candidates = new ArrayList<NodeInfo>();
        for (NodeInfo node : builder.nodes.values()) {
            if (node.state() == NodeState.NORMAL) {
                (containsNode(settled, node) ? selected : candidates).add(node);
            } else if (node.state() == NodeState.LEAVING && containsNode(settled, node)) {
                candidates.add(node);
            }
        }
        if (selected.size() + candidates.size() < target.length) {
            return Optional.empty();
        }
        int rotation = Arrays.hashCode(target);
        Comparator<NodeInfo> preference = Comparator.comparing(builder::isDown)
                .thenComparingLong(node -> countInRack(selected, node.rack()))
                .thenComparing(node -> !containsNode(target, node))
                .thenComparing(node -> node.state() == NodeState.LEAVING)
                .thenComparingInt(node -> Math.floorMod((long) node.id() + rotation, builder.nextNodeId));
        while (selected.size() < target.length) {
            NodeInfo next = candidates.stream().min(preference).orElseThrow();
            candidates.removeIf(node -> node.id() == next.id());
            selected.add(next);
        }
        return Optional.of(selected.stream().mapToInt(NodeInfo::id).sorted().toArray());
    }

    private static boolean containsNode(int[] nodeIds, NodeInfo node) {
        return Arrays.binarySearch(nodeIds, node.id()) >= 0;
    }

    private static long countInRack(List<NodeInfo> nodes, String rack) {
        return nodes.stream().filter(node -> node.rack().equals(rack)).count();
    }
}
