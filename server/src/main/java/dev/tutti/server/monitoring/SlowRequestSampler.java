package dev.tutti.server.monitoring;

import dev.tutti.server.stall.StallIndex;
import dev.tutti.server.stall.StallLog;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A uniform sample of one shard's slow requests in one period. Recording allocates nothing. Not thread-safe. */
final class SlowRequestSampler {
    private static final int CAPACITY = 64;

    private final long[] endNanos = new long[CAPACITY];
    private final long[] latencyNanos = new long[CAPACITY];
    private final boolean[] areWrites = new boolean[CAPACITY];
    private int requestCount;

    void recordRequest(long requestLatencyNanos, boolean isWrite, RandomGenerator random) {
        int index = requestCount < CAPACITY ? requestCount : random.nextInt(requestCount + 1);
        requestCount++;
        if (index < CAPACITY) {
            endNanos[index] = System.nanoTime();
            latencyNanos[index] = requestLatencyNanos;
            areWrites[index] = isWrite;
        }
    }

    /** Adds the estimated number of requests with each cause to counts. */
    void addCauses(StallIndex stalls, Map<String, Double> counts) {
        int sampleCount = Math.min(requestCount, CAPACITY);
        for (int index = 0; index < sampleCount; index++) {
            long endMicros = StallLog.convertToMicros(endNanos[index]);
            counts.merge(
                    stalls.findCause(endMicros - latencyNanos[index] / 1000, endMicros, areWrites[index]),
                    (double) requestCount / sampleCount,
                    Double::sum);
        }
    }
}
