package dev.tutti.replication.request.write;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.hints.HintCause;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.attempt.Attempt;
import dev.tutti.replication.request.routing.CoordinatorPeer;
import dev.tutti.replication.request.routing.Route;
import java.util.concurrent.TimeUnit;

/**
 * Sends a mutation with an HLC time to all live replicas. It outlives its request to leave hints for those that miss
 * it. A replica that has no room for a large mutation gets it again if the quorum needs that replica.
 */
sealed class WriteAttempt extends Attempt
        permits BatchWriteRequest.ReplayAttempt, ClockCheckedWriteAttempt, LocalFirstWriteRequest.TrackedAttempt {
    private static final int LATE_HEDGE_DELAYS = 2;
    private static final long MIN_RESEND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_RESEND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Nothing is sent again in the last part of the timeout, which the replica needs for the write. */
    private static final int FINAL_TIMEOUT_DIVISOR = 4;

    final WriteRequest write;

    private final Mutation mutation;
    private final Mutation.Times times;

    // The replicas that missed the write for a reason that a hint can overcome.
    private int unreachableMask;
    private int overloadedMask;

    private long quorumNanos;

    WriteAttempt(WriteRequest write, Route route, Mutation mutation, Mutation.Times times, long nowNanos) {
        super(write, route, route.getPolicy(write.consistency), 0, nowNanos);
        this.write = write;
        this.mutation = mutation;
        this.times = times;
    }

    final void start(int aliveMask) {
        activate();
        write.writes.inFlightBytes += mutation.rows().length;
        recordRequest(route.allMask);
        for (int slot = 0; slot < route.peers.length && isActive(); slot++) {
            if ((aliveMask & (1 << slot)) == 0 || !trySend(slot)) {
                receive(slot, ReplicaStatus.UNREACHABLE, 0, ReadResult.EMPTY);
            }
        }
    }

    /** Returns false if the replica is unreachable. */
    boolean trySend(int slot) {
        if (slot == route.localSlot) {
            context.replica.write(route.fence, mutation, times, write.isReplay(), this);
            return true;
        }
        writeRequest(beginMessage(slot));
        return sendMessage(slot, MessageType.WRITE_REQUEST) || (mayBeLinkFull(slot) && tryScheduleResend(slot));
    }

    private boolean mayBeLinkFull(int slot) {
        return !context.shard.transport().isConnectionRefused(route.peers[slot].endpoint.address());
    }

    /**
     * Keeps slot awaited and returns true if the write would fail without it. Failing would leave the outcome unknown, waste
     * the other replicas' work, and let the client send its next write at once.
     */
    private boolean tryScheduleResend(int slot) {
        // Replicas and links keep room for small writes, and refuse those only when they make no progress.
        if (mutation.rows().length < WriteCoordinator.MIN_QUEUED_WRITE_BYTES) {
            return false;
        }
        int aliveMask = context.peerHealth.findAliveMask(route);
        int possibleMask = getSucceededMask() | (getAwaitedMask() & aliveMask);
        long elapsedNanos = write.getElapsedNanos();
        if (write.isFinished()
                || write.isReplay()
                || !policy.isQuorum(possibleMask)
                || policy.isQuorum(possibleMask & ~(1 << slot))
                || elapsedNanos > context.timeoutNanos - context.timeoutNanos / FINAL_TIMEOUT_DIVISOR) {
            return false;
        }
        context.slowReplicas.recordSlowReplicas(route, 1 << slot);
        long delayNanos = Math.clamp(elapsedNanos, MIN_RESEND_DELAY_NANOS, MAX_RESEND_DELAY_NANOS);
        EventLoop loop = context.shard.loop();
        loop.schedule(loop.getRandom().nextLong(delayNanos / 2, delayNanos), () -> {
            if (isAwaiting(slot) && (write.isFinished() || !trySend(slot))) {
                receive(slot, ReplicaStatus.UNREACHABLE, 0, ReadResult.EMPTY);
            }
        });
        return true;
    }

    void writeRequest(ByteWriter message) {
        mutation.writeTo(message);
    }

    @Override
    protected void handleResponse(int slot, ReplicaStatus status, long detail, ReadResult result) {
        if (status == ReplicaStatus.OK) {
            handleAcknowledgement(slot);
        } else if (status != ReplicaStatus.OVERLOADED || !tryScheduleResend(slot)) {
            handleRefusal(slot, status, detail);
        }
        if (isActive() && (getAwaitedMask() == 0 || (write.isFinished() && write.writes.isRetainingTooMuch()))) {
            deactivate();
        }
    }

    /** A replica that acknowledges long after the others, as with a slow disk, would differ from them in reads. */
    private void handleAcknowledgement(int slot) {
        boolean hadQuorum = policy.isQuorum(getSucceededMask());
        Status progress = recordSuccess(slot);
        if (hadQuorum) {
            long nowNanos = context.shard.getMonotonicNanos();
            if (slot != route.localSlot
                    && nowNanos - quorumNanos > LATE_HEDGE_DELAYS * context.hedgePolicy.getDelayNanos()) {
                route.peers[slot].recordLateOrRefusedRequest(nowNanos);
            }
        } else if (progress == Status.SUCCEEDED) {
            quorumNanos = context.shard.getMonotonicNanos();
            // The callback may start further writes, which would be refused while this attempt's bytes count.
            if (write.writes.isRetainingTooMuch()) {
                deactivate();
            }
            write.succeed(WriteAcknowledgement.DURABLE, quorumNanos);
        }
    }

    private void handleRefusal(int slot, ReplicaStatus status, long detail) {
        Status progress = recordRefusal(slot, status);
        context.peerHealth.recordRefusedWrite(route, slot, write.range, status, startNanos);
        unreachableMask |= status == ReplicaStatus.UNREACHABLE ? 1 << slot : 0;
        overloadedMask |= status == ReplicaStatus.OVERLOADED ? 1 << slot : 0;
        boolean canExceedClosedTimestamp =
                status == ReplicaStatus.TIMESTAMP_CLOSED && write.writes.hybridLogicalClock.advancePast(detail);
        if (write.isFinished() || route.isLearner(slot)) {
            return;
        }
        if (status == ReplicaStatus.STALE_METADATA) {
            retryAtEpoch(slot, detail);
        } else if (canExceedClosedTimestamp) {
            deactivate();
            write.retry(describeFailure());
        } else if (progress == Status.FAILED) {
            write.fail(describeFailure());
        }
    }

    @Override
    protected void deactivate() {
        super.deactivate();
        write.writes.inFlightBytes -= mutation.rows().length;
        if (getStatus() == Status.SUCCEEDED) {
            addHints(unreachableMask, HintCause.UNREACHABLE);
            addHints(overloadedMask, HintCause.OVERLOADED);
            addHints(getAwaitedMask(), HintCause.UNANSWERED);
        }
    }

    private void addHints(int missedMask, HintCause cause) {
        for (int mask = missedMask; mask != 0; mask &= mask - 1) {
            CoordinatorPeer peer = route.getFirstPeer(mask);
            peer.recordMissedWrite(times.maxHlcTime());
            addHint(peer, cause);
        }
    }

    void addHint(CoordinatorPeer peer, HintCause cause) {
        write.writes.hints.add(peer.endpoint, mutation, cause);
    }
}
