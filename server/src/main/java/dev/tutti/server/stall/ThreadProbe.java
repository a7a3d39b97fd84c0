package dev.tutti.server.stall;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the counters of the kernel and the JVM that explain a stall. Confined to the thread that opens it. */
public final class ThreadProbe implements AutoCloseable {
    /**
     * @param runQueueNanos the time for which the thread has waited for a processor; zero on a system other than Linux
     * @param pauseCount the collector's pauses, which precede the end of their cycle
     */
    public record Counters(long runQueueNanos, long loadedClassCount, long pauseCount, long cycleCount) {}

    private static final ClassLoadingMXBean CLASSES = ManagementFactory.getClassLoadingMXBean();
    private static final List<GarbageCollectorMXBean> COLLECTORS = ManagementFactory.getGarbageCollectorMXBeans();

    private @Nullable RandomAccessFile schedulerStatistics;
    private final byte[] buffer = new byte[64];

    /** Makes the current thread the one that is measured. */
    public void open() {
        try {
            schedulerStatistics = new RandomAccessFile("/proc/thread-self/schedstat", "r");
        } catch (IOException _) {
            // Without the file, preemption is reported as a suspension or a late wakeup.
        }
    }

    /** Takes a few microseconds. */
    public Counters readCounters() {
        long pauseCount = 0;
        long cycleCount = 0;
        for (GarbageCollectorMXBean collector : COLLECTORS) {
            if (collector.getName().endsWith("Pauses")) {
                pauseCount += collector.getCollectionCount();
            } else {
                cycleCount += collector.getCollectionCount();
            }
        }
        return new Counters(readRunQueueNanos(), CLASSES.getTotalLoadedClassCount(), pauseCount, cycleCount);
    }

    /** Parses the second of the file's three numbers. */
    private long readRunQueueNanos() {
        if (schedulerStatistics == null) {
            return 0;
        }
        try {
            schedulerStatistics.seek(0);
            int length = schedulerStatistics.read(buffer);
            long nanos = 0;
            for (int index = 0, field = 0; index < length && field < 2; index++) {
                if (buffer[index] == ' ') {
                    field++;
                } else if (field == 1) {
                    nanos = 10 * nanos + buffer[index] - '0';
                }
            }
            return nanos;
        } catch (IOException _) {
            return 0;
        }
    }

    @Override
    public void close() throws IOException {
        if (schedulerStatistics != null) {
            schedulerStatistics.close();
        }
    }
}
