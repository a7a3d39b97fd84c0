package dev.tutti.cluster.time;

import java.util.concurrent.TimeUnit;

/**
 * One reading of a wall clock that was trusted at that moment. A request derives all its times from one reading, so a
 * later jump or correction of the clock changes neither them nor the verdict on them.
 *
 * @param monotonicNanos when the wall clock was read
 * @param uncertaintyMicros how far wallMicros may be from the true time in either direction, or 0 while peers confirm it
 */
public record RequestTime(long wallMicros, long monotonicNanos, long uncertaintyMicros) {
    public long getSeconds() {
        return TimeUnit.MICROSECONDS.toSeconds(wallMicros);
    }

    public boolean isUncertain() {
        return uncertaintyMicros > 0;
    }

    /** Returns the wall time, by this reading, at another monotonic time. */
    public long toWallMicros(long otherMonotonicNanos) {
        return wallMicros + TimeUnit.NANOSECONDS.toMicros(otherMonotonicNanos - monotonicNanos);
    }
}
