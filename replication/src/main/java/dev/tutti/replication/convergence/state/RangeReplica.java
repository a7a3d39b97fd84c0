package dev.tutti.replication.convergence.state;

import static dev.tutti.replication.convergence.Convergence.NO_WATERMARK;
import static dev.tutti.replication.convergence.state.ReplicaColumns.ADMISSION_EPOCH;
import static dev.tutti.replication.convergence.state.ReplicaColumns.COMPLETE_HLC_TIME;
import static dev.tutti.replication.convergence.state.ReplicaColumns.COVERED_EPOCH;
import static dev.tutti.replication.convergence.state.ReplicaColumns.DISCARD_BOUND;
import static dev.tutti.replication.convergence.state.ReplicaColumns.DURABLE_COMPLETE_HLC_TIME;
import static dev.tutti.replication.convergence.state.ReplicaColumns.DURABLE_COVERED_EPOCH;
import static dev.tutti.replication.convergence.state.ReplicaColumns.DURABLE_WATERMARK;
import static dev.tutti.replication.convergence.state.ReplicaColumns.IS_NEW_MEMBER;
import static dev.tutti.replication.convergence.state.ReplicaColumns.IS_WAITING;
import static dev.tutti.replication.convergence.state.ReplicaColumns.PHASE;
import static dev.tutti.replication.convergence.state.ReplicaColumns.PINNED_WATERMARK;
import static dev.tutti.replication.convergence.state.ReplicaColumns.PURGE_FENCE_HLC_TIME;
import static dev.tutti.replication.convergence.state.ReplicaColumns.RANGE;
import static dev.tutti.replication.convergence.state.ReplicaColumns.STEP;
import static dev.tutti.replication.convergence.state.ReplicaColumns.WATERMARK;

import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaState.Step;
import dev.tutti.replication.transfer.HlcIntervals;
import dev.tutti.storage.TransferStore;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * This shard's copy of one range of one keyspace. Only this class changes its {@link ReplicaState} and its HLC times.
 * Confined to the shard's event loop.
 *
 * <p>An illegal transition or a broken invariant stops the node:
 *
 * <ul>
 *   <li>A durable HLC time is not above the HLC time itself.
 *   <li>A copy that has yet to discard is complete up to no HLC time, and only such a copy is a new member.
 *   <li>The watermark never decreases, and completeHlcTime only when a rebuild starts.
 * </ul>
 */
public final class RangeReplica {
    public static final long NO_DISCARD_BOUND = -1;

    public final KeyspaceReplicas keyspace;
    public final int range;

    public final RangeTotal total;

    /** The transfers into the range. */
    public final RunningImports imports;

    /** The watermark at the start of each running transfer into this copy, oldest first; null if none runs. */
    private @Nullable LongArrayList pinnedWatermarks;

    private ReplicaColumns columns;
    private int row;
    private ReplicaState state;
    private ReplicaSet replicaSet;
    private ReplicaLinks links = ReplicaLinks.NONE;

    /** In {@link Step#DISCARD}: whether storage may hold anything for the range. */
    private boolean mayHoldAtoms;

    /** The copy may have lost writes that it acknowledged before this time. */
    private long suspicionNanos;

    private String rebuildCause = "the disk has no data for the range";
    private int rebuildCount;
    private boolean hasLostAllRows;

    /** See {@link #markPullableAboveDiscardBound}. */
    private boolean isPullableAboveDiscardBound;

    /** In {@link ReplicaState#PROVISIONAL}: whether the proof of the disk counts at this moment. */
    private BooleanSupplier isProofValid = () -> false;

    private boolean hasSafeClosedTimestamp;
    private boolean isReadableAlone;
    private boolean isBusy;
    private boolean isRetired;

    /** Whether a peer has opened a pull at the present version of the replica set, in this start. */
    private boolean wasPulledAtVersion;

    /** Whether {@link ReplicaQueue} contains it. */
    boolean isQueued;

    /** How a replica begins. */
    record Admission(int range, ReplicaSet replicaSet, long epoch, ReplicaState state, long suspicionNanos) {}

