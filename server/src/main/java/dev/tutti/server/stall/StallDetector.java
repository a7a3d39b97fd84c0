package dev.tutti.server.stall;

import dev.tutti.server.stall.Stall.Cause;
import dev.tutti.server.stall.ThreadProbe.Counters;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Finds the stalls of one loop thread, and their causes. See journal/design/stalls.md. Confined to that thread. */
public final class StallDetector {
    public static final long THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A stall is explained by how the counters have changed since a sample of at most about this age. */
    private static final long SAMPLING_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final StallLog log;
    private final String threadName;
    private final boolean isLog;
    private final Supplier<Counters> probe;
    private Counters counters = new Counters(0, 0, 0, 0);
    private long sampleNanos;
    private boolean isCollecting;

    private Object longestTask = "";
    private long longestTaskNanos;

    /** @param isLog whether the thread writes the log, and so blocks in its tasks */
    public StallDetector(StallLog log, String threadName, boolean isLog, Supplier<Counters> probe) {
        this.log = log;
        this.threadName = threadName;
        this.isLog = isLog;
        this.probe = probe;
    }

    /** @param task a name, or an object that is named after the class in which it was written */
    public static String getTaskName(Object task) {
        if (task instanceof String text) {
            return text;
        }
        String name = task.getClass().getName();
        int end = name.indexOf("$$");
        return name.substring(name.lastIndexOf('.') + 1, end < 0 ? name.length() : end);
    }

    /** @param task see {@link #getTaskName} */
    public void recordTask(Object task, long endNanos, long durationNanos) {
        if (isLog) {
            if (durationNanos > THRESHOLD_NANOS) {
                boolean isPreempted = 2 * takeSample(endNanos).runQueueNanos() > durationNanos;
                recordStall(endNanos - durationNanos, endNanos, isPreempted ? Cause.PREEMPTED : Cause.LOG_SYNC, "");
            }
        } else if (durationNanos > longestTaskNanos) {
            longestTask = task;
            longestTaskNanos = durationNanos;
        }
    }

    /** Records that work which was due at dueNanos has ended the thread's wait at startNanos. */
    public void recordWakeup(long dueNanos, long startNanos) {
        long delayNanos = startNanos - dueNanos;
        if (delayNanos > THRESHOLD_NANOS) {
            boolean isPreempted = 2 * takeSample(startNanos).runQueueNanos() > delayNanos;
            recordStall(dueNanos, startNanos, isPreempted ? Cause.PREEMPTED : Cause.LATE_WAKEUP, "");
        }
    }

    /** Records an iteration, without its wait for work. */
    public void recordIteration(long startNanos, long endNanos, long cpuNanos, long backgroundNanos) {
        long durationNanos = endNanos - startNanos;
        if (durationNanos > THRESHOLD_NANOS && !isLog) {
            Cause cause = findCause(takeSample(endNanos), durationNanos, cpuNanos, backgroundNanos);
            recordStall(startNanos, endNanos, cause, getTaskName(longestTask));
        } else if (Math.abs(endNanos - sampleNanos) > SAMPLING_PERIOD_NANOS) {
            var _ = takeSample(endNanos);
        }
        longestTask = "";
        longestTaskNanos = 0;
    }

    private Cause findCause(Counters increase, long durationNanos, long cpuNanos, long backgroundNanos) {
        if (2 * cpuNanos < durationNanos) {
            return 2 * increase.runQueueNanos() > durationNanos - cpuNanos ? Cause.PREEMPTED : Cause.SUSPENDED;
        } else if (increase.loadedClassCount() > 0) {
            return Cause.COLD_CODE;
        } else if (2 * backgroundNanos > durationNanos) {
            return Cause.BACKGROUND_STEP;
        } else if (2 * longestTaskNanos > durationNanos) {
            return Cause.TASK;
        }
        return isCollecting || increase.cycleCount() > 0 ? Cause.GC : Cause.QUEUE;
    }

    /** Returns the increase of the counters since the previous sample. */
    private Counters takeSample(long nowNanos) {
        Counters previous = counters;
        counters = probe.get();
        sampleNanos = nowNanos;
        var increase = new Counters(
                counters.runQueueNanos() - previous.runQueueNanos(),
                counters.loadedClassCount() - previous.loadedClassCount(),
                counters.pauseCount() - previous.pauseCount(),
                counters.cycleCount() - previous.cycleCount());
        isCollecting = increase.cycleCount() == 0 && (isCollecting || increase.pauseCount() > 0);
        return increase;
    }

    private void recordStall(long startNanos, long endNanos, Cause cause, String task) {
        log.recordStall(new Stall(
                StallLog.convertToMicros(startNanos), (endNanos - startNanos) / 1000, cause, threadName, isLog, task));
    }
}
