package dev.tutti.replication.convergence;

import dev.tutti.replication.transfer.TransferSettings;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The settings of anti-entropy. All nodes of a cluster should use the same tickInterval.
 *
 * @param isEnabled if false, rows are pulled only for ranges that are not ready, for moves, for reads and on command
 * @param tickInterval the period of closed timestamps, and the span of HLC times that share a sum. Rounds with a peer
 *     run every tick while a range waits for them, every second tick under writes, and every sixth tick otherwise.
 * @param sealMargin how far the closed timestamp trails the clock, and so the longest that a write or hint may be in
 *     flight
 * @param maxClockOffset how far a write's HLC time may be ahead of a replica's clock
 * @param auditPeriod the time in which the audit compares all data once
 */
public record ConvergenceSettings(
        boolean isEnabled,
        Duration tickInterval,
        Duration sealMargin,
        Duration maxClockOffset,
        Duration auditPeriod,
        TransferSettings transfer) {
    public static final ConvergenceSettings DEFAULT = new ConvergenceSettings(
            true,
            Duration.ofMillis(500),
            Duration.ofSeconds(2),
            Duration.ofSeconds(1),
            Duration.ofDays(1),
            TransferSettings.DEFAULT);

    private static final int ROUND_TIMEOUT_TICKS = 4;
    private static final int LAG_TICKS = 20;
    private static final int STALL_TICKS = 8;
    private static final int STEP_RANGE_COUNT = 128;
    private static final int MAX_STEP_COUNT = 32;
    private static final int BOOTSTRAP_START_STEP_FACTOR = 8;
    private static final int PEER_PULL_TIMEOUT_TICKS = 6;
    private static final int CONFIRMATION_TICKS = 6;
    private static final int ATTESTER_WINDOW_TICKS = 10;

    public ConvergenceSettings {
        if (tickInterval.toMillis() < 1 || !auditPeriod.isPositive() || sealMargin.compareTo(maxClockOffset) <= 0) {
            throw new IllegalArgumentException("tickInterval=" + tickInterval + " must be at least 1 ms, auditPeriod="
                    + auditPeriod + " positive, and sealMargin=" + sealMargin + " above maxClockOffset="
                    + maxClockOffset);
        }
    }

    /**
     * Returns short periods and small pages, for simulation. The audit does not run by itself in simulated times, so
     * that it cannot hide a faulty round.
     */
    public static ConvergenceSettings createTiny(Duration maxClockOffset) {
        return new ConvergenceSettings(
                true,
                Duration.ofMillis(100),
                maxClockOffset.multipliedBy(2),
                maxClockOffset,
                Duration.ofDays(365),
                TransferSettings.TINY);
    }

    public ConvergenceSettings withEnabled(boolean newIsEnabled) {
        return new ConvergenceSettings(newIsEnabled, tickInterval, sealMargin, maxClockOffset, auditPeriod, transfer);
    }

    /** Returns these settings with a closed timestamp margin that exceeds the offset by as much as before. */
    public ConvergenceSettings withMaxClockOffset(Duration newOffset) {
        Duration newMargin = sealMargin.minus(maxClockOffset).plus(newOffset);
        return new ConvergenceSettings(isEnabled, tickInterval, newMargin, newOffset, auditPeriod, transfer);
    }

    /**
     * Returns the most ranges in one page of a round or one step of bookkeeping, of totalRangeCount in all. A step takes
     * about 50 µs. Each waits for the loop or the network, so steps grow when there would be too many.
     */
    public int getStepRangeCount(int totalRangeCount) {
        return Math.min(Math.max(STEP_RANGE_COUNT, totalRangeCount / MAX_STEP_COUNT), transfer.maxRangeCount());
    }

    /**
     * Returns the size of a step while requests wait for a bootstrap to start. On a busy host, each step waits far
     * longer for its turn than it runs.
     */
    public int getBootstrapStartRangeCount() {
        return BOOTSTRAP_START_STEP_FACTOR * transfer.maxRangeCount();
    }

    public long getTickNanos() {
        return tickInterval.toNanos();
    }

    public long getTickMicros() {
        return TimeUnit.MICROSECONDS.convert(tickInterval);
    }

    public long getClosedTimestampMarginMicros() {
        return TimeUnit.MICROSECONDS.convert(sealMargin);
    }

    public long getMaxClockOffsetMicros() {
        return TimeUnit.MICROSECONDS.convert(maxClockOffset);
    }

    public long getRoundTimeoutNanos() {
        return ROUND_TIMEOUT_TICKS * getTickNanos();
    }

    /**
     * Returns how long a replica that was away waits for its peers to make progress in pulling from it, before it pulls
     * its backlog.
     */
    public long getPeerPullTimeoutNanos() {
        return PEER_PULL_TIMEOUT_TICKS * getTickNanos();
    }

    /** Returns the time in which reachable peers confirm a restarted replica that has no backlog. */
    public long getConfirmationTimeoutNanos() {
        return sealMargin.plus(maxClockOffset).toNanos() + CONFIRMATION_TICKS * getTickNanos();
    }

    /** Returns for how long a disk may have run after the last position that a peer has, for that peer to attest. */
    public long getAttesterWindowMillis() {
        return ATTESTER_WINDOW_TICKS * tickInterval.toMillis();
    }

    /** Returns how far a complete HLC time must trail to count as stalled. Idle rounds alone never take that long. */
    public long getStallThresholdMicros() {
        return STALL_TICKS * getTickMicros();
    }

    /** Returns how far behind the closed timestamp a pair's progress must be to count as a backlog. */
    public long getLagThresholdMicros() {
        return LAG_TICKS * getTickMicros();
    }
}
