package dev.tutti.core.runtime;

/** A node's source of time. Thread-safe. */
public interface Clock {
    /** Returns microseconds since the Unix epoch. The value may be wrong and may jump in either direction. */
    long getWallMicros();

    /** Returns nanoseconds from an arbitrary origin. Compare values by subtraction. */
    long getMonotonicNanos();

    /** Returns what a time daemon has added to the monotonic clock by changing its rate. Compare values by subtraction. */
    default long getSlewNanos() {
        return 0;
    }

    /** Returns the time in which the calling thread has neither run nor waited for a processor. Blocks. Compare values by subtraction. */
    default long getThreadBlockedNanos() {
        return 0;
    }

    /** Returns the calling thread's processor time. Where no thread is ever descheduled, that is the monotonic time. */
    default long getThreadCpuNanos() {
        return getMonotonicNanos();
    }
}
