package dev.tutti.bench.tail;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * A period in which a thread of a server or of the client held up requests.
 *
 * @param cause where and why, as it appears in the report
 * @param startMicros since 1970
 */
public record ObservedStall(String cause, long startMicros, long endMicros, boolean delaysReads) {
    /** Returns the wall time, in microseconds since 1970, of a value of {@link System#nanoTime}. */
    static long convertToMicros(long monotonicNanos) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - (System.nanoTime() - monotonicNanos) / 1000;
    }
}
