package dev.tutti.replication.convergence.state;

import dev.tutti.core.runtime.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard of another node with which this shard shares ranges. Confined to the shard's event loop. */
public final class PeerShard {
    public final Endpoint endpoint;
    public final int nodeId;
    public final long diskId;

    /** The imports from the peer. The stale ones began before the last change of its incarnation. */
    public final RunningImports imports = new RunningImports();

    /** Ascending by keyspace and range. */
    final List<ReplicaLink> links = new ArrayList<>();

    final RestartTracker restarts;

    private boolean isDeclaredDead;
    private @Nullable ObservedLogPosition observedPosition;
    private long lastIncarnation;
    private long incarnationChangeCount;
    private long lastRestartToken;
    private long reportedEpoch;
    private long enforcedEpoch;
    private boolean hasCheckedDisk;
    private boolean hasRecordedStart;
    private int unloggedObservedPositionCount;
    private boolean isRepairing;
    private boolean isReachable;
    private int outageCount;
    private long reachabilityChangeNanos;
    private long catchUpProgressNanos;
    private String lastFailure = "";
    private long reportedClosedTimestamp;

    private boolean isRoundRunning;
    private boolean isRoundRequested;
    private boolean needsReturnRound;

    /** The ticks since the last round began. */
    private int idleTickCount;

    private int runningPullCount;
    private long nextPullNanos;
    private boolean isSlowSource;
    private long sourceSpeedNanos;
    private long meanResponseNanos;
    private boolean hasLastBacklogPullFailed;

    PeerShard(Endpoint endpoint, int nodeId, long diskId, RestartTracker restarts, long nowNanos) {
        this.restarts = restarts;
        this.endpoint = endpoint;
        this.nodeId = nodeId;
        this.diskId = diskId;
        reachabilityChangeNanos = nowNanos;
        catchUpProgressNanos = nowNanos;
        nextPullNanos = nowNanos;
    }

    /** Returns a view of the links, ascending by keyspace and range. */
    public List<ReplicaLink> getLinks() {
        return Collections.unmodifiableList(links);
    }

