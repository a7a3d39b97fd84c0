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

    /** Delayed requests arrive in a burst. Timestamps that disagree for longer than this no longer follow a correct clock. */
    private static final long MAX_DISAGREEMENT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Clock clock;

    /** The highest timestamp that agreed with the wall clock on arrival. */
    private long referenceMicros = QueryOptions.NO_TIMESTAMP;

    private long referenceArrivalNanos;
    private boolean isDisagreeing;
    private long disagreementStartNanos;

    SendTimeEstimator(Clock clock) {
        this.clock = clock;
    }

    /** Records the request, and returns a monotonic time that is at most arrivalNanos. */
    long estimateSendNanos(long timestampMicros, long arrivalNanos) {
        if (timestampMicros <= referenceMicros) {
            return arrivalNanos;
        }
        if (Math.abs(clock.getWallMicros() - timestampMicros) <= MAX_CLOCK_OFFSET_MICROS) {
            referenceMicros = timestampMicros;
            referenceArrivalNanos = arrivalNanos;
            isDisagreeing = false;
            return arrivalNanos;
        }
        if (!isDisagreeing) {
            isDisagreeing = true;
            disagreementStartNanos = arrivalNanos;
        } else if (arrivalNanos - disagreementStartNanos > MAX_DISAGREEMENT_NANOS) {
            referenceMicros = QueryOptions.NO_TIMESTAMP;
        }
        return referenceMicros == QueryOptions.NO_TIMESTAMP
                ? arrivalNanos
                : referenceArrivalNanos
                        + Math.min(
                                arrivalNanos - referenceArrivalNanos,
                                TimeUnit.MICROSECONDS.toNanos(timestampMicros - referenceMicros));
    }
}
