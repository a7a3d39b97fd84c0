package dev.tutti.server.tuning;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.Objects;

/**
 * Adapts ZGC's heap to the node; see journal/design/heap.md. Left alone, ZGC grows toward its maximum, so that the loops keep
 * faulting in fresh pages, and it starts to collect only when the heap is nearly full. Not thread-safe.
 */
public final class HeapTuner {
    private static final long MIN_FREE_BYTES_PER_SHARD = 2L << 30;

    /** The rest of the heap absorbs a collection that takes longer than predicted. */
    private static final double MAX_HEAP_SHARE = 0.85;

    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final int shardCount;

    public HeapTuner(int shardCount) {
        this.shardCount = shardCount;
    }

    /** Call this every few seconds. It does nothing under another collector. */
    public void tuneHeap() {
        if (!Boolean.parseBoolean(options.getVMOption("UseZGC").getValue())) {
            return;
        }
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        long liveBytes = ManagementFactory.getMemoryPoolMXBeans().stream()
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
        options.setVMOption(
                "SoftMaxHeapSize",
                Long.toString(computeTargetBytes(liveBytes, heap.getInit(), heap.getMax(), shardCount)));
    }

    /** Returns the heap use below which the collector should stay. */
    static long computeTargetBytes(long liveBytes, long initialBytes, long maxBytes, int shardCount) {
        long neededBytes = liveBytes + Math.max(liveBytes, shardCount * MIN_FREE_BYTES_PER_SHARD);
        return Math.min(Math.max(neededBytes, initialBytes), (long) (maxBytes * MAX_HEAP_SHARE));
    }
}
