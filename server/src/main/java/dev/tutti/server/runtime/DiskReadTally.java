package dev.tutti.server.runtime;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Counts the blocks that a node has loaded from the disk for its clients' reads. Thread-safe. */
public final class DiskReadTally {
    /** The upper bounds of the latency buckets. One more bucket holds the rest. */
    private static final long[] LATENCY_BOUNDS_MICROS = {100, 250, 500, 1_000, 2_000, 5_000, 10_000, 25_000, 100_000};

    private final LongAdder[] readCounts = Stream.generate(LongAdder::new)
            .limit(LATENCY_BOUNDS_MICROS.length + 1)
            .toArray(LongAdder[]::new);
    private final LongAdder totalNanos = new LongAdder();
    private final LongAdder totalBytes = new LongAdder();
    private final LongAdder submissionCount = new LongAdder();

    void recordRead(int byteCount, long latencyNanos) {
        int bucket = 0;
        while (bucket < LATENCY_BOUNDS_MICROS.length && latencyNanos > LATENCY_BOUNDS_MICROS[bucket] * 1000) {
            bucket++;
        }
        readCounts[bucket].increment();
        totalNanos.add(latencyNanos);
        totalBytes.add(byteCount);
    }

    void recordSubmission() {
        submissionCount.increment();
    }

    /** Returns the upper bound of each latency bucket. */
    public static double[] getBoundsSeconds() {
        return DoubleStream.concat(
                        Arrays.stream(LATENCY_BOUNDS_MICROS).mapToDouble(micros -> micros / 1e6),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
    }

    /** Returns the number of reads in each latency bucket. */
    public long[] getReadCounts() {
        return Arrays.stream(readCounts).mapToLong(LongAdder::sum).toArray();
    }

    public long getTotalNanos() {
        return totalNanos.sum();
    }

    public long getTotalBytes() {
        return totalBytes.sum();
    }

    /** Returns the number of system calls that have started reads through io_uring. */
    public long getSubmissionCount() {
        return submissionCount.sum();
    }
}
