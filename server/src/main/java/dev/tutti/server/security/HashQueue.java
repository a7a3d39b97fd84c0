package dev.tutti.server.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs password hashes on one thread, first those of the addresses with the fewest pending and mismatched ones. A full
 * queue refuses the task that would run last, so guesses from one address displace no login from another. Thread-safe.
 */
final class HashQueue {
    static final int MAX_QUEUED_HASHES = 32;

    private static final int MAX_ADDRESS_COUNT = 1 << 16;
    private static final Duration ADDRESS_EXPIRY = Duration.ofMinutes(10);

    private record Task<T>(
            long rank, long sequence, String address, Supplier<@Nullable T> computation, CompletableFuture<T> result) {}

    private final Executor thread = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("tutti-password").factory());

    /** By address, the tasks that are pending or have found a mismatch. */
    private final Cache<String, Long> ranks = Caffeine.newBuilder()
            .maximumSize(MAX_ADDRESS_COUNT)
            .expireAfterWrite(ADDRESS_EXPIRY)
            .build();

    private final NavigableSet<Task<?>> tasks =
            new TreeSet<>(Comparator.<Task<?>>comparingLong(Task::rank).thenComparingLong(Task::sequence));

    private long nextSequence;

    /**
     * @param address empty for a client that has logged in
     * @param computation returns null for a mismatch
     */
    <T> CompletableFuture<T> submitHashing(String address, Supplier<@Nullable T> computation) {
        var result = new CompletableFuture<T>();
        Task<?> refused;
        synchronized (this) {
            tasks.add(new Task<>(addRank(address, 1), nextSequence++, address, computation, result));
            refused = tasks.size() > MAX_QUEUED_HASHES ? tasks.removeLast() : null;
        }
        if (refused == null) {
            thread.execute(() -> runTask(removeFirstTask()));
        } else {
            var _ = addRank(refused.address(), -1);
            // Caffeine logs every failure of a load but a timeout or a cancellation.
            refused.result()
                    .completeExceptionally(
                            new TimeoutException(MAX_QUEUED_HASHES + " password checks are already queued"));
        }
        return result;
    }

    private synchronized Task<?> removeFirstTask() {
        return tasks.removeFirst();
    }

    private <T> void runTask(Task<T> task) {
        try {
            T value = task.computation().get();
            if (value != null) {
                var _ = addRank(task.address(), -1);
            }
            task.result().complete(value);
        } catch (RuntimeException e) {
            task.result().completeExceptionally(e);
        }
    }

    private long addRank(String address, long delta) {
        return ranks.asMap().merge(address, delta, Long::sum);
    }
}
