package dev.tutti.cluster.version;

/**
 * The messages, metadata changes and stored components that the oldest supported release lacks. A node sends or writes one
 * only once the cluster's metadata enables its feature. It accepts one at any time, because nodes apply that epoch at
 * different moments. A constant is deleted, with its fallback, when the compatibility floor reaches its version.
 */
public enum ClusterFeature {
    /** A removal or replacement records a {@link dev.tutti.cluster.metadata.HandoverPeriod}. */
    HANDOVER_PERIODS(6),
    /** Every node writes the handover of a member's rolled-back disk at ONE. */
    HANDOVERS_OF_MEMBERS(6),
    /** Statement records beyond their limit raise a floor of their own keyspace, and not that of the cluster. */
    KEYSPACE_FLOORS(6),
    /** A coordinator relays the pull of a read repair between two replicas that have no link. */
    RELAYED_PULLS(6),
    /** A pull names the HLC times at which both replicas have admitted the same writes, and its source skips them. */
    SKIPPED_EQUAL_TIMES(6),
    /** A joining node is a learner in a new keyspace also while a node departs, or if the factor is the highest so far. */
    LEARNERS_BESIDE_DEPARTURES(6),
    /** A shard fetches the observed log position of its disk outside a round, if need be through another node. */
    OBSERVATION_QUERIES(6),
    /** Joiners never become a majority of the acceptors, and live ones are selected if only they survive a rack's loss. */
    LIVE_ACCEPTOR_SELECTION(6),
    /** An exclusion also applies to a node that gossip reports alive, but whose start keeps failing. */
    EXCLUSION_OF_STARTING_NODES(6),
    /** A node's status report has the epoch that its shards have applied. */
    EPOCHS_IN_REPORTS(6),
    /** Shards send through a third node where a quorum needs a broken link. */
    RELAYED_MESSAGES(6),
    /** The proposer of a conditional update asks its coordinator whether that still waits. */
    ORIGIN_CONFIRMATIONS(6),
    /** A Paxos proposal on a partition has an id, which a round that finishes it records. */
    PROPOSAL_IDS(6),
    /** Replicas admit the commit of a proposal that has outlived the grace period, unless a purge may have passed it. */
    LATE_COMMITS(6),
    /** A conditional update and its votes say whether they only delete, so that a full disk stores them. */
    DELETION_VOTES(6),
    /** An acceptor reports only the highest timestamp of a row's removed collection elements. */
    OMITTED_ELEMENT_TOMBSTONES(6),
    /** A read compares the expired cells that it omits without their values and expiry times. */
    HASHES_WITHOUT_EXPIRY(6),
    /** A read request may have only a partition key, and then asks only for the replica's summary. */
    SUMMARY_REQUESTS(6),
    /** A read may select only some cells of a multi-cell column. */
    ELEMENT_SLICES(6),
    /** An update of counters says whether its driver gives all attempts one timestamp. */
    SHARED_DELETE_TIMESTAMPS(6),
    /** Every coordinator gives a write with mixed timestamps a reserved HLC time. */
    MARKED_MIXED_WRITES(6),

    /** Purging waits for the entries of logged batches, so a replay may write timestamps of any age. */
    UNLIMITED_BATCH_REPLAYS(6),
    /** The paths of a list's replacement omit its position in the request, and those of an append are random. */
    REQUEST_INDEPENDENT_LIST_PATHS(6),
    /** Replicas remember the recent attempts of statements that are not idempotent. */
    REPEAT_DETECTION(6),
    /** The answer to a bound read has an upper bound on the times of the atoms that the replica has purged from the partition. */
    REMOVAL_REPORTS(6),
    /** The plain cell that holds the exact form of a clustering value has a hash of that form as its path. */
    CLUSTERING_VALUE_PATHS(6);

    private final int minProtocolVersion;

    ClusterFeature(int minProtocolVersion) {
        this.minProtocolVersion = minProtocolVersion;
    }

    public boolean isEnabledAt(int protocolVersion) {
        return protocolVersion >= minProtocolVersion;
    }
}
