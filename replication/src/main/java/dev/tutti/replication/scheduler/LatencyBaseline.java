package dev.tutti.replication.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Follows the p99 that live requests have without background work, and derives from it which requests are slow. A fixed
 * threshold would hold background work at its floor whenever something else is the cause
 * (journal/design/background-scheduler.md). Not thread-safe.
 */
final class LatencyBaseline {
    private static final double QUANTILE = 0.99;
    /** The estimate doubles within 350 samples above it, and halves within 35,000 below it. */
    private static final double RELATIVE_STEP = 0.002;

    private static final double MIN_P99_NANOS = (double) TimeUnit.MICROSECONDS.toNanos(100);
    /** Background work may always raise the p99 by this factor. */
    private static final double ALLOWED_FACTOR = 1.2;
    /** It may also add this much, up to {@link #MAX_RAISED_NANOS}. */
    private static final long ALLOWED_INCREASE_NANOS = TimeUnit.MICROSECONDS.toNanos(750);

    private static final double MAX_RAISED_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(3);

    /** Otherwise the p99 of a cold start or a stall would excuse background work for as long as that work lasts. */
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private double p99Nanos = MAX_RAISED_NANOS;
    private long lastSampleNanos;

    LatencyBaseline(long nowNanos) {
        lastSampleNanos = nowNanos;
    }

    /** Adds a request that ran after background work had been at or below its floor for long enough to drain its queue. */
    void addSample(long nowNanos, long latencyNanos) {
        lastSampleNanos = nowNanos;
        double direction = latencyNanos > p99Nanos ? QUANTILE : QUANTILE - 1;
        p99Nanos = Math.max(MIN_P99_NANOS, p99Nanos * (1 + RELATIVE_STEP * direction));
    }

    /** Forgets a high estimate without recent samples. Slow requests then lower the share until it is measured again. */
    void expireEstimate(long nowNanos) {
        if (nowNanos - lastSampleNanos > EXPIRY_NANOS) {
            p99Nanos = Math.min(p99Nanos, MAX_RAISED_NANOS);
        }
    }

    boolean isSlow(long latencyNanos) {
        return latencyNanos > p99Nanos * ALLOWED_FACTOR
                && latencyNanos > Math.min(p99Nanos + ALLOWED_INCREASE_NANOS, MAX_RAISED_NANOS);
    }
}
