package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.ClusterService;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells a start that keeps failing from a slow one, which gossip cannot: the node answers with another boot id, so it
 * was down in between. Thread-safe.
 */
final class FailedStarts {
    private final ClusterService cluster;
    private final Map<Integer, Long> firstBootIdsByNodeId = new ConcurrentHashMap<>();
    private final Set<Integer> probedNodeIds = ConcurrentHashMap.newKeySet();
    private final Set<Integer> failedNodeIds = ConcurrentHashMap.newKeySet();

    FailedStarts(ClusterService cluster) {
        this.cluster = cluster;
    }

    /** Returns whether the node has restarted since its first answer to {@link #probeNode}. */
    boolean hasFailed(int nodeId) {
        return failedNodeIds.contains(nodeId);
    }

    void probeNode(int nodeId) {
        if (!hasFailed(nodeId) && probedNodeIds.add(nodeId)) {
            var _ = cluster.fetchBootId(nodeId)
                    .thenAccept(bootId -> {
                        if (!firstBootIdsByNodeId
                                .computeIfAbsent(nodeId, _ -> bootId)
                                .equals(bootId)) {
                            failedNodeIds.add(nodeId);
                        }
                    })
                    .whenComplete((_, _) -> probedNodeIds.remove(nodeId));
        }
    }
}
