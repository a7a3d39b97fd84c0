package dev.tutti.replication.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the processor time per second of a shard's flushes, which handle each written row once. A catch-up compares
 * each row that is written meanwhile several times, so it ends only with a multiple of that time. Not thread-safe.
 */
final class IngestLoad {
    /** Spans several flushes of a busy shard. */
    private static final double MEAN_AGE_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final double TRANSFER_TIME_PER_FLUSH_TIME = 8;
    private static final double MAX_TRANSFER_SHARE = 1;

    private double flushShare;
    private long updateNanos;

    IngestLoad(long nowNanos) {
        updateNanos = nowNanos;
    }

    void recordFlushSlice(long nowNanos, long cpuNanos) {
        flushShare = getFlushShare(nowNanos) + cpuNanos / MEAN_AGE_NANOS;
        updateNanos = nowNanos;
    }

    /** Returns the processor time per second with which transfers outpace the writes. */
    double getTransferShare(long nowNanos) {
        return Math.min(MAX_TRANSFER_SHARE, TRANSFER_TIME_PER_FLUSH_TIME * getFlushShare(nowNanos));
    }

    private double getFlushShare(long nowNanos) {
        return flushShare * StrictMath.exp((updateNanos - nowNanos) / MEAN_AGE_NANOS);
    }
}
