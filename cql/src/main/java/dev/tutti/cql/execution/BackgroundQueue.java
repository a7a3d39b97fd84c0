package dev.tutti.cql.execution;

import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.scheduler.RequestPacer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits the weight of a shard's running background statements by the background scheduler's share. The others wait in
 * order, before they reserve result memory. None is refused: after {@link #MAX_WAIT_NANOS} it starts anyway. See
 * journal/design/request-priorities.md. Confined to the shard's loop.
 */
public final class BackgroundQueue {
    /** The weight of one page of a scan. A small read or write has the weight 1. */
    public static final int SCAN_WEIGHT = 8;

    /** A request weighs one more for each of these in its body. */
    static final int BYTES_PER_WEIGHT = 16 << 10;

    /** A quarter of the stock Java driver's timeout. */
    static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    static final int WEIGHT_PER_SHARE = 16;

    private record Entry(int weight, long deadlineNanos, CompletableFuture<Void> turn) {}

    private final EventLoop loop;
    private final RequestPacer pacer;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long runningWeight;
    private boolean isTimerScheduled;

    BackgroundQueue(EventLoop loop, RequestPacer pacer) {
        this.loop = loop;
        this.pacer = pacer;
    }

    /** Completes when a statement may start. Call {@link #release} when it has ended. */
    CompletableFuture<Void> acquire(int weight) {
        var entry = new Entry(weight, loop.getClock().getMonotonicNanos() + MAX_WAIT_NANOS, new CompletableFuture<>());
        entries.add(entry);
        startStatements();
        return entry.turn();
    }

    void release(int weight) {
        runningWeight -= weight;
        startStatements();
    }

    private void startStatements() {
        double maxWeight = WEIGHT_PER_SHARE * pacer.useShare();
        long nowNanos = loop.getClock().getMonotonicNanos();
        while (!entries.isEmpty()
                && (runningWeight < maxWeight || nowNanos - entries.getFirst().deadlineNanos() >= 0)) {
            Entry entry = entries.remove();
            runningWeight += entry.weight();
            entry.turn().complete(null);
        }
        if (!entries.isEmpty() && !isTimerScheduled) {
            isTimerScheduled = true;
            loop.schedule(entries.getFirst().deadlineNanos() - nowNanos, () -> {
                isTimerScheduled = false;
                startStatements();
            });
        }
    }
}
