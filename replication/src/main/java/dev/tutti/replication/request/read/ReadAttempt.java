package dev.tutti.replication.request.read;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.convergence.PartitionSummary;
import dev.tutti.replication.replica.ReplicaRead;
import dev.tutti.replication.replica.ReplicaResponder;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.attempt.Attempt;
import dev.tutti.replication.request.attempt.AttemptTable;
import dev.tutti.replication.request.routing.CoordinatorPeer;
import dev.tutti.replication.request.routing.Route;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Asks as few replicas as the consistency level needs, best first, and replaces those that refuse or are slow. */
abstract class ReadAttempt extends Attempt {
    /** A hedge to a stale replica can cost a read repair, so it waits for this many further hedge delays. */
    private static final int STALE_HEDGE_DELAY_MULTIPLE = 8;

    private static final int LIVENESS_CHECKS_PER_TIMEOUT = 8;

    final ReadRequest read;
    final ReadCommand command;
    int aliveMask;

    /** The replicas that offered an answer that is only attested. They are asked again as a last resort. */
    int provisionalMask;

    /** The replicas that lacked a recent write. Others are asked before them. */
    int laggingMask;

    /** The replicas that were awaited when {@link SourceHedgeLimiter} let the attempt hedge. */
    private int bypassedMask;

    private boolean isAwaitingHedgeCredit;
    private boolean hasDeferredHedge;

    ReadAttempt(
            ReadRequest read,
            Route route,
            QuorumPolicy policy,
            ReadCommand command,
            int aliveMask,
            int succeededMask,
            long nowNanos) {
        super(read, route, policy, succeededMask, nowNanos);
        this.read = read;
        this.command = command;
        this.aliveMask = aliveMask;
    }

    /** Returns what to ask a replica; flags holds those that this class requires. */
    abstract ReplicaRead createRead(int slot, int flags);

    /** Handles a replica's answer, which is OK, SAME_HASH or CONFIRMED. */
    abstract void handleAnswer(int slot, ReplicaStatus status, ReadResult result);

    /** Called once, after the attempt has ended with a quorum. */
    abstract void complete();

    /** Called once, after the attempt has ended because too many replicas refused. */
    abstract void abandon();

    /** Returns whether the attempt has taken care of the awaited slot, so that no read with flags is sent to it. */
    boolean tryReplaceRead(int slot, int flags, long nowNanos) {
        return false;
    }

    /** Receives what a replica reports for {@link ReplicaRead#REPORTS_SUMMARY}, or null. */
    void recordSummary(int slot, @Nullable PartitionSummary summary) {}

    /** Makes the replicas idle whose conditional answers should wait no longer, and returns whether there were any. */
    boolean releaseConditionalAnswers() {
        return false;
    }

    final Mutation.Times computeTimes(byte[] rows) {
        return new Mutation(command.key(), rows).computeTimes();
    }

    /** Returns whether a replica that lacks a write with hlcTime may still get it from that write's coordinator. */
    final boolean mayBeInFlight(long hlcTime) {
        long ageMicros =
                context.shard.cluster().getTimeService().getClusterClock().getMicros() - hlcTime;
        return ageMicros < TimeUnit.NANOSECONDS.toMicros(context.timeoutNanos);
    }

    final void start() {
        activate();
        askReplicas(startNanos);
    }

    @Override
    protected final void handleResponse(int slot, ReplicaStatus status, long detail, ReadResult result) {
        switch (status) {
            case OK, SAME_HASH, CONFIRMED -> {
                if (read.rangeScan == null || detail > command.repairedHlcTime()) {
                    read.recordWatermark(route, detail);
                }
                handleAnswer(slot, status, result);
                if (isAwaitingHedgeCredit && isActive() && getSucceededMask() != 0) {
                    // Now only a second answer is late, which a further replica can usually give from memory.
                    isAwaitingHedgeCredit = false;
                    var _ = tryAskSpareReplica(false, context.shard.getMonotonicNanos());
                }
            }
            case STALE_METADATA -> retryAtEpoch(slot, detail);
            case EXCEEDS_RESERVATION -> {
                deactivate();
                read.fail(new RequestFailure.ExceedsReservation((int) detail));
            }
            case TOO_LARGE -> {
                boolean isWatermarkLater = detail > command.repairedHlcTime() && !route.isJoint;
                if (isWatermarkLater) {
                    read.recordWatermark(route, detail);
                }
                if (isWatermarkLater && !read.hasRetriedForWatermark) {
                    read.hasRetriedForWatermark = true;
                    recordRefusal(slot, status);
                    deactivate();
                    read.retry(new RequestFailure.Invalid(describeFailure().message()));
                } else {
                    handleRefusal(slot, status);
                }
            }
            default -> handleRefusal(slot, status);
        }
    }

