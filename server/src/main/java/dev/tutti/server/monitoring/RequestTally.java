package dev.tutti.server.monitoring;

import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.protocol.ErrorCode;
import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The latencies and errors of a set of statements. Not thread-safe. */
final class RequestTally {
    /** Longer latencies are recorded as this. */
    private static final long MAX_LATENCY_MICROS = 60_000_000;

    private static final int SIGNIFICANT_DIGITS = 2;

    private final Histogram[] latencyMicros = new Histogram[RequestKind.values().length];
    private final long[] totalNanos = new long[latencyMicros.length];
    private final Map<ErrorCode, Long> errorCounts = new EnumMap<>(ErrorCode.class);

    RequestTally() {
        for (int i = 0; i < latencyMicros.length; i++) {
            latencyMicros[i] = new Histogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);
        }
    }

    void recordRequest(RequestKind kind, @Nullable ErrorCode error, long latencyNanos) {
        latencyMicros[kind.ordinal()].recordValue(Math.clamp(latencyNanos / 1_000, 0, MAX_LATENCY_MICROS));
        totalNanos[kind.ordinal()] += latencyNanos;
        if (error != null) {
            errorCounts.merge(error, 1L, Long::sum);
        }
    }

    void add(RequestTally other) {
        for (int i = 0; i < latencyMicros.length; i++) {
            latencyMicros[i].add(other.latencyMicros[i]);
            totalNanos[i] += other.totalNanos[i];
        }
        other.errorCounts.forEach((error, count) -> errorCounts.merge(error, count, Long::sum));
    }

    Histogram getLatencyMicros(RequestKind kind) {
        return latencyMicros[kind.ordinal()];
    }

    long getTotalNanos(RequestKind kind) {
        return totalNanos[kind.ordinal()];
    }

    long getErrorCount(ErrorCode error) {
        return errorCounts.getOrDefault(error, 0L);
    }

    /** Returns the latencies of reads and writes together. */
    Histogram computeDataLatencyMicros() {
        Histogram combined = getLatencyMicros(RequestKind.READ).copy();
        combined.add(getLatencyMicros(RequestKind.WRITE));
        return combined;
    }
}
