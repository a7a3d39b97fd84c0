package dev.tutti.cql.execution;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a shard takes another request. A burst or a stall may queue up to maxInFlightCount requests. Once
 * that limit is reached, or requests have been slow for a second, the shard is overloaded: a longer queue would add
 * latency and no goodput, so it keeps a short one until refusals stop. See journal/design/overload.md. Not thread-safe.
 */
final class AdmissionControl {
    /** The stock Java driver's limit for a connection, so that a single session is never refused. */
    static final int OVERLOADED_IN_FLIGHT_COUNT = 1024;

    static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** One slow period may follow a single stall. */
    private static final int MAX_SLOW_PERIOD_COUNT = 2;

    /** A period is slow if more than one success in this many was. */
    private static final int SLOW_SHARE_DIVISOR = 10;

    private final int maxInFlightCount;
    private long overloadEndNanos;
    private long periodStartNanos;
    private long successCount;
    private long slowCount;
    private int slowPeriodCount;

    AdmissionControl(int maxInFlightCount, long nowNanos) {
        this.maxInFlightCount = maxInFlightCount;
        overloadEndNanos = nowNanos;
        periodStartNanos = nowNanos;
    }

    /**
     * Beyond the limit, admits only a connection that has less than an equal share of it, and only up to a further limit.
     *
     * @param inFlightCount includes the new request
     * @param equalizedCount what inFlightCount would be if each busy connection had as many as that of the request
     */
    boolean tryAdmit(int inFlightCount, long equalizedCount, long nowNanos) {
        boolean isOverloaded = nowNanos - overloadEndNanos < 0;
        int limit = isOverloaded ? Math.min(maxInFlightCount, OVERLOADED_IN_FLIGHT_COUNT) : maxInFlightCount;
        if (inFlightCount <= limit) {
            return true;
        }
        overloadEndNanos = nowNanos + RECOVERY_NANOS;
        return equalizedCount <= limit && inFlightCount <= maxInFlightCount + limit;
    }

    /** Failures are not recorded: a timeout may come from an unreachable replica, which refusals do not cure. */
    void recordSuccess(long latencyNanos, long nowNanos) {
        successCount++;
        slowCount += latencyNanos > SLOW_NANOS ? 1 : 0;
        if (nowNanos - periodStartNanos < PERIOD_NANOS) {
            return;
        }
        slowPeriodCount = slowCount * SLOW_SHARE_DIVISOR > successCount ? slowPeriodCount + 1 : 0;
        if (slowPeriodCount > MAX_SLOW_PERIOD_COUNT) {
            overloadEndNanos = nowNanos + RECOVERY_NANOS;
        }
        periodStartNanos = nowNanos;
        successCount = 0;
        slowCount = 0;
    }
}
