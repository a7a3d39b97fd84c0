package dev.tutti.replication.request.read;

import static dev.tutti.replication.request.RequestFailure.NotCoordinating.UNTRUSTED_CLOCK;

import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.data.RangeScan;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.RangeValues;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.replica.ReplicaRead;
import dev.tutti.replication.request.ConfirmationOutcome;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.attempt.CoordinatedRequest;
import dev.tutti.replication.request.clock.ExpiryGuard;
import dev.tutti.replication.request.routing.Route;
import dev.tutti.storage.RemovalTimes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A read of one partition, or a range scan of ranges that share a route. */
final class ReadRequest extends CoordinatedRequest<ReadResult> {
    /** Why the answers of an attempt are unusable, although those of another attempt may be usable. */
    enum RestartReason {
        /** The replicas have omitted different dead atoms. Later attempts ask for those atoms. */
        DIFFERENT_OMITTED_HASHES("replicas differ in their tombstones"),
        /** See {@link PartialRows}. */
        UNDECIDED_MERGE("replicas keep differing on whether a large row exists");

        private final String description;

        RestartReason(String description) {
            this.description = description;
        }
    }

    private static final RequestFailure UNCONFIRMED_CLOCK = new RequestFailure.NotCoordinating(
            "no peer has confirmed this node's clock during the read, which a value with a TTL needs");

    /** A watermark stands still if it is older than this many request timeouts. */
    private static final int STALL_TIMEOUT_COUNT = 15;

    /** How long a replica's report of that holds for its route. */
    private static final int STALL_REPORT_SECONDS = 600;

    /**
     * The repair after an undecided merge lets the next attempt decide, unless further writes are in flight. After this
     * many, replicas return whole rows, which always decide but may be far larger.
     */
    private static final int MAX_UNDECIDED_COUNT = 2;

    /** After one such retry, a refusal for size turns to the other replicas, whose heaps may be larger. */
    boolean hasRetriedForWatermark;

    /** Null for a read of one partition. */
    final @Nullable RangeScanScope rangeScan;

    final ReadCoordinator reads;

    private final ReadCommand command;
    private final @Nullable ReplicaBinding binding;

    /** Whether an earlier read has chosen the replicas of binding. */
    private final boolean isBound;

    private int undecidedCount;
    private boolean mayHashAtoms = true;

    /** The failure of an attempt that too few replicas were ready for, once the read has turned to all replicas. */
    private @Nullable RequestFailure readinessFailure;

    private boolean needsAllReplicas;

    /** @param time read after the command's time, in the task that starts the request */
    ReadRequest(
            ReadCoordinator reads,
            ReadCommand command,
            @Nullable RangeScanScope rangeScan,
            @Nullable ReplicaBinding binding,
            ConsistencyLevel consistency,
            RequestTime time,
            RequestCallback<ReadResult> callback) {
        super(
                reads.context,
                command.key(),
                reads.context.pauseGuard.toWallOriginMicros(time),
                time.monotonicNanos(),
                consistency,
                callback);
        this.reads = reads;
        this.command = command;
        this.rangeScan = rangeScan;
        this.binding = binding;
        isBound = binding != null && binding.hasReplicas();
    }

    @Override
    @Nullable
    protected RequestFailure startAttempt(TableMetadata table, Route route, int aliveMask, long nowNanos) {
        // The first attempt has the trusted time of its task.
        if (nowNanos != startNanos && !context.shard.cluster().getTimeService().canCoordinate()) {
            return UNTRUSTED_CLOCK;
        }
        if (rangeScan != null && !context.routes.isOneGroup(table.keyspaceId(), rangeScan.ranges())) {
            return createFailure(route, "the listed ranges no longer share replicas");
        }
        needsAllReplicas = (binding != null && isBound)
                ? binding.hasAllReplicas(route.voterMask)
                : (readinessFailure != null && route.hasAllVoters(aliveMask));
        // The watermark predates every answer, so each replica that answers has applied the tombstones it lets others
        // omit. A replica that is still bootstrapping may not have.
        long repairedHlcTime = route.isJoint ? Convergence.NO_WATERMARK : getWatermark(route);
        ReadCommand selection = undecidedCount < MAX_UNDECIDED_COUNT
                ? command.withColumns(command.unselectedColumnMask(), table.getLastKeyColumnId())
                : command.withColumns(0, table.getLastKeyColumnId()).withElementSlices(List.of());
        ReadCommand visible = selection.withVisibility(
                table.droppedColumnIds(),
                repairedHlcTime,
                chooseHashedHlcTime(route, aliveMask, repairedHlcTime),
                context.shard.metadata().get().isEnabled(ClusterFeature.HASHES_WITHOUT_EXPIRY));
        if (binding != null && isBound) {
            RequestFailure violation = checkBinding(binding, route, aliveMask);
            if (violation != null) {
                return violation;
            }
            visible = binding.applyVisibility(visible);
        } else if (binding != null) {
            binding.begin(table, route.fence.version(), getWatermark(route), visible);
        }
        if (!mayHashAtoms) {
            visible = visible.withVisibility(visible.hiddenColumnIds(), visible.repairedHlcTime());
        }
        createFetch(route, visible, aliveMask, nowNanos).start();
        return null;
    }

