package dev.tutti.replication.convergence;

/** Whether a replica's answers for a range may count toward a read's consistency level. */
public enum ReadReadiness {
    /** The replica has every write that it ever acknowledged. */
    READY,
    /**
     * The replica restarted and has not completed a round with every other replica, but it has with one that served
     * without a break since before it stopped. Use it only when the consistency level cannot be met otherwise.
     */
    VOUCHED,
    NOT_READY
}
