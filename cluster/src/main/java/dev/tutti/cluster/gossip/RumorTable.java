package dev.tutti.cluster.gossip;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.gossip.Rumor.Accusation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * SWIM's membership list. Every change gets a local sequence number, so a neighbour is sent each change once. A node
 * is down here only after an accusation has stood for this node's own suspicion timeout: when a partition heals, the
 * other side's convictions of healthy nodes are refuted before they take effect. Confined to the control loop.
 */
final class RumorTable {
    /** Counted in ticks, not in time, so that a pause of this node convicts nobody. */
    private static final int SUSPICION_TICK_COUNT = 8;

    private record Entry(Rumor rumor, long sequence) {}

    private final int localNodeId;
    private final IntConsumer changeListener;
    private final Map<Integer, Entry> entries = new HashMap<>();
    private final NavigableMap<Long, Rumor> rumorsBySequence = new TreeMap<>();
    /** The accused nodes that are not down yet. */
    private final NavigableMap<Integer, Integer> remainingTickCounts = new TreeMap<>();

    private long sequence;

    /** @param changeListener receives the id of a node whose rumor or status may have changed */
    RumorTable(int localNodeId, IntConsumer changeListener) {
        this.localNodeId = localNodeId;
        this.changeListener = changeListener;
    }

    long getSequence() {
        return sequence;
    }

    long[] getChangesAfter(long knownSequence) {
        return rumorsBySequence.tailMap(knownSequence, false).values().stream()
                .mapToLong(Rumor::pack)
                .toArray();
    }

    NodeStatus getStatus(int nodeId) {
        Rumor rumor = getRumor(nodeId);
        return rumor.isAccused() && !remainingTickCounts.containsKey(nodeId) ? NodeStatus.DOWN : rumor.status();
    }

    /** Returns whether the node is neither accused nor stopped. */
    boolean isHealthy(int nodeId) {
        Rumor rumor = getRumor(nodeId);
        return !rumor.isAccused() && rumor.status() != NodeStatus.DOWN;
    }

    Rumor getRumor(int nodeId) {
        Entry entry = entries.get(nodeId);
        return entry == null ? new Rumor(nodeId, 0, Accusation.NONE, NodeStatus.STARTING) : entry.rumor();
    }

    void announce(NodeStatus status) {
        put(new Rumor(localNodeId, getRumor(localNodeId).incarnation() + 1, Accusation.NONE, status));
    }

    void merge(Rumor rumor) {
        int nodeId = rumor.nodeId();
        Rumor known = getRumor(nodeId);
        if (rumor.pack() <= known.pack()) {
            return;
        }
        if (nodeId == localNodeId) {
            put(new Rumor(localNodeId, rumor.incarnation() + 1, Accusation.NONE, known.status()));
            return;
        }
        // A starting node has no evidence of its own against a conviction, and should not wait for the dead.
        boolean acceptsConviction = rumor.accusation() == Accusation.CONVICTED && !entries.containsKey(nodeId);
        if (!rumor.isAccused()) {
            remainingTickCounts.remove(nodeId);
        } else if (!known.isAccused() && !acceptsConviction) {
            remainingTickCounts.put(nodeId, SUSPICION_TICK_COUNT);
        } else if (rumor.incarnation() > known.incarnation()) {
            remainingTickCounts.replace(nodeId, SUSPICION_TICK_COUNT);
        }
        put(rumor);
    }

    /** Advances the suspicion timeouts by one probe interval. */
    void tick() {
        remainingTickCounts.replaceAll((_, tickCount) -> tickCount - 1);
        List<Integer> expiredIds = remainingTickCounts.entrySet().stream()
                .filter(entry -> entry.getValue() == 0)
                .map(Map.Entry::getKey)
                .toList();
        for (int nodeId : expiredIds) {
            remainingTickCounts.remove(nodeId);
            merge(getRumor(nodeId).withAccusation(Accusation.CONVICTED));
            changeListener.accept(nodeId);
        }
    }

    void removeNodes(IntPredicate isRemoved) {
        entries.keySet().removeIf(isRemoved::test);
        remainingTickCounts.keySet().removeIf(isRemoved::test);
        rumorsBySequence.values().removeIf(rumor -> isRemoved.test(rumor.nodeId()));
    }

    private void put(Rumor rumor) {
        Entry previous = entries.put(rumor.nodeId(), new Entry(rumor, ++sequence));
        if (previous != null) {
            rumorsBySequence.remove(previous.sequence());
        }
        rumorsBySequence.put(sequence, rumor);
        changeListener.accept(rumor.nodeId());
    }
}