    private FetchAttempt createFetch(Route route, ReadCommand visible, int aliveMask, long nowNanos) {
        if (rangeScan == null
                && route.getPolicy(consistency).getLimitingGroup(0).requiredCount() > 1) {
            // A binding relies on the very atoms that each of its replicas returns.
            if (binding == null && !needsAllReplicas) {
                return new ConfirmingFetchAttempt(this, route, visible, aliveMask, nowNanos);
            }
            reads.recordOutcome(ConfirmationOutcome.INELIGIBLE);
        }
        return new FetchAttempt(this, route, visible, aliveMask, nowNanos);
    }

    /** Returns result to the client, once some peer's clock has confirmed the time by which its values expire. */
    void complete(ReadResult result, long nowNanos) {
        if (!hasAnswerWithoutTime || !dependsOnTime(result)) {
            succeed(result, nowNanos);
            return;
        }
        context.pauseGuard.checkClockUnlessIsolated(wallOriginMicros, verdict -> {
            switch (verdict) {
                case CONFIRMED -> succeed(result, context.shard.getMonotonicNanos());
                case BEHIND -> fail(UNTRUSTED_CLOCK);
                case UNANSWERED -> fail(UNCONFIRMED_CLOCK);
            }
        });
    }

    /** Starts another attempt, or fails the read if it has no time or attempt left. */
    void startOver(Route route, RestartReason reason) {
        switch (reason) {
            case DIFFERENT_OMITTED_HASHES -> mayHashAtoms = false;
            case UNDECIDED_MERGE -> undecidedCount++;
        }
        retry(createFailure(route, reason.description));
    }

    /**
     * Asks all replicas once, since those with unconfirmed disks answer such a read. If that cannot succeed either, the read
     * ends with the first failure.
     */
    void retryWithAllReplicas(Route route, int aliveMask, RequestFailure failure) {
        if (readinessFailure != null
                || isBound
                || !route.hasAllVoters(aliveMask)
                || (rangeScan != null && rangeScan.hasSeveralRanges())) {
            fail(Objects.requireNonNullElse(readinessFailure, failure));
            return;
        }
        readinessFailure = failure;
        retry(failure);
    }

    /** Returns whether the current attempt's fetch needs an answer from every replica but the learners. */
    boolean needsAllReplicas() {
        return needsAllReplicas;
    }

    /** Hashes and partial quorums only save work, so an attempt that they end does not count. */
    @Override
    protected int getMaxAttemptCount() {
        return super.getMaxAttemptCount() + (mayHashAtoms ? 0 : 1) + (readinessFailure == null ? 0 : 1);
    }

    private RequestFailure createFailure(Route route, String cause) {
        int requiredCount = route.getPolicy(consistency).getLimitingGroup(0).requiredCount();
        return new RequestFailure.Failed(requiredCount, 0, 0, describeShortfall(cause));
    }

    /** Returns which replicas must answer. */
    QuorumPolicy getFetchPolicy(Route route) {
        if (needsAllReplicas) {
            return new QuorumPolicy(new QuorumPolicy.Group(route.voterMask, Integer.bitCount(route.voterMask)));
        }
        return binding != null && isBound ? binding.createPolicy() : route.getPolicy(consistency);
    }

    /** Returns whether replicas may delay the read on purpose, so that its latency says nothing about them. */
    boolean isPaced() {
        return isBackground && rangeScan != null;
    }

    /** Returns the flags that each {@link ReplicaRead} of this request has. */
    int getReplicaFlags() {
        return binding == null ? 0 : ReplicaRead.REPORTS_INCARNATION;
    }

    void recordReplicaState(int slot, long incarnation, RemovalTimes removalTimes) {
        if (binding != null) {
            binding.recordReplicaState(slot, incarnation, removalTimes);
        }
    }

