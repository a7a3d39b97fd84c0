package dev.tutti.server.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs password hashes, first those of the addresses with the fewest pending and mismatched ones, and within
 * an address those of such role names. A full queue refuses the task that would run last, so guesses displace no login
 * from another address or as another role.
 *
 * <p>Hashes run in parallel while passwords match, as after a restart. A mismatch leaves one thread, and each match adds
 * another. Thread-safe.
 */
final class HashQueue {
    static final int MAX_QUEUED_HASHES = 128;

    private static final int MAX_ADDRESS_COUNT = 1 << 16;
    private static final Duration ADDRESS_EXPIRY = Duration.ofMinutes(10);

    private record Task<T>(
            long sequence,
            String address,
            String roleKey,
            boolean isRetry,
            Supplier<@Nullable T> computation,
            CompletableFuture<T> result) {
        Task<T> withClient(String newAddress, String newRoleKey) {
            return new Task<>(sequence, newAddress, newRoleKey, isRetry, computation, result);
        }
    }

    private final Executor threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("tutti-password").factory());

    /** By address and by role key, the tasks that are pending or have found a mismatch. */
    private final Cache<String, Long> ranks = Caffeine.newBuilder()
            .maximumSize(MAX_ADDRESS_COUNT)
            .expireAfterWrite(ADDRESS_EXPIRY)
            .build();

    private final List<Task<?>> tasks = new ArrayList<>();
    private final Comparator<Task<?>> taskOrder = Comparator.<Task<?>>comparingLong(task -> getRank(task.address()))
            .thenComparingLong(task -> getRank(task.roleKey()))
            .thenComparing(task -> !task.isRetry())
            .thenComparingLong(Task::sequence);

    private final int maxThreadCount;
    private int allowedThreadCount;
    private int runningThreadCount;
    private long nextSequence;

    HashQueue(int maxThreadCount) {
        this.maxThreadCount = maxThreadCount;
        allowedThreadCount = maxThreadCount;
    }

    /**
     * @param address empty for a client that has logged in
     * @param computation returns null for a mismatch
     */
    <T> CompletableFuture<T> submitHashing(String address, String roleName, Supplier<@Nullable T> computation) {
        return submitHashing(address, roleName, false, computation);
    }

    /** @param isRetry whether the same password was refused before, which lets it precede others of equal rank */
    <T> CompletableFuture<T> submitHashing(
            String address, String roleName, boolean isRetry, Supplier<@Nullable T> computation) {
        var result = new CompletableFuture<T>();
        String roleKey = createRoleKey(address, roleName);
        Task<?> refused = null;
        synchronized (this) {
            var task = new Task<T>(nextSequence++, address, roleKey, isRetry, computation, result);
            tasks.add(task);
            addRank(task, 1);
            if (tasks.size() > MAX_QUEUED_HASHES) {
                refused = Collections.max(tasks, taskOrder);
                tasks.remove(refused);
                addRank(refused, -1);
            }
            startTasks();
        }
        if (refused != null) {
            // Caffeine logs every failure of a load but a timeout or a cancellation.
            refused.result()
                    .completeExceptionally(
                            new TimeoutException(MAX_QUEUED_HASHES + " password checks are already queued"));
        }
        return result;
    }

    /** Assigns the queued task of result, if any, to a further client that waits for it, if it then runs sooner. */
    @SuppressWarnings("ReferenceEquality")
    synchronized void promoteTask(CompletableFuture<?> result, String address, String roleName) {
        tasks.replaceAll(task -> {
            if (task.result() != result) {
                return task;
            }
            Task<?> promoted = task.withClient(address, createRoleKey(address, roleName));
            addRank(task, -1);
            Task<?> first = taskOrder.compare(promoted, task) < 0 ? promoted : task;
            addRank(first, 1);
            return first;
        });
    }

    /** The hash code bounds the size of the key, since the client chooses roleName. */
    private static String createRoleKey(String address, String roleName) {
        return address + "/" + roleName.hashCode();
    }

    private synchronized void startTasks() {
        for (; runningThreadCount < allowedThreadCount && !tasks.isEmpty(); runningThreadCount++) {
            Task<?> task = Collections.min(tasks, taskOrder);
            tasks.remove(task);
            threads.execute(() -> runTask(task));
        }
    }

    private <T> void runTask(Task<T> task) {
        T value = null;
        try {
            value = task.computation().get();
            if (value != null) {
                addRank(task, -1);
            } else {
                limitToOneThread();
            }
            task.result().complete(value);
        } catch (RuntimeException e) {
            task.result().completeExceptionally(e);
        }
        finishTask(value != null);
    }

    /** Call it before the mismatch is reported, so that the client's next guesses already share one thread. */
    private synchronized void limitToOneThread() {
        allowedThreadCount = 1;
    }

    private synchronized void finishTask(boolean isMatch) {
        runningThreadCount--;
        if (isMatch) {
            allowedThreadCount = Math.min(maxThreadCount, allowedThreadCount + 1);
        }
        startTasks();
    }

    private long getRank(String key) {
        return ranks.asMap().getOrDefault(key, 0L);
    }

    private void addRank(Task<?> task, long delta) {
        ranks.asMap().merge(task.address(), delta, Long::sum);
        ranks.asMap().merge(task.roleKey(), delta, Long::sum);
    }
}
