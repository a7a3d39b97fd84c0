package dev.tutti.replication.convergence;

/** A replica that has restarted or is rebuilding, and what an operator's override can do for it. */
public record UnreadyReplica(int keyspaceId, int range, Kind kind) {
    public enum Kind {
        /** Only lacks confirmation after a restart. An override loses nothing unless the disk was restored. */
        UNCONFIRMED,
        /** Lacks confirmation in a copy of the data directory, which may be of any age. */
        COPIED,
        /** Has lost data, and no peer can advance its rebuild. An override gives up that data. */
        INCOMPLETE,
        /** Has lost data that a peer may still supply. No override applies. */
        REBUILDING
    }
}
