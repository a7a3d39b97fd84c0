package dev.tutti.bench.load;

import dev.tutti.bench.client.DriverErrors;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a finite set of idempotent requests as fast as the cluster takes them, retrying each until it succeeds. */
public final class BulkExecutor {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private BulkExecutor() {}

    /**
     * Runs {@code task} for each index below {@code taskCount}, on {@code concurrency} virtual threads.
     *
     * @throws IllegalStateException if a task was rejected as invalid, or still failed after the retry timeout
     */
    public static void executeAll(long taskCount, int concurrency, LongFunction<CompletionStage<?>> task) {
        var nextIndex = new AtomicLong();
        var firstFailure = new AtomicReference<@Nullable RuntimeException>();
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int worker = 0; worker < concurrency; worker++) {
                executor.execute(() -> {
                    try {
                        for (long next = nextIndex.getAndIncrement();
                                next < taskCount;
                                next = nextIndex.getAndIncrement()) {
                            long index = next;
                            executeWithRetries(() -> task.apply(index));
                        }
                    } catch (RuntimeException e) {
                        firstFailure.compareAndSet(null, e);
                        nextIndex.set(taskCount);
                    }
                });
            }
        }
        RuntimeException failure = firstFailure.get();
        if (failure != null) {
            throw failure;
        }
    }

    /** Blocks until one attempt of {@code request} succeeds; fails like {@link #executeAll}. */
    public static void executeWithRetries(Supplier<CompletionStage<?>> request) {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            try {
                request.get().toCompletableFuture().join();
                return;
            } catch (CompletionException e) {
                if (DriverErrors.isPermanent(e) || System.nanoTime() - deadlineNanos > 0) {
                    throw new IllegalStateException("bulk request failed: " + e.getCause(), e);
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }
}
