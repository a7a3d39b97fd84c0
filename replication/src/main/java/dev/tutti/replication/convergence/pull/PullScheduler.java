package dev.tutti.replication.convergence.pull;

import dev.tutti.replication.convergence.pull.PullProtocol.PullResponse;
import dev.tutti.replication.convergence.purge.PurgeRules;
import dev.tutti.replication.convergence.recovery.Discarder;
import dev.tutti.replication.convergence.recovery.ReadinessRules;
import dev.tutti.replication.convergence.round.ClosedTimestampPublisher;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.RebuildMark;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaState.Step;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.SourceFlags;
import dev.tutti.replication.transfer.Purpose;
import dev.tutti.replication.transfer.TransferException;
import dev.tutti.replication.transfer.TransferReceiver.Tally;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Batches the links that rounds could not advance into pulls, one at a time per range. Recent differences, backlogs
 * and snapshots have separate lanes, so that a long transfer does not hold back the other watermarks. Confined to the
 * shard's event loop.
 */
public final class PullScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(PullScheduler.class);

    private static final int MAX_BATCH_GROWTH = 4;

    /** Bounds the search for the ranges of one peer among those of many. */
    private static final int MAX_VISITED_COUNT = 1024;
    /**
     * A batch becomes a file, and a failure wastes it. Many small files would have to be merged, so batches grow from
     * the least size to the greatest with the rows that their lane has received without a break.
     */
    private static final long MIN_BATCH_ROW_COUNT = 1_000_000;

    private static final long MAX_BATCH_ROW_COUNT = 16_000_000;
    private static final int RECEIVED_ROWS_PER_BATCH_ROW = 4;

    /** Shipped files count as one row per this many bytes, which makes their batches 256 MB to 4 GB. */
    private static final int SHIPPED_BYTES_PER_ROW = 256;

    /** Below this size, a batch of a backlog takes about as long as its round trips, so no time limit shrinks it further. */
    private static final int MIN_TIMED_RANGE_COUNT = 64;

    /** A full disk receives its backlog again with every attempt, so it pauses for this multiple of the attempt's time. */
    private static final int FULL_DISK_BACKOFF_FACTOR = 4;

    private static final int MAX_FULL_DISK_BACKOFF_TICKS = 60;

    /**
     * Lanes choose in this order. A range whose other links always have a recent difference would otherwise never be free
     * for its backlog.
     */
    private enum LaneKind {
        BACKLOG(16, 2, 8),
        RECENT(256, 2, 8),
        SNAPSHOT(1, 4, 4),
        /** Snapshots that are staged before their replicas discard; see {@link Discarder#canStageSnapshot}. */
        STAGED_SNAPSHOT(1, 4, 4);

        private final int initialRangeCount;

        /** Per source, so that a slow one cannot hold all slots of the lane. */
        private final int maxSourcePullCount;

        private final int maxPullCount;

        LaneKind(int initialRangeCount, int maxSourcePullCount, int maxPullCount) {
            this.maxSourcePullCount = maxSourcePullCount;
            this.initialRangeCount = initialRangeCount;
            this.maxPullCount = maxPullCount;
        }

        boolean isSnapshot() {
            return this == SNAPSHOT || this == STAGED_SNAPSHOT;
        }
    }

    private static final class Lane {
        /** The ranges that were offered. */
        private final TreeMap<Integer, BitSet> candidatesByKeyspaceId = new TreeMap<>();

        /** The candidates that wait until one of runningPulls ends. */
        private final TreeMap<Integer, BitSet> deferredByKeyspaceId = new TreeMap<>();

        private final List<Pull> runningPulls = new ArrayList<>();
        private int batchRangeCount;

        /** Since the last pull that failed or found nothing to receive. */
        private long receivedRowCount;
        /** The search for the next batch starts here, so that every range gets its turn. */
        private int nextKeyspaceId;

        private int nextRange;

        private long lastEndNanos;

        boolean hasSlotFor(PeerShard peer, LaneKind kind) {
            int pullCount = 0;
            for (Pull pull : runningPulls) {
                pullCount += pull.getSource().equals(peer) ? 1 : 0;
            }
            return pullCount < kind.maxSourcePullCount;
        }

        void removePull(Pull pull) {
            runningPulls.remove(pull);
            deferredByKeyspaceId.forEach((keyspaceId, ranges) -> candidatesByKeyspaceId
                    .computeIfAbsent(keyspaceId, _ -> new BitSet())
                    .or(ranges));
            deferredByKeyspaceId.clear();
        }
    }

    private final ConvergenceContext context;

    private final Pull.Factory pullFactory;
    private final ClosedTimestampPublisher closedTimestampPublisher;
    private final PurgeRules purgeRules;
    private final Discarder discarder;
    private final ReplicaTable table;
    private final TransferProgress bootstrapProgress = new TransferProgress();
    private final TransferProgress catchUpProgress = new TransferProgress();
    private final Runnable progressListener;
    private final Map<LaneKind, Lane> lanes = new EnumMap<>(LaneKind.class);
    private final BacklogPolicy backlogPolicy;
    private long pulledRangeCount;
    private long slowPullCheckNanos;

    public PullScheduler(
            ConvergenceContext context,
            Pull.Factory pullFactory,
            ClosedTimestampPublisher closedTimestampPublisher,
            PurgeRules purgeRules,
            Discarder discarder,
            Runnable progressListener) {
        this.context = context;

        this.pullFactory = pullFactory;
        this.closedTimestampPublisher = closedTimestampPublisher;
        this.purgeRules = purgeRules;
        this.discarder = discarder;
        table = pullFactory.table();
        backlogPolicy = new BacklogPolicy(context.settings());
        slowPullCheckNanos = context.getNowNanos();
        this.progressListener = progressListener;
        for (LaneKind kind : LaneKind.values()) {
            var lane = new Lane();
            lane.batchRangeCount = kind.initialRangeCount;
            lane.lastEndNanos = context.getNowNanos();
            lanes.put(kind, lane);
        }
    }

    public long getPulledRangeCount() {
        return pulledRangeCount;
    }

    /** Returns one entry per range of each running pull that has received a page with rows. */
    public List<RangePull> listRunningPulls() {
        return lanes.values().stream()
                .flatMap(lane -> lane.runningPulls.stream())
                .filter(pull -> pull.getTally().sourceRowCount() > 0)
                .flatMap(pull -> pull.listRangePulls().stream())
                .toList();
    }

    /** Returns the progress of bootstraps and rebuilds. */
    public TransferProgress getBootstrapProgress() {
        return bootstrapProgress;
    }

    /** One pull can take minutes, so its progress counts before it ends. */
    public void reportRunningPulls() {
        lanes.forEach((kind, lane) -> lane.runningPulls.forEach(pull -> pull.reportProgress(getProgress(kind))));
    }

    private TransferProgress getProgress(LaneKind kind) {
        return kind.isSnapshot() ? bootstrapProgress : catchUpProgress;
    }

    public boolean isPullingBacklog() {
        return !Objects.requireNonNull(lanes.get(LaneKind.BACKLOG)).runningPulls.isEmpty();
    }

    /** Cancels the pulls of backlogs whose ranges a faster source can supply, at most once per tick. */
    private void cancelSlowPullsIfDue() {
        long nowNanos = context.getNowNanos();
        if (nowNanos - slowPullCheckNanos < context.settings().getTickNanos()) {
            return;
        }
        slowPullCheckNanos = nowNanos;
        backlogPolicy.cancelSlowPulls(
                Objects.requireNonNull(lanes.get(LaneKind.BACKLOG)).runningPulls,
                link -> isPullable(link, nowNanos),
                nowNanos);
    }

    /** Returns the progress of pulling what was missed during an absence. */
    public TransferProgress getCatchUpProgress() {
        return catchUpProgress;
    }

    /**
     * Remembers the replica for each lane in which it could be pulled now. One that cannot be when its turn comes is
     * forgotten, so offer it again whenever it changes and at every tick.
     */
    public void offerReplica(RangeReplica replica, long nowNanos) {
        for (ReplicaLink link : replica.getLinks()) {
            LaneKind kind = replica.isBusy() || !link.needsPull() ? null : getLaneKind(link, nowNanos);
            if (kind != null) {
                Objects.requireNonNull(lanes.get(kind))
                        .candidatesByKeyspaceId
                        .computeIfAbsent(replica.keyspace.keyspaceId, _ -> new BitSet())
                        .set(replica.range);
            }
        }
    }

    /**
     * Starts at most one pull of the offered replicas, and returns whether another call could start one.
     *
     * @param includesReady whether to also pull into ranges that are ready and not moving
     */
    public boolean startNextPull(boolean includesReady) {
        cancelSlowPullsIfDue();
        for (var entry : lanes.entrySet()) {
            Lane lane = entry.getValue();
            if (lane.runningPulls.size() < entry.getKey().maxPullCount && !lane.candidatesByKeyspaceId.isEmpty()) {
                List<ReplicaLink> batch = collectBatch(entry.getKey(), lane, includesReady);
                if (!batch.isEmpty()) {
                    startPull(entry.getKey(), lane, batch);
                }
                return true;
            }
        }
        return false;
    }

    /** Takes ascending candidates of one keyspace that one peer can serve, from the lane's cursor on. */
    private List<ReplicaLink> collectBatch(LaneKind kind, Lane lane, boolean includesReady) {
        var entry = Objects.requireNonNullElseGet(
                lane.candidatesByKeyspaceId.ceilingEntry(lane.nextKeyspaceId), lane.candidatesByKeyspaceId::firstEntry);
        KeyspaceReplicas keyspace = table.getKeyspace(entry.getKey());
        BitSet candidates = entry.getValue();
        long nowNanos = context.getNowNanos();
        if (kind == LaneKind.BACKLOG
                && lane.runningPulls.isEmpty()
                && nowNanos - lane.lastEndNanos > context.settings().getPeerPullTimeoutNanos()) {
            // The size of an earlier backlog says nothing about this one.
            lane.batchRangeCount = Math.min(lane.batchRangeCount, MIN_TIMED_RANGE_COUNT);
        }
        var batch = new ArrayList<ReplicaLink>();
        int range = candidates.nextSetBit(entry.getKey() == lane.nextKeyspaceId ? lane.nextRange : 0);
        int visitedCount = 0;
        for (;
                range >= 0 && batch.size() < lane.batchRangeCount && visitedCount < MAX_VISITED_COUNT;
                range = candidates.nextSetBit(range + 1), visitedCount++) {
            RangeReplica replica = keyspace == null ? null : keyspace.getReplica(range);
            if (replica == null
                    || replica.isBusy()
                    || (!includesReady
                            && replica.isReady()
                            && !replica.getReplicaSet().isMoving())) {
                candidates.clear(range);
                continue;
            }
            // A range without a quorum makes its whole batch bypass the background scheduler.
            if (!batch.isEmpty()
                    && ReadinessRules.isNeededForQuorum(replica)
                            != ReadinessRules.isNeededForQuorum(batch.getFirst().replica)) {
                continue;
            }
            ReplicaLink link =
                    chooseLink(replica, kind, lane, batch.isEmpty() ? null : batch.getFirst().peer, nowNanos);
            if (link == null && batch.isEmpty() && lane.runningPulls.size() >= kind.maxSourcePullCount) {
                lane.deferredByKeyspaceId
                        .computeIfAbsent(entry.getKey(), _ -> new BitSet())
                        .set(range);
            }
            if (link != null || batch.isEmpty()) {
                candidates.clear(range);
            }
            if (link != null) {
                batch.add(link);
            }
        }
        lane.nextKeyspaceId = range < 0 ? entry.getKey() + 1 : entry.getKey();
        lane.nextRange = Math.max(0, range);
        if (candidates.isEmpty()) {
            lane.candidatesByKeyspaceId.remove(entry.getKey());
        }
        return batch;
    }

    /** Prefers the peer that is serving the fewest pulls, then the link that is furthest behind. */
    private @Nullable ReplicaLink chooseLink(
            RangeReplica replica, LaneKind kind, Lane lane, @Nullable PeerShard requiredPeer, long nowNanos) {
        ReplicaLink chosen = null;
        for (ReplicaLink link : replica.getLinks()) {
            if (link.needsPull()
                    && (requiredPeer == null ? lane.hasSlotFor(link.peer, kind) : link.peer.equals(requiredPeer))
                    && getLaneKind(link, nowNanos) == kind
                    && (kind != LaneKind.BACKLOG
                            || !backlogPolicy.isPostponed(link, other -> isPullable(other, nowNanos), nowNanos))
                    && (chosen == null || isPreferred(link, chosen))) {
                chosen = link;
            }
        }
        return chosen;
    }

    private boolean isPullable(ReplicaLink link, long nowNanos) {
        return link.needsPull() && getLaneKind(link, nowNanos) != null;
    }

    private static boolean isPreferred(ReplicaLink link, ReplicaLink other) {
        return link.peer.getRunningPullCount() != other.peer.getRunningPullCount()
                ? link.peer.getRunningPullCount() < other.peer.getRunningPullCount()
                : link.getSyncedHlcTime() < other.getSyncedHlcTime();
    }

    /** Returns null if the link cannot be pulled now. */
    private @Nullable LaneKind getLaneKind(ReplicaLink link, long nowNanos) {
        RangeReplica replica = link.replica;
        if (!link.peer.canPullAt(nowNanos) || !link.isReportedAs(SourceFlags.PULLABLE)) {
            return null;
        }
        if (replica.isDiscarding()) {
            return discarder.canStageSnapshot(link) ? LaneKind.STAGED_SNAPSHOT : null;
        }
        if (replica.getStep() == Step.SNAPSHOT) {
            return canTakeSnapshot(replica, link.getReportedFlags()) ? LaneKind.SNAPSHOT : null;
        }
        if (link.getProgressHlcTime() >= closedTimestampPublisher.getLagHlcTime()) {
            return LaneKind.RECENT;
        }
        return replica.lagsBehindAllPeers(closedTimestampPublisher.getLagHlcTime())
                        && backlogPolicy.isAwaitingPeerPulls(replica, nowNanos)
                ? null
                : LaneKind.BACKLOG;
    }

    /** A bootstrap waits for a merged source, or the move could end while only a departing replica has some rows. */
    private static boolean canTakeSnapshot(RangeReplica replica, int sourceFlags) {
        return SourceFlags.canSupplySnapshot(sourceFlags, replica)
                && !(replica.getPhase() == Phase.BOOTSTRAPPING && SourceFlags.has(sourceFlags, SourceFlags.UNMERGED));
    }

    private void startPull(LaneKind kind, Lane lane, List<ReplicaLink> links) {
        PeerShard peer = links.getFirst().peer;
        var pull = pullFactory.createRangePull(
                links, choosePurpose(kind, links), closedTimestampPublisher.getDurableClosedTimestamp());
        long generation = table.getRestarts().getGeneration();
        var localTotals = new Long[links.size()];
        lane.runningPulls.add(pull);
        peer.recordPullStart();
        links.forEach(link -> link.replica.setBusy(true));
        var completion = pull.run(response -> checkSource(kind, links, response, localTotals))
                .handle((response, failure) -> {
                    Tally tally = pull.getTally();
                    lane.removePull(pull);
                    lane.lastEndNanos = context.getNowNanos();
                    if (kind == LaneKind.BACKLOG) {
                        backlogPolicy.recordSourceSpeed(pull, context.getNowNanos());
                        peer.recordBacklogPullOutcome(failure != null);
                    }
                    peer.recordPullEnd();
                    for (ReplicaLink link : links) {
                        link.replica.setBusy(false);
                        table.getChangedReplicas().add(link.replica);
                    }
                    if (kind == LaneKind.STAGED_SNAPSHOT) {
                        discarder.finishStagedSnapshot(links, failure);
                    }
                    if (failure == null) {
                        recordPull(pull, links, generation, response, localTotals);
                        LOGGER.debug(
                                "{} pull of {} ranges from range {} of {} up to stamp {}: received {} of {} rows, and {} bytes of files",
                                kind,
                                links.size(),
                                links.getFirst().replica.range,
                                peer.endpoint,
                                response.hlcTime(),
                                tally.receivedRowCount(),
                                tally.sourceRowCount(),
                                tally.shippedBytes());
                        resizeBatch(lane, links.size(), tally);
                        if (kind == LaneKind.BACKLOG) {
                            limitBatchDuration(lane, pull);
                        }
                    } else {
                        recordFailure(lane, peer, failure);
                        if (tally.hasRefusedRows()) {
                            resizeBatch(lane, links.size(), tally);
                            delayPullsIfDiskIsFull(peer, context.getNowNanos() - pull.getStartNanos());
                        }
                    }
                    pull.reportProgress(getProgress(kind));
                    progressListener.run();
                    return failure == null;
                });
        context.loop().requireSuccess(completion);
    }

    private Purpose choosePurpose(LaneKind kind, List<ReplicaLink> links) {
        if (ReadinessRules.isNeededForQuorum(links.getFirst().replica)) {
            return Purpose.RECOVERY;
        }
        if (kind.isSnapshot()) {
            return Purpose.BOOTSTRAP;
        }
        return links.getFirst().replica.lagsBehindAllPeers(closedTimestampPublisher.getLagHlcTime())
                ? Purpose.CATCH_UP
                : Purpose.REPAIR;
    }

    /** Also captures the local totals at the source's HLC time, which a long transfer would outlast. */
    private void checkSource(
            LaneKind kind, List<ReplicaLink> links, PullResponse response, @Nullable Long[] localTotals) {
        for (int index = 0; index < links.size(); index++) {
            RangeReplica replica = links.get(index).replica;
            if (kind.isSnapshot() && !canTakeSnapshot(replica, response.flags()[index])) {
                throw new TransferException("the source of the snapshot of range=" + replica.range + " is not whole");
            }
            if (kind == LaneKind.STAGED_SNAPSHOT && SourceFlags.has(response.flags()[index], SourceFlags.UNMERGED)) {
                throw new TransferException("the source of the snapshot of range=" + replica.range + " may lack rows");
            }
            if (replica.total.canCompareFrom(response.hlcTime())) {
                localTotals[index] = replica.total.getValue(response.hlcTime());
            }
        }
        // Any other pull populates a copy whose own floors already cover every purge that its closed timestamp has
        // permitted.
        if (kind.isSnapshot()) {
            purgeRules.applyTimestampFloors(response.timestampFloors());
        }
    }

    private void recordPull(
            Pull pull, List<ReplicaLink> links, long generation, PullResponse response, @Nullable Long[] localTotals) {
        links.getFirst().peer.recordRestartToken(response.restartToken());
        // A stored token is safe only if an old disk of the source lacks the stored observed log position.
        boolean isObserved = links.getFirst().peer.advanceObservedPosition(response.position());
        pulledRangeCount += links.size();
        for (int index = 0; index < links.size(); index++) {
            ReplicaLink link = links.get(index);
            link.recordSync(response.hlcTime(), response.flags()[index], generation);
            link.recordPulledVersion(pull.getVersion(index));
            // A source that has not checked its disk against this shard's observed log position covers nobody.
            link.recordPulledSource(isObserved ? response.flags()[index] : 0, response.enforcedEpoch());
            // A source sends no token during an import. It can still bound its imports since the earlier one.
            long token = response.importTokens()[index];
            long latestToken = token == ReplicaLink.NO_TOKEN ? link.getPulledImportToken() : token;
            link.setPulledImportToken(isObserved ? latestToken : ReplicaLink.NO_TOKEN);
            Long localTotal = localTotals[index];
            if (localTotal == null) {
                link.requirePull();
                delayPulls(link.peer);
            } else if (pull.getVersion(index) == link.replica.getReplicaSet().version()) {
                link.setTotalOffset(response.totals()[index] - localTotal);
            }
            if (link.replica.getStep() == Step.SNAPSHOT
                    && SourceFlags.has(response.flags()[index], SourceFlags.UNMERGED)) {
                link.replica.setMark(RebuildMark.UNMERGED);
            }
            link.replica.finishPull(response.completeHlcTimes()[index]);
        }
    }

    private void recordFailure(Lane lane, PeerShard peer, Throwable failure) {
        peer.recordFailure(failure);
        LOGGER.debug("pull from {} failed: {}", peer.endpoint, peer.getLastFailure());
        peer.requestRound();
        lane.batchRangeCount = Math.max(1, lane.batchRangeCount / 2);
        lane.receivedRowCount = 0;
        delayPulls(peer);
    }

    private void delayPulls(PeerShard peer) {
        peer.delayPullsUntil(context.getNowNanos() + context.settings().getTickNanos());
    }

    private void delayPullsIfDiskIsFull(PeerShard peer, long attemptNanos) {
        if (context.storageHealth().isDiskFull()) {
            long tickNanos = context.settings().getTickNanos();
            peer.delayPullsUntil(context.getNowNanos()
                    + Math.clamp(
                            FULL_DISK_BACKOFF_FACTOR * attemptNanos,
                            tickNanos,
                            MAX_FULL_DISK_BACKOFF_TICKS * tickNanos));
        }
    }

    /**
     * A link whose totals differ during a pull compares all writes of that time afterwards. So batches are short, unless
     * they become files and later writes are a small part of them.
     */
    private void limitBatchDuration(Lane lane, Pull pull) {
        Tally tally = pull.getTally();
        long equalRowCount = tally.sourceRowCount() - tally.receivedRowCount();
        if (pull.getPurpose() == Purpose.REPAIR
                || RECEIVED_ROWS_PER_BATCH_ROW * equalRowCount > tally.receivedRowCount()) {
            long fittingCount = pull.getLinks().size()
                    * context.settings().getPeerPullTimeoutNanos()
                    / Math.max(1, context.getNowNanos() - pull.getStartNanos());
            lane.batchRangeCount = (int) Math.min(lane.batchRangeCount, Math.max(MIN_TIMED_RANGE_COUNT, fittingCount));
        }
    }

    private void resizeBatch(Lane lane, int rangeCount, Tally tally) {
        long shippedRowCount = tally.shippedBytes() / SHIPPED_BYTES_PER_ROW;
        long receivedRowCount = tally.receivedRowCount() + shippedRowCount;
        lane.receivedRowCount = receivedRowCount == 0 ? 0 : lane.receivedRowCount + receivedRowCount;
        long targetRowCount = Math.clamp(
                lane.receivedRowCount / RECEIVED_ROWS_PER_BATCH_ROW, MIN_BATCH_ROW_COUNT, MAX_BATCH_ROW_COUNT);
        long fittingCount = targetRowCount * rangeCount / Math.max(1, tally.sourceRowCount() + shippedRowCount);
        int maxCount = Math.min(context.settings().transfer().maxRangeCount(), MAX_BATCH_GROWTH * lane.batchRangeCount);
        lane.batchRangeCount = Math.clamp(fittingCount, 1, maxCount);
    }
}