    /** Returns whether the read may use the answers of the replicas in answeredMask. If not, it has failed. */
    boolean acceptReplicas(Route route, int answeredMask) {
        if (binding == null) {
            return true;
        }
        if (route.localSlot != Route.NO_SLOT) {
            Convergence convergence = context.shard.convergence();
            recordReplicaState(
                    route.localSlot,
                    convergence.getIncarnation(),
                    convergence.getPurgeRules().getRemovalTracker().trackPartition(command.key()));
        }
        if (!isBound) {
            binding.setReplicas(answeredMask);
            return true;
        }
        RequestFailure violation = checkBinding(binding, route, answeredMask);
        if (violation != null) {
            fail(violation);
        }
        return violation == null;
    }

    private @Nullable RequestFailure checkBinding(ReplicaBinding activeBinding, Route route, int availableMask) {
        TableMetadata table =
                context.shard.metadata().get().getTable(command.key().tableId());
        String cause = activeBinding.findViolation(
                table, route.fence.version(), route.getPolicy(consistency), availableMask, getWatermark(route));
        return cause == null ? null : createFailure(route, cause + " between two reads of a large partition");
    }

    /**
     * While the watermark is unknown, or stands still because a replica is down or catching up, replicas compare by hash the dead atoms that are too
     * old to be in flight. A watermark that this coordinator has merely not heard for long does not count.
     */
    private long chooseHashedHlcTime(Route route, int aliveMask, long repairedHlcTime) {
        boolean isStalled = aliveMask != route.allMask
                || repairedHlcTime == Convergence.NO_WATERMARK
                || (isStalled(repairedHlcTime) && command.nowSeconds() < route.stallExpirySeconds);
        return isStalled && rangeScan == null ? Math.max(repairedHlcTime, getHlcTimeBefore(1)) : repairedHlcTime;
    }

    private boolean isStalled(long watermark) {
        return watermark < getHlcTimeBefore(STALL_TIMEOUT_COUNT);
    }

    /** The result changes only once a second, and alike on all coordinators, so that replicas can cache their hashes. */
    private long getHlcTimeBefore(int timeoutCount) {
        return TimeUnit.SECONDS.toMicros(command.nowSeconds())
                - timeoutCount * TimeUnit.NANOSECONDS.toMicros(context.timeoutNanos);
    }

    private long getWatermark(Route route) {
        return rangeScan == null
                ? route.watermarks[range]
                : RangeValues.findMinimum(route.watermarks, rangeScan.ranges());
    }

    /** Records a replica's report that none of this request's ranges has a lower watermark. */
    void recordWatermark(Route route, long watermark) {
        if (isStalled(watermark)) {
            route.stallExpirySeconds = command.nowSeconds() + STALL_REPORT_SECONDS;
        }
        long[] watermarks = route.watermarks;
        if (rangeScan == null) {
            watermarks[range] = Math.max(watermarks[range], watermark);
        } else {
            rangeScan.ranges().stream().forEach(listed -> watermarks[listed] = Math.max(watermarks[listed], watermark));
        }
    }

    @Override
    protected boolean dependsOnTime(ReadResult result) {
        return rangeScan == null
                ? hasFutureExpiry(result)
                : RangeScan.decode(command.key().tableId(), result).stream()
                        .anyMatch(partition -> hasFutureExpiry(partition.result()));
    }

    /**
     * Returns whether result has a value that is live at the command's time, but may have expired by a replica's clock, so
     * that its compaction may have dropped it. Under an {@link ExpiryGuard}, the command's time can be minutes in the past.
     */
    boolean mayHaveExpiredValue(ReadResult result) {
        long maxPeerWallMicros = context.pauseGuard.computeMaxPeerWallMicros(wallOriginMicros);
        return ExpiryGuard.hasExpiryBetween(
                result, command.nowSeconds(), TimeUnit.MICROSECONDS.toSeconds(maxPeerWallMicros));
    }

    private boolean hasFutureExpiry(@Nullable ReadResult result) {
        return result != null && ExpiryGuard.hasExpiryBetween(result, command.nowSeconds(), Long.MAX_VALUE);
    }

    @Override
    protected RequestFailure describeUnconfirmedClock() {
        return UNCONFIRMED_CLOCK;
    }

    @Override
    protected RequestFailure describeUntrustedClock() {
        return UNTRUSTED_CLOCK;
    }

    @Override
    protected String describeShortfall(String cause) {
        return "The read did not reach consistency level " + consistency + ": " + cause;
    }
}
