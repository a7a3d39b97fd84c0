package dev.tutti.replication.scheduler;

import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/** The time that slices may use, which accrues at a {@link BackgroundShare}. Not thread-safe. */
final class Credit {
    /** Bounds the pause after an unusually long slice, since repair rounds wait for it too. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final BackgroundShare share;
    private final LongPredicate isHeldAtMinimum;
    private long creditNanos;
    private long updateNanos;

    /** @param isHeldAtMinimum tells, for a monotonic time, whether the share's minimum applies instead of the share */
    Credit(BackgroundShare share, LongPredicate isHeldAtMinimum, long nowNanos) {
        this.isHeldAtMinimum = isHeldAtMinimum;
        this.share = share;
        updateNanos = nowNanos;
    }

    /** Pays for a slice that has ended. */
    void charge(long nowNanos, long usedNanos) {
        accrueCredit(nowNanos);
        creditNanos = Math.max((long) (-MAX_PAUSE_NANOS * share.getMinShare()), creditNanos - usedNanos);
    }

    /** Returns how long the next slice must wait; zero if it may start now. */
    long computeDelayNanos(long nowNanos) {
        accrueCredit(nowNanos);
        creditNanos = Math.min(creditNanos, MAX_CREDIT_NANOS);
        return creditNanos >= 0 ? 0 : (long) (-creditNanos / getRate(nowNanos)) + MAX_CREDIT_NANOS / 10;
    }

    private void accrueCredit(long nowNanos) {
        creditNanos += (long) ((nowNanos - updateNanos) * getRate(nowNanos));
        updateNanos = nowNanos;
    }

    private double getRate(long nowNanos) {
        return isHeldAtMinimum.test(nowNanos) ? share.getMinShare() : share.getShare();
    }
}
