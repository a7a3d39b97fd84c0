package dev.tutti.replication.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Steers a node's budget for background work by the latency of its live requests: additive increase while they are
 * fast, multiplicative decrease while more than {@link #MAX_SLOW_FRACTION} of them are slow. Thread-safe.
 */
public final class BackgroundController {
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The share that background work keeps however slow live requests are, so that it always finishes. */
    static final double MIN_SHARE = 0.2;

    static final double MAX_SHARE = 2;
    static final double SHARE_INCREMENT = 0.05;

    private static final double MAX_SLOW_FRACTION = 0.01;
    private static final double SHARE_DECREASE_FACTOR = 0.7;

    /** Fewer slow requests than this in a period say nothing about load. */
    private static final int MIN_SLOW_COUNT = 3;

    private volatile double share = 1;
    private long periodStartNanos;
    private long requestCount;
    private long slowCount;

    public BackgroundController(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    /** Returns the seconds of background work that each shard may do per second. */
    public double getShare() {
        return share;
    }

    /** Adds the requests that a shard finished since its last report, and adjusts the share once per period. */
    synchronized void report(long nowNanos, long newRequestCount, long newSlowCount) {
        requestCount += newRequestCount;
        slowCount += newSlowCount;
        long periodCount = (nowNanos - periodStartNanos) / PERIOD_NANOS;
        if (periodCount <= 0) {
            return;
        }
        boolean isSlow = slowCount >= MIN_SLOW_COUNT && slowCount > requestCount * MAX_SLOW_FRACTION;
        double adjusted = isSlow ? share * SHARE_DECREASE_FACTOR : share + SHARE_INCREMENT * periodCount;
        share = Math.clamp(adjusted, MIN_SHARE, MAX_SHARE);
        periodStartNanos = nowNanos;
        requestCount = 0;
        slowCount = 0;
    }
}
