package dev.tutti.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many reads a shard may have in the device. Beyond its own parallelism a device only queues them, and the
 * log's writes behind them. Once the kernel's queue is full too, the throughput falls. So the window grows only while
 * reads wait for it and the device keeps up. See journal/design/read-window.md. Confined to the loop.
 */
final class ReadWindow {
    private static final int MIN_SIZE = 8;

    /** A greater maximum raises the minimum too, so that an operator can overrule the window. */
    private static final int MAX_SIZE_RATIO = 4;

    private static final long MIN_OVERDUE_NANOS = TimeUnit.MICROSECONDS.toNanos(750);

    /** A device that is slow for a single read, such as a network volume, may still serve many at once. */
    private static final int OVERDUE_LATENCY_RATIO = 4;

    /** The smallest windows of all shards queue for less than this at a solid-state disk. */
    private static final long MIN_SLOW_DEVICE_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A device that is slow for less time has only paused. */
    private static final long MIN_SLOW_DEVICE_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int MIN_SLOW_DEVICE_ROUND_COUNT = 8;

    private final int minSize;
    private final int maxSize;
    private int size;

    /** Follows the fastest round, and rises only if the device stays slow under the smallest window. */
    private long overdueNanos = Long.MAX_VALUE;

    private long slowNanos;
    private int slowRoundCount;

    // A round is as many completions as the window has reads.
    private int completedCount;
    private int overdueCount;
    private long totalPendingNanos;
    private long totalLatencyNanos;
    private boolean hasLimitedReads;

    ReadWindow(int maxSize) {
        this.maxSize = maxSize;
        minSize = Math.min(maxSize, Math.max(MIN_SIZE, maxSize / MAX_SIZE_RATIO));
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
        overdueCount += pendingNanos > overdueNanos ? 1 : 0;
        totalPendingNanos += Math.max(0, pendingNanos);
        totalLatencyNanos += latencyNanos;
        if (++completedCount < size) {
            return;
        }
        updateOverdueTime(totalPendingNanos / completedCount, totalLatencyNanos / completedCount);
        int nextSize = 4 * overdueCount > completedCount ? size * 3 / 4 : size + (hasLimitedReads ? 1 : -1);
        size = Math.clamp(nextSize, minSize, maxSize);
        completedCount = 0;
        overdueCount = 0;
        totalPendingNanos = 0;
        totalLatencyNanos = 0;
        hasLimitedReads = false;
    }

    private void updateOverdueTime(long meanPendingNanos, long meanLatencyNanos) {
        overdueNanos = Math.min(overdueNanos, Math.max(MIN_OVERDUE_NANOS, OVERDUE_LATENCY_RATIO * meanLatencyNanos));
        boolean isSlow = size == minSize && meanPendingNanos > MIN_SLOW_DEVICE_LATENCY_NANOS;
        slowNanos = isSlow ? slowNanos + meanPendingNanos : 0;
        slowRoundCount = isSlow ? slowRoundCount + 1 : 0;
        if (slowNanos >= MIN_SLOW_DEVICE_DURATION_NANOS && slowRoundCount >= MIN_SLOW_DEVICE_ROUND_COUNT) {
            overdueNanos = Math.max(overdueNanos, 2 * meanLatencyNanos);
            slowNanos = 0;
            slowRoundCount = 0;
        }
    }
}
