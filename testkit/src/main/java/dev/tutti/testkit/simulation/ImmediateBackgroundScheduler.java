package dev.tutti.testkit.simulation;

import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.WorkClass;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Submits every slice without pacing. */
public record ImmediateBackgroundScheduler(EventLoop loop) implements BackgroundScheduler {
    @Override
    public <T> CompletableFuture<T> runBlocking(JobKind kind, Callable<T> slice) {
        return loop.submitBlocking(WorkClass.BACKGROUND, slice);
    }

    @Override
    public <T> CompletableFuture<T> runOnLoop(JobKind kind, Callable<T> slice) {
        var future = new CompletableFuture<T>();
        loop.execute(() -> SimulatedEventLoop.completeWith(future, slice));
        return future;
    }
}
