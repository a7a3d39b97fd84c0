package dev.tutti.replication.scheduler;

/** Follows the median of a stream of durations, by a small fixed step toward each sample. Not thread-safe. */
public final class RunningMedian {
    private final long stepNanos;
    private long estimateNanos;

    public RunningMedian(long stepNanos) {
        this.stepNanos = stepNanos;
    }

    public void add(long sampleNanos) {
        estimateNanos += sampleNanos > estimateNanos ? stepNanos : -stepNanos;
    }

    public long getNanos() {
        return estimateNanos;
    }
}
