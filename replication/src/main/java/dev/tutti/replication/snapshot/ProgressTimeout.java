package dev.tutti.replication.snapshot;

import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Ends the wait for a task whose progress stands still, however long the task takes. Confined to its loop. */
final class ProgressTimeout {
    private final EventLoop loop;
    private final long periodNanos;
    private final LongSupplier progress;
    private final Runnable expiryHandler;
    private Cancellable timer;

    private ProgressTimeout(EventLoop loop, long periodNanos, LongSupplier progress, Runnable expiryHandler) {
        this.loop = loop;
        this.periodNanos = periodNanos;
        this.progress = progress;
        this.expiryHandler = expiryHandler;
        timer = scheduleCheck();
    }

    /** Completes like task, or with timeoutError after a whole period in which progress has not changed. */
    static <T> CompletableFuture<T> applyTo(
            CompletableFuture<T> task,
            EventLoop loop,
            long periodNanos,
            LongSupplier progress,
            Supplier<Exception> timeoutError) {
        CompletableFuture<T> result = task.copy();
        var timeout = new ProgressTimeout(
                loop, periodNanos, progress, () -> result.completeExceptionally(timeoutError.get()));
        return result.whenComplete((_, _) -> timeout.timer.cancel());
    }

    private Cancellable scheduleCheck() {
        long initialProgress = progress.getAsLong();
        return loop.schedule(periodNanos, () -> {
            if (progress.getAsLong() == initialProgress) {
                expiryHandler.run();
            } else {
                timer = scheduleCheck();
            }
        });
    }
}
