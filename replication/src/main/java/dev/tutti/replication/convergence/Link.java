package dev.tutti.replication.convergence;

/**
 * What a replica knows about one other replica of one range. It is not persisted, and is replaced when the replica set
 * changes or the range is rebuilt. Confined to the shard's event loop.
 */
final class Link {
    /** The import token that matches none. */
    static final long NO_TOKEN = 0;

    final RangeReplica replica;
    final Peer peer;

    /** The pair watermark: this replica has every atom that the peer admitted with a stamp at or below it. */
    long syncedStamp = Convergence.NO_WATERMARK;
    /** The peer's {@link SourceFlags} when syncedStamp was reached. */
    int syncedFlags;

    /** Whether totalOffset is valid. If not, only a pull can advance syncedStamp. */
    boolean hasTotalOffset;
    /** The peer's write total minus the local one, at syncedStamp. It stays the same while both admit the same. */
    long totalOffset;

    /** The peer's import token when the last completed pull began. */
    long pulledImportToken = NO_TOKEN;

    /** Changes whenever this replica imports from a third one, which can add atoms below the peer's syncedStamp. */
    long importToken;

    int runningThirdPartyImportCount;
    /** Whether the peer has reported a recent completeStamp since it was last unreachable. */
    boolean hasPeerCaughtUp;

    int reportedFlags;
    long reportedCompleteStamp = Convergence.NO_WATERMARK;
    long reportedWatermark = Convergence.NO_WATERMARK;

    Link(RangeReplica replica, Peer peer, long importToken) {
        this.replica = replica;
        this.peer = peer;
        this.importToken = importToken;
    }

    boolean isCurrent() {
        return replica.links.contains(this);
    }

    long getImportToken() {
        return runningThirdPartyImportCount > 0 ? NO_TOKEN : importToken;
    }

    /** Records that the replica has everything that the peer admitted up to stamp. */
    void recordSync(long stamp, int peerFlags) {
        syncedStamp = Math.max(syncedStamp, stamp);
        syncedFlags = peerFlags;
    }

    /** Returns the stamp up to which no pull over this link has anything left to do. */
    long getProgressStamp() {
        return Math.max(syncedStamp, replica.completeStamp);
    }
}
