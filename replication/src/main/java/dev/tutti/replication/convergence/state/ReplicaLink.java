package dev.tutti.replication.convergence.state;

import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.transfer.HlcIntervals;
import dev.tutti.replication.transfer.ImportedTimes;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a replica knows about one other replica of one range. It lasts while both are members with the same
 * disks and endpoints, and until this one begins a rebuild. {@link PairWatermarkStore} persists a part of it. Confined to the shard's event loop.
 */
public final class ReplicaLink {
    /** The import token that matches none. */
    public static final long NO_TOKEN = 0;

    private static final long NO_VERSION = -1;

    public final RangeReplica replica;
    public final PeerShard peer;

    /** The version of the replica set at which the last completed pull of this process was opened. */
    private long pulledVersion = NO_VERSION;

    /** The peer's {@link SourceFlags} and {@link ExclusionState#getEnforcedEpoch enforced epoch} in that pull. */
    private int pulledFlags;

    private long pulledEnforcedEpoch;

    private long syncedHlcTime = Convergence.NO_WATERMARK;

    /** The peer's {@link SourceFlags} when syncedHlcTime was reached. */
    private int syncedFlags;

    /** The {@link RestartTracker#getGeneration generation} in which the exchange that reached syncedHlcTime began. */
    private long syncedGeneration;

    private boolean hasTotalOffset;

    /** The peer's write total minus the local one, at syncedHlcTime. It stays the same while both admit the same. */
    private long totalOffset;

    /** Null unless the link has waited long for a pull since a round last advanced it. */
    private @Nullable TotalSamples samples;

    private long pulledImportToken = NO_TOKEN;

    /** The pair watermark that the last completed pull reached. */
    private long pulledHlcTime = Convergence.NO_WATERMARK;

    /** The outageCount of the last {@link #requirePullOncePerStall} if that found a stall, and otherwise -1. */
    private int stalledOutageCount = -1;

    private long importToken;
    private final ImportHistory importHistory = new ImportHistory();

    /** Whether importToken is that of an earlier start. */
    private boolean isTokenRestored;

    /** Revokes the stored copy of this link; null if there is none. */
    private @Nullable Runnable storedCopyRevoker;

    private int runningImportCount;

    /** The peer's {@link PeerShard#getOutageCount} when it last reported a recent completeHlcTime. */
    private int caughtUpOutageCount = -1;

    private long caughtUpNanos;

    /** The peer's {@link PeerShard#getOutageCount} when it last opened a pull of the range. */
    private int servedOutageCount = -1;

    private int reportedFlags;
    private long reportedCompleteHlcTime = Convergence.NO_WATERMARK;
    private long reportedWatermark = Convergence.NO_WATERMARK;
    private boolean isCurrent = true;

    ReplicaLink(RangeReplica replica, PeerShard peer, long importToken) {
        this.replica = replica;
        this.peer = peer;
        this.importToken = importToken;
    }

    public boolean isCurrent() {
        return isCurrent;
    }

    void retire() {
        isCurrent = false;
        replica.imports.markStale(runningImportCount);
        revokeStoredCopy();
    }

    /**
     * Keeps the pair watermark and the tokens, which bound the next scan. They prove nothing else until that pull, since
     * the peer may have imported the writes of a former member.
     */
    void recordVersionChange() {
        requirePull();
        recordReport(0, Convergence.NO_WATERMARK, Convergence.NO_WATERMARK);
    }

    /** Records the version of the replica set at which a completed pull was opened. */
    public void recordPulledVersion(long version) {
        pulledVersion = version;
    }

    /**
     * Returns the pair watermark if this process has pulled the peer at the present version, or else NO_WATERMARK. Every
     * proof uses this bound.
     */
    public long getVerifiedHlcTime() {
        return isVerified() ? syncedHlcTime : Convergence.NO_WATERMARK;
    }

    public void recordPulledSource(int flags, long enforcedEpoch) {
        pulledFlags = flags;
        pulledEnforcedEpoch = enforcedEpoch;
    }

    /** Returns whether the peer had the {@link SourceFlags} bit, and enforced the range's exclusion, in the last pull. */
    public boolean wasPulledUnderExclusionAs(int flag) {
        return isVerified()
                && SourceFlags.has(pulledFlags, flag)
                && pulledEnforcedEpoch >= replica.getReplicaSet().exclusionEpoch();
    }

    /** Returns whether the peer is a voter that is not excluded from the range. */
    public boolean isPeerCounted() {
        return !replica.getReplicaSet().isExcluded(peer.nodeId) && isPeerVoter();
    }

    /** Returns whether the peer is neither a learner nor declared dead. */
    public boolean isPeerVoter() {
        return !replica.getReplicaSet().isLearner(peer.nodeId) && !peer.isDeclaredDead();
    }