    RangeReplica(KeyspaceReplicas keyspace, Admission admission, ReplicaColumns columns, int row) {
        this.keyspace = keyspace;
        this.columns = columns;
        this.row = row;
        range = admission.range();
        replicaSet = admission.replicaSet();
        suspicionNanos = admission.suspicionNanos();
        total = new RangeTotal(keyspace.sums, keyspace.getSlot(range));
        imports = keyspace.getImports(range);
        state = admission.state();
        keyspace.recordState(range, null, state);
        columns.set(RANGE, row, range);
        columns.set(ADMISSION_EPOCH, row, admission.epoch());
        columns.set(IS_NEW_MEMBER, row, isDiscarding() ? 1 : 0);
        columns.set(DISCARD_BOUND, row, NO_DISCARD_BOUND);
        columns.set(PINNED_WATERMARK, row, Long.MAX_VALUE);
        setState(state);
    }

    /** Returns the key by which peers name the range, which ascends with keyspace and range. */
    public long getId() {
        return createId(keyspace.keyspaceId, range);
    }

    public static long createId(int keyspaceId, int range) {
        return ((long) keyspaceId << Integer.SIZE) | range;
    }

    // Transitions.

    /** Stops voting and starts over from a snapshot. The caller must reset the links. */
    void startRebuild(String cause, long nowNanos) {
        rebuildCause = cause;
        rebuildCount++;
        hasLostAllRows &= state == ReplicaState.REBUILD_DISCARDING;
        hasSafeClosedTimestamp = false;
        isPullableAboveDiscardBound = false;
        mayHoldAtoms = true;
        suspicionNanos = nowNanos;
        columns.set(DISCARD_BOUND, row, NO_DISCARD_BOUND);
        columns.set(COMPLETE_HLC_TIME, row, NO_WATERMARK);
        columns.set(DURABLE_COMPLETE_HLC_TIME, row, NO_WATERMARK);
        columns.set(COVERED_EPOCH, row, 0);
        columns.set(DURABLE_COVERED_EPOCH, row, 0);
        clearMark(RebuildMark.HAS_QUORUM_WRITES);
        total.distrustWrites();
        transitionTo(ReplicaState.REBUILD_DISCARDING);
    }

    public void finishDiscard() {
        finishMerge();
        startSnapshot();
    }

    /** Ends the discard step with the old rows in place. The snapshot is added to them. */
    public void skipDiscard() {
        setMark(RebuildMark.UNMERGED);
        startSnapshot();
    }

    private void startSnapshot() {
        columns.set(IS_NEW_MEMBER, row, 0);
        transitionTo(
                getPhase() == Phase.BOOTSTRAPPING ? ReplicaState.BOOTSTRAP_SNAPSHOT : ReplicaState.REBUILD_SNAPSHOT);
    }

    /** Records that the copy has everything that a source had which was complete up to sourceCompleteHlcTime. */
    public void finishPull(long sourceCompleteHlcTime) {
        if (getStep() != Step.ROUNDS) {
            transitionTo(
                    getPhase() == Phase.BOOTSTRAPPING ? ReplicaState.BOOTSTRAP_ROUNDS : ReplicaState.REBUILD_ROUNDS);
        }
        columns.raise(COMPLETE_HLC_TIME, row, sourceCompleteHlcTime);
        links.forEach(this::inheritWatermark);
    }

    /** Lets the copy count toward quorums whenever newIsProofValid returns true. */
    public void markProvisional(BooleanSupplier newIsProofValid) {
        transitionTo(getPhase() == Phase.REBUILDING ? ReplicaState.REBUILD_PROVISIONAL : ReplicaState.PROVISIONAL);
        isProofValid = newIsProofValid;
    }

    /** Makes the stored state that of a whole copy. Call {@link #markConfirmed} once that is durable. */
    public void storeRebuildEnd() {
        checkInvariant(getPhase() == Phase.REBUILDING && getStep() == Step.ROUNDS, "a rebuild ends after its snapshot");
        columns.set(PHASE, row, Phase.WHOLE.code);
    }

    /** Returns whether the copy is between {@link #storeRebuildEnd} and its next transition. */
    public boolean isRebuildEnding() {
        return getPhase() == Phase.REBUILDING && columns.get(PHASE, row) == Phase.WHOLE.code;
    }

