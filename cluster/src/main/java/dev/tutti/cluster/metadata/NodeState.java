package dev.tutti.cluster.metadata;

/** A member's part in the ring. Liveness is separate and never changes it. */
public enum NodeState {
    /** A member without ranges, which requests therefore never wait for. Becomes JOINING once it serves. */
    ADMITTED,
    /** Still bootstrapping some of its ranges. Becomes NORMAL by itself, or LEAVING if the join is cancelled. */
    JOINING,
    NORMAL,
    /** Alive and handing over its ranges. Disappears from the metadata when it has none left. */
    LEAVING,
    /** Declared dead for good; the other replicas supply its ranges. Disappears like a LEAVING node. */
    REMOVING;

    public boolean isDeparting() {
        return this == LEAVING || this == REMOVING;
    }

    /** Returns whether the target placement gives ranges to a node in this state. */
    public boolean isPlaceable() {
        return this == JOINING || this == NORMAL;
    }
}
