package dev.tutti.cluster.time;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The highest estimate of the cluster clock that peers have reported in the current probe interval, and in the last one
 * that had a report. Each advances by the time that has certainly elapsed since. Thread-safe.
 */
final class PeerEstimates {
    private static final long NO_ORIGIN = Long.MIN_VALUE;

    private final ClockMonitor monitor;

    // An origin is an estimate minus the monitor's minimum elapsed time.
    private final AtomicLong currentOrigin = new AtomicLong(NO_ORIGIN);
    private volatile long previousOrigin = NO_ORIGIN;

    PeerEstimates(ClockMonitor monitor) {
        this.monitor = monitor;
    }

    void recordEstimate(long estimateMicros) {
        currentOrigin.accumulateAndGet(estimateMicros - monitor.getMinElapsedMicros(), Math::max);
    }

    /** Returns whether the interval had a report. Call it on the control loop. */
    boolean endInterval() {
        long origin = currentOrigin.get();
        if (origin != NO_ORIGIN) {
            previousOrigin = origin;
            currentOrigin.compareAndSet(origin, NO_ORIGIN);
        }
        return origin != NO_ORIGIN;
    }

    long getHighestMicros() {
        return toEstimateMicros(Math.max(currentOrigin.get(), previousOrigin));
    }

    /** Leaves out the current interval. */
    long getPreviousMicros() {
        return toEstimateMicros(previousOrigin);
    }

    private long toEstimateMicros(long origin) {
        return origin == NO_ORIGIN ? ClusterClock.UNKNOWN : origin + monitor.getMinElapsedMicros();
    }
}
