package dev.tutti.replication.request.dispatch;

import dev.tutti.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Hands tasks from one loop to another with one wakeup per batch. Confined to the source loop. */
final class BatchingExecutor implements Executor {
    private final EventLoop source;
    private final EventLoop target;
    private List<Runnable> batch = new ArrayList<>();

    BatchingExecutor(EventLoop source, EventLoop target) {
        this.source = source;
        this.target = target;
    }

    @Override
    public void execute(Runnable task) {
        if (batch.isEmpty()) {
            source.runAfterBatch(this::flush);
        }
        batch.add(task);
    }

    private void flush() {
        List<Runnable> tasks = batch;
        batch = new ArrayList<>();
        target.execute(() -> tasks.forEach(Runnable::run));
    }
}
