package dev.tutti.replication.request.routing;

/** Follows the median of a stream of durations, by a small step toward each sample. Not thread-safe. */
final class RunningMedian {
    /** The step grows with the estimate, which can thus double within a thousand samples. */
    private static final int STEP_DIVISOR = 1024;

    private final long minStepNanos;
    private long estimateNanos;

    RunningMedian(long minStepNanos) {
        this.minStepNanos = minStepNanos;
    }

    void add(long sampleNanos) {
        long stepNanos = Math.max(minStepNanos, estimateNanos / STEP_DIVISOR);
        estimateNanos += sampleNanos > estimateNanos ? stepNanos : -stepNanos;
    }

    long getNanos() {
        return estimateNanos;
    }
}
