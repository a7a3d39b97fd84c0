package dev.tutti.testkit.simulation;

import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.runtime.BlockLoader;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.Clock;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * A loop whose tasks keep their order but interleave at random with those of other loops. A blocking task runs
 * atomically at a random time between its submission and its completion.
 */
final class SimulatedEventLoop implements EventLoop {
    private static final long MIN_TASK_DELAY_NANOS = 1_000;
    private static final long MAX_TASK_DELAY_NANOS = 30_000;

    /** Checks for cancellation when it runs, since a pause may defer it after it has left the event queue. */
    private final class Timer implements Cancellable {
        private final long deadlineNanos;
        private Cancellable event;
        private boolean isCancelled;

        Timer(long delayNanos, Runnable task) {
            deadlineNanos = clock.getMonotonicNanos() + Math.max(delayNanos, 0);
            event = scheduleEvent(delayNanos, task);
        }

        private Cancellable scheduleEvent(long delayNanos, Runnable task) {
            return simulation.schedule(
                    Math.max(clock.toTrueDelayNanos(delayNanos), MIN_TASK_DELAY_NANOS),
                    () -> process.runTask(shard, () -> {
                        long remainingNanos = deadlineNanos - clock.getMonotonicNanos();
                        if (!isCancelled && remainingNanos > 0) {
                            event = scheduleEvent(remainingNanos, task);
                        } else if (!isCancelled) {
                            task.run();
                        }
                    }));
        }

        @Override
        public void cancel() {
            isCancelled = true;
            event.cancel();
        }
    }

    private final Simulation simulation;
    private final SimulatedProcess process;
    private final int shard;
    private final SimulatedClock clock;
    private final MemoryAccount memory;
    private final RandomGenerator timingRandom;
    private final RandomGenerator taskRandom;
    private long lastTaskNanos;
    private final Queue<Long> syncStartTimes = new ArrayDeque<>();
    private long lastLogCompletionNanos;

    SimulatedEventLoop(Simulation simulation, SimulatedProcess process, int shard, SimulatedClock clock) {
        memory = process.getMemoryBudget().openAccount(this);
        this.simulation = simulation;
        this.process = process;
        this.shard = shard;
        this.clock = clock;
        timingRandom = simulation.createRandom();
        taskRandom = simulation.createRandom();
    }

    @Override
    public void execute(Runnable task) {
        long delayNanos = timingRandom.nextLong(MIN_TASK_DELAY_NANOS, MAX_TASK_DELAY_NANOS);
        lastTaskNanos = Math.max(lastTaskNanos, simulation.getNowNanos() + delayNanos);
        runAt(lastTaskNanos, task);
    }

    @Override
    public MemoryAccount getMemory() {
        return memory;
    }

    @Override
    public Clock getClock() {
        return clock;
    }

    @Override
    public RandomGenerator getRandom() {
        return taskRandom;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        return new Timer(delayNanos, task);
    }

    @Override
    public void runAfterBatch(Runnable task) {
        execute(task);
    }

    @Override
    public <T> CompletableFuture<T> submitBlocking(WorkClass workClass, Callable<T> task) {
        long readyNanos = Math.max(simulation.getNowNanos(), process.getDiskStallEndNanos());
        long startNanos = workClass == WorkClass.LOG ? Math.max(readyNanos, lastLogCompletionNanos) : readyNanos;
        long runNanos = startNanos + drawHalfDiskLatencyNanos();
        long completionNanos = runNanos + drawHalfDiskLatencyNanos();
        if (workClass == WorkClass.LOG) {
            syncStartTimes.add(Math.max(simulation.getNowNanos(), lastLogCompletionNanos));
            lastLogCompletionNanos = completionNanos;
        }
        var outcome = new CompletableFuture<T>();
        var future = new CompletableFuture<T>();
        runAt(runNanos, () -> completeWith(outcome, task));
        runAt(completionNanos, () -> {
            if (workClass == WorkClass.LOG) {
                syncStartTimes.remove();
            }
            // A task that runs the simulation itself is not done yet.
            var _ = outcome.whenComplete((value, failure) -> {
                if (failure != null) {
                    future.completeExceptionally(outcome.exceptionNow());
                } else {
                    future.complete(value);
                }
            });
        });
        return future;
    }

    long getPendingSyncNanos() {
        return syncStartTimes.isEmpty() ? 0 : Math.max(0, simulation.getNowNanos() - syncStartTimes.element());
    }

    @Override
    public BlockLoader getBlockLoader() {
        return new SimulatedBlockLoader(this, process.getDisk(), this::drawHalfDiskLatencyNanos);
    }

    /** Completes future with the result or the exception of task. */
    static <T> void completeWith(CompletableFuture<T> future, Callable<T> task) {
        try {
            future.complete(task.call());
        } catch (Exception e) {
            future.completeExceptionally(e);
        }
    }

    private long drawHalfDiskLatencyNanos() {
        return MIN_TASK_DELAY_NANOS + timingRandom.nextLong(process.getMaxDiskLatencyNanos() / 2 + 1);
    }

    private void runAt(long timeNanos, Runnable task) {
        simulation.schedule(timeNanos - simulation.getNowNanos(), () -> process.runTask(shard, task));
    }
}
