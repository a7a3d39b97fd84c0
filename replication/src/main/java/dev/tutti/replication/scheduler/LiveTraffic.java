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

    /** Longer than the queues of an overloaded node take to fill again. */
    static final long SATURATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    private volatile long endNanos;
    private volatile long saturationEndNanos;

    LiveTraffic(long nowNanos) {
        endNanos = nowNanos;
        saturationEndNanos = nowNanos;
    }

    /** Records that a shard has had {@link #MIN_REQUEST_COUNT} requests between startNanos and nowNanos. */
    void recordRequests(long startNanos, long nowNanos) {
        // Rare writes keep the field's cache line shared.
        if (nowNanos - startNanos < WINDOW_NANOS && endNanos - nowNanos < WINDOW_NANOS) {
            endNanos = nowNanos + 2 * WINDOW_NANOS;
        }
    }

    void recordRefusal(long nowNanos) {
        if (saturationEndNanos - nowNanos < SATURATION_NANOS - BackgroundShare.PERIOD_NANOS) {
            saturationEndNanos = nowNanos + SATURATION_NANOS;
        }
    }

    /**
     * Returns whether a shard has lately refused a request. Latency cannot tell that: admission holds it constant, and the
     * {@link LatencyBaseline} then follows it.
     */
    boolean isSaturated(long nowNanos) {
        return saturationEndNanos - nowNanos > 0;
    }

    boolean isPresent(long nowNanos) {
        return endNanos - nowNanos > 0;
    }
}
