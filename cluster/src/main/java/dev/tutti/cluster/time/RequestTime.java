package dev.tutti.cluster.time;

import java.util.concurrent.TimeUnit;

/**
 * One reading of a wall clock that was trusted at that moment. A request derives all its times from one reading, so a
 * later jump or correction of the clock changes neither them nor the verdict on them.
 *
 * @param monotonicNanos when the wall clock was read
 * @param uncertaintyMicros how far wallMicros may be from the true time in either direction, or 0 while peers confirm it
 * @param step the step of the wall clock that wallMicros leaves out
 */
public record RequestTime(long wallMicros, long monotonicNanos, long uncertaintyMicros, ClockStep step) {
    public RequestTime(long wallMicros, long monotonicNanos, long uncertaintyMicros) {
        this(wallMicros, monotonicNanos, uncertaintyMicros, ClockStep.NONE);
    }

    public long getSeconds() {
        return TimeUnit.MICROSECONDS.toSeconds(wallMicros);
    }

    public boolean isUncertain() {
        return uncertaintyMicros > 0 || !step.isTolerated();
    }

    /** Returns why the time is uncertain, or why it differs from the wall clock, as the start of an error message. */
    public String describeUncertainty() {
        return step.micros() == 0
                ? "no peer has confirmed this node's clock recently"
                : "this node's clock has stepped by " + TimeUnit.MICROSECONDS.toMillis(step.micros())
                        + " ms, and the new time is not confirmed yet";
    }

    /** Returns the latest time that the peers confirm, or may soon confirm. */
    public long getMaxSharedWallMicros() {
        return wallMicros + Math.max(0, step.getSharedMicros());
    }

    /** Returns the wall time, by this reading, at another monotonic time. */
    public long toWallMicros(long otherMonotonicNanos) {
        return wallMicros + TimeUnit.NANOSECONDS.toMicros(otherMonotonicNanos - monotonicNanos);
    }
}