    private boolean isVerified() {
        return pulledVersion == replica.getReplicaSet().version();
    }

    /**
     * Returns the pair watermark: this replica has every atom that the peer admitted with an HLC time at or below it.
     */
    public long getSyncedHlcTime() {
        return syncedHlcTime;
    }

    /** Returns whether the peer had the {@link SourceFlags} bit when {@link #getVerifiedHlcTime} was reached. */
    public boolean wasSyncedAs(int flag) {
        return isVerified() && SourceFlags.has(syncedFlags, flag);
    }

    /**
     * Records that the replica has everything that the peer admitted up to HLC time. A lower HLC time replaces a higher
     * one, since a peer whose disk was rolled back admits writes between the two.
     *
     * @param generation the {@link RestartTracker#getGeneration generation} before the request was sent
     */
    public void recordSync(long hlcTime, int peerFlags, long generation) {
        if (hlcTime < syncedHlcTime) {
            replica.invalidateSummary();
        }
        syncedHlcTime = hlcTime;
        syncedFlags = peerFlags;
        syncedGeneration = generation;
    }

    /** Returns the HLC time up to which this link lets the replica's completeHlcTime rise. */
    long getCompleteHlcTimeLimit() {
        // A peer that lost an atom may have passed it to a third replica, and must get it back before it counts.
        return wasSyncedAs(SourceFlags.INTACT) && syncedGeneration == peer.restarts.getGeneration()
                ? syncedHlcTime
                : Convergence.NO_WATERMARK;
    }

    /** Returns the HLC time up to which no pull over this link has anything left to do. */
    public long getProgressHlcTime() {
        return Math.max(syncedHlcTime, replica.getCompleteHlcTime());
    }

    /** Like {@link #getProgressHlcTime}, but counts only a pair watermark that can raise completeHlcTime at this version. */
    public long getVerifiedProgressHlcTime() {
        return Math.max(getVerifiedHlcTime(), replica.getCompleteHlcTime());
    }

    /** Returns whether only a pull can advance the pair watermark, because the totals cannot be compared. */
    public boolean needsPull() {
        return !hasTotalOffset;
    }

    public void requirePull() {
        hasTotalOffset = false;
    }

    public void setTotalOffset(long offset) {
        hasTotalOffset = true;
        totalOffset = offset;
    }

    /** Returns the peer's total at HLC time if both have admitted the same writes since the pair watermark. */
    public long getExpectedTotal(long hlcTime) {
        return replica.total.getValue(hlcTime) + totalOffset;
    }

    public @Nullable TotalSamples getSamples() {
        return samples;
    }

    /** Records the total at hlcTime that the peer has reported under peerIncarnation. */
    public void addSample(long peerIncarnation, long hlcTime, long peerTotal) {
        long offset = peerTotal - replica.total.getValue(hlcTime);
        if (samples == null || samples.peerIncarnation != peerIncarnation) {
            samples = new TotalSamples(peerIncarnation, hlcTime, offset);
        } else {
            samples.addSample(hlcTime, offset);
        }
    }

    public void clearSamples() {
        samples = null;
    }

    /** Returns HLC times at which this replica has every write that the peer's last known incarnation has admitted. */
    public HlcIntervals getEqualTimes() {
        return samples == null || samples.peerIncarnation != peer.getLastIncarnation()
                ? HlcIntervals.EMPTY
                : replica.total.selectTrustedTimes(samples.getEqualTimes());
    }

    /** Returns the last import token of the peer that a completed pull has brought. */
    public long getPulledImportToken() {
        return pulledImportToken;
    }

    public void setPulledImportToken(long token) {
        replica.invalidateSummary();
        pulledImportToken = token;
        pulledHlcTime = syncedHlcTime;
    }

    /**
     * Requires one pull after the pair watermark has left completeHlcTime behind by thresholdMicros. It renews the pulled
     * import token, without which reads cannot rely on the pair watermark. A stall lasts while a catch-up raises
     * completeHlcTime in steps.
     *
     * @param outageCount the outages of all peers of the range. A further one begins a new stall
     */
    void requirePullOncePerStall(long thresholdMicros, int outageCount) {
        long stallHlcTime = replica.getCompleteHlcTime() + thresholdMicros;
        boolean isStalled = syncedHlcTime > stallHlcTime;
        if (isStalled && stalledOutageCount != outageCount && pulledHlcTime <= stallHlcTime) {
            requirePull();
        }
        stalledOutageCount = isStalled ? outageCount : -1;
    }

    /** Changes whenever this replica imports from a third one, which can add atoms below the peer's pair watermark. */
    public long getImportToken() {
        return isTokenUnchecked() ? NO_TOKEN : getStorableImportToken();
    }

    long getStorableImportToken() {
        return replica.imports.getCount() > runningImportCount ? NO_TOKEN : importToken;
    }

