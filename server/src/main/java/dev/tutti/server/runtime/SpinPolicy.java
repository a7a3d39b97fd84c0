package dev.tutti.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a thread polls for work instead of sleeping. A sleeping virtual processor takes tens of microseconds
 * to wake, and sometimes a millisecond, at each of a request's hops. A thread polls only while work arrives so often
 * that polling mostly finds some, and while nothing else needs its processor. See journal/design/shard-threads.md.
 * Confined to the thread.
 */
final class SpinPolicy {
    static final long SPIN_NANOS = 200_000;

    private static final int MEAN_ITERATION_COUNT = 16;

    /** One long wait ends the polling, but only for some dozens of iterations. */
    private static final long MAX_IDLE_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A thread that other threads or the hypervisor keep off its processor for this share of a window has competitors. */
    private static final double MAX_LOST_SHARE = 0.15;

    private static final long CONTENTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A collection or a pause costs one or two windows. Losses in this many consecutive ones come from another program. */
    private static final int LASTING_WINDOW_COUNT = 5;

    private double meanIdleNanos = MAX_IDLE_SAMPLE_NANOS;
    private long windowStartNanos;
    private long lostNanos;
    private long contentionEndNanos;
    private boolean isContended;
    private int contendedWindowCount;
    private boolean hasLastingContention;

    SpinPolicy(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    void recordIteration(Iteration iteration) {
        meanIdleNanos +=
                (Math.min(iteration.idleNanos(), MAX_IDLE_SAMPLE_NANOS) - meanIdleNanos) / MEAN_ITERATION_COUNT;
        lostNanos += iteration.lostNanos();
        long nowNanos = iteration.endNanos();
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            boolean hasLostTime = lostNanos > MAX_LOST_SHARE * (nowNanos - windowStartNanos);
            contendedWindowCount = hasLostTime ? Math.min(contendedWindowCount + 1, LASTING_WINDOW_COUNT) : 0;
            if (hasLostTime) {
                isContended = true;
                hasLastingContention |= contendedWindowCount == LASTING_WINDOW_COUNT;
                contentionEndNanos = nowNanos + CONTENTION_DELAY_NANOS;
            } else if (nowNanos - contentionEndNanos >= 0) {
                isContended = false;
                hasLastingContention = false;
            }
            windowStartNanos = nowNanos;
            lostNanos = 0;
        }
    }

    /** Returns whether the thread has recently had to share its processor. */
    boolean isContended() {
        return isContended;
    }

    /** Returns whether the current contention has lasted for so long that the thread should try other processors. */
    boolean hasLastingContention() {
        return hasLastingContention;
    }

    /** Returns for how long the thread polls before it sleeps. */
    long getSpinNanos() {
        return !isContended && meanIdleNanos < SPIN_NANOS ? SPIN_NANOS : 0;
    }
}
