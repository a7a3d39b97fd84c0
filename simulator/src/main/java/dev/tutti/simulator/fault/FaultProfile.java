package dev.tutti.simulator.fault;

/** Which faults a seeded run favours. A seed replays only with the same profile. */
public enum FaultProfile {
    /** A random subset of all kinds. */
    MIXED,

    /** The same, but in a redundant cluster, and always with old disks beside cut-off, stopped and resharding nodes. */
    OLD_DISKS,

    /** The same with trust_timed_disk_proofs on, under which a QUORUM request may miss what an unnoticed image lost. */
    TIMED_PROOFS,

    /** Instead of those, an overload of nodes whose work takes time, at times beside a down node. */
    OVERLOAD;

    public boolean favoursOldDisks() {
        return this == OLD_DISKS || this == TIMED_PROOFS;
    }
}
