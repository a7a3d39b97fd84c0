package dev.tutti.replication.scheduler;

/** One shard's reports to a {@link BackgroundShare}: of its use, and of the live operations that steer it. Not thread-safe. */
final class Throttle {
    /** A period with no more background work than this counts as having none. */
    private static final long MAX_IDLE_NANOS = BackgroundShare.PERIOD_NANOS / 10;

    private final BackgroundShare share;
    private final LatencyBaseline baseline;
    private long periodUsedNanos;
    private long reportNanos;
    private long operationCount;
    private long slowCount;

    Throttle(BackgroundShare share, long nowNanos) {
        this.share = share;
        baseline = new LatencyBaseline(nowNanos);
        reportNanos = nowNanos;
    }

    void recordLatency(long nowNanos, long latencyNanos) {
        if (!share.mayHaveCausedDelay(nowNanos)) {
            baseline.addSample(nowNanos, latencyNanos);
        }
        operationCount++;
        if (baseline.isSlow(latencyNanos)) {
            slowCount++;
        }
        reportIfDue(nowNanos);
    }

    void reportIfDue(long nowNanos) {
        if (nowNanos - reportNanos >= BackgroundShare.PERIOD_NANOS) {
            share.report(nowNanos, operationCount, slowCount);
            baseline.expireEstimate(nowNanos);
            periodUsedNanos = 0;
            reportNanos = nowNanos;
            operationCount = 0;
            slowCount = 0;
        }
    }

    /** Returns the share, for work that limits its concurrency by it and pays no credit. */
    double useShare(long nowNanos) {
        share.recordUse(nowNanos);
        reportIfDue(nowNanos);
        return share.getShare();
    }

    /** Records the time of a slice that has ended. */
    void recordSlice(long nowNanos, long usedNanos) {
        periodUsedNanos += usedNanos;
        if (periodUsedNanos > MAX_IDLE_NANOS) {
            share.recordUse(nowNanos);
        }
    }
}
