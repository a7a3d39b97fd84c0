package dev.tutti.cql.execution;

import java.util.concurrent.TimeUnit;

/**
 * The number of slots of a {@link SlotPool}. A cheap request holds one. A burst or a stall may run maxCount. Once requests have to wait, more
 * concurrency adds latency and no goodput, so the limit is at most {@link #OVERLOADED_COUNT}. It falls further while
 * requests are slow or replicas refuse them. See journal/design/overload.md. Not thread-safe.
 */
final class ConcurrencyLimit {
    static final int OVERLOADED_COUNT = 1024;
    static final int MIN_COUNT = 128;
    static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A period is congested if more than one request in this many was slow. */
    private static final int SLOW_SHARE_DIVISOR = 10;

    /** Likewise for refusals, which waste the work of the other replicas. */
    private static final int REFUSED_SHARE_DIVISOR = 50;

    /** A period changes the limit by this fraction of it. */
    private static final int STEP_DIVISOR = 4;

    private final int maxCount;
    private final boolean allowsBursts;
    private int minCount = MIN_COUNT;
    private int count;
    private long periodStartNanos;
    private long requestCount;
    private long slowCount;
    private long refusedCount;
    private boolean hasWaitedInPeriod;

    ConcurrencyLimit(int maxCount, long nowNanos) {
        this(maxCount, true, nowNanos);
    }

    private ConcurrencyLimit(int maxCount, boolean allowsBursts, long nowNanos) {
        this.maxCount = maxCount;
        this.allowsBursts = allowsBursts;
        count = allowsBursts ? maxCount : Math.min(MIN_COUNT, maxCount);
        periodStartNanos = nowNanos;
    }

    /** Returns a limit that starts at {@link #MIN_COUNT}, and rises only while requests wait for it. */
    static ConcurrencyLimit createWithoutBursts(int maxCount, long nowNanos) {
        return new ConcurrencyLimit(Math.min(maxCount, OVERLOADED_COUNT), false, nowNanos);
    }

    void setMinCount(int newMinCount) {
        minCount = newMinCount;
    }

    boolean isOverloaded() {
        return count < maxCount;
    }

    int getCount() {
        return count;
    }

    int getMaxCount() {
        return maxCount;
    }

    /** Records that a request is waiting for the limit. */
    void recordWait() {
        hasWaitedInPeriod = true;
        count = Math.min(count, OVERLOADED_COUNT);
    }

    /** Other failures than refusals are not recorded: a timeout may come from an unreachable replica. */
    void recordSuccess(long latencyNanos, long nowNanos) {
        slowCount += latencyNanos > SLOW_NANOS ? 1 : 0;
        countRequest(nowNanos);
    }

    /** Records that a coordinator or a replica has refused a running request. */
    void recordRefusal(long nowNanos) {
        refusedCount++;
        countRequest(nowNanos);
    }

    private void countRequest(long nowNanos) {
        requestCount++;
        if (nowNanos - periodStartNanos < PERIOD_NANOS) {
            return;
        }
        if (slowCount * SLOW_SHARE_DIVISOR > requestCount || refusedCount * REFUSED_SHARE_DIVISOR > requestCount) {
            count = Math.clamp(count - count / STEP_DIVISOR, minCount, OVERLOADED_COUNT);
        } else if (hasWaitedInPeriod) {
            count = Math.min(count + count / STEP_DIVISOR, OVERLOADED_COUNT);
        } else if (allowsBursts) {
            count = maxCount;
        }
        count = Math.min(count, maxCount);
        periodStartNanos = nowNanos;
        requestCount = 0;
        slowCount = 0;
        refusedCount = 0;
        hasWaitedInPeriod = false;
    }
}