    /** Records that the sources of the move have been pulled. */
    public void finishBootstrap() {
        checkInvariant(getPhase() == Phase.BOOTSTRAPPING, "only a filling copy finishes a fill");
        transitionTo(ReplicaState.READY);
    }

    /** Records that every other replica has been pulled past what the copy may have lost. */
    public void markConfirmed(RandomGenerator random) {
        checkInvariant(getStep() == Step.ROUNDS, "a confirmation follows the snapshot");
        makeReady(random);
    }

    /** The operator's override: the copy counts as having whatever any replica is known to have had. */
    public void overrideReadiness(RandomGenerator random) {
        boolean wasWhole = getPhase() == Phase.WHOLE;
        if (getStep() != Step.ROUNDS) {
            setMark(RebuildMark.UNMERGED);
            setMark(RebuildMark.LOSS_ACCEPTED);
        }
        columns.set(IS_NEW_MEMBER, row, 0);
        makeReady(random);
        if (!wasWhole) {
            links.forEach(link -> columns.raise(COMPLETE_HLC_TIME, row, link.getReportedWatermark()));
            columns.raise(COMPLETE_HLC_TIME, row, getWatermark());
        }
    }

    private void makeReady(RandomGenerator random) {
        if (getPhase() != Phase.WHOLE) {
            // The rebuild may have recovered atoms that the replica once admitted and that only some peers had pulled.
            invalidatePeerProgress(random);
        }
        clearMark(RebuildMark.HAS_QUORUM_WRITES);
        transitionTo(ReplicaState.READY);
    }

    /** Records that no peer has a row below completeHlcTime that the copy lacks. */
    public void finishMerge() {
        clearMark(RebuildMark.UNMERGED);
        clearMark(RebuildMark.LOSS_ACCEPTED);
    }

    public boolean hasMark(RebuildMark mark) {
        return (columns.get(ReplicaColumns.REBUILD_MARKS, row) & mark.bit) != 0;
    }

    public void setMark(RebuildMark mark) {
        invalidateSummary();
        columns.set(ReplicaColumns.REBUILD_MARKS, row, columns.get(ReplicaColumns.REBUILD_MARKS, row) | mark.bit);
    }

    private void clearMark(RebuildMark mark) {
        columns.set(ReplicaColumns.REBUILD_MARKS, row, columns.get(ReplicaColumns.REBUILD_MARKS, row) & ~mark.bit);
    }

    /** Replaces the admission's state with that in a row of stored columns, before the replica is used. */
    void restore(long[][] stored, int storedRow, long rebuildMarks, long coveredEpoch) {
        columns.set(COVERED_EPOCH, row, coveredEpoch);
        columns.set(DURABLE_COVERED_EPOCH, row, coveredEpoch);
        columns.set(ReplicaColumns.REBUILD_MARKS, row, rebuildMarks);
        for (int column : new int[] {IS_NEW_MEMBER, DISCARD_BOUND, COMPLETE_HLC_TIME, WATERMARK}) {
            columns.set(column, row, stored[column][storedRow]);
        }
        columns.set(DURABLE_COMPLETE_HLC_TIME, row, getCompleteHlcTime());
        columns.set(DURABLE_WATERMARK, row, getWatermark());
        mayHoldAtoms = true;
        rebuildCause = "a rebuild was interrupted by a restart";
        setState(ReplicaState.restore(stored[PHASE][storedRow], stored[STEP][storedRow]));
    }

    /** Ends the membership. Work that is still running may change the replica, but no longer its keyspace. */
    void retire(RandomGenerator random) {
        resetLinks(List.of(), random);
        keyspace.recordState(range, state, null);
        isRetired = true;
    }

    private void transitionTo(ReplicaState next) {
        if (!state.canTransitionTo(next)) {
            throw new IllegalStateException(this + " cannot transition to " + next);
        }
        setState(next);
    }

    private void setState(ReplicaState next) {
        if (!isRetired) {
            keyspace.recordState(range, state, next);
        }
        state = next;
        columns.set(PHASE, row, next.getPhase().code);
        columns.set(STEP, row, next.getStep().code);
        checkInvariant(
                getDurableCompleteHlcTime() <= getCompleteHlcTime() && getDurableWatermark() <= getWatermark(),
                "a durable stamp is not above the stamp itself");
        checkInvariant(
                isDiscarding() ? getCompleteHlcTime() == NO_WATERMARK : !isNewMember(),
                "before its discard a copy is not complete, and after it no new member");
    }

