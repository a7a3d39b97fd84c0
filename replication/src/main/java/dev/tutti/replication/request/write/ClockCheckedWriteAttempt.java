package dev.tutti.replication.request.write;

import static dev.tutti.replication.request.RequestFailure.NotCoordinating.UNTRUSTED_CLOCK;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.clock.PauseGuard;
import dev.tutti.replication.request.routing.Route;

/**
 * Sends a mutation that must not be stored if this node has been paused with its clocks. A remote replica stores it only if
 * its own clock confirms the request's time. The local replica, and a remote one that could not confirm it, get the mutation
 * once any peer has. See journal/design/ttl-clock-check.md.
 */
final class ClockCheckedWriteAttempt extends WriteAttempt implements PauseGuard.Waiter {
    private enum ClockState {
        UNCHECKED,
        CONFIRMED,
        REFUTED
    }

    private final boolean isFirstAttempt;
    private ClockState clockState = ClockState.UNCHECKED;

    /** The awaited replicas that get the mutation once the time is confirmed. */
    private int deferredMask;

    /** The replicas that were sent the mutation, and have not refused it as too late. */
    private int possibleHolderMask;

    ClockCheckedWriteAttempt(
            WriteRequest write,
            Route route,
            Mutation mutation,
            Mutation.Times times,
            boolean isFirstAttempt,
            long nowNanos) {
        super(write, route, mutation, times, nowNanos);
        this.isFirstAttempt = isFirstAttempt;
    }

    @Override
    boolean trySend(int slot) {
        if (slot == route.localSlot && clockState != ClockState.CONFIRMED) {
            deferWrite(slot);
            return true;
        }
        boolean isSent = super.trySend(slot);
        possibleHolderMask |= isSent ? 1 << slot : 0;
        return isSent;
    }

    @Override
    void writeRequest(ByteWriter message) {
        super.writeRequest(message);
        if (clockState != ClockState.CONFIRMED) {
            message.writeLong(context.pauseGuard.computeMaxPeerWallMicros(write.getWallOriginMicros()));
        }
    }

    /** An acknowledgement would confirm the time too, but it comes only after a sync, so a peer is asked. */
    private void deferWrite(int slot) {
        boolean isAwaitingVerdict = deferredMask != 0;
        deferredMask |= 1 << slot;
        if (!isAwaitingVerdict && clockState == ClockState.UNCHECKED) {
            context.pauseGuard.checkClock(write.getWallOriginMicros(), this);
        }
    }

    @Override
    public void handleVerdict(PauseGuard.Verdict verdict) {
        if (!isActive() || clockState != ClockState.UNCHECKED) {
            return;
        }
        switch (verdict) {
            case CONFIRMED -> sendDeferredWrites();
            case BEHIND -> failForUntrustedClock();
            case UNANSWERED -> context.pauseGuard.checkClock(write.getWallOriginMicros(), this);
        }
    }

    /** The wait for a peer's time ends exactly at the timeout, whether it precedes the write or not. */
    @Override
    protected void hedge(boolean isOverdue) {
        if (isOverdue) {
            write.enforceDeadline();
        }
    }

    private void sendDeferredWrites() {
        clockState = ClockState.CONFIRMED;
        while (deferredMask != 0) {
            int slot = Integer.numberOfTrailingZeros(deferredMask);
            deferredMask &= ~(1 << slot);
            if (isAwaiting(slot) && !trySend(slot)) {
                receive(slot, ReplicaStatus.UNREACHABLE, 0, ReadResult.EMPTY);
            }
        }
    }

    @Override
    protected void handleResponse(int slot, ReplicaStatus status, long detail, ReadResult result) {
        if (status == ReplicaStatus.CLOCK_UNCONFIRMED) {
            handleClockRefusal(slot, detail != 0);
        } else if (clockState == ClockState.REFUTED) {
            deactivate();
            write.fail(write.describeUntrustedClock());
        } else {
            if (status == ReplicaStatus.OK) {
                sendDeferredWrites();
            }
            if (isAwaiting(slot)) {
                super.handleResponse(slot, status, detail, result);
            }
        }
    }

    /** @param isTooLate if false, the replica's clock was uncertain, and it may still store a duplicate of the request */
    private void handleClockRefusal(int slot, boolean isTooLate) {
        possibleHolderMask &= isTooLate ? ~(1 << slot) : ~0;
        deferWrite(slot);
        if (clockState == ClockState.CONFIRMED) {
            sendDeferredWrites();
        } else if (clockState == ClockState.REFUTED) {
            failOnceAllHaveRefused();
        }
    }

    @Override
    protected void failForUntrustedClock() {
        if (clockState == ClockState.CONFIRMED) {
            super.failForUntrustedClock();
        } else {
            clockState = ClockState.REFUTED;
            failOnceAllHaveRefused();
        }
    }

    /** Only then is it known that nothing was written, so that a driver may repeat the statement on another node. */
    private void failOnceAllHaveRefused() {
        if (isActive() && (getAwaitedMask() & ~deferredMask) == 0) {
            deactivate();
            write.fail(isFirstAttempt && possibleHolderMask == 0 ? UNTRUSTED_CLOCK : write.describeUntrustedClock());
        }
    }
}
