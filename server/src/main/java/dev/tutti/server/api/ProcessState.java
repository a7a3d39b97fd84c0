package dev.tutti.server.api;

/** The life cycle of a node's process. It only moves forward, and may skip states. */
public enum ProcessState {
    /** Recovering storage, joining the cluster and warming up. The client port is closed. */
    STARTING,
    SERVING,
    /** Turning clients away and finishing their requests. The node still acts as a replica. */
    DRAINING,
    DRAINED,
    STOPPED
}
