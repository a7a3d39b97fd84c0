package dev.tutti.bench.load;

import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The measurements of one interval, which can be added up. Not thread-safe. */
public final class Sample {
    static final int SIGNIFICANT_DIGITS = 2;

    final Histogram readMicros = new Histogram(SIGNIFICANT_DIGITS);
    final Histogram writeMicros = new Histogram(SIGNIFICANT_DIGITS);
    final Histogram sendDelayMicros = new Histogram(SIGNIFICANT_DIGITS);
    final Histogram errorMicros = new Histogram(SIGNIFICANT_DIGITS);
    final Map<String, Long> errorCounts = new TreeMap<>();
    long durationNanos;
    long serverCpuNanos;
    long clientCpuNanos;
    long diskReadCount;
    long diskWrittenBytes;
    long stealTickCount;
    long totalTickCount;

    public void add(Sample other) {
        readMicros.add(other.readMicros);
        writeMicros.add(other.writeMicros);
        sendDelayMicros.add(other.sendDelayMicros);
        errorMicros.add(other.errorMicros);
        other.errorCounts.forEach((errorClass, count) -> errorCounts.merge(errorClass, count, Long::sum));
        durationNanos += other.durationNanos;
        serverCpuNanos += other.serverCpuNanos;
        clientCpuNanos += other.clientCpuNanos;
        diskReadCount += other.diskReadCount;
        diskWrittenBytes += other.diskWrittenBytes;
        stealTickCount += other.stealTickCount;
        totalTickCount += other.totalTickCount;
    }

    public Window summarize(String phase, double startSeconds, Map<String, Double> counters) {
        long errorCount =
                errorCounts.values().stream().mapToLong(Long::longValue).sum();
        long successCount = Math.max(0, readMicros.getTotalCount() + writeMicros.getTotalCount() - errorCount);
        double seconds = durationNanos / 1e9;
        double divisor = Math.max(1, successCount) * 1e3;
        return new Window(
                phase,
                startSeconds,
                seconds,
                successCount / seconds,
                summarizeLatency(readMicros),
                summarizeLatency(writeMicros),
                new TreeMap<>(errorCounts),
                summarizeLatency(errorMicros).p99Millis(),
                summarizeLatency(sendDelayMicros).p99Millis(),
                serverCpuNanos / divisor,
                clientCpuNanos / divisor,
                100.0 * stealTickCount / Math.max(1, totalTickCount),
                (double) diskReadCount / Math.max(1, readMicros.getTotalCount()),
                diskWrittenBytes / 1e6 / seconds,
                counters);
    }

    private static Window.Latency summarizeLatency(Histogram micros) {
        return new Window.Latency(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
