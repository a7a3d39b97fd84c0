package dev.tutti.storage.log;

import java.util.concurrent.TimeUnit;

/**
 * Decides when the next sync may start. See journal/design/sync-interval.md.
 *
 * <p>A disk with a cap on operations serves a burst and then stalls everything, reads too. So each stall lengthens the
 * interval, which shrinks again with time, and settles just below the rate that the disk sustains. Only a slow sync
 * between two fast ones is a stall. A series of slow ones has waited behind reads, and fewer syncs would not shorten that queue.
 */
final class SyncPacer {
    /** A sync that takes less than this many intervals is no stall. */
    private static final int STALL_INTERVAL_COUNT = 2;

    /** A stall takes more than this many times as long as the syncs before and after it. */
    private static final int STALL_DURATION_RATIO = 8;

    private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A longer stall counts as this long, so that one outage of the disk leaves no lasting delay. */
    private static final long MAX_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The share of a stall by which the interval grows. */
    private static final double GAIN = 1.0 / 192;

    private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final long minIntervalNanos;
    private double stallIntervalNanos;
    private long lastEndNanos;
    private long lastDurationNanos;
    private long secondLastDurationNanos;

    SyncPacer(long minIntervalNanos, long nowNanos) {
        this.minIntervalNanos = minIntervalNanos;
        lastEndNanos = nowNanos;
    }

    /** Returns how long after endNanos the next sync may start; zero or less if at once. */
    long recordSync(int recordCount, long startNanos, long endNanos) {
        stallIntervalNanos *= Math.exp((lastEndNanos - endNanos) / DECAY_NANOS);
        lastEndNanos = endNanos;
        long durationNanos = endNanos - startNanos;
        if (lastDurationNanos > STALL_DURATION_RATIO * Math.max(secondLastDurationNanos, durationNanos)) {
            long thresholdNanos = Math.max(MIN_STALL_NANOS, STALL_INTERVAL_COUNT * getIntervalNanos(minIntervalNanos));
            stallIntervalNanos += GAIN * Math.max(0, Math.min(lastDurationNanos, MAX_STALL_NANOS) - thresholdNanos);
        }
        secondLastDurationNanos = lastDurationNanos;
        lastDurationNanos = durationNanos;
        // A lone writer gains nothing by waiting for others.
        return getIntervalNanos(recordCount > 1 ? minIntervalNanos : 0) - durationNanos;
    }

    private long getIntervalNanos(long batchingNanos) {
        return Math.max(batchingNanos, (long) stallIntervalNanos);
    }
}