    private void checkInvariant(boolean holds, String invariant) {
        if (!holds) {
            throw new IllegalStateException(this + " breaks the invariant: " + invariant);
        }
    }

    // State.

    public ReplicaState getState() {
        return state;
    }

    public Phase getPhase() {
        return state.getPhase();
    }

    public Step getStep() {
        return state.getStep();
    }

    public boolean isDiscarding() {
        return getStep() == Step.DISCARD;
    }

    public boolean isReady() {
        return state == ReplicaState.READY;
    }

    /**
     * Returns whether the shard's closed timestamp is known to be at or above every replica's completeHlcTime. That of
     * an old disk is not, and no peer would pull a write that it admitted between the two.
     */
    public boolean hasSafeClosedTimestamp() {
        return hasSafeClosedTimestamp || isReady() || isProvisional();
    }

    private boolean isProvisional() {
        return state.isProvisional() && isProofValid.getAsBoolean();
    }

    /** See ReplicaEligibility#canReadAlone. */
    public boolean isReadableAlone() {
        return isReadableAlone && state == ReplicaState.UNCONFIRMED;
    }

    public void markReadableAlone() {
        isReadableAlone = true;
    }

    public void markClosedTimestampSafe() {
        hasSafeClosedTimestamp = true;
    }

    public boolean isRetired() {
        return isRetired;
    }

    /** Returns whether the state permits reads. Requests ask ReplicaEligibility, which has further conditions. */
    public boolean isInReadableState() {
        return switch (state) {
            case READY, BOOTSTRAP_SNAPSHOT, BOOTSTRAP_ROUNDS -> true;
            case PROVISIONAL, REBUILD_PROVISIONAL -> isProvisional();
            // A read repair could find the atoms that its read saw gone, and report success without them.
            case BOOTSTRAP_DISCARDING -> !mayHoldAtoms;
            case UNCONFIRMED -> false;
            case REBUILD_DISCARDING, REBUILD_SNAPSHOT, REBUILD_ROUNDS -> false;
        };
    }

    /** See {@link SourceFlags#PULLABLE}. */
    public boolean isPullable() {
        return (!isDiscarding() || isPullableAboveDiscardBound) && !imports.hasStale();
    }

    /**
     * Lets peers pull the atoms that the discard will keep, so that none of them waits for it. The shard's closed timestamp must
     * already cover a source's.
     */
    public void markPullableAboveDiscardBound() {
        isPullableAboveDiscardBound = true;
    }

    /** Returns the HLC time up to which no pull may get the atoms of this copy, because they could undo a purge. */
    public long getObsoleteHlcTime() {
        return isDiscarding() ? getDiscardBound() : NO_WATERMARK;
    }

    /** Returns whether the replica waits for anything that rounds alone cannot do. */
    public boolean hasPendingWork() {
        return links.needsPull() || !isReady();
    }

    /** Sets whether {@link KeyspaceReplicas#listWaitingOrLagging} includes the replica although it does not lag. */
    public void setWaiting(boolean isWaiting) {
        columns.set(IS_WAITING, row, isWaiting ? 1 : 0);
    }

    /** Returns whether a pull or a discard is running. */
    public boolean isBusy() {
        return isBusy;
    }

    public void setBusy(boolean newIsBusy) {
        checkInvariant(isBusy != newIsBusy, "one pull or discard runs at a time");
        isBusy = newIsBusy;
    }

    public long getSuspicionNanos() {
        return suspicionNanos;
    }

    public String getRebuildCause() {
        return rebuildCause;
    }

    public int getRebuildCount() {
        return rebuildCount;
    }

    /** See {@link SummaryIndex}. A transition needs no call. */
    void invalidateSummary() {
        keyspace.summaries.remove(range);
    }

    // Membership.

    public ReplicaSet getReplicaSet() {
        return replicaSet;
    }

    void setReplicaSet(ReplicaSet newReplicaSet) {
        wasPulledAtVersion &= newReplicaSet.version() == replicaSet.version();
        replicaSet = newReplicaSet;
        invalidateSummary();
    }

