package dev.tutti.replication.convergence;

import dev.tutti.replication.convergence.pull.PullScheduler;
import dev.tutti.replication.convergence.recovery.CoverageTracker;
import dev.tutti.replication.convergence.recovery.Discarder;
import dev.tutti.replication.convergence.recovery.ReadinessTracker;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.convergence.round.ClosedTimestampPublisher;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaQueue;
import dev.tutti.replication.convergence.state.ReplicaTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Does the bookkeeping of replicas, in steps of the loop's background queue: raises their watermarks, promotes them,
 * and starts the discards and pulls that they wait for. It visits a replica when that has changed, and at each tick
 * only if it lags or waits for a timeout. Confined to the shard's event loop.
 */
final class ReplicaUpdater {
    /** With many ranges, rounds keep the queue of changed replicas from ever being empty. */
    private static final int MAX_POSTPONED_STEP_COUNT = 2;

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final ClosedTimestampPublisher closedTimestampPublisher;
    private final Discarder discarder;
    private final PullScheduler pulls;
    private final ReadinessTracker readiness;
    private final CoverageTracker coverage;
    private final ReplicaEligibility eligibility;
    private final ProgressWaiters waiters;
    private final PartitionSummarizer summarizer;
    private LagTally lag = new LagTally();
    private boolean isStepQueued;
    private boolean isDispatchRequested;
    private int postponedStepCount;
    private boolean isRunning;

    ReplicaUpdater(
            ConvergenceContext context,
            ReplicaTable table,
            ClosedTimestampPublisher closedTimestampPublisher,
            Discarder discarder,
            PullScheduler pulls,
            ReadinessTracker readiness,
            CoverageTracker coverage,
            ReplicaEligibility eligibility,
            ProgressWaiters waiters,
            PartitionSummarizer summarizer) {
        this.context = context;
        this.table = table;
        this.closedTimestampPublisher = closedTimestampPublisher;
        this.discarder = discarder;
        this.pulls = pulls;
        this.readiness = readiness;
        this.coverage = coverage;
        this.eligibility = eligibility;
        this.waiters = waiters;
        this.summarizer = summarizer;
        table.getChangedReplicas().setListener(this::queueStep);
    }

    void start() {
        isRunning = true;
        requestDispatch();
    }

    void stop() {
        isRunning = false;
    }

    /** Returns what the last tick found. It only steers pace and status. */
    LagTally getLag() {
        return lag;
    }

    /** Starts discards and pulls after the next changed replicas are updated, so that they cover those too. */
    void requestDispatch() {
        isDispatchRequested = true;
        queueStep();
    }

    /** Completes once the replicas that lag or wait have been updated. */
    CompletableFuture<Void> updateWaitingReplicas() {
        var replicas = new ArrayList<RangeReplica>();
        table.getKeyspaces()
                .forEach(keyspace ->
                        replicas.addAll(keyspace.listWaitingOrLagging(closedTimestampPublisher.getLagHlcTime())));
        var completion = new CompletableFuture<Void>();
        updateWaitingReplicas(replicas, 0, new LagTally(), completion);
        return completion;
    }

    private void updateWaitingReplicas(
            List<RangeReplica> replicas, int start, LagTally tally, CompletableFuture<Void> completion) {
        context.loop().executeBackground("waiting replicas", () -> {
            if (start == replicas.size() || !isRunning) {
                lag = tally;
                requestDispatch();
                completion.complete(null);
                return;
            }
            int end = Math.min(start + table.getStepRangeCount(), replicas.size());
            List<RangeReplica> step = replicas.subList(start, end);
            updateReplicas(step);
            for (RangeReplica replica : step) {
                if (!replica.isRetired()) {
                    tally.addReplica(
                            replica, closedTimestampPublisher.getLagHlcTime(), readiness.needsBootstrap(replica));
                }
            }
            updateWaitingReplicas(replicas, end, tally, completion);
        });
    }

    private void queueStep() {
        if (isRunning && !isStepQueued) {
            isStepQueued = true;
            context.loop().executeBackground("changed replicas", this::runStep);
        }
    }

    private void runStep() {
        isStepQueued = false;
        if (!isRunning) {
            return;
        }
        ReplicaQueue changedReplicas = table.getChangedReplicas();
        if (!changedReplicas.isEmpty() && postponedStepCount < MAX_POSTPONED_STEP_COUNT) {
            postponedStepCount += isDispatchRequested ? 1 : 0;
            updateReplicas(changedReplicas.removeOldest(table.getStepRangeCount()));
        } else if (isDispatchRequested) {
            postponedStepCount = 0;
            context.loop().runNamed("pull start", this::dispatchWork);
        }
        if (isDispatchRequested || !changedReplicas.isEmpty()) {
            queueStep();
        }
    }

    private void dispatchWork() {
        isDispatchRequested = pulls.startNextPull(context.settings().isEnabled() || waiters.isRepairAwaitedAnywhere());
        if (!isDispatchRequested) {
            discarder.startNextDiscard();
            waiters.completeWaiters();
        }
    }

    private void updateReplicas(List<RangeReplica> replicas) {
        long nowNanos = context.getNowNanos();
        long stallThresholdMicros = context.settings().getStallThresholdMicros();
        var pending = new ArrayList<RangeReplica>();
        for (RangeReplica replica : replicas) {
            if (replica.isRetired()) {
                continue;
            }
            if (!eligibility.mayBeInObsoleteReplicaSet(replica)) {
                replica.advanceWatermarks(closedTimestampPublisher.getDurableClosedTimestamp());
            }
            if (context.settings().isEnabled()) {
                replica.getLinks().requirePullsOncePerStall(stallThresholdMicros);
            }
            replica.startCountingIfStopped(context.transferStore());
            summarizer.indexReplica(replica);
            coverage.updateReplica(replica);
            boolean isPending = replica.hasPendingWork() || readiness.needsBootstrap(replica);
            // Without peers no round changes the replica, and its watermark follows the closed timestamp.
            replica.setWaiting(isPending || replica.getLinks().isEmpty());
            if (isPending) {
                discarder.offerReplica(replica);
                pulls.offerReplica(replica, nowNanos);
                pending.add(replica);
            }
        }
        discarder.logDiscardEnds();
        if (!pending.isEmpty()) {
            readiness.promoteReplicas(pending, closedTimestampPublisher.getLagHlcTime());
        }
    }
}
