package dev.tutti.replication.request;

import dev.tutti.core.runtime.Clock;

/**
 * A coordinator's hybrid clock: the wall clock, raised past replicas' seals, but never by more than the allowed
 * offset. Confined to the shard's event loop.
 */
final class StampClock {
    private final Clock clock;
    private final long maxOffsetMicros;
    private long lastMicros = Long.MIN_VALUE;

    StampClock(Clock clock, long maxOffsetMicros) {
        this.clock = clock;
        this.maxOffsetMicros = maxOffsetMicros;
    }

    /** Returns a value above the last one, unless the wall clock has jumped back by more than the allowed offset. */
    long generateStamp() {
        long wallMicros = clock.getWallMicros();
        lastMicros =
                lastMicros >= wallMicros && lastMicros < wallMicros + maxOffsetMicros ? lastMicros + 1 : wallMicros;
        return lastMicros;
    }

    /** Makes later stamps exceed seal, or returns false if it is too far ahead of the wall clock to adopt. */
    boolean advancePast(long seal) {
        if (seal >= clock.getWallMicros() + maxOffsetMicros) {
            return false;
        }
        lastMicros = Math.max(lastMicros, seal);
        return true;
    }
}
