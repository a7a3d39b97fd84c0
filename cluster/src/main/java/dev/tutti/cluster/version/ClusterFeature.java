package dev.tutti.cluster.version;

/**
 * The messages, metadata changes and stored components that the oldest supported release lacks. A node sends or writes one
 * only once the cluster's metadata enables its feature. It accepts one at any time, because nodes apply that epoch at
 * different moments. A constant is deleted, with its fallback, when the compatibility floor reaches its version.
 */
public enum ClusterFeature {
    /** A peer that is asked for the time also says whether its own clock is confirmed. */
    CLOCK_REPORTS(5),
    /** A replica may answer a read with a summary of its copy, in place of rows. */
    READ_CONFIRMATIONS(5),
    /** A replica reports its incarnation to the reads of a large response. */
    READ_INCARNATIONS(5),

    /** Sorted files have format version 3. Nodes ship them to each other. */
    COMPACT_FILES(5),
    /** A member that is down is excluded from its ranges' majorities, and included again when it can answer. Pair
     * watermarks are stored.
     */
    REPLICA_EXCLUSION(5),

    /** A replica that is new in a move begins as a learner; see {@link dev.tutti.cluster.metadata.MovePhase}. */
    LEARNERS(5),

    /** A node that is joining or down becomes a metadata acceptor only if the cluster needs it to have three. */
    STABLE_ACCEPTORS(5),

    /** TRUNCATE, DROP, GRANT and ALTER are ordered by the client's timestamp. */
    STATEMENT_ORDERING(5),

    /** A write request may end with the latest wall time at which the replica may store it. */
    REPLICA_CLOCK_CHECKS(5),

    /** The metadata has a {@link dev.tutti.cluster.metadata.MemberHistory}, and a removal can accept data loss. */
    MEMBER_HISTORY(5),
    /** A column can be a list or a user-defined type that is not frozen. */
    NON_FROZEN_COLUMNS(5),
    /** A table keeps its storage-tuning options and the definitions of its dropped columns. */
    SCHEMA_DETAILS(5),
    /** A node has the keyspace system_traces, and fetches traces from their coordinators. */
    QUERY_TRACING(5),
    /** Nodes upload snapshots to buckets, restore them from there, and take the calls of a schedule. */
    BUCKET_SNAPSHOTS(5),
    /** A role can have a priority, and a read tells its replicas whether it is background work. */
    REQUEST_PRIORITIES(5),

    /** A replica reads a batch of a snapshot's rows, and admits it as files. */
    RESTORE_INGEST(5),
    /** A column can be a counter. */
    COUNTERS(5),
    /** Replicas have {@link dev.tutti.cluster.metadata.InternalTable}s, take forwarded statements, and vote on conditional ones. */
    LIGHTWEIGHT_TRANSACTIONS(5),

    /** Replicas store logged batches, and replay them. */
    LOGGED_BATCHES(5);

    private final int minProtocolVersion;

    ClusterFeature(int minProtocolVersion) {
        this.minProtocolVersion = minProtocolVersion;
    }

    public boolean isEnabledAt(int protocolVersion) {
        return protocolVersion >= minProtocolVersion;
    }
}
