package dev.tutti.cql.execution;

import java.util.concurrent.TimeUnit;

/**
 * Tells a burst, a stall or the backlog of clients that bound their requests in flight, which a {@link SlotPool} absorbs
 * without an error, from lasting overload. A backlog is a burst until it has too many requests, or is {@link
 * #MAX_BURST_NANOS} old and has grown or may have. Not thread-safe.
 */
final class BurstDetector {
    private static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A backlog has ended when no request has waited this long, and the queues have had memory for as long. */
    private static final long MIN_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Clients that bound their requests have reached that bound by this age of the backlog. */
    private static final long INITIAL_NANOS = MAX_BURST_NANOS / 2;

    /** Their backlog then grows by at most this fraction. */
    private static final int GROWTH_DIVISOR = 16;

    /** Requests that wait longer are about to be refused, which would stop the growth. */
    private static final long MAX_BOUNDED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(4);

    private long backlogStartNanos;
    private long lastBacklogNanos;
    private int maxInitialCount;
    private boolean hasBacklog;
    private boolean mayBeUnbounded;
    private boolean isOverload;

    boolean isBurst() {
        return !isOverload;
    }

    /**
     * Call it when further requests may be waiting in a socket. Neither the wait nor
     * the number of the pool's requests shows those.
     */
    void recordHiddenBacklog(long nowNanos) {
        recordBacklog(nowNanos);
        mayBeUnbounded |= nowNanos - backlogStartNanos >= INITIAL_NANOS;
    }

    private void recordBacklog(long nowNanos) {
        if (!hasBacklog) {
            hasBacklog = true;
            backlogStartNanos = nowNanos;
            maxInitialCount = 0;
            mayBeUnbounded = false;
        }
        lastBacklogNanos = nowNanos;
    }

    /** Call it periodically while requests wait, and before the first one waits. */
    void update(long maxWaitNanos, int requestCount, int maxRequestCount, boolean isOutOfStreamIds, long nowNanos) {
        if (maxWaitNanos >= MIN_BACKLOG_NANOS) {
            recordBacklog(nowNanos);
        } else if (nowNanos - lastBacklogNanos >= MIN_BACKLOG_NANOS) {
            hasBacklog = false;
        }
        long ageNanos = nowNanos - backlogStartNanos;
        if (ageNanos < INITIAL_NANOS) {
            maxInitialCount = Math.max(maxInitialCount, requestCount);
        } else {
            mayBeUnbounded |= isOutOfStreamIds
                    || maxWaitNanos > MAX_BOUNDED_WAIT_NANOS
                    || requestCount > maxInitialCount + maxInitialCount / GROWTH_DIVISOR;
        }
        isOverload = hasBacklog
                && (isOverload || requestCount > maxRequestCount || (mayBeUnbounded && ageNanos >= MAX_BURST_NANOS));
    }
}
