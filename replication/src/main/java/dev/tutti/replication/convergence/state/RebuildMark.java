package dev.tutti.replication.convergence.state;

/** What a rebuild has established about a replica's rows, beyond its {@link ReplicaState}. The bits are stored. */
public enum RebuildMark {
    /**
     * The replica may lack rows below its completeHlcTime that a peer has, because it or the source of its snapshot was
     * overridden. A comparison of all rows with every peer clears it.
     */
    UNMERGED(1),

    /** The operator has accepted that damage to this disk may expose deleted rows. It is cleared with {@link #UNMERGED}. */
    LOSS_ACCEPTED(1 << 1),

    /** The running rebuild has reached {@link ReplicaState#REBUILD_PROVISIONAL}, in this start or an earlier one. */
    HAS_QUORUM_WRITES(1 << 2);

    final long bit;

    RebuildMark(long bit) {
        this.bit = bit;
    }
}
