package dev.tutti.replication.request.routing;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The nodes whose last change of probe outcome, on any shard of this node, was to a failure. One shard's timeout thus
 * spares the others theirs, and a shard whose own link works clears the suspicion with one probe. Also the nodes that any
 * shard has found slow. Thread-safe.
 */
public final class NodeSuspicions {
    private final Set<Integer> nodeIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Long> slowMarkExpiryNanos = new ConcurrentHashMap<>();

    boolean isSuspected(int nodeId) {
        return !nodeIds.isEmpty() && nodeIds.contains(nodeId);
    }

    void add(int nodeId) {
        nodeIds.add(nodeId);
    }

    void remove(int nodeId) {
        nodeIds.remove(nodeId);
    }

    void markSlow(int nodeId, long expiryNanos) {
        slowMarkExpiryNanos.put(nodeId, expiryNanos);
    }

    boolean hasSlowNodes() {
        return !slowMarkExpiryNanos.isEmpty();
    }

    boolean isSlow(int nodeId) {
        return slowMarkExpiryNanos.containsKey(nodeId);
    }

    void expireSlowMarks(long nowNanos) {
        slowMarkExpiryNanos.values().removeIf(expiryNanos -> nowNanos - expiryNanos >= 0);
    }
}
