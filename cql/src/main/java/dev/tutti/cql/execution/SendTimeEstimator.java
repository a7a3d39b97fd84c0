package dev.tutti.cql.execution;

import dev.tutti.core.runtime.Clock;
import dev.tutti.cql.protocol.QueryOptions;
import java.util.concurrent.TimeUnit;

/**
 * Estimates from a request's default timestamp when its client sent it. An old timestamp may also be fixed, chosen or
 * from a slow clock, so it counts only if it follows one of the same connection that agreed with this node's wall clock.
 * Not thread-safe.
 */
final class SendTimeEstimator {
    private static final long MAX_CLOCK_OFFSET_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final Clock clock;

    /** The highest timestamp that agreed with the wall clock on arrival. */
    private long referenceMicros = QueryOptions.NO_TIMESTAMP;

    private long referenceSendNanos;
    private boolean isDisagreeing;

    SendTimeEstimator(Clock clock) {
        this.clock = clock;
    }

    /** Records the request, and returns a monotonic time that is at most arrivalNanos. */
    long estimateSendNanos(long timestampMicros, long arrivalNanos) {
        if (timestampMicros <= referenceMicros) {
            return arrivalNanos;
        }
        long lagMicros = clock.getWallMicros() - timestampMicros;
        isDisagreeing = lagMicros < -MAX_CLOCK_OFFSET_MICROS || lagMicros > MAX_CLOCK_OFFSET_MICROS;
        if (!isDisagreeing) {
            referenceMicros = timestampMicros;
            referenceSendNanos = arrivalNanos - TimeUnit.MICROSECONDS.toNanos(Math.max(0, lagMicros));
        }
        return referenceMicros == QueryOptions.NO_TIMESTAMP
                ? arrivalNanos
                : referenceSendNanos
                        + Math.min(
                                arrivalNanos - referenceSendNanos,
                                TimeUnit.MICROSECONDS.toNanos(timestampMicros - referenceMicros));
    }

    /** Ignores timestamps until one agrees again, unless the latest did, so that a clock that has fallen behind causes one refusal only. */
    void recordRefusedChange() {
        if (isDisagreeing) {
            referenceMicros = QueryOptions.NO_TIMESTAMP;
        }
    }
}
