package dev.tutti.replication.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * One shard's use of a {@link BackgroundShare}: its credit, which accrues at that share and which slices pay, and its
 * reports of the live operations that steer the share. Not thread-safe.
 */
final class Throttle {
    /** Bounds the pause after an unusually long slice, since repair rounds wait for it too. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A period with no more background work than this counts as having none. */
    private static final long MAX_IDLE_NANOS = BackgroundShare.PERIOD_NANOS / 10;

    private final BackgroundShare share;
    private final LatencyBaseline baseline;
    private long creditNanos;
    private long creditUpdateNanos;
    private long periodUsedNanos;
    private long reportNanos;
    private long operationCount;
    private long slowCount;

    Throttle(BackgroundShare share, long nowNanos) {
        this.share = share;
        baseline = new LatencyBaseline(nowNanos);
        creditUpdateNanos = nowNanos;
        reportNanos = nowNanos;
    }

    void recordLatency(long nowNanos, long latencyNanos) {
        if (!share.isInUse(nowNanos) || share.isAtMinimum()) {
            baseline.addSample(nowNanos, latencyNanos);
        }
        operationCount++;
        if (baseline.isSlow(latencyNanos)) {
            slowCount++;
        }
        reportIfDue(nowNanos);
    }

    private void reportIfDue(long nowNanos) {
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

    /** Pays for a slice that has ended. */
    void charge(long nowNanos, long usedNanos) {
        periodUsedNanos += usedNanos;
        if (periodUsedNanos > MAX_IDLE_NANOS) {
            share.recordUse(nowNanos);
        }
        accrueCredit(nowNanos);
        creditNanos = Math.max((long) (-MAX_PAUSE_NANOS * share.getMinShare()), creditNanos - usedNanos);
    }

    /** Returns how long the next slice must wait; zero if it may start now. */
    long computeDelayNanos(long nowNanos) {
        accrueCredit(nowNanos);
        reportIfDue(nowNanos);
        creditNanos = Math.min(creditNanos, MAX_CREDIT_NANOS);
        return creditNanos >= 0 ? 0 : (long) (-creditNanos / share.getShare()) + MAX_CREDIT_NANOS / 10;
    }

    private void accrueCredit(long nowNanos) {
        creditNanos += (long) ((nowNanos - creditUpdateNanos) * share.getShare());
        creditUpdateNanos = nowNanos;
    }
}
