package dev.tutti.cluster.time;

import dev.tutti.core.runtime.Clock;
import java.time.Duration;

/** Detects that the difference between two clocks has stayed the same for a period. Confined to one event loop. */
final class StableReading {
    private final Clock clock;
    private final long toleranceMicros;
    private final long periodNanos;
    private boolean hasReading;
    private long lastMicros;
    private long startNanos;

    StableReading(Clock clock, long toleranceMicros, Duration period) {
        this.clock = clock;
        this.toleranceMicros = toleranceMicros;
        periodNanos = period.toNanos();
    }

    /** Returns whether no reading of the last period differed from its predecessor by more than the tolerance. */
    boolean recordAndCheck(long readingMicros) {
        if (!hasReading || Math.abs(readingMicros - lastMicros) > toleranceMicros) {
            startNanos = clock.getMonotonicNanos();
        }
        hasReading = true;
        lastMicros = readingMicros;
        return clock.getMonotonicNanos() - startNanos >= periodNanos;
    }

    void reset() {
        hasReading = false;
    }
}
