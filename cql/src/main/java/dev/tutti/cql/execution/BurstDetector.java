package dev.tutti.cql.execution;

import java.util.concurrent.TimeUnit;

/**
 * Tells a burst or a stall, which a {@link SlotPool} absorbs without an error, from lasting overload. A backlog is a burst
 * until it is {@link #MAX_BURST_NANOS} old or has too many requests. Not thread-safe.
 */
final class BurstDetector {
    private static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A backlog has ended when no request has waited this long, and the queues have had memory for as long. */
    private static final long MIN_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private long backlogStartNanos;
    private long lastBacklogNanos;
    private boolean hasBacklog;
    private boolean isOverload;

    boolean isBurst() {
        return !isOverload;
    }

    /** Call it when the queues lack memory, since the wait of their requests leaves out the time in the socket. */
    void recordBacklog(long nowNanos) {
        if (!hasBacklog) {
            hasBacklog = true;
            backlogStartNanos = nowNanos;
        }
        lastBacklogNanos = nowNanos;
    }

    /** Call it periodically while requests wait, and before the first one waits. */
    void update(long maxWaitNanos, boolean hasTooManyRequests, long nowNanos) {
        if (maxWaitNanos >= MIN_BACKLOG_NANOS) {
            recordBacklog(nowNanos);
        } else if (nowNanos - lastBacklogNanos >= MIN_BACKLOG_NANOS) {
            hasBacklog = false;
        }
        isOverload =
                hasBacklog && (isOverload || hasTooManyRequests || nowNanos - backlogStartNanos >= MAX_BURST_NANOS);
    }
}
