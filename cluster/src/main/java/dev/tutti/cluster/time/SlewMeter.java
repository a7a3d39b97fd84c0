package dev.tutti.cluster.time;

import dev.tutti.core.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** Measures what the wall and monotonic clocks gain while a time daemon slews them forward. Thread-safe. */
final class SlewMeter {
    /** A gain of up to the elapsed time divided by this corrects the oscillator's frequency, and is no slew. */
    private static final int FREQUENCY_CORRECTION_DIVISOR = 1_000;

    /** A smaller gain may be the time between the readings of the two clocks. */
    private static final long MIN_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private record Reading(long monotonicNanos, long slewNanos) {}

    private final Clock clock;
    private volatile Reading start;

    SlewMeter(Clock clock) {
        this.clock = clock;
        start = readClock();
    }

    /** Returns the gain since the last {@link #takeGainMicros}, or 0. */
    long measureGainMicros() {
        return computeGainMicros(start, readClock());
    }

    /** Returns the gain, and starts the next measurement. Call it on the control loop. */
    long takeGainMicros() {
        Reading previous = start;
        start = readClock();
        return computeGainMicros(previous, start);
    }

    private Reading readClock() {
        return new Reading(clock.getMonotonicNanos(), clock.getSlewNanos());
    }

    private static long computeGainMicros(Reading first, Reading last) {
        long gainNanos = last.slewNanos() - first.slewNanos();
        long correctionNanos = (last.monotonicNanos() - first.monotonicNanos()) / FREQUENCY_CORRECTION_DIVISOR;
        return gainNanos > Math.max(MIN_GAIN_NANOS, correctionNanos) ? TimeUnit.NANOSECONDS.toMicros(gainNanos) : 0;
    }
}
