package dev.tutti.cluster;

/** How this process became a member. */
public enum StartKind {
    FOUNDED,
    /** Admitted as a new node with an empty disk. */
    JOINED,
    /** Took over a member's identity and ranges with an empty disk. */
    REPLACED,
    /** Found its identity on the disk, which may still be an old copy. */
    RESTARTED
}
