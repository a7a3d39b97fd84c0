package dev.tutti.cluster.absence;

import dev.tutti.cluster.NodeStatus;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Decides when a member has been absent for long enough to be excluded. Each inclusion doubles its delay. Not thread-safe. */
final class AbsenceTimers {
    private static final int DELAY_INTERVALS = 10;
    /** The delay for a node that is starting, long enough for a routine restart to pass without an epoch. */
    private static final int START_DELAY_INTERVALS = 60;

    private static final int MAX_DOUBLING_COUNT = 5;

    /** The delay returns to its minimum this long after the last inclusion. */
    private static final int FLAP_EXPIRY_INTERVALS = 600;

    private record Flaps(int count, long lastInclusionNanos) {}

    private final long intervalNanos;
    private final Map<Integer, Long> downNanosByNodeId = new HashMap<>();
    private final Map<Integer, Flaps> flapsByNodeId = new HashMap<>();
    private BitSet excludedIds = new BitSet();

    AbsenceTimers(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    /** A start does not end the absence, since it may fail again. */
    void recordStatus(int nodeId, NodeStatus status, long nowNanos) {
        if (status == NodeStatus.SERVING || status == NodeStatus.DRAINING) {
            downNanosByNodeId.remove(nodeId);
        } else {
            downNanosByNodeId.putIfAbsent(nodeId, nowNanos);
        }
    }

    /** @param nodeIds the nodes that the latest epoch excludes from any range */
    void recordExclusions(BitSet nodeIds, long nowNanos) {
        excludedIds.stream()
                .filter(nodeId -> !nodeIds.get(nodeId))
                .forEach(nodeId -> flapsByNodeId.put(nodeId, new Flaps(countFlaps(nodeId, nowNanos) + 1, nowNanos)));
        excludedIds = nodeIds;
    }

    /** Call this only for a node that is down or starting. One that has been absent since this node's start counts from the first call. */
    boolean isOverdue(int nodeId, NodeStatus status, long nowNanos) {
        long downNanos = downNanosByNodeId.computeIfAbsent(nodeId, _ -> nowNanos);
        int doublingCount = Math.min(countFlaps(nodeId, nowNanos), MAX_DOUBLING_COUNT);
        long delayIntervals =
                Math.max(DELAY_INTERVALS << doublingCount, status == NodeStatus.STARTING ? START_DELAY_INTERVALS : 0);
        return nowNanos - downNanos >= delayIntervals * intervalNanos;
    }

    private int countFlaps(int nodeId, long nowNanos) {
        Flaps flaps = flapsByNodeId.get(nodeId);
        return flaps != null && nowNanos - flaps.lastInclusionNanos() < FLAP_EXPIRY_INTERVALS * intervalNanos
                ? flaps.count()
                : 0;
    }
}