    final void handleRefusal(int slot, ReplicaStatus status) {
        long nowNanos = context.shard.getMonotonicNanos();
        if (slot != route.localSlot) {
            route.peers[slot].recordLateOrRefusedRequest(nowNanos);
        }
        if (status == ReplicaStatus.PROVISIONAL_ONLY && (provisionalMask & (1 << slot)) == 0) {
            provisionalMask |= 1 << slot;
            recordRetryable(slot);
        } else {
            recordRefusal(slot, status);
        }
        var _ = releaseConditionalAnswers();
        askReplicas(nowNanos);
    }

    /** A read has no outcome that could be unknown, so a replica's overload is reported as such, and clients back off. */
    final RequestFailure describeReadFailure() {
        RequestFailure failure = describeFailure();
        return getRefusal() == ReplicaStatus.OVERLOADED ? new RequestFailure.Overloaded(failure.message()) : failure;
    }

    /** Answers the read with a merge that enough replicas have, or starts it over if the merge is not decided. */
    final void finishRead(Reconciler.Merge merge, long nowNanos) {
        if (merge.isDecided()) {
            read.complete(merge.result(), nowNanos);
        } else {
            read.startOver(route, ReadRequest.RestartReason.UNDECIDED_MERGE);
        }
    }

    final void handleSuccess(int slot) {
        if (recordSuccess(slot) == Status.SUCCEEDED) {
            deactivate();
            complete();
        }
    }

    @Override
    protected final void hedge(boolean isOverdue) {
        if (read.isPaced() && !isOverdue && !hasUncheckedLocalAnswer) {
            return;
        }
        long nowNanos = context.shard.getMonotonicNanos();
        for (int mask = getAwaitedMask() & route.remoteMask; mask != 0; mask &= mask - 1) {
            route.getFirstPeer(mask).recordLateOrRefusedRequest(nowNanos);
        }
        if (isOverdue && aliveMask != route.allMask) {
            watchDownReplicas();
        }
        if (!isOverdue && !hasDeferredHedge && isBestSpareStale(nowNanos)) {
            hasDeferredHedge = true;
            context.shard
                    .loop()
                    .schedule(
                            STALE_HEDGE_DELAY_MULTIPLE * context.hedgePolicy.getDelayNanos(),
                            new DeferredHedge(context.attempts, getId()));
        } else if (isOverdue || getSucceededMask() != 0) {
            var _ = tryAskSpareReplica(isOverdue, nowNanos);
        } else if (getSpareMask() != 0) {
            isAwaitingHedgeCredit = true;
            read.reads.sourceHedges.requestHedge(getId());
        }
    }

    /** A replica that counted as down at the start may return while the awaited one has failed. */
    private void watchDownReplicas() {
        aliveMask |= context.peerHealth.findAliveMask(route);
        AttemptTable attempts = context.attempts;
        long id = getId();
        context.shard.loop().schedule(context.timeoutNanos / LIVENESS_CHECKS_PER_TIMEOUT, () -> {
            if (attempts.get(id) instanceof ReadAttempt attempt && attempt.isActive() && attempt.getSpareMask() == 0) {
                attempt.hedge(true);
            }
        });
    }

    /** Returns whether a further replica was asked in place of those that should have returned rows. */
    final boolean tryHedgeSource() {
        // The local replica may complete the attempt inline.
        bypassedMask = getAwaitedMask();
        boolean hasHedged = tryAskSpareReplica(false, context.shard.getMonotonicNanos());
        bypassedMask = hasHedged ? bypassedMask : 0;
        isAwaitingHedgeCredit = !hasHedged;
        return hasHedged;
    }

    private boolean tryAskSpareReplica(boolean isOverdue, long nowNanos) {
        int spareMask = getSpareMask();
        if (spareMask == 0
                || !(isOverdue || (mayAnswerSooner(spareMask, nowNanos) && context.hedgePolicy.tryAcquireHedge()))) {
            return false;
        }
        read.reads.hedgedReadCount++;
        markAwaitedSlow();
        askReplicas(nowNanos);
        return true;
    }

    private int getSpareMask() {
        return policy.getUsefulMask(getSucceededMask()) & getIdleMask() & aliveMask;
    }

    private boolean isBestSpareStale(long nowNanos) {
        int spareMask = getSpareMask();
        return spareMask != 0 && getRank(selectReplica(spareMask, nowNanos), nowNanos) == CoordinatorPeer.Rank.STALE;
    }

    /** Call this once the attempt has a quorum. */
    final void recordLatency(long nowNanos) {
        context.hedgePolicy.recordRead(nowNanos - startNanos);
        read.reads.sourceHedges.recordRead((bypassedMask & ~getSucceededMask()) != 0);
    }

    /** A cold, unresponsive or bootstrapping replica would add load and answer later than the slow one. */
    private boolean mayAnswerSooner(int spareMask, long nowNanos) {
        int slot = selectReplica(spareMask, nowNanos);
        CoordinatorPeer.Rank rank = getRank(slot, nowNanos);
        return (route.retainedMask & (1 << slot)) != 0
                && rank != CoordinatorPeer.Rank.NOT_SERVING
                && rank != CoordinatorPeer.Rank.UNRESPONSIVE;
    }

