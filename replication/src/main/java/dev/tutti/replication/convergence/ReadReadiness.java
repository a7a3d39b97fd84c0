package dev.tutti.replication.convergence;

/** Whether a replica's answers for a range may count toward a read's consistency level. */
public enum ReadReadiness {
    /** The replica has every write that it ever acknowledged. */
    READY,
    /**
     * The replica restarted and has not pulled from every other replica, but the marker, a covered peer or a trusted attester speaks
     * for its disk. Use it only when the consistency level cannot be met otherwise.
     */
    PROVISIONAL,
    NOT_READY
}
