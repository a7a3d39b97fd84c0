package dev.tutti.server.runtime;

import dev.tutti.core.runtime.Clock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** The machine's clocks. */
final class SystemClock implements Clock {
    private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    @Override
    public long getWallMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getSlewNanos() {
        // A pause between reading the two clocks raises a measurement.
        return Linux.IS_AVAILABLE ? Math.min(measureSlewNanos(), measureSlewNanos()) : 0;
    }

    private static long measureSlewNanos() {
        long rawNanos = Linux.getRawMonotonicNanos();
        return System.nanoTime() - rawNanos;
    }

    @Override
    public long getThreadBlockedNanos() {
        try {
            // The second field is the time in the run queue.
            long runQueueNanos =
                    Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", 3)[1]);
            return System.nanoTime() - getThreadCpuNanos() - runQueueNanos;
        } catch (IOException _) {
            return 0;
        }
    }

    @Override
    public long getThreadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }
}
