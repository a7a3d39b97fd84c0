package dev.tutti.core.runtime;

import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A single thread that runs tasks to completion. Only {@link #execute} and {@link #getClock} may be called from other
 * threads. A task that throws stops the node, because its internal state can no longer be trusted.
 */
public interface EventLoop extends Executor {
    /** Queues a task; tasks from one thread run in order. Never runs it inline. */
    @Override
    void execute(Runnable task);

    Clock getClock();

    /** Returns this loop's generator, which differs between starts of a node. */
    RandomGenerator getRandom();

    /** Returns this loop's access to the node's memory budget. */
    MemoryAccount getMemory();

    Cancellable schedule(long delayNanos, Runnable task);

    /**
     * Runs task once, after the events that are ready now and before the loop sleeps. A task may register further
     * ones, which also run before the loop sleeps. Batched work, such as a socket flush or a log sync, starts here.
     */
    void runAfterBatch(Runnable task);

    /**
     * Queues one step, of about 50 µs, of work that no client waits for. Steps run in order, after the requests that are
     * ready, within a small budget per iteration, which a long step overdraws. Long work queues its next step itself.
     *
     * @param name a constant, under which an overrun is recorded
     */
    default void executeBackground(String name, Runnable step) {
        execute(step);
    }

    /** Runs task now, and records an overrun under the constant name instead of that of the enclosing task. */
    default void runNamed(String name, Runnable task) {
        task.run();
    }

    /** Runs task on another thread. The future completes on this loop, exceptionally if task throws. */
    <T> CompletableFuture<T> submitBlocking(WorkClass workClass, Callable<T> task);

    /** Returns a loader whose reads complete on this loop. */
    default BlockLoader getBlockLoader() {
        return new ThreadBlockLoader(this);
    }

    /** Runs task repeatedly with periodNanos between runs, for as long as the loop lives. */
    default void scheduleRepeatedly(long periodNanos, Runnable task) {
        schedule(periodNanos, () -> {
            task.run();
            scheduleRepeatedly(periodNanos, task);
        });
    }

    /** Like {@link Reservation#resizeOrAcquire}, but completes with false, holding nothing, after timeoutNanos. */
    default CompletableFuture<Boolean> reserveWithin(Reservation reservation, long byteCount, long timeoutNanos) {
        CompletableFuture<Void> grant = reservation.resizeOrAcquire(byteCount);
        if (grant.isDone()) {
            return CompletableFuture.completedFuture(true);
        }
        Cancellable timeout = schedule(timeoutNanos, reservation::release);
        return grant.handle((_, cancellation) -> {
            timeout.cancel();
            return cancellation == null;
        });
    }

    /** Like {@link MemoryAccount#callReserved}, but calls timeoutHandler instead of work after a wait of timeoutNanos. */
    default <T> CompletableFuture<T> callReservedWithin(
            MemoryPool pool,
            long byteCount,
            long timeoutNanos,
            Supplier<CompletableFuture<T>> work,
            Supplier<CompletableFuture<T>> timeoutHandler) {
        Reservation reservation = getMemory().createReservation(pool);
        return reserveWithin(reservation, byteCount, timeoutNanos)
                .thenCompose(isReserved -> isReserved ? work.get() : timeoutHandler.get())
                .whenComplete((_, _) -> reservation.release());
    }

    /** Returns a future that completes on this loop after delayNanos. */
    default CompletableFuture<Void> delay(long delayNanos) {
        var future = new CompletableFuture<Void>();
        schedule(delayNanos, () -> future.complete(null));
        return future;
    }

    /**
     * Ends a chain of futures whose failure is a bug: if future fails, its exception is thrown on this loop instead of
     * being lost.
     */
    default void requireSuccess(CompletableFuture<?> future) {
        var _ = future.whenComplete((_, failure) -> {
            if (failure != null) {
                execute(() -> {
                    throw new IllegalStateException("asynchronous task failed", failure);
                });
            }
        });
    }
}
