package dev.tutti.replication.request.dispatch;

import dev.tutti.core.runtime.EventLoop;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Hands tasks from one loop to another with one wakeup per batch. Confined to the source loop. */
final class BatchingExecutor implements Executor {
    private static final int INITIAL_BATCH_CAPACITY = 4;

    private final EventLoop source;
    private final EventLoop target;
    private final Runnable flushTask = this::flush;
    private @Nullable Batch batch;

    BatchingExecutor(EventLoop source, EventLoop target) {
        this.source = source;
        this.target = target;
    }

    @Override
    public void execute(Runnable task) {
        if (batch == null) {
            batch = new Batch();
            source.runAfterBatch(flushTask);
        }
        batch.addTask(task);
    }

    private void flush() {
        Batch fullBatch = Objects.requireNonNull(batch);
        batch = null;
        target.execute(fullBatch);
    }

    private static final class Batch implements Runnable {
        private Runnable[] tasks = new Runnable[INITIAL_BATCH_CAPACITY];
        private int taskCount;

        void addTask(Runnable task) {
            if (taskCount == tasks.length) {
                var grownTasks = new Runnable[4 * taskCount];
                System.arraycopy(tasks, 0, grownTasks, 0, taskCount);
                tasks = grownTasks;
            }
            tasks[taskCount++] = task;
        }

        @Override
        public void run() {
            for (int index = 0; index < taskCount; index++) {
                tasks[index].run();
            }
        }
    }
}
