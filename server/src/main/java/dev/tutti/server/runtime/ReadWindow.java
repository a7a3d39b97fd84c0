package dev.tutti.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many reads a shard may have in the device. Beyond its own parallelism a device only queues them, and the
 * log's writes behind them. Once the kernel's queue is full too, the throughput falls. So the window grows only while
 * reads wait for it and the device keeps up. See journal/design/read-window.md. Confined to the loop.
 */
final class ReadWindow {
    static final int MIN_SIZE = 8;

    private static final long MIN_OVERDUE_NANOS = TimeUnit.MICROSECONDS.toNanos(750);

    /** A device that is slow for a single read, such as a network volume, may still serve many at once. */
    private static final int OVERDUE_LATENCY_RATIO = 4;

    private final int minSize;
    private final int maxSize;
    private int size;
    private long minLatencyNanos = Long.MAX_VALUE;

    // A round is as many completions as the window has reads.
    private int completedCount;
    private int overdueCount;
    private boolean hasLimitedReads;

    ReadWindow(int maxSize) {
        this.maxSize = maxSize;
        minSize = Math.min(MIN_SIZE, maxSize);
        size = minSize;
    }

    int getSize() {
        return size;
    }

    /** Notes that a read has to wait because the window is full. */
    void recordLimitedRead() {
        hasLimitedReads = true;
    }

    /**
     * A busy loop finds a completion late, which must not count as a slow device.
     *
     * @param pendingNanos the read's age when it was last seen in the device, or at most zero
     * @param latencyNanos its age when its completion was found
     */
    void recordCompletion(long pendingNanos, long latencyNanos) {
        minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
        if (pendingNanos > Math.max(MIN_OVERDUE_NANOS, OVERDUE_LATENCY_RATIO * minLatencyNanos)) {
            overdueCount++;
        }
        if (++completedCount < size) {
            return;
        }
        int nextSize = 4 * overdueCount > completedCount ? size * 3 / 4 : size + (hasLimitedReads ? 1 : -1);
        size = Math.clamp(nextSize, minSize, maxSize);
        completedCount = 0;
        overdueCount = 0;
        hasLimitedReads = false;
    }
}
