package dev.tutti.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts ZGC's heap to the node; see journal/heap.md. Left alone, ZGC grows toward its maximum, so that the loops keep
 * faulting in fresh pages, and it starts to collect only when the heap is nearly full. Its heap is also shared memory,
 * which by default gets huge pages only on request (Linux 6.1 and later). Not thread-safe.
 */
public final class HeapTuner {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapTuner.class);
    private static final long MIN_FREE_BYTES_PER_SHARD = 2L << 30;

    /** The rest of the heap absorbs a collection that takes longer than predicted. */
    private static final double MAX_HEAP_SHARE = 0.85;

    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int HEXADECIMAL = 16;

    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final int shardCount;
    private long collapsedBytes;

    public HeapTuner(int shardCount) {
        this.shardCount = shardCount;
    }

    /** Call this every second or so, on a background thread. It does nothing under another collector. */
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
        if (Linux.IS_AVAILABLE && heap.getCommitted() != collapsedBytes) {
            collapsedBytes = heap.getCommitted();
            requestHugePages();
        }
    }

    /** Returns the heap use below which the collector should stay. */
    static long computeTargetBytes(long liveBytes, long initialBytes, long maxBytes, int shardCount) {
        long neededBytes = liveBytes + Math.max(liveBytes, shardCount * MIN_FREE_BYTES_PER_SHARD);
        return Math.min(Math.max(neededBytes, initialBytes), (long) (maxBytes * MAX_HEAP_SHARE));
    }

    private static void requestHugePages() {
        try {
            for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
                if (mapping.contains("/memfd:java_heap")) {
                    String[] bounds = mapping.split("[- ]", 3);
                    long endAddress = Long.parseUnsignedLong(bounds[1], HEXADECIMAL);
                    // One call per page, so that the kernel's locks are released in between.
                    for (long address = Long.parseUnsignedLong(bounds[0], HEXADECIMAL);
                            address < endAddress;
                            address += HUGE_PAGE_BYTES) {
                        Linux.collapsePages(address, HUGE_PAGE_BYTES);
                    }
                }
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot list the process's mappings: {}", e.toString());
        }
    }
}
