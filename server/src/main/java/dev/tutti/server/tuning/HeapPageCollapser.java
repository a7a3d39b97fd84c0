package dev.tutti.server.tuning;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.tutti.server.runtime.Linux;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Moves ZGC's heap to huge pages. That heap is shared memory, which by default gets them only on request (Linux 6.1 and
 * later). They save TLB misses, and the kernel closes a killed node's sockets only after it has unmapped every page. See
 * journal/design/heap.md. Not thread-safe.
 */
public final class HeapPageCollapser {
    private static final String HEAP_FILE_NAME = "/memfd:java_heap";
    private static final int HEXADECIMAL = 16;

    /** No signal interrupts a request, so this bounds the delay of the process's exit. */
    private static final long MAX_REQUEST_BYTES = 8 << 20;

    record AddressRange(long startAddress, long endAddress) {}

    private long collapsedBytes;

    /** The JVM turns UseTransparentHugePages off if the machine's setting is "never". */
    public static boolean isEnabled() {
        return Linux.IS_AVAILABLE
                && Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .getVMOption("UseTransparentHugePages")
                        .getValue());
    }

    /** Call this every few seconds. It blocks for about a second per GiB that was committed since the last call. */
    public void collapseNewPages() {
        long committedBytes =
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getCommitted();
        if (committedBytes > collapsedBytes) {
            findHeapRanges(readMappings()).forEach(HeapPageCollapser::collapseRange);
        }
        collapsedBytes = committedBytes;
    }

    private static List<String> readMappings() {
        try {
            // The name of a mapped file may have any encoding.
            return Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @param mappings the lines of /proc/self/maps */
    static List<AddressRange> findHeapRanges(List<String> mappings) {
        return mappings.stream()
                .filter(mapping -> mapping.contains(HEAP_FILE_NAME))
                .map(mapping -> mapping.split("[- ]", 3))
                .map(fields -> new AddressRange(
                        Long.parseUnsignedLong(fields[0], HEXADECIMAL), Long.parseUnsignedLong(fields[1], HEXADECIMAL)))
                .toList();
    }

    private static void collapseRange(AddressRange range) {
        for (long address = range.startAddress(); address < range.endAddress(); address += MAX_REQUEST_BYTES) {
            Linux.collapsePages(address, Math.min(MAX_REQUEST_BYTES, range.endAddress() - address));
        }
    }
}
