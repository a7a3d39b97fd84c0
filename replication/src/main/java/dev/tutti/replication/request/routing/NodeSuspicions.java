package dev.tutti.replication.request.routing;

import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The nodes whose last change of probe outcome, on any shard of this node, was to a failure. One shard's timeout thus
 * spares the others theirs, and a shard whose own link works clears the suspicion with one probe. Also the nodes that any
 * shard has found slow. Thread-safe.
 */
public final class NodeSuspicions {
    /** Replaced at each change. During an outage every request tests it, and must not allocate or follow a hash table. */
    private volatile BitSet nodeIds = new BitSet();

    private final Map<Integer, Long> slowMarkExpiryNanos = new ConcurrentHashMap<>();

    public boolean isSuspected(int nodeId) {
        return nodeIds.get(nodeId);
    }

    void add(int nodeId) {
        setSuspected(nodeId, true);
    }

    void remove(int nodeId) {
        setSuspected(nodeId, false);
    }

    private synchronized void setSuspected(int nodeId, boolean isSuspected) {
        if (isSuspected(nodeId) != isSuspected) {
            var changedIds = new BitSet();
            changedIds.or(nodeIds);
            changedIds.set(nodeId, isSuspected);
            nodeIds = changedIds;
        }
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
