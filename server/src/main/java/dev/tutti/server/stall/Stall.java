package dev.tutti.server.stall;

import java.util.List;

/**
 * A period of over a millisecond in which requests had to wait for one of a node's threads.
 *
 * @param startMicros since 1970, by the node's wall clock
 * @param isOfLog whether the thread writes the log, which only writes wait for
 * @param task the name of the longest task in the period, or empty if none had started
 */
public record Stall(long startMicros, long durationMicros, Cause cause, String thread, boolean isOfLog, String task) {
    /** docs/operate/monitor.md explains each to operators. */
    public enum Cause {
        /** Many short tasks were waiting. */
        QUEUE,
        /** The same during a concurrent collection, whose barriers slow every task. */
        GC,
        /** The JVM loaded or linked classes. */
        COLD_CODE,
        /** One task took most of the time. */
        TASK,
        /** Steps that no client waits for took most of the time. */
        BACKGROUND_STEP,
        /** The thread was runnable, and another one had its processor. */
        PREEMPTED,
        /** The thread lost its processor to a safepoint, a lock, a page fault or the hypervisor. */
        SUSPENDED,
        /** The thread was woken, and its idle processor resumed late. */
        LATE_WAKEUP,
        /** A write of the log. */
        LOG_SYNC
    }

    /** Asks for the stalls that ended after afterMicros. */
    public record Request(long afterMicros) {}

    /** @param stalls in the order in which they were recorded */
    public record Report(List<Stall> stalls) {}

    public long computeEndMicros() {
        return startMicros + durationMicros;
    }
}
