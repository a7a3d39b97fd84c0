package dev.tutti.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Frees the space of deleted files in small steps. A file system that discards a large file at once holds all other
 * reads and writes of the disk for 15 to 25 ms. See journal/design/background-disk-use.md. Thread-safe.
 */
final class FileReclaimer {
    static final int STEP_BYTES = 4 << 20;

    /** Each step is followed by a pause of this many times its duration, so a slow disk gets fewer. */
    private static final int PAUSE_FACTOR = 2;

    /** Each pending file holds a descriptor. */
    private static final long MAX_PENDING_COUNT = Math.min(256, DescriptorShare.DESCRIPTOR_LIMIT / 100);

    /** The pending files take at most this part of the free space, so that nothing waits for them. */
    private static final int USABLE_BYTES_PER_PENDING_BYTE = 16;

    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final long RETRY_DELAY_MILLIS = 50;

    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("tutti-reclaim").factory());
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final AtomicLong pendingBytes = new AtomicLong();

    FileReclaimer() {
        executor.setKeepAliveTime(1, TimeUnit.MINUTES);
        executor.allowCoreThreadTimeOut(true);
    }

    /** Removes the name of file now, if it exists. Blocks. */
    void deleteFile(Path file) throws IOException {
        long sizeBytes = file.toFile().length();
        boolean isGradual = Linux.IS_AVAILABLE
                && sizeBytes > STEP_BYTES
                && pendingCount.get() < MAX_PENDING_COUNT
                && pendingBytes.get() + sizeBytes < file.toFile().getUsableSpace() / USABLE_BYTES_PER_PENDING_BYTE;
        int descriptor = isGradual ? Linux.openForWrites(file) : DiskFileHandle.NO_DESCRIPTOR;
        try {
            Files.deleteIfExists(file);
        } finally {
            if (descriptor >= 0) {
                pendingCount.incrementAndGet();
                pendingBytes.addAndGet(sizeBytes);
                executor.execute(() -> reclaimSpace(descriptor, sizeBytes, 1));
            }
        }
    }

    /** Only a file without a name and without another descriptor, in any process, may be truncated. */
    private void reclaimSpace(int descriptor, long sizeBytes, int attemptCount) {
        boolean hasNoName = hasNoName(descriptor);
        if (hasNoName && Linux.isOnlyDescriptor(descriptor)) {
            truncateInSteps(descriptor, sizeBytes);
        } else if (hasNoName && attemptCount < MAX_ATTEMPT_COUNT) {
            var _ = executor.schedule(
                    () -> reclaimSpace(descriptor, sizeBytes, attemptCount + 1),
                    RETRY_DELAY_MILLIS,
                    TimeUnit.MILLISECONDS);
            return;
        }
        Linux.closeDescriptor(descriptor);
        pendingBytes.addAndGet(-sizeBytes);
        pendingCount.decrementAndGet();
    }

    private static boolean hasNoName(int descriptor) {
        try {
            return Files.getAttribute(Path.of("/proc/self/fd/" + descriptor), "unix:nlink")
                    .equals(0);
        } catch (IOException _) {
            return false;
        }
    }

    private static void truncateInSteps(int descriptor, long sizeBytes) {
        for (long remainingBytes = sizeBytes - STEP_BYTES; remainingBytes > 0; remainingBytes -= STEP_BYTES) {
            long startNanos = System.nanoTime();
            // Without the sync, one commit of the file system's journal would discard all steps together.
            if (!Linux.truncateDurably(descriptor, remainingBytes)) {
                return;
            }
            LockSupport.parkNanos(PAUSE_FACTOR * (System.nanoTime() - startNanos));
        }
    }

    int getPendingCount() {
        return pendingCount.get();
    }
}
