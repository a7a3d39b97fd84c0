package dev.tutti.bench.load;

import java.util.Map;

/**
 * The figures of the requests that completed in one window, or in one whole phase.
 *
 * @param operationsPerSecond successful operations only
 * @param errorP99Millis how long failed requests really took
 * @param sendDelayP99Millis how late the client sent requests; a high value means that the client is the limit
 * @param serverCpuMicros per successful operation, all server processes summed; 0 if no pids are known
 * @param stealPercent the share of the servers' processor time that the hypervisor withheld
 * @param diskReadsPerRead all reads of the generator's machine's disks, divided by the client's reads
 * @param counters the cluster's counters at the start of the window
 */
public record Window(
        String phase,
        double startSeconds,
        double durationSeconds,
        double operationsPerSecond,
        Latency reads,
        Latency writes,
        Map<String, Long> errorCounts,
        double errorP99Millis,
        double sendDelayP99Millis,
        double serverCpuMicros,
        double clientCpuMicros,
        double stealPercent,
        double diskReadsPerRead,
        double diskWrittenMegabytesPerSecond,
        Map<String, Double> counters) {

    /** A failed request is included with a latency of at least the request timeout. */
    public record Latency(long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {}

    /** Returns the higher of the read and write p99, or infinity if no request completed. */
    public double computeWorstP99Millis() {
        return reads.count() + writes.count() == 0
                ? Double.POSITIVE_INFINITY
                : Math.max(reads.p99Millis(), writes.p99Millis());
    }

    public long sumErrors() {
        return errorCounts.values().stream().mapToLong(Long::longValue).sum();
    }
}
