package dev.tutti.replication.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Steers one budget for background work by the latency of a node's live operations: additive increase while they are
 * fast, multiplicative decrease while more than {@link #MAX_SLOW_FRACTION} of them are slow. Thread-safe.
 */
final class BackgroundShare {
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    static final double MAX_SHARE = 2;

    /** The share rises by this part of its minimum in each period. */
    static final double RELATIVE_INCREMENT = 0.25;

    private static final double MAX_SLOW_FRACTION = 0.01;
    private static final double SHARE_DECREASE_FACTOR = 0.7;

    /** Fewer slow requests than this in a period say nothing about load. */
    private static final int MIN_SLOW_COUNT = 3;

    /** The requests that background work has delayed form a queue, which needs about this long to drain. */
    private static final long DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Fast requests say nothing about a share that was unused for this long, so new work starts near the minimum. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final double MAX_IDLE_SHARE_FACTOR = 2;

    private final double minShare;
    private volatile double share = 1;
    private volatile long lastUseNanos;
    private volatile long lastUseAboveMinimumNanos;
    private long periodStartNanos;
    private long requestCount;
    private long slowCount;
    private boolean hadRequests;

    /** @param minShare what background work keeps however slow live operations are, so that it always finishes */
    BackgroundShare(long nowNanos, double minShare) {
        this.minShare = minShare;
        lastUseNanos = nowNanos;
        lastUseAboveMinimumNanos = nowNanos - DRAIN_NANOS;
        periodStartNanos = nowNanos;
    }

    /** Returns the seconds of background work that each shard may do per second. */
    double getShare() {
        return share;
    }

    double getMinShare() {
        return minShare;
    }

    boolean isAtMinimum() {
        return share <= minShare;
    }

    /** Records that a shard has done more than a negligible amount of background work in this period. */
    void recordUse(long nowNanos) {
        if (nowNanos - lastUseNanos > IDLE_NANOS) {
            limitUnusedShare();
        }
        lastUseNanos = nowNanos;
        if (!isAtMinimum()) {
            lastUseAboveMinimumNanos = nowNanos;
        }
    }

    private synchronized void limitUnusedShare() {
        if (hadRequests) {
            share = Math.min(share, MAX_IDLE_SHARE_FACTOR * minShare);
        }
    }

    /** Returns whether any shard's background work beyond the minimum may have delayed an operation that ends now. */
    boolean mayHaveCausedDelay(long nowNanos) {
        return nowNanos - lastUseAboveMinimumNanos < DRAIN_NANOS;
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
        double adjusted = isSlow ? share * SHARE_DECREASE_FACTOR : share + RELATIVE_INCREMENT * minShare * periodCount;
        share = Math.clamp(adjusted, minShare, MAX_SHARE);
        hadRequests = requestCount >= MIN_SLOW_COUNT;
        periodStartNanos = nowNanos;
        requestCount = 0;
        slowCount = 0;
    }
}
