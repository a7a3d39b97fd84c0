package dev.tutti.replication.convergence;

import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.convergence.RangeReplica.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Visits every replica to raise its watermarks, start the discard or pull that it waits for, and promote it. One pass
 * over thousands of replicas would hold the loop for milliseconds, so a sweep yields after each slice of them. Confined
 * to the shard's event loop.
 */
final class ReplicaSweeper {
    /** What one sweep found. It may be a tick old, so it only steers pace and status. */
    static final class Findings {
        /** Whether a replica waits for something that rounds alone cannot do. */
        boolean hasPendingWork;
        /** Whether a replica is not ready, or lags although all its peers are reachable. */
        boolean needsUrgentRounds;
        /** Whether a replica has a backlog to pull from a reachable peer. */
        boolean hasBacklog;

        final LagTally lag = new LagTally();
    }

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final Sealer sealer;
    private final Discarder discarder;
    private final PullScheduler pulls;
    private final ReadinessTracker readiness;
    private final ProgressWaiters waiters;

    private Findings findings = new Findings();
    private @Nullable CompletableFuture<Void> nextSweep;
    private boolean isRunning;
    private boolean isStopped;
    /** Sweeps start at successive slices, so that the first one cannot occupy the lanes of pulls forever. */
    private long sweepCount;

    ReplicaSweeper(
            ConvergenceContext context,
            ReplicaTable table,
            Sealer sealer,
            Discarder discarder,
            PullScheduler pulls,
            ReadinessTracker readiness,
            ProgressWaiters waiters) {
        this.context = context;
        this.table = table;
        this.sealer = sealer;
        this.discarder = discarder;
        this.pulls = pulls;
        this.readiness = readiness;
        this.waiters = waiters;
    }

    /** Returns the findings of the last sweep that visited every replica. */
    Findings getFindings() {
        return findings;
    }

    /** Makes the running sweep and all later ones end without visiting a replica. */
    void stop() {
        isStopped = true;
    }

    /** Completes after a sweep that began after this call. All calls during one sweep share the next. */
    CompletableFuture<Void> requestSweep() {
        CompletableFuture<Void> sweep = nextSweep == null ? new CompletableFuture<>() : nextSweep;
        nextSweep = sweep;
        if (!isRunning) {
            isRunning = true;
            context.loop().requireSuccess(Futures.repeatWhile(context.loop(), this::runRequestedSweep));
        }
        return sweep;
    }

    private CompletableFuture<Boolean> runRequestedSweep() {
        CompletableFuture<Void> requested = nextSweep;
        nextSweep = null;
        if (requested == null) {
            isRunning = false;
            return CompletableFuture.completedFuture(false);
        }
        return Futures.repeatWhile(context.loop(), new Sweep()::visitNextSlice).thenApply(_ -> {
            waiters.completeWaiters();
            requested.complete(null);
            return true;
        });
    }

    private final class Sweep {
        private final List<RangeReplica> replicas = table.getReplicas();
        private final int sliceSize = context.settings().transfer().maxRangeCount();
        private final int sliceCount = Math.ceilDiv(replicas.size(), sliceSize);
        private final long firstSlice = sweepCount++;
        private final Findings newFindings = new Findings();
        private final List<RangeReplica> discardCandidates = new ArrayList<>();
        private int visitedCount;

        /**
         * Returns whether the sweep continues. A change of replicas ends it; whoever made the change requests another.
         */
        @SuppressWarnings("ReferenceEquality") // The table replaces its list whenever a replica changes.
        CompletableFuture<Boolean> visitNextSlice() {
            if (isStopped || table.getReplicas() != replicas) {
                return CompletableFuture.completedFuture(false);
            }
            if (visitedCount == sliceCount) {
                // One flush serves all discards, so they start together.
                discarder.startDiscards(discardCandidates);
                findings = newFindings;
                return CompletableFuture.completedFuture(false);
            }
            int start = (int) ((firstSlice + visitedCount++) % sliceCount) * sliceSize;
            visitSlice(replicas.subList(start, Math.min(start + sliceSize, replicas.size())));
            // A timer, unlike a task, lets the sockets have their turn.
            return context.loop().delay(0).thenApply(_ -> true);
        }

        private void visitSlice(List<RangeReplica> slice) {
            long lagStamp = sealer.getLagStamp();
            var pending = new ArrayList<RangeReplica>();
            for (RangeReplica replica : slice) {
                if (!table.isAwaitingEpochConfirmation(replica)) {
                    replica.advanceWatermarks(sealer.getDurableSeal());
                }
                replica.keyspace.cacheSettled(replica);
                if (replica.durableWatermark < lagStamp || !replica.isSettled()) {
                    recordLag(replica, lagStamp);
                }
                if (replica.hasPendingWork()) {
                    pending.add(replica);
                }
                if (replica.step == Step.DISCARD) {
                    discardCandidates.add(replica);
                }
            }
            if (!pending.isEmpty()) {
                newFindings.hasPendingWork = true;
                pulls.startPulls(pending, context.settings().isEnabled() || waiters.isRepairAwaitedAnywhere());
                readiness.promoteReplicas(pending);
            }
        }

        private void recordLag(RangeReplica replica, long lagStamp) {
            int reachableCount = replica.countReachablePeers();
            newFindings.needsUrgentRounds |= reachableCount == replica.links.size() || !replica.isSettled();
            newFindings.hasBacklog |= reachableCount > 0 && replica.lagsBehindAllPeers(lagStamp);
            newFindings.lag.addReplica(replica, lagStamp);
        }
    }
}