    /** Returns the index in {@link #getLinks} of the first link whose replica's id is at least replicaId. */
    public int findLinkIndex(long replicaId) {
        int low = 0;
        int high = links.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (links.get(middle).replica.getId() < replicaId) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns whether the node has been removed for good, so that readiness does not wait for it. */
    public boolean isDeclaredDead() {
        return isDeclaredDead;
    }

    void setDeclaredDead(boolean newIsDeclaredDead) {
        isDeclaredDead = newIsDeclaredDead;
    }

    // The disks.

    /** Returns the peer's last reported position, which is persisted. */
    public @Nullable ObservedLogPosition getObservedPosition() {
        return observedPosition;
    }

    public void replaceObservedPosition(ObservedLogPosition position) {
        observedPosition = position;
    }

    /**
     * Raises the observed log position if position belongs to the same start of the peer, and returns whether it does.
     */
    public boolean advanceObservedPosition(ObservedLogPosition position) {
        if (observedPosition == null || observedPosition.bootId() != position.bootId()) {
            return false;
        }
        observedPosition = observedPosition.merge(position);
        return true;
    }

    /**
     * Returns whether the log may still have an observed log position of an earlier start than {@link
     * #getObservedPosition}.
     */
    public boolean isObservedPositionUnlogged() {
        return unloggedObservedPositionCount > 0;
    }

    public void recordObservedPositionWriteStart() {
        unloggedObservedPositionCount++;
    }

    public void recordObservedPositionWriteEnd() {
        unloggedObservedPositionCount--;
    }

    /**
     * Returns whether the peer has checked this shard's disk, and has a durable observed log position of the current
     * start.
     */
    public boolean hasRecordedStart() {
        return hasCheckedDisk && hasRecordedStart;
    }

    public void markStartRecorded() {
        hasRecordedStart = true;
    }

    /** Returns whether this start has checked its disk against the peer's observed log position. */
    public boolean hasCheckedDisk() {
        return hasCheckedDisk;
    }

    public void markDiskChecked() {
        hasCheckedDisk = true;
    }

    /**
     * Ends every running pull from the peer if incarnation is not the last one seen. Later pulls are served by that
     * incarnation or a later one. Incarnations have no order, which a rollback would break: a delayed message of an
     * earlier one counts as a change too, and costs a retry.
     */
    public void recordIncarnation(long incarnation) {
        if (incarnation != lastIncarnation) {
            lastIncarnation = incarnation;
            incarnationChangeCount++;
            imports.markAllStale();
            restarts.recordPeerIncarnationChange();
        }
    }

    /**
     * Records the peer's {@link RestartTracker#getToken token}. Call it before using the HLC time that came with it.
     */
    public void recordRestartToken(long token) {
        if (token != lastRestartToken) {
            lastRestartToken = token;
            restarts.recordPeerTokenChange();
        }
    }

    /** Returns the peer's epoch as of the latest round. */
    public long getReportedEpoch() {
        return reportedEpoch;
    }

    /** Returns the peer's {@link ExclusionState#getEnforcedEpoch enforced epoch} as of the latest round. */
    public long getEnforcedEpoch() {
        return enforcedEpoch;
    }

    public void setReportedEpochs(long epoch, long newEnforcedEpoch) {
        reportedEpoch = epoch;
        enforcedEpoch = newEnforcedEpoch;
    }

    public long getLastIncarnation() {
        return lastIncarnation;
    }

    /** Returns how often the peer's {@link ReplicaTable#getIncarnation incarnation} differed from the one before. */
    public long getIncarnationChangeCount() {
        return incarnationChangeCount;
    }

    // Reachability.

    public boolean isReachable() {
        return isReachable;
    }

    public void setReachable(boolean newIsReachable, long nowNanos) {
        if (isReachable != newIsReachable) {
            isReachable = newIsReachable;
            reachabilityChangeNanos = nowNanos;
            catchUpProgressNanos = nowNanos;
            if (isReachable) {
                lastFailure = "";
            } else {
                outageCount++;
            }
        }
    }

    int getOutageCount() {
        return outageCount;
    }

    public long getReachabilityChangeNanos() {
        return reachabilityChangeNanos;
    }

    /** Returns when a link last {@link ReplicaLink#hasPeerCaughtUp caught up} or pulled a page for that, or the reachability last changed. */
    public long getCatchUpProgressNanos() {
        return catchUpProgressNanos;
    }

    public void recordCatchUpProgress(long nowNanos) {
        catchUpProgressNanos = nowNanos;
    }

    public String getLastFailure() {
        return lastFailure;
    }

    /** @throws IllegalStateException if the failure is a bug */
    public void recordFailure(Throwable failure) {
        lastFailure = ConvergenceContext.describeTransientFailure(failure);
    }

    // Rounds.

    /** Returns whether an operator waits for the peer's watermarks. */
    public boolean isRepairing() {
        return isRepairing;
    }

    public void setRepairing(boolean newIsRepairing) {
        isRepairing = newIsRepairing;
    }

    public long getReportedClosedTimestamp() {
        return reportedClosedTimestamp;
    }

    public void setReportedClosedTimestamp(long closedTimestamp) {
        reportedClosedTimestamp = closedTimestamp;
    }

    public void requestRound() {
        isRoundRequested = true;
    }

    /** Requests a round that asks for one in return, so that the peer sees this shard's start or new version. */
    public void requestRoundInBothDirections() {
        isRoundRequested = true;
        needsReturnRound = true;
    }

    public boolean needsReturnRound() {
        return needsReturnRound;
    }

    public void recordReturnRoundRequest() {
        needsReturnRound = false;
    }

    /** Counts a tick, and requests a round if the last one began intervalTicks ago. */
    public void recordTick(int intervalTicks) {
        isRoundRequested |= ++idleTickCount >= intervalTicks;
    }

    public boolean isRoundDue() {
        return isRoundRequested && !isRoundRunning;
    }

    public void recordRoundStart() {
        isRoundRunning = true;
        isRoundRequested = false;
        idleTickCount = 0;
    }

    public void recordRoundEnd() {
        isRoundRunning = false;
    }

    // Pulls.

    public int getRunningPullCount() {
        return runningPullCount;
    }

    public void recordPullStart() {
        runningPullCount++;
    }

    public void recordPullEnd() {
        runningPullCount--;
    }

    /** Records whether the peer is slow to answer the requests of a pull of a backlog. */
    public void recordSourceSpeed(boolean isSlow, long newMeanResponseNanos, long nowNanos) {
        meanResponseNanos = newMeanResponseNanos;
        isSlowSource = isSlow;
        sourceSpeedNanos = nowNanos;
    }

    /** Returns the last value of {@link #recordSourceSpeed}, however old it is. */
    public boolean isSlowSource() {
        return isSlowSource;
    }

    /** Returns the last value of {@link #recordSourceSpeed}, or 0 if there is none. */
    public long getMeanResponseNanos() {
        return meanResponseNanos;
    }

    public boolean wasSlowSourceSince(long startNanos) {
        return isSlowSource && sourceSpeedNanos - startNanos >= 0;
    }

    public void recordBacklogPullOutcome(boolean hasFailed) {
        hasLastBacklogPullFailed = hasFailed;
    }

    public boolean hasLastBacklogPullFailed() {
        return hasLastBacklogPullFailed;
    }

    public boolean canPullAt(long nowNanos) {
        return isReachable && nowNanos - nextPullNanos >= 0;
    }

    public void delayPullsUntil(long nanos) {
        nextPullNanos = nanos;
    }
}