    /**
     * Returns whether the token was restored from a disk that the peer has yet to check. An old disk admits writes below
     * the peer's pair watermark, and the peer's observed log position reveals every such disk.
     */
    public boolean isTokenUnchecked() {
        return isTokenRestored && !peer.hasRecordedStart();
    }

    /**
     * Returns the HLC time up to which this replica has gained no atom from a third one since it sent token to the peer.
     * The peer's pair watermark bounds a scan only up to there.
     */
    public long getUnchangedHlcTime(long token) {
        return token != NO_TOKEN && token == getImportToken()
                ? Long.MAX_VALUE
                : importHistory.getUnchangedHlcTime(token);
    }

    /** Returns the import token for the response to a pull of the whole range, whose request had requestToken. */
    public long issueImportToken(long requestToken) {
        importHistory.recordPull(requestToken, getImportToken());
        return getImportToken();
    }

    /** Makes every token that the peer may hold bound nothing. */
    void revokeImportTokens(long newToken) {
        replaceImportToken(newToken);
        importHistory.clear();
    }

    private void replaceImportToken(long newToken) {
        replica.invalidateSummary();
        importToken = newToken;
        isTokenRestored = false;
        revokeStoredCopy();
    }

    /** Applies what an earlier start has stored. A storedToken of NO_TOKEN leaves this start's token. */
    void restore(long storedHlcTime, long storedPulledToken, long storedToken) {
        replica.invalidateSummary();
        syncedHlcTime = storedHlcTime;
        pulledImportToken = storedPulledToken;
        isTokenRestored = storedToken != NO_TOKEN;
        importToken = isTokenRestored ? storedToken : importToken;
    }

    /** @param revoker runs before the link or its token is replaced */
    void recordStoredCopy(@Nullable Runnable revoker) {
        storedCopyRevoker = revoker;
    }

    private void revokeStoredCopy() {
        if (storedCopyRevoker != null) {
            storedCopyRevoker.run();
            storedCopyRevoker = null;
        }
    }

    /** Call this before the first row from the peer is handed to storage. It changes the other links' tokens. */
    public void recordImportStart(RandomGenerator random) {
        runningImportCount++;
        replica.imports.recordStart();
        replica.invalidateSummary();
        replaceOtherTokens(random);
    }

    /** Call this during an import, before atoms with those times are handed to storage. */
    public void recordImportedAtoms(ImportedTimes times) {
        replica.total.recordUncountedAtoms(times.getAbsentTimes());
        for (ReplicaLink other : replica.getLinks()) {
            if (!other.equals(this)) {
                other.importHistory.recordImport(times.getMinHlcTime());
            }
        }
    }

    public void recordImportEnd() {
        runningImportCount--;
        replica.imports.recordEnd(!isCurrent);
    }

    private void replaceOtherTokens(RandomGenerator random) {
        for (ReplicaLink other : replica.getLinks()) {
            if (!other.equals(this)) {
                other.replaceImportToken(replica.keyspace.createImportToken(random));
            }
        }
    }

    /** Records the peer's state of the range, as of the latest round. */
    public void recordReport(int flags, long completeHlcTime, long watermark) {
        reportedFlags = flags;
        reportedCompleteHlcTime = completeHlcTime;
        reportedWatermark = watermark;
    }

    /** Records that the peer's round did not describe the range at this replica's version. */
    public void clearReportedFlags() {
        reportedFlags = 0;
    }

    public boolean isReportedAs(int flag) {
        return SourceFlags.has(reportedFlags, flag);
    }

    public int getReportedFlags() {
        return reportedFlags;
    }

    /** See {@link SourceFlags#canSupplySnapshot}. */
    public boolean canSupplySnapshot() {
        return SourceFlags.canSupplySnapshot(reportedFlags, replica);
    }

    public long getReportedCompleteHlcTime() {
        return reportedCompleteHlcTime;
    }

    public long getReportedWatermark() {
        return reportedWatermark;
    }

    /** Returns whether the peer has reported a recent completeHlcTime since it was last unreachable. */
    public boolean hasPeerCaughtUp() {
        return caughtUpOutageCount == peer.getOutageCount();
    }

    /** Records that the peer opens a pull of the range, and returns whether that is its first since it was unreachable. */
    public boolean recordServedPull() {
        boolean isFirst = servedOutageCount != peer.getOutageCount();
        servedOutageCount = peer.getOutageCount();
        return isFirst;
    }

    /** Returns since when {@link #hasPeerCaughtUp} holds. */
    public long getCaughtUpNanos() {
        return caughtUpNanos;
    }

    public void recordPeerCaughtUp(long nowNanos) {
        if (!hasPeerCaughtUp()) {
            caughtUpOutageCount = peer.getOutageCount();
            caughtUpNanos = nowNanos;
            peer.recordCatchUpProgress(nowNanos);
        }
    }
}
