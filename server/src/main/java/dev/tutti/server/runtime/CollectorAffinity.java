package dev.tutti.server.runtime;

import java.time.Duration;
import java.util.List;

/**
 * Lets the concurrent collector use the loops' processors while it is late. Otherwise the loops stop for a full heap beside
 * their idle processors, while it competes for the few others. See journal/bugs/limits/confined-collector-stalls-loops.md.
 * Not thread-safe.
 */
public final class CollectorAffinity {
    public static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** A collector that keeps up ends its cycles below the 85% that HeapTuner sets. */
    private static final double MIN_LATE_HEAP_SHARE = 0.88;

    /** The load that made one cycle late would delay the next ones too. */
    private static final long RELEASE_NANOS = Duration.ofSeconds(10).toNanos();

    private final ProcessorAffinity affinity;
    private final List<Integer> threadIds;
    private long lastLateNanos;
    private boolean isReleased;

    public CollectorAffinity(ProcessorAffinity affinity) {
        this(affinity, ThreadPriorities.listCollectorThreads());
    }

    CollectorAffinity(ProcessorAffinity affinity, List<Integer> threadIds) {
        this.affinity = affinity;
        this.threadIds = threadIds;
    }

    /** Call this every {@link #CHECK_INTERVAL}. */
    public void updateAffinity() {
        Runtime runtime = Runtime.getRuntime();
        updateAffinity(
                (double) (runtime.totalMemory() - runtime.freeMemory()) / runtime.maxMemory(), System.nanoTime());
    }

    void updateAffinity(double usedHeapShare, long nowNanos) {
        if (usedHeapShare >= MIN_LATE_HEAP_SHARE) {
            lastLateNanos = nowNanos;
            isReleased = true;
            // A change of the shards' thread count may have restricted them again.
            threadIds.forEach(affinity::releaseThread);
        } else if (isReleased && nowNanos - lastLateNanos >= RELEASE_NANOS) {
            isReleased = false;
            threadIds.forEach(affinity::restrictWorker);
        }
    }
}
