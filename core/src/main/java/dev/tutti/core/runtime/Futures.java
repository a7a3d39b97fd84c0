package dev.tutti.core.runtime;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Combinators that {@link CompletableFuture} lacks. */
public final class Futures {
    private Futures() {}

    /** Returns the original exception of a failed stage. */
    public static Throwable unwrap(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }

    /** Completes with all results in order, or fails if any future fails, once all have completed. */
    public static <T> CompletableFuture<List<T>> collect(Collection<? extends CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Starts an asynchronous operation on the executor that owns its state. */
    public static <T> CompletableFuture<T> callOn(Executor executor, Supplier<CompletableFuture<T>> operation) {
        return CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, executor);
    }

    /** Runs step on the loop until it completes with false or fails, in constant stack and memory. */
    public static CompletableFuture<Void> repeatWhile(EventLoop loop, Supplier<CompletableFuture<Boolean>> step) {
        var result = new CompletableFuture<Void>();
        runStep(loop, step, result);
        return result;
    }

    private static void runStep(
            EventLoop loop, Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> result) {
        var _ = callOn(loop, step).whenComplete((shouldContinue, failure) -> {
            if (failure != null) {
                result.completeExceptionally(unwrap(failure));
            } else if (shouldContinue) {
                runStep(loop, step, result);
            } else {
                result.complete(null);
            }
        });
    }
}
