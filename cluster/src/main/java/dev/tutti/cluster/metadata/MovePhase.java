package dev.tutti.cluster.metadata;

/** The phase of a move whose incoming replicas begin as learners; see docs/internals/learners.md. The names are stored. */
public enum MovePhase {
    /** The incoming replicas fill and follow the writes. Requests need only the current replicas. */
    LEARNING,
    /** Requests need both the current and the target replicas, until the cutover or a demotion. */
    PROMOTED
}
