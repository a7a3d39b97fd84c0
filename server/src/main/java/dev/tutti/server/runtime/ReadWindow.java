package dev.tutti.server.runtime;

/**
 * Decides how many reads a shard may have in the device. Beyond its own parallelism a device only queues them, and the
 * log's writes behind them. Once the kernel's queue is full too, the throughput falls. So the window grows only while
 * reads wait for it and the device keeps up. See journal/design/read-window.md. Confined to the loop.
 */
final class ReadWindow {
    private static final int MIN_SIZE = 8;

    /** A greater maximum raises the minimum too, so that an operator can overrule the window. */
    private static final int MAX_SIZE_RATIO = 4;

    private final int minSize;
    private final int maxSize;
    private final OverdueThreshold threshold;
    private int size;

    // A round is as many completions as the window has reads.
    private int completedCount;
    private int overdueCount;
    private long totalPendingNanos;

    private boolean hasLimitedReads;

    ReadWindow(int maxSize) {
        this.maxSize = maxSize;
        minSize = Math.min(maxSize, Math.max(MIN_SIZE, maxSize / MAX_SIZE_RATIO));
        size = minSize;
        threshold = new OverdueThreshold(minSize);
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
        long deviceNanos = Math.max(0, pendingNanos);
        threshold.recordRead(deviceNanos, latencyNanos, size);
        overdueCount += deviceNanos > threshold.getNanos() ? 1 : 0;
        totalPendingNanos += deviceNanos;
        if (++completedCount < size) {
            return;
        }
        // A queue delays all reads. The misses of a cache in the device raise only the count, and one outlier only the
        // mean.
        boolean isQueueing =
                4 * overdueCount > completedCount && totalPendingNanos / completedCount > threshold.getNanos() / 4 * 3;
        boolean shouldGrow = hasLimitedReads && threshold.getNanos() != Long.MAX_VALUE;
        size = Math.clamp(isQueueing ? size * 3 / 4 : size + (shouldGrow ? 1 : -1), minSize, maxSize);
        completedCount = 0;
        overdueCount = 0;
        totalPendingNanos = 0;
        hasLimitedReads = false;
    }
}
