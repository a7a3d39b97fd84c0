package dev.tutti.server.runtime;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how many threads run the shards. The count doubles within milliseconds when one of them is full, and halves
 * after a second in which their work would have fitted at every moment. CPU time tells neither, because a thread with little to do
 * spends it on small batches. Thread-safe.
 */
final class ThreadCountPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadCountPolicy.class);
    private static final long SHORT_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long LONG_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A full thread hardly waits, and its iterations are so long that requests wait for them. */
    private static final double MIN_FULL_UTILIZATION = 0.85;

    private static final long MIN_FULL_ITERATION_NANOS = 350_000;

    /** A thread that spends this share of its time in tasks has no room for a collection or a peer's failure. */
    private static final double MIN_FULL_WORK_SHARE = 0.8;

    /**
     * The same for a node that spends idle time on latency. Requests hardly queue at this share, and a peer's failure
     * raises it by half, so no thread is added just when the code that handles the failure runs.
     */
    private static final double MIN_BUSY_WORK_SHARE = 0.35;

    /** The same if the larger count would take processors that the log, the collector and background work use. */
    private static final double MIN_VERY_BUSY_WORK_SHARE = 0.6;

    /** Taking the last processor from the log and the collector costs more latency than shorter iterations save. */
    private static final long MIN_OVERLOADED_ITERATION_NANOS = 1_000_000;

    private static final double MIN_OVERLOADED_UTILIZATION = 0.4;

    /** A window that a pause has mostly filled says little about the load. */
    private static final double MIN_AVAILABLE_SHARE = 0.5;

    /** The most work, as a share of a short window, that a thread gets from a lower count. Larger batches then shrink it. */
    private static final double MAX_WORK_SHARE = 0.85;

    /** The same for a node that spends idle time on latency, as a part of the share at which the count would grow again. */
    private static final double MAX_BUSY_RATIO = 0.8;

    /** A count that was full sooner than this after a decrease is tried again only after a delay, which then doubles. */
    private static final long TRIAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(64);

    /** One thread's current short window. Confined to that thread. */
    private static final class Window {
        long startNanos;
        long cpuNanos;
        long workNanos;
        long lostNanos;
        int iterationCount;

        /** Returns the time for which the thread ran or slept. The rest went to other threads or to the hypervisor. */
        long getAvailableNanos(long nowNanos) {
            long durationNanos = nowNanos - startNanos;
            return Math.max(durationNanos - lostNanos, (long) (MIN_AVAILABLE_SHARE * durationNanos));
        }

        boolean exceeds(double utilization, long iterationNanos, long nowNanos) {
            return cpuNanos > utilization * getAvailableNanos(nowNanos) && cpuNanos > iterationNanos * iterationCount;
        }
    }

    private final int shardCount;
    private final int processorCount;
    private final Window[] windows;
    private volatile int threadCount = 1;

    // Guarded by this.
    private long retryDelayNanos;
    private boolean hasDecreased;
    private long changeNanos;
    private long longStartNanos;
    private final double[] lastWorkShares;
    private double peakWorkShare;

    ThreadCountPolicy(int shardCount, int processorCount, long nowNanos) {
        this.shardCount = shardCount;
        this.processorCount = processorCount;
        windows = new Window[shardCount];
        lastWorkShares = new double[shardCount];
        Arrays.setAll(windows, _ -> new Window());
        setThreadCount(1, nowNanos);
    }

    int getThreadCount() {
        return threadCount;
    }

    synchronized void setThreadCount(int count, long nowNanos) {
        hasDecreased = count < threadCount;
        threadCount = count;
        changeNanos = nowNanos;
        longStartNanos = nowNanos;
        peakWorkShare = 0;
        Arrays.fill(lastWorkShares, 0);
    }

    /**
     * Called by the thread of threadIndex after each iteration. Returns whether the count has changed.
     *
     * @param favorsLatency whether idle processors may be spent on shorter queues
     */
    boolean recordIteration(int threadIndex, Iteration iteration, boolean favorsLatency) {
        Window window = windows[threadIndex];
        window.cpuNanos += iteration.cpuNanos();
        window.workNanos += iteration.workNanos();
        window.lostNanos += iteration.lostNanos();
        window.iterationCount++;
        if (iteration.endNanos() - window.startNanos < SHORT_WINDOW_NANOS) {
            return false;
        }
        windows[threadIndex] = new Window();
        windows[threadIndex].startNanos = iteration.endNanos();
        return evaluateWindow(threadIndex, window, iteration.endNanos(), favorsLatency);
    }

    private synchronized boolean evaluateWindow(int threadIndex, Window window, long nowNanos, boolean favorsLatency) {
        int count = threadCount;
        int largerCount = findLargerCount(count);
        double workShare = (double) window.workNanos / window.getAvailableNanos(nowNanos);
        lastWorkShares[threadIndex] = workShare;
        peakWorkShare =
                Math.max(peakWorkShare, Arrays.stream(lastWorkShares, 0, count).sum());
        boolean isFull = largerCount < processorCount
                && (workShare > (favorsLatency ? getBusyWorkShare(largerCount) : MIN_FULL_WORK_SHARE)
                        || window.exceeds(MIN_FULL_UTILIZATION, MIN_FULL_ITERATION_NANOS, nowNanos));
        boolean isOverloaded = window.exceeds(MIN_OVERLOADED_UTILIZATION, MIN_OVERLOADED_ITERATION_NANOS, nowNanos);
        if (largerCount > count && window.startNanos - changeNanos >= 0 && (isFull || isOverloaded)) {
            boolean hasTrialFailed = hasDecreased && nowNanos - changeNanos < TRIAL_NANOS;
            retryDelayNanos =
                    hasTrialFailed ? Math.clamp(2 * retryDelayNanos, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS) : 0;
            setThreadCount(largerCount, nowNanos);
        } else if (nowNanos - longStartNanos >= LONG_WINDOW_NANOS) {
            endLongWindow(nowNanos, favorsLatency);
        }
        if (count != threadCount) {
            LOGGER.debug(
                    "Shards now run on {} threads; iterations took {} µs, {} µs of it in tasks, every {} µs",
                    threadCount,
                    window.cpuNanos / window.iterationCount / 1000,
                    window.workNanos / window.iterationCount / 1000,
                    (nowNanos - window.startNanos) / window.iterationCount / 1000);
        }
        return count != threadCount;
    }

    private void endLongWindow(long nowNanos, boolean favorsLatency) {
        int smallerCount = Math.ceilDiv(threadCount, 2);
        // The first thread gets the most shards.
        double firstThreadShare = (double) Math.ceilDiv(shardCount, smallerCount) / shardCount;
        double workShare = peakWorkShare * firstThreadShare;
        double maxWorkShare = favorsLatency ? MAX_BUSY_RATIO * getBusyWorkShare(threadCount) : MAX_WORK_SHARE;
        // A load that has nearly ended needs no delay.
        boolean isDue = nowNanos - changeNanos >= retryDelayNanos || workShare < maxWorkShare / 4;
        if (smallerCount < threadCount && workShare < maxWorkShare && isDue) {
            setThreadCount(smallerCount, nowNanos);
        }
        longStartNanos = nowNanos;
        peakWorkShare = 0;
    }

    private double getBusyWorkShare(int largerCount) {
        return 2 * largerCount <= processorCount ? MIN_BUSY_WORK_SHARE : MIN_VERY_BUSY_WORK_SHARE;
    }

    /** The counts in use are shardCount and its repeated halves, rounded up. */
    private int findLargerCount(int count) {
        int largerCount = shardCount;
        while (Math.ceilDiv(largerCount, 2) > count) {
            largerCount = Math.ceilDiv(largerCount, 2);
        }
        return largerCount;
    }
}