    final void askReplicas(long nowNanos) {
        while (isActive() && getStatus() == Status.NEEDS_REQUEST) {
            ask(selectReplica(getCandidateMask(), nowNanos), nowNanos);
        }
        if (isActive() && getStatus() == Status.FAILED) {
            deactivate();
            abandon();
        }
    }

    private int selectReplica(int candidateMask, long nowNanos) {
        int bestSlot = Route.NO_SLOT;
        long bestCost = Long.MAX_VALUE;
        for (int mask = candidateMask; mask != 0; mask &= mask - 1) {
            int slot = Integer.numberOfTrailingZeros(mask);
            long moveCost = (route.retainedMask & (1 << slot)) == 0 ? 1L << Integer.SIZE : 0;
            CoordinatorPeer.Rank rank = getRank(slot, nowNanos);
            long cost = ((long) rank.ordinal() << (Integer.SIZE + 1))
                    + moveCost
                    + route.peers[slot].getCostWithinRank(rank, nowNanos);
            if (cost < bestCost) {
                bestSlot = slot;
                bestCost = cost;
            }
        }
        return bestSlot;
    }

    private CoordinatorPeer.Rank getRank(int slot, long nowNanos) {
        if ((aliveMask & (1 << slot)) == 0) {
            return CoordinatorPeer.Rank.DOWN;
        }
        if ((provisionalMask & (1 << slot)) != 0) {
            return CoordinatorPeer.Rank.PROVISIONAL;
        }
        if ((laggingMask & (1 << slot)) != 0) {
            return CoordinatorPeer.Rank.LAGGING;
        }
        CoordinatorPeer peer = route.peers[slot];
        CoordinatorPeer.Rank rank =
                peer.getRank(nowNanos, context.hedgePolicy.getDelayNanos(), route.watermarks[read.range]);
        if (rank == CoordinatorPeer.Rank.UNRESPONSIVE) {
            context.peerHealth.suspectReplicas(route, 1 << slot);
            return rank;
        }
        // Replacing a retained replica takes a bootstrapping one, which may lack the partition and then needs a read
        // repair.
        if ((route.retainedMask & (1 << slot)) == 0) {
            return CoordinatorPeer.Rank.LAGGING;
        }
        return context.shard.cluster().getLiveness().getNodeStatus(peer.nodeId) != NodeStatus.SERVING
                ? CoordinatorPeer.Rank.NOT_SERVING
                : rank;
    }

    /** Holds attemptId, so that the timer does not retain the answers of a finished attempt. */
    private record DeferredHedge(AttemptTable attempts, long attemptId) implements Runnable {
        @Override
        public void run() {
            if (attempts.get(attemptId) instanceof ReadAttempt attempt) {
                attempt.hedge(false);
            }
        }
    }

    /** A local read may outlast the attempt, and must not retain the other answers. */
    private record LocalResponder(AttemptTable attempts, long id) implements ReplicaResponder {
        @Override
        public void recordSummary(PartitionSummary summary) {
            if (attempts.get(id) instanceof ReadAttempt attempt) {
                attempt.recordSummary(attempt.route.localSlot, summary);
            }
        }

        @Override
        public void respond(ReplicaStatus status, long detail, ReadResult result) {
            Attempt attempt = attempts.get(id);
            if (attempt != null) {
                attempt.respond(status, detail, result);
            }
        }
    }

    private void ask(int slot, long nowNanos) {
        recordRequest(1 << slot);
        int lastResortFlags = ReplicaRead.ACCEPTS_PROVISIONAL
                | (read.consistency == ConsistencyLevel.ONE ? ReplicaRead.ACCEPTS_UNCONFIRMED : 0);
        // Asking twice would add a round trip to every read for as long as another replica is down.
        boolean isLastResort = (provisionalMask & (1 << slot)) != 0 || !policy.isQuorum(aliveMask & ~(1 << slot));
        int flags = (isLastResort ? lastResortFlags : 0)
                | (read.needsAllReplicas() ? ReplicaRead.NEEDS_ALL_REPLICAS : 0)
                | (read.isBackground ? ReplicaRead.BACKGROUND : 0);
        if (tryReplaceRead(slot, flags, nowNanos)) {
            return;
        }
        ReplicaRead replicaRead = createRead(slot, flags);
        if (slot == route.localSlot) {
            context.replica.read(route.fence, replicaRead, new LocalResponder(context.attempts, getId()));
            return;
        }
        replicaRead.writeTo(beginMessage(slot));
        sendRead(slot, nowNanos);
    }

    /** Sends the buffer of {@link #beginMessage} as a read request. */
    final void sendRead(int slot, long nowNanos) {
        if (!sendMessage(slot, MessageType.READ_REQUEST)) {
            receive(slot, ReplicaStatus.UNREACHABLE, 0, ReadResult.EMPTY);
        } else if (!read.isPaced()) {
            route.peers[slot].recordReadSent(nowNanos);
        }
    }
}
