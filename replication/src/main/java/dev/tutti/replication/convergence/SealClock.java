package dev.tutti.replication.convergence;

import dev.tutti.core.runtime.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The time from which seals are derived. A seal can never be taken back, so this clock does not follow a jump of the
 * wall clock: once set, it advances with the monotonic clock, and jumps ahead only to a peer's estimate or to a time
 * that every peer's wall clock confirms. Confined to the shard's event loop.
 */
final class SealClock {
    static final long UNKNOWN = 0;

    /** Without enough peers to confirm a jump, the estimate gains at most this fraction of the elapsed time. */
    private static final int SLEW_DIVISOR = 10;

    /** The estimate jumps only if at least this many other nodes confirm the time. */
    private static final int MIN_CONFIRMING_NODE_COUNT = 2;

    private final Clock clock;
    private final BooleanSupplier isWallClockTrusted;
    private final long maxOffsetMicros;
    private final long startNanos;
    /** The estimate minus the monotonic time, in microseconds. */
    private long originMicros;

    private boolean isSet;
    private long lastConfirmationMicros;

    SealClock(Clock clock, BooleanSupplier isWallClockTrusted, long maxOffsetMicros) {
        this.clock = clock;
        this.isWallClockTrusted = isWallClockTrusted;
        this.maxOffsetMicros = maxOffsetMicros;
        startNanos = clock.getMonotonicNanos();
    }

    /** Returns the estimate that peers are told, which ignores a wall clock that fell behind, or {@link #UNKNOWN}. */
    long getEstimateMicros() {
        return isSet ? originMicros + getMonotonicMicros() : UNKNOWN;
    }

    /** Returns the time, or {@link #UNKNOWN}. It is not ahead of a wall clock with which most nodes agree. */
    long getMicros() {
        long estimateMicros = getEstimateMicros();
        return isWallClockTrusted.getAsBoolean() ? Math.min(estimateMicros, clock.getWallMicros()) : estimateMicros;
    }

    /** Returns the highest stamp that a write can have had at a past moment, or Long.MAX_VALUE if that is unknown. */
    long getStampBound(long momentNanos) {
        long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNanos() - momentNanos);
        return isSet ? getMicros() - elapsedMicros + maxOffsetMicros : Long.MAX_VALUE;
    }

    void adoptPeerEstimate(long peerEstimateMicros) {
        if (peerEstimateMicros > getEstimateMicros()) {
            setEstimate(peerEstimateMicros);
        }
    }

    /** Sets the estimate from the wall clock, if no peer has supplied one and most nodes agree with that clock. */
    void initializeFromWallClock() {
        if (!isSet && isWallClockTrusted.getAsBoolean()) {
            setEstimate(clock.getWallMicros());
        }
    }

    /** Moves the estimate toward the lowest wall clock of this node and of all its peerNodeCount peers. */
    void confirmTime(long minPeerWallMicros, int peerNodeCount, long maxElapsedMicros) {
        long elapsedMicros = Math.min(getMonotonicMicros() - lastConfirmationMicros, maxElapsedMicros);
        lastConfirmationMicros = getMonotonicMicros();
        long gainMicros = Math.min(minPeerWallMicros, clock.getWallMicros()) - getEstimateMicros();
        if (isSet && gainMicros > 0 && isWallClockTrusted.getAsBoolean()) {
            boolean isConfirmed = peerNodeCount >= MIN_CONFIRMING_NODE_COUNT;
            originMicros += isConfirmed ? gainMicros : Math.min(gainMicros, elapsedMicros / SLEW_DIVISOR);
        }
    }

    /** Absorbs the drift by which the estimate has run slightly ahead of a trusted wall clock. */
    void removeDrift() {
        long leadMicros = getEstimateMicros() - clock.getWallMicros();
        if (isSet && leadMicros > 0 && leadMicros <= maxOffsetMicros && isWallClockTrusted.getAsBoolean()) {
            originMicros -= leadMicros;
        }
    }

    private void setEstimate(long estimateMicros) {
        originMicros = estimateMicros - getMonotonicMicros();
        isSet = true;
    }

    /** Returns the time since this object was created, which unlike the monotonic clock cannot overflow. */
    long getMonotonicMicros() {
        return TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNanos() - startNanos);
    }
}
