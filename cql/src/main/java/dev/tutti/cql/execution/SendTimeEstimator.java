package dev.tutti.cql.execution;

import dev.tutti.cql.protocol.QueryOptions;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Estimates from a request's default timestamp when its client sent it. An old timestamp may also be fixed, chosen or
 * from a slow clock, so it counts only if it follows one of the same connection that agreed with this node's wall clock.
 * Not thread-safe.
 */
final class SendTimeEstimator {
    private static final long MAX_CLOCK_OFFSET_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** A driver's retry keeps the timestamp of its first attempt, which a heartbeat ends within about half of this. */
    private static final long MAX_RETRY_AGE_MICROS = TimeUnit.MINUTES.toMicros(2);

    /** Correct timestamps that span less than this may be sequence numbers that began with a reading of the clock. */
    private static final long MIN_REFERENCE_SPAN_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    /** The threads of a client can send their requests this far out of the order of their timestamps. */
    private static final long MAX_REORDERING_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    /** Delayed requests arrive in a burst. A lag that lasts longer than this may be the client's clock. */
    private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LongSupplier wallMicrosSupplier;

    /** The highest timestamp that agreed with the wall clock on arrival. */
    private long referenceMicros = QueryOptions.NO_TIMESTAMP;

    private long referenceSendNanos;
    private boolean hasReferenceAdvanced;
    private boolean isDisagreeing;
    private long firstReferenceMicros;
    private long referenceLagMicros;
    private long disagreementStartNanos;
    private long minDelayNanos;

    SendTimeEstimator(LongSupplier wallMicrosSupplier) {
        this.wallMicrosSupplier = wallMicrosSupplier;
    }

    /** Records the request, and returns a monotonic time that is at most arrivalNanos. */
    long estimateSendNanos(long timestampMicros, long arrivalNanos) {
        minDelayNanos = 0;
        if (timestampMicros == QueryOptions.NO_TIMESTAMP || isChosenTimestamp(timestampMicros)) {
            return arrivalNanos;
        }
        long lagMicros = wallMicrosSupplier.getAsLong() - timestampMicros;
        long sendNanos = arrivalNanos - TimeUnit.MICROSECONDS.toNanos(Math.max(0, lagMicros));
        if (!isDisagreeing) {
            disagreementStartNanos = arrivalNanos;
        }
        isDisagreeing = lagMicros < -MAX_CLOCK_OFFSET_MICROS || lagMicros > MAX_CLOCK_OFFSET_MICROS;
        if (!isDisagreeing && timestampMicros > referenceMicros) {
            hasReferenceAdvanced = referenceMicros != QueryOptions.NO_TIMESTAMP;
            firstReferenceMicros = hasReferenceAdvanced ? firstReferenceMicros : timestampMicros;
            referenceLagMicros = lagMicros;
            referenceMicros = timestampMicros;
            referenceSendNanos = sendNanos;
        }
        if (referenceMicros == QueryOptions.NO_TIMESTAMP) {
            return arrivalNanos;
        }
        if (isInBacklog(timestampMicros, arrivalNanos)) {
            minDelayNanos = TimeUnit.MICROSECONDS.toNanos(Math.max(0, lagMicros - referenceLagMicros));
        }
        // The earlier of two estimates: the monotonic clock may omit a pause, and the wall clock may have been set
        // back.
        return referenceSendNanos
                + Math.min(
                        sendNanos - referenceSendNanos,
                        TimeUnit.MICROSECONDS.toNanos(timestampMicros - referenceMicros));
    }

    /** Returns how much longer the latest request took to arrive than the connection's earlier ones, or 0 if that is in doubt. */
    long getMinDelayNanos() {
        return minDelayNanos;
    }

    private boolean isInBacklog(long timestampMicros, long arrivalNanos) {
        return isDisagreeing
                && arrivalNanos - disagreementStartNanos < MAX_BACKLOG_NANOS
                && referenceMicros - firstReferenceMicros >= MIN_REFERENCE_SPAN_MICROS
                && timestampMicros >= referenceMicros - MAX_REORDERING_MICROS;
    }

    /** Returns whether timestampMicros is the connection's fixed one, or too far below the reference for a retry. */
    private boolean isChosenTimestamp(long timestampMicros) {
        return timestampMicros == referenceMicros
                ? !hasReferenceAdvanced
                : timestampMicros < referenceMicros && timestampMicros < referenceMicros - MAX_RETRY_AGE_MICROS;
    }

    /** Ignores timestamps until one agrees again, unless the latest did, so that a clock that has fallen behind causes one refusal only. */
    void recordRefusedChange() {
        if (isDisagreeing) {
            referenceMicros = QueryOptions.NO_TIMESTAMP;
        }
    }
}
