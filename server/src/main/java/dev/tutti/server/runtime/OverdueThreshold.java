package dev.tutti.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the latency above which a device is queueing its reads. It follows the fastest sample, and rises only if the
 * device stays slow under the smallest {@link ReadWindow}.
 */
final class OverdueThreshold {
    /** So many reads have a stable mean even if a cache in the device serves some of them. */
    private static final int SAMPLE_READ_COUNT = 64;

    private static final long MIN_NANOS = TimeUnit.MICROSECONDS.toNanos(750);

    /** A device that is slow for a single read, such as a network volume, may still serve many at once. */
    private static final int LATENCY_RATIO = 4;

    /** The smallest windows of all shards queue for less than this at a solid-state disk. */
    private static final long MIN_SLOW_DEVICE_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A device that is slow for less time has only paused. */
    private static final long MIN_SLOW_DEVICE_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The reads of one pause can fall into two samples. */
    private static final int MIN_SLOW_SAMPLE_COUNT = 3;

    private final int minWindowSize;
    private long thresholdNanos = Long.MAX_VALUE;

    private int readCount;
    private long totalPendingNanos;
    private long totalLatencyNanos;
    private boolean hasReachedMinWindow;

    private int slowSampleCount;
    private long slowNanos;
    private long minSlowLatencyNanos;

    OverdueThreshold(int minWindowSize) {
        this.minWindowSize = minWindowSize;
    }

    /** Returns {@link Long#MAX_VALUE} before the end of the first sample. */
    long getNanos() {
        return thresholdNanos;
    }

    void recordRead(long pendingNanos, long latencyNanos, int windowSize) {
        totalPendingNanos += pendingNanos;
        totalLatencyNanos += latencyNanos;
        hasReachedMinWindow |= windowSize == minWindowSize;
        if (++readCount == SAMPLE_READ_COUNT) {
            finishSample();
            readCount = 0;
            totalPendingNanos = 0;
            totalLatencyNanos = 0;
            hasReachedMinWindow = false;
        }
    }

    private void finishSample() {
        long meanLatencyNanos = totalLatencyNanos / readCount;
        thresholdNanos = Math.min(thresholdNanos, Math.max(MIN_NANOS, LATENCY_RATIO * meanLatencyNanos));
        if (!hasReachedMinWindow || totalPendingNanos / readCount <= MIN_SLOW_DEVICE_LATENCY_NANOS) {
            slowSampleCount = 0;
            return;
        }
        if (slowSampleCount++ == 0) {
            slowNanos = 0;
            minSlowLatencyNanos = Long.MAX_VALUE;
        }
        slowNanos += totalPendingNanos / minWindowSize;
        minSlowLatencyNanos = Math.min(minSlowLatencyNanos, meanLatencyNanos);
        if (slowNanos >= MIN_SLOW_DEVICE_DURATION_NANOS && slowSampleCount >= MIN_SLOW_SAMPLE_COUNT) {
            thresholdNanos = Math.max(thresholdNanos, LATENCY_RATIO * minSlowLatencyNanos);
            slowSampleCount = 0;
        }
    }
}
