package dev.tutti.cluster.gossip;

import dev.tutti.cluster.Liveness;
import dev.tutti.cluster.NodeStatus;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Publishes the members' statuses to all threads. Only the control loop updates it. */
public final class LivenessTable implements Liveness {
    private final List<StatusListener> listeners = new CopyOnWriteArrayList<>();
    /** Indexed by node id; null for a node that is not a member. */
    private volatile AtomicReferenceArray<@Nullable NodeStatus> statuses = new AtomicReferenceArray<>(0);

    @Override
    public void addStatusListener(StatusListener listener) {
        listeners.add(listener);
    }

    @Override
    public NodeStatus getNodeStatus(int nodeId) {
        NodeStatus status = findStatus(nodeId);
        return status == null ? NodeStatus.DOWN : status;
    }

    @Override
    public List<Integer> getDownNodeIds() {
        return IntStream.range(0, statuses.length())
                .filter(nodeId -> findStatus(nodeId) == NodeStatus.DOWN)
                .boxed()
                .toList();
    }

    /** @param status null if the node is not a member, of which listeners are not told */
    void setStatus(int nodeId, @Nullable NodeStatus status) {
        if (status == findStatus(nodeId)) {
            return;
        }
        if (nodeId >= statuses.length()) {
            var grown = new NodeStatus[2 * nodeId + 1];
            Arrays.setAll(grown, this::findStatus);
            statuses = new AtomicReferenceArray<>(grown);
        }
        statuses.set(nodeId, status);
        if (status != null) {
            listeners.forEach(listener -> listener.handleStatusChange(nodeId, status));
        }
    }

    private @Nullable NodeStatus findStatus(int nodeId) {
        AtomicReferenceArray<@Nullable NodeStatus> snapshot = statuses;
        return nodeId >= 0 && nodeId < snapshot.length() ? snapshot.get(nodeId) : null;
    }
}
