package dev.tutti.server.monitoring;

import dev.tutti.server.api.NodeHistory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Keeps the last half hour of a node's p99 and repair lag for the status page. Confined to the control loop. */
final class MetricsHistory {
    static final Duration SAMPLING_PERIOD = Duration.ofSeconds(10);
    private static final int MAX_SAMPLE_COUNT = 180;

    private record Entry(long timeNanos, long p99Micros, long repairLagMillis) {}

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    void recordSample(long nowNanos, long p99Micros, long repairLagMillis) {
        if (entries.size() == MAX_SAMPLE_COUNT) {
            entries.removeFirst();
        }
        entries.addLast(new Entry(nowNanos, p99Micros, repairLagMillis));
    }

    NodeHistory getHistory(long nowNanos) {
        return new NodeHistory(entries.stream()
                .map(entry -> new NodeHistory.Sample(
                        TimeUnit.NANOSECONDS.toMillis(nowNanos - entry.timeNanos()),
                        entry.p99Micros(),
                        entry.repairLagMillis()))
                .toList());
    }
}
