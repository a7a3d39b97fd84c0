package dev.tutti.replication.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether a node has enough live requests for their latency to steer a share. Without them background requests
 * are not paced. Thread-safe.
 */
final class LiveTraffic {
    /** One shard must see this many requests within {@link #WINDOW_NANOS}, which health checks alone do not. */
    static final int MIN_REQUEST_COUNT = 32;

    static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private volatile long endNanos;

    LiveTraffic(long nowNanos) {
        endNanos = nowNanos;
    }

    /** Records that a shard has had {@link #MIN_REQUEST_COUNT} requests between startNanos and nowNanos. */
    void recordRequests(long startNanos, long nowNanos) {
        // Rare writes keep the field's cache line shared.
        if (nowNanos - startNanos < WINDOW_NANOS && endNanos - nowNanos < WINDOW_NANOS) {
            endNanos = nowNanos + 2 * WINDOW_NANOS;
        }
    }

    boolean isPresent(long nowNanos) {
        return endNanos - nowNanos > 0;
    }
}
