package dev.tutti.cql.driver;

import dev.tutti.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Tracks whether the Java driver 4 has yet to refresh its schema after an event. If a refresh starts while the control
 * connection is closed, the session never runs another, and all its schema statements time out. Confined to the
 * connection's loop.
 */
final class JavaSchemaRefreshTracker {
    /** The driver refreshes 1 s after the latest event, so an earlier read belongs to a previous refresh. */
    private static final long MIN_REFRESH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    /** A session can ignore events, and then needs the rest of a drain's departure timeout to leave the node. */
    private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A refresh is complete after this time without a read of system_schema. */
    private static final long READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private long lastEventNanos;
    private long deadlineNanos;

    JavaSchemaRefreshTracker(EventLoop loop) {
        this.loop = loop;
        deadlineNanos = loop.getClock().getMonotonicNanos();
    }

    void recordEvent() {
        lastEventNanos = loop.getClock().getMonotonicNanos();
        deadlineNanos = lastEventNanos + REFRESH_TIMEOUT_NANOS;
    }

    void recordSchemaRead() {
        long nowNanos = loop.getClock().getMonotonicNanos();
        if (isRefreshPending() && nowNanos - lastEventNanos >= MIN_REFRESH_DELAY_NANOS) {
            deadlineNanos = nowNanos + READ_TIMEOUT_NANOS;
        }
    }

    boolean isRefreshPending() {
        return deadlineNanos - loop.getClock().getMonotonicNanos() > 0;
    }

    /** Runs action as soon as no refresh is pending. */
    void runAfterRefresh(Runnable action) {
        if (isRefreshPending()) {
            loop.schedule(READ_TIMEOUT_NANOS, () -> runAfterRefresh(action));
        } else {
            action.run();
        }
    }
}
