package dev.tutti.cluster.gossip;

import java.util.List;

/** This node's opinion of which members are down. */
public interface LivenessView {
    boolean isAlive(int nodeId);

    /** Returns ids in ascending order. */
    List<Integer> getDownNodeIds();
}
