package dev.tutti.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux to back the committed heap with huge pages. ZGC's heap is shared memory, which by default gets them only on
 * such a request (Linux 6.1 and later). See journal/huge-pages.md.
 */
public final class HugePages {
    private static final Logger LOGGER = LoggerFactory.getLogger(HugePages.class);
    private static final long PAGE_BYTES = 2 << 20;
    private static final int HEXADECIMAL = 16;

    private HugePages() {}

    /** Blocks while the kernel copies the heap, page by page. Stops at the first refusal. */
    public static void collapseHeap() {
        if (!Linux.IS_AVAILABLE) {
            return;
        }
        ThreadPriorities.setCurrentThreadPriority(true);
        try {
            for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
                String[] bounds = mapping.split("[- ]", 3);
                if (mapping.contains("/memfd:java_heap")
                        && !collapseRange(
                                Long.parseUnsignedLong(bounds[0], HEXADECIMAL),
                                Long.parseUnsignedLong(bounds[1], HEXADECIMAL))) {
                    return;
                }
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot list the process's mappings: {}", e.toString());
        }
    }

    private static boolean collapseRange(long startAddress, long endAddress) {
        int failureCount = 0;
        for (long address = startAddress; address < endAddress; address += PAGE_BYTES) {
            failureCount = Linux.collapsePages(address, PAGE_BYTES) ? 0 : failureCount + 1;
            if (failureCount > 16) {
                return false;
            }
        }
        return true;
    }
}
