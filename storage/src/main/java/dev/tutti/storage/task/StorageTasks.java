package dev.tutti.storage.task;

import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.StorageException;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one engine's blocking work, and decides what its failures mean. Confined to the loop. */
public final class StorageTasks {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageTasks.class);
    private static final long POLL_INTERVAL_NANOS = 1_000_000;

    private final EventLoop loop;
    private final BackgroundScheduler scheduler;
    private final long retryDelayNanos;
    private final Consumer<IOException> failureHandler;

    private int runningCount;
    private final AtomicInteger waitingForSpaceCount = new AtomicInteger();
    private boolean isStopped;

    /** @param failureHandler receives the I/O failures that the engine cannot survive */
    public StorageTasks(
            EventLoop loop, BackgroundScheduler scheduler, long retryDelayNanos, Consumer<IOException> failureHandler) {
        this.loop = loop;
        this.scheduler = scheduler;
        this.retryDelayNanos = retryDelayNanos;
        this.failureHandler = failureHandler;
    }

    public static StorageException createClosedException() {
        return new StorageException(StorageException.Reason.CLOSED, "the storage engine has stopped");
    }

    public EventLoop getLoop() {
        return loop;
    }

    /** Runs task at once on another thread; fails without running it once stopped. */
    public <T> CompletableFuture<T> runNow(WorkClass workClass, Callable<T> task) {
        return isStopped
                ? CompletableFuture.failedFuture(createClosedException())
                : track(loop.submitBlocking(workClass, task));
    }

    /** Runs slice when the scheduler admits it; fails without running it once stopped. */
    public <T> CompletableFuture<T> runPaced(JobKind kind, Callable<T> slice) {
        return isStopped
                ? CompletableFuture.failedFuture(createClosedException())
                : track(scheduler.runBlocking(kind, slice));
    }

    /** Tells the scheduler that a disk operation, for which a client has waited since startNanos, has just ended. */
    public void recordDiskWait(long startNanos) {
        long nowNanos = loop.getClock().getMonotonicNanos();
        scheduler.recordDiskLatency(nowNanos, nowNanos - startNanos);
    }

    /** Closes or deletes something that nothing depends on, even once stopped. Recovery removes what this misses. */
    public void runCleanup(Closeable cleanup) {
        loop.requireSuccess(track(loop.submitBlocking(WorkClass.BACKGROUND, () -> {
            try {
                cleanup.close();
            } catch (IOException e) {
                LOGGER.warn("Cannot close or delete an obsolete file", e);
            }
            return null;
        })));
    }

    private <T> CompletableFuture<T> track(CompletableFuture<T> task) {
        runningCount++;
        return task.whenComplete((_, _) -> runningCount--);
    }

    /** Repeats attempt, which must write all its data again, for as long as it fails for lack of space. */
    public <T> CompletableFuture<T> retryWhileDiskFull(Supplier<CompletableFuture<T>> attempt) {
        var result = new CompletableFuture<T>();
        runAttempt(attempt, result, false);
        return result;
    }

    private <T> void runAttempt(Supplier<CompletableFuture<T>> attempt, CompletableFuture<T> result, boolean isRetry) {
        var _ = attempt.get().whenComplete((value, failure) -> {
            boolean isDiskFull = failure != null && Futures.unwrap(failure) instanceof DiskFullException;
            if (isDiskFull != isRetry) {
                waitingForSpaceCount.addAndGet(isDiskFull ? 1 : -1);
            }
            if (failure == null) {
                result.complete(value);
            } else if (isDiskFull) {
                loop.schedule(retryDelayNanos, () -> runAttempt(attempt, result, true));
            } else {
                result.completeExceptionally(Futures.unwrap(failure));
            }
        });
    }

    /** Returns whether an operation in {@link #retryWhileDiskFull} has not succeeded since the disk was full. Thread-safe. */
    public boolean isWaitingForSpace() {
        return waitingForSpaceCount.get() > 0;
    }

    /** Ends a chain that the engine depends on: an I/O failure stops the engine, and any other is a bug. */
    public void requireSuccess(CompletableFuture<?> future) {
        loop.requireSuccess(future.exceptionallyCompose(failure -> {
            if (!(Futures.unwrap(failure) instanceof IOException ioFailure)) {
                return CompletableFuture.failedFuture(failure);
            }
            if (!isStopped) {
                failureHandler.accept(ioFailure);
            }
            return CompletableFuture.completedFuture(null);
        }));
    }

    public boolean isStopped() {
        return isStopped;
    }

    /** Refuses further tasks. */
    public void stop() {
        isStopped = true;
    }

    /** Completes once no task is running. Call it after {@link #stop}. */
    public CompletableFuture<Void> awaitIdle() {
        return pollUntil(() -> runningCount == 0);
    }

    /** Completes once condition holds. It polls, so it is only for shutting down. */
    public CompletableFuture<Void> pollUntil(BooleanSupplier condition) {
        return Futures.repeatWhile(
                loop, () -> loop.delay(POLL_INTERVAL_NANOS).thenApply(_ -> !condition.getAsBoolean()));
    }
}
