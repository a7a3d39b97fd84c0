package dev.tutti.cluster;

/** What gossip says about a member. A node announces every value but DOWN itself. */
public enum NodeStatus {
    /** Answers its peers, but has not opened its client port. */
    STARTING,
    SERVING,
    /** Answers its peers, but is closing its client connections. */
    DRAINING,
    /** Unresponsive for the suspicion timeout, or stopped by its own announcement. */
    DOWN
}
