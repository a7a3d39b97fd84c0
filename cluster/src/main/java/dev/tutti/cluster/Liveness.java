package dev.tutti.cluster;

import java.util.List;

/** This node's opinion of the members' statuses, as gossip has reported them. Thread-safe. */
public interface Liveness {
    interface StatusListener {
        void handleStatusChange(int nodeId, NodeStatus status);
    }

    /** Returns DOWN for a node that is not a member. One array read. */
    NodeStatus getNodeStatus(int nodeId);

    default boolean isAlive(int nodeId) {
        return getNodeStatus(nodeId) != NodeStatus.DOWN;
    }

    /** Returns the ids of the members that are down, in ascending order. */
    List<Integer> getDownNodeIds();

    /** The listener runs on the control loop. */
    void addStatusListener(StatusListener listener);
}
