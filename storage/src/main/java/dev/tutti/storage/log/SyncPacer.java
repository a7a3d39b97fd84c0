package dev.tutti.storage.log;

import java.util.concurrent.TimeUnit;

/**
 * Decides when the next sync may start. Two terms add to the least interval; see journal/design/node-log.md.
 *
 * <ul>
 *   <li>A steady stream of small writes would fill mostly padding, so the interval grows while waiting brings more.
 *   <li>A disk with a cap on operations serves a burst and then stalls everything, reads too. So each stall lengthens
 *       the interval, which shrinks again with time, and settles just below the rate that the disk sustains.
 * </ul>
 */
final class SyncPacer {
    /** A sync that takes less than this many intervals is no stall. */
    private static final int STALL_INTERVAL_COUNT = 2;

    private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A longer stall counts as this long, so that one outage of the disk leaves no lasting delay. */
    private static final long MAX_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The share of a stall by which the interval grows. */
    private static final double GAIN = 1.0 / 256;

    private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Three quarters of a page of flash memory. */
    private static final int TARGET_FRAME_BYTES = 3072;

    private static final double MAX_FILL_INTERVAL_RATIO = 1.5;
    private static final int FILL_STEP_COUNT = 16;

    /** Writers that all wait for their answers send nothing in this last share of the interval. */
    private static final double QUIET_SHARE = 1.0 / 3;

    private final long minIntervalNanos;
    private double fillIntervalNanos;
    private double stallIntervalNanos;
    private long lastEndNanos;
    private boolean hasConcurrentWrites;

    SyncPacer(long minIntervalNanos, long nowNanos) {
        this.minIntervalNanos = minIntervalNanos;
        lastEndNanos = nowNanos;
    }

    /** @param quietNanos the time from the arrival of the frame's last record to the start of its sync */
    void recordFrame(int recordCount, int frameBytes, long quietNanos) {
        hasConcurrentWrites = recordCount > 1;
        boolean isWaitingUseful = hasConcurrentWrites
                && frameBytes < TARGET_FRAME_BYTES
                && quietNanos < QUIET_SHARE * (minIntervalNanos + fillIntervalNanos);
        double maxNanos = MAX_FILL_INTERVAL_RATIO * minIntervalNanos;
        fillIntervalNanos =
                Math.clamp(fillIntervalNanos + (isWaitingUseful ? maxNanos : -maxNanos) / FILL_STEP_COUNT, 0, maxNanos);
    }

    /** Returns how long after endNanos the next sync may start; zero or less if at once. */
    long recordSync(long startNanos, long endNanos) {
        stallIntervalNanos *= Math.exp((lastEndNanos - endNanos) / DECAY_NANOS);
        lastEndNanos = endNanos;
        long durationNanos = endNanos - startNanos;
        double thresholdNanos =
                Math.max((double) MIN_STALL_NANOS, STALL_INTERVAL_COUNT * (minIntervalNanos + stallIntervalNanos));
        stallIntervalNanos += GAIN * Math.max(0, Math.min(durationNanos, MAX_STALL_NANOS) - thresholdNanos);
        // A lone writer gains nothing by waiting for others.
        double batchingNanos = hasConcurrentWrites ? minIntervalNanos + fillIntervalNanos : 0;
        return (long) (batchingNanos + stallIntervalNanos) - durationNanos;
    }
}
