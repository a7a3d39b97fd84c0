package dev.tutti.server;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** The first reason for a node to stop, and blocking waits that it cuts short. Thread-safe. */
final class StopSignal {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final CompletableFuture<Void> reason = new CompletableFuture<>();

    void requestStop() {
        reason.complete(null);
    }

    void reportFailure(Throwable failure) {
        reason.completeExceptionally(failure);
    }

    boolean isRaised() {
        return reason.isDone();
    }

    /** Blocks until the signal is raised, and throws if the reason is a failure. */
    void awaitReason() {
        reason.join();
    }

    /** Returns false if the signal was raised first. Throws if future or the node has failed. */
    boolean awaitCompletion(CompletableFuture<?> future) {
        var _ = CompletableFuture.anyOf(future, reason).join();
        return !isRaised();
    }

    /** Returns false if the signal was raised within duration. */
    boolean sleep(Duration duration) {
        try {
            reason.get(duration.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        } catch (ExecutionException | TimeoutException _) {
            // The result below tells these two apart.
        }
        return !isRaised();
    }

    /** Returns false if timeout passed, or the signal was raised, before condition held. */
    boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos >= 0 || !sleep(POLL_INTERVAL)) {
                return false;
            }
        }
        return true;
    }
}
