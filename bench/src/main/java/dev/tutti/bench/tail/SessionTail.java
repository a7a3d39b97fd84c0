package dev.tutti.bench.tail;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps one session's slowest requests of each second, and the stalls of its driver's I/O thread. Thread-safe. */
public final class SessionTail {
    static final String IO_THREAD_CAUSE = "client I/O thread";

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PROBE_PERIOD_NANOS = 500_000;
    private static final long MIN_STALL_NANOS = 700_000;
    private static final int MIN_CAPACITY = 100;

    /** Times are those of {@link System#nanoTime}. */
    record Request(long scheduledNanos, long sendDelayNanos, long latencyNanos, boolean isWrite) {}

    record Second(long index, long requestCount, List<Request> slowestRequests) {}

    record Records(List<Second> seconds, List<ObservedStall> stalls) {}

    private final long originNanos;
    private final int sessionCount;
    private final Runnable probeTask = this::finishProbe;
    private volatile @Nullable EventExecutor ioThread;
    private volatile boolean isProbing;
    private volatile long probeNanos = System.nanoTime();

    // Guarded by this.
    private final PriorityQueue<Request> slowestRequests =
            new PriorityQueue<>(Comparator.comparingLong(Request::latencyNanos));
    private Records records = new Records(new ArrayList<>(), new ArrayList<>());
    private int capacity = MIN_CAPACITY;
    private long secondIndex;
    private long requestCount;

    SessionTail(long originNanos, int sessionCount) {
        this.originNanos = originNanos;
        this.sessionCount = sessionCount;
    }

    /** Measures, now and then, how long a task waits for the I/O thread. Call this from one thread, after a send. */
    public void probeIoThread(long nowNanos) {
        EventExecutor executor = ioThread;
        if (executor != null && !isProbing && nowNanos - probeNanos >= PROBE_PERIOD_NANOS) {
            isProbing = true;
            probeNanos = System.nanoTime();
            executor.execute(probeTask);
        }
    }

    private void finishProbe() {
        long delayNanos = System.nanoTime() - probeNanos;
        if (delayNanos > MIN_STALL_NANOS) {
            long startMicros = ObservedStall.convertToMicros(probeNanos);
            synchronized (this) {
                records.stalls()
                        .add(new ObservedStall(IO_THREAD_CAUSE, startMicros, startMicros + delayNanos / 1000, true));
            }
        }
        isProbing = false;
    }

    /** Call this on the thread that completed the request, which is normally the driver's I/O thread. */
    public synchronized void recordRequest(long scheduledNanos, long sentNanos, long endNanos, boolean isWrite) {
        if (ioThread == null) {
            ioThread = ThreadExecutorMap.currentExecutor();
        }
        finishSecondBefore(endNanos);
        requestCount++;
        long latencyNanos = endNanos - scheduledNanos;
        if (slowestRequests.size() >= capacity) {
            if (latencyNanos <= slowestRequests.element().latencyNanos()) {
                return;
            }
            slowestRequests.remove();
        }
        slowestRequests.add(new Request(scheduledNanos, sentNanos - scheduledNanos, latencyNanos, isWrite));
    }

    private void finishSecondBefore(long nowNanos) {
        long index = (nowNanos - originNanos) / SECOND_NANOS;
        if (index > secondIndex) {
            records.seconds().add(new Second(secondIndex, requestCount, new ArrayList<>(slowestRequests)));
            // The slowest 1% of all sessions may be this one's.
            capacity = (int) Math.max(MIN_CAPACITY, requestCount * sessionCount / 100 * 11 / 10);
            slowestRequests.clear();
            requestCount = 0;
            secondIndex = index;
        }
    }

    /** Removes the seconds that have ended by nowNanos, and the stalls so far. */
    synchronized Records drainRecords(long nowNanos) {
        finishSecondBefore(nowNanos);
        Records drained = records;
        records = new Records(new ArrayList<>(), new ArrayList<>());
        return drained;
    }
}
