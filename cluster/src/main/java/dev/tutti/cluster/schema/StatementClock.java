package dev.tutti.cluster.schema;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Gives a statement the timestamp that orders it: the client's, or else the time of its arrival. Thread-safe. */
public final class StatementClock {
    public static final long NO_TIMESTAMP = Long.MIN_VALUE;

    /** Below the shortest default timeout of a driver, 2 s, after which the client may send its next statement. */
    private static final double ARRIVAL_TOLERANCE_INTERVALS = 1.9;

    private final LongSupplier monotonicNanosSupplier;
    private final LongSupplier wallMicrosSupplier;
    private final long arrivalToleranceMicros;

    /** @param wallMicrosSupplier returns the peers' time while the local wall clock is wrong */
    public StatementClock(
            LongSupplier monotonicNanosSupplier, LongSupplier wallMicrosSupplier, long probeIntervalNanos) {
        this.monotonicNanosSupplier = monotonicNanosSupplier;
        this.wallMicrosSupplier = wallMicrosSupplier;
        arrivalToleranceMicros =
                TimeUnit.NANOSECONDS.toMicros((long) (ARRIVAL_TOLERANCE_INTERVALS * probeIntervalNanos));
    }

    long getWallMicros() {
        return wallMicrosSupplier.getAsLong();
    }

    long toWallMicros(long monotonicNanos) {
        return getWallMicros() - TimeUnit.NANOSECONDS.toMicros(monotonicNanosSupplier.getAsLong() - monotonicNanos);
    }

    long getTimestampMicros(long clientTimestampMicros, long arrivalNanos) {
        return clientTimestampMicros == NO_TIMESTAMP ? toWallMicros(arrivalNanos) : clientTimestampMicros;
    }

    long getArrivalToleranceMicros() {
        return arrivalToleranceMicros;
    }

    /**
     * Returns by how much a timestamp must exceed that of the statement to count as later. The arrivals of one client's
     * statements are read from the clocks of different nodes, so they need a tolerance.
     */
    long getToleranceMicros(long clientTimestampMicros, SchemaChangeSettings settings) {
        return Math.max(settings.toleranceMicros(), clientTimestampMicros == NO_TIMESTAMP ? arrivalToleranceMicros : 0);
    }
}