    public void recordServedPull() {
        wasPulledAtVersion = true;
    }

    /** A move ends only after a pull of each departing replica, so one that leaves without that has been rolled back. */
    boolean wasPulledDuringMove() {
        return wasPulledAtVersion && replicaSet.isMoving();
    }

    public long getAdmissionEpoch() {
        return columns.get(ADMISSION_EPOCH, row);
    }

    void moveToRow(ReplicaColumns newColumns, int newRow) {
        newColumns.copyRow(newRow, columns, row);
        columns = newColumns;
        row = newRow;
    }

    public ReplicaLinks getLinks() {
        return links;
    }

    /** Forgets all pairwise progress, so that the next round in either direction scans from completeHlcTime. */
    void resetLinks(List<PeerShard> peers, RandomGenerator random) {
        replaceLinks(peers, _ -> false, random);
    }

    /** See {@link ReplicaLinks#replace}. */
    void replaceLinks(List<PeerShard> peers, Predicate<ReplicaLink> isKept, RandomGenerator random) {
        invalidateSummary();
        links = links.replace(peers, isKept, peer -> new ReplicaLink(this, peer, keyspace.createImportToken(random)));
        total.replaceSalt(random);
    }

    // Exclusion.

    /** Returns whether a member is excluded, and this copy has every write that a quorum acknowledged before that. */
    public boolean isCovered() {
        return replicaSet.hasExclusion() && columns.get(COVERED_EPOCH, row) >= replicaSet.exclusionEpoch();
    }

    /** @param exclusionEpoch that of the exclusion for which the copy is covered. A rebuild clears it. */
    public void markCovered(long exclusionEpoch) {
        columns.raise(COVERED_EPOCH, row, exclusionEpoch);
    }

    // The discard.

    /**
     * Returns whether the peers have never pulled from this member, so that its discard must reach their closed
     * timestamp.
     */
    public boolean isNewMember() {
        return columns.get(IS_NEW_MEMBER, row) != 0;
    }

    /** See {@link SourceFlags#HAS_OLD_ROWS}. Damage that loses the stored state makes every copy a new member. */
    public boolean hasOldRows() {
        return state == ReplicaState.REBUILD_DISCARDING && !hasLostAllRows && (!isNewMember() || rebuildCount > 0);
    }

    /** Makes {@link #hasOldRows} false for the rest of the running rebuild's discard step. */
    public void recordLossOfAllRows() {
        hasLostAllRows = state == ReplicaState.REBUILD_DISCARDING;
        if (hasLostAllRows) {
            // Like a replacement, it has nothing to discard. This column outlasts a restart.
            columns.set(IS_NEW_MEMBER, row, 1);
        }
    }

    public long getDiscardBound() {
        return columns.get(DISCARD_BOUND, row);
    }

    public void raiseDiscardBound(long hlcTime) {
        checkInvariant(isDiscarding() && !isBusy, "the bound is fixed once the discard has started");
        columns.raise(DISCARD_BOUND, row, hlcTime);
    }

    public boolean mayHoldAtoms() {
        return mayHoldAtoms;
    }

    void markHoldingAtoms() {
        mayHoldAtoms = true;
    }

    // HLC times.

    /** This copy has every atom that any replica admitted at or below the result, or one that supersedes it. */
    public long getCompleteHlcTime() {
        return columns.get(COMPLETE_HLC_TIME, row);
    }

    /** Returns the minimum of all replicas' durable completeHlcTime. */
    public long getWatermark() {
        return columns.get(WATERMARK, row);
    }

    public long getDurableCompleteHlcTime() {
        return columns.get(DURABLE_COMPLETE_HLC_TIME, row);
    }

    public long getDurableWatermark() {
        return columns.get(DURABLE_WATERMARK, row);
    }

    /** Accepts a peer's watermark, up to which a rebuild must discard. */
    public void raiseWatermark(long hlcTime) {
        columns.raise(WATERMARK, row, hlcTime);
    }

