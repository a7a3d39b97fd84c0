package dev.tutti.server.runtime;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Times the syncs that are running, since one that hangs reports nothing itself. Thread-safe. */
public final class SyncTimers {
    private static final long IDLE = Long.MIN_VALUE;

    private final List<AtomicLong> startTimes = new CopyOnWriteArrayList<>();

    /** @param executor runs one task at a time */
    Executor createTimedExecutor(Executor executor) {
        var startNanos = new AtomicLong(IDLE);
        startTimes.add(startNanos);
        return task -> executor.execute(() -> {
            startNanos.setRelease(System.nanoTime());
            try {
                task.run();
            } finally {
                startNanos.setRelease(IDLE);
            }
        });
    }

    /** Returns for how long the oldest running sync has run, or zero. */
    public Duration getMaxPendingDuration() {
        return Duration.ofNanos(getMaxPendingNanos());
    }

    /** The same without allocation, for the request path. */
    public long getMaxPendingNanos() {
        long nowNanos = System.nanoTime();
        long maxNanos = 0;
        for (int index = 0; index < startTimes.size(); index++) {
            long startNanos = startTimes.get(index).get();
            maxNanos = startNanos == IDLE ? maxNanos : Math.max(maxNanos, nowNanos - startNanos);
        }
        return maxNanos;
    }
}
