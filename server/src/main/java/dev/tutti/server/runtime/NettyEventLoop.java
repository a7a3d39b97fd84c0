package dev.tutti.server.runtime;

import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.memory.MemoryBudget;
import dev.tutti.core.runtime.BlockLoader;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.Clock;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.ThreadBlockLoader;
import dev.tutti.core.runtime.WorkClass;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * An event loop's queues, timers and sockets. One {@link LoopThread} at a time runs them, perhaps together with those
 * of other loops.
 */
public final class NettyEventLoop implements EventLoop {
    private static final int MAX_FOREIGN_TASKS_PER_ITERATION = 4096;
    private static final Clock CLOCK = new SystemClock();

    private final MemoryAccount memory;
    private final MovableIoLoop ioLoop;
    private final Function<WorkClass, Executor> workers;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    /** Lock-free, so that a preempted low-priority producer cannot hold up the tasks behind its own. */
    private final Queue<Runnable> foreignTasks = new ConcurrentLinkedQueue<>();

    private final ArrayDeque<Runnable> localTasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> afterBatchTasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> flushes = new ArrayDeque<>();
    private final ArrayDeque<Runnable> backgroundSteps = new ArrayDeque<>();
    private volatile LoopThread thread;
    private volatile BlockLoader blockLoader = new ThreadBlockLoader(this);

    /** @param thread a thread that has not started, and that runs the loop first */
    NettyEventLoop(LoopThread thread, MemoryBudget memoryBudget, Function<WorkClass, Executor> workers) {
        this.thread = thread;
        this.workers = workers;
        memory = memoryBudget.openAccount(this);
        ioLoop = new MovableIoLoop(thread.getPoller());
        var _ = thread.attachLoop(this);
    }

    @Override
    public MemoryAccount getMemory() {
        return memory;
    }

    @Override
    public BlockLoader getBlockLoader() {
        return blockLoader;
    }

    /** Call this before a storage engine opens on this loop. */
    void setBlockLoader(BlockLoader blockLoader) {
        this.blockLoader = blockLoader;
    }

    MovableIoLoop getIoLoop() {
        return ioLoop;
    }

    /** Returns whether the current thread runs this loop, and so may use its state until the running task ends. */
    public boolean isOnCurrentThread() {
        return ioLoop.inEventLoop();
    }

    /** Runs flush at the end of this iteration, after everything that could add to a socket's output. */
    public void runFlush(Runnable flush) {
        flushes.add(flush);
    }

    /** Runs task now, unless the loop has stopped. For Netty's callbacks, whose exceptions Netty would only log. */
    public void runGuarded(Runnable task) {
        runGuarded(task, task);
    }

    /** @param name see {@link LoopOverruns#recordOverrun} */
    void runGuarded(Object name, Runnable task) {
        thread.runGuarded(name, task);
    }

    @Override
    public void runNamed(String name, Runnable task) {
        thread.runTimed(name, task);
    }

    @Override
    public void executeBackground(String name, Runnable step) {
        backgroundSteps.add(() -> thread.runTimed(name, step));
    }

    @Override
    public void execute(Runnable task) {
        if (ioLoop.inEventLoop()) {
            localTasks.add(task);
        } else if (!thread.isStopped()) {
            thread.recordForeignTask();
            foreignTasks.add(task);
            ioLoop.wakeUp();
        }
    }

    @Override
    public Clock getClock() {
        return CLOCK;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        var future = ioLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public void scheduleRepeatedly(long periodNanos, Runnable task) {
        schedule(periodNanos, () -> {
            thread.runTimed(task, task);
            scheduleRepeatedly(periodNanos, task);
        });
    }

    @Override
    public void runAfterBatch(Runnable task) {
        afterBatchTasks.add(task);
    }

    @Override
    public <T> CompletableFuture<T> submitBlocking(WorkClass workClass, Callable<T> task) {
        var future = new CompletableFuture<T>();
        workers.apply(workClass).execute(() -> {
            Runnable completion = callAndCapture(task, future);
            execute(() -> thread.runTimed(task, completion));
        });
        return future;
    }

    /** Calls task, and returns the action that reports its outcome on the loop. An Error stops the node. */
    private static <T> Runnable callAndCapture(Callable<T> task, CompletableFuture<T> future) {
        try {
            T result = task.call();
            return () -> future.complete(result);
        } catch (Exception e) {
            return () -> future.completeExceptionally(e);
        } catch (Error e) {
            return () -> {
                throw e;
            };
        }
    }

    /** Makes newThread, which must be the current thread, run this loop. */
    void attach(LoopThread newThread) {
        thread = newThread;
        ioLoop.attach(newThread.getPoller());
    }

    /** Queues other threads' tasks behind the local ones, which keeps each sender's order when a loop has moved. */
    void takeForeignTasks(boolean takesAll) {
        Runnable task;
        for (int count = 0;
                (takesAll || count < MAX_FOREIGN_TASKS_PER_ITERATION) && (task = foreignTasks.poll()) != null;
                count++) {
            localTasks.add(task);
        }
    }

    boolean hasLocalTasks() {
        return !localTasks.isEmpty() || !afterBatchTasks.isEmpty();
    }

    boolean hasOutput() {
        return !flushes.isEmpty() || !afterBatchTasks.isEmpty();
    }

    boolean hasWork() {
        return hasLocalTasks()
                || hasOutput()
                || !backgroundSteps.isEmpty()
                || !foreignTasks.isEmpty()
                || ioLoop.hasTasks();
    }

    /** Runs the tasks that are queued now, and returns the time that they took. */
    long runLocalTasks() {
        return runTasks(localTasks, localTasks.size());
    }

    void runAfterBatchTasks() {
        runTasks(afterBatchTasks, Integer.MAX_VALUE);
    }

    void flushOutput() {
        runAfterBatchTasks();
        runTasks(flushes, Integer.MAX_VALUE);
    }

    /** Returns false if no step was queued. */
    boolean runBackgroundStep() {
        Runnable step = backgroundSteps.poll();
        if (step != null) {
            step.run();
        }
        return step != null;
    }

    private long runTasks(Queue<Runnable> tasks, int maxCount) {
        long durationNanos = 0;
        Runnable task;
        for (int count = 0; count < maxCount && (task = tasks.poll()) != null; count++) {
            durationNanos += thread.runTimed(task, task);
        }
        if (tasks.isEmpty()) {
            // This returns to the start of the queue's array, which is in the processor's cache.
            tasks.clear();
        }
        return durationNanos;
    }
}