    /**
     * Accepts the peer's reported watermark after a snapshot, which carries its source's purges. The copy's own
     * watermark stands still while a replica is down, and must reveal it if that replica returns with an older disk.
     */
    public void inheritWatermark(ReplicaLink link) {
        long hlcTime = Math.min(link.getReportedWatermark(), getCompleteHlcTime());
        if (getPhase() != Phase.WHOLE && hlcTime > getWatermark()) {
            raiseWatermark(hlcTime);
            // The peer may have reached it under longer grace periods, so it permits no purge here.
            raisePurgeFence(hlcTime + 1);
        }
    }

    /** Raises completeHlcTime and the watermark as far as the links allow. */
    public void advanceWatermarks(long durableClosedTimestamp) {
        if (getStep() != Step.ROUNDS) {
            return;
        }
        long minSyncedHlcTime = durableClosedTimestamp;
        long minCompleteHlcTime = getDurableCompleteHlcTime();
        for (int index = 0; index < links.size(); index++) {
            ReplicaLink link = links.get(index);
            minSyncedHlcTime = Math.min(minSyncedHlcTime, link.getCompleteHlcTimeLimit());
            minCompleteHlcTime = Math.min(minCompleteHlcTime, link.getReportedCompleteHlcTime());
        }
        columns.raise(COMPLETE_HLC_TIME, row, minSyncedHlcTime);
        columns.raise(WATERMARK, row, minCompleteHlcTime);
    }

    /**
     * Returns the highest watermark at which a source still has every tombstone that this copy needs. A peer's
     * watermark can exceed it only if this copy has lost data.
     */
    public long getMaxSourceWatermark() {
        return getStep() == Step.ROUNDS ? getCompleteHlcTime() : getDiscardBound();
    }

    /** See {@link ReplicaLinks#lagsBehindAllPeers}. */
    public boolean lagsBehindAllPeers(long hlcTime) {
        return links.lagsBehindAllPeers(hlcTime);
    }

    /** Makes purging wait until the watermark has passed HLC time. */
    public void raisePurgeFence(long hlcTime) {
        columns.raise(PURGE_FENCE_HLC_TIME, row, hlcTime);
    }

    /** Keeps purging at the present watermark until {@link #unpinWatermark} is called with the result. */
    public long pinWatermark() {
        if (pinnedWatermarks == null) {
            pinnedWatermarks = new LongArrayList();
        }
        pinnedWatermarks.addLong(getDurableWatermark());
        columns.set(PINNED_WATERMARK, row, pinnedWatermarks.getLong(0));
        return getDurableWatermark();
    }

    public void unpinWatermark(long pin) {
        if (pinnedWatermarks != null && pinnedWatermarks.removeLong(pin) && pinnedWatermarks.isEmpty()) {
            pinnedWatermarks = null;
        }
        columns.set(PINNED_WATERMARK, row, pinnedWatermarks == null ? Long.MAX_VALUE : pinnedWatermarks.getLong(0));
    }

    // Write totals.

    /** Resumes {@link RangeTotal#getCountedTimes} after atoms whose HLC times are known only to storage. */
    public void startCountingIfStopped(TransferStore storage) {
        if (total.getCountedTimes().isEmpty() && imports.isEmpty()) {
            total.startCounting(storage.getMaxRangeHlcTime(range));
        }
    }

    /** Records that an admitted write did not become durable. */
    public void recordLostWrite(RandomGenerator random) {
        total.distrustWrites();
        invalidatePeerProgress(random);
    }

    /**
     * Lets rounds advance a copy that has never held data without a first pull. Its totals then equal a peer's only if
     * that one has also counted every write since the keyspace was created.
     */
    void markEmptySinceCreation() {
        total.clearSalt();
        for (ReplicaLink link : links) {
            link.setTotalOffset(0);
            link.recordPulledVersion(replicaSet.version());
        }
    }

    /** Makes every peer scan this copy again, from its own completeHlcTime. */
    private void invalidatePeerProgress(RandomGenerator random) {
        total.replaceSalt(random);
        total.recordUncountedAtoms(HlcIntervals.EMPTY);
        links.forEach(link -> link.revokeImportTokens(keyspace.createImportToken(random)));
    }

    @Override
    public String toString() {
        return "replica of keyspaceId=" + keyspace.keyspaceId + ", range=" + range + " in " + state
                + " with completeStamp=" + getCompleteHlcTime() + ", watermark=" + getWatermark();
    }
}
