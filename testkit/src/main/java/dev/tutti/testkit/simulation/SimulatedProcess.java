package dev.tutti.testkit.simulation;

import dev.tutti.core.memory.MemoryBudget;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Transport;
import dev.tutti.core.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One start of a node. Once it has ended, none of its tasks runs and none of its futures completes. */
public final class SimulatedProcess {
    public static final long DEFAULT_MEMORY_BUDGET_BYTES = 128 << 20;

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final FileSystem fileSystem;
    private final Map<Integer, SimulatedEventLoop> loops = new TreeMap<>();
    private final Map<Integer, SimulatedTransport> transports = new TreeMap<>();
    private MemoryBudget memoryBudget = new MemoryBudget(DEFAULT_MEMORY_BUDGET_BYTES, 1);
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final List<Runnable> exitListeners = new ArrayList<>();
    private Consumer<Throwable> failureHandler;
    private boolean isRunning = true;
    private boolean isPaused;
    private boolean isWakeupScheduled;
    private WorkCosts workCosts = WorkCosts.NONE;
    private long maxDiskLatencyNanos = 1_000_000;
    private long diskStallEndNanos = Long.MIN_VALUE;

    SimulatedProcess(Simulation simulation, SimulatedMachine machine) {
        this.simulation = simulation;
        this.machine = machine;
        fileSystem = machine.getDisk().mount();
        failureHandler = failure -> {
            throw new AssertionError("a task threw at " + machine.getAddress(), failure);
        };
    }

    /** Returns the loop of a shard index or of {@link Endpoint#CONTROL_SHARD}, creating it on first use. */
    public EventLoop getLoop(int shard) {
        return loops.computeIfAbsent(shard, _ -> new SimulatedEventLoop(simulation, this, shard, machine.getClock()));
    }

    /** Returns the loop of the write-ahead log, which has no transport. */
    public EventLoop getLogLoop() {
        return getLoop(Integer.MAX_VALUE);
    }

    /** Returns the transport of a loop, which listens from its first use. */
    public Transport getTransport(int shard) {
        return transports.computeIfAbsent(
                shard, _ -> simulation.getNetwork().bind(new Endpoint(machine.getAddress(), shard), this));
    }

    /** Applies to the loops that are created afterwards. */
    public void setMemoryBudgetBytes(long capacityBytes) {
        memoryBudget = new MemoryBudget(capacityBytes, 1);
    }

    MemoryBudget getMemoryBudget() {
        return memoryBudget;
    }

    public FileSystem getFileSystem() {
        return fileSystem;
    }

    public boolean isRunning() {
        return isRunning;
    }

    /** Sets what happens after a task has thrown and the process has been killed. By default the test fails. */
    public void setFailureHandler(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
    }

    public void addExitListener(Runnable listener) {
        exitListeners.add(listener);
    }

    /** Sets the longest time that a blocking task takes. */
    public void setMaxDiskLatencyNanos(long maxDiskLatencyNanos) {
        this.maxDiskLatencyNanos = maxDiskLatencyNanos;
    }

    /** Lets no blocking task that is submitted from now on start within durationNanos. */
    public void stallDisk(long durationNanos) {
        diskStallEndNanos = simulation.getNowNanos() + durationNanos;
    }

    /** Returns for how long the oldest unfinished task of {@link WorkClass#LOG} has been the first of its loop, or 0. */
    public long getPendingSyncNanos() {
        long maxNanos = 0;
        for (SimulatedEventLoop loop : loops.values()) {
            maxNanos = Math.max(maxNanos, loop.getPendingSyncNanos());
        }
        return maxNanos;
    }

    SimulatedDisk getDisk() {
        return machine.getDisk();
    }

    long getDiskStallEndNanos() {
        return diskStallEndNanos;
    }

    long getMaxDiskLatencyNanos() {
        return maxDiskLatencyNanos;
    }

    /** Defers all tasks, blocking ones too, as SIGSTOP does. */
    public void pause() {
        isPaused = true;
    }

    /** Returns whether the process is paused or its disk is stalled. */
    public boolean isStalled() {
        return isPaused || simulation.getNowNanos() < diskStallEndNanos;
    }

    public void resume() {
        isPaused = false;
        runDeferredTasks();
    }

    /** Makes messages take time on the process's one processor, during which its other tasks wait. */
    public void setWorkCosts(WorkCosts newWorkCosts) {
        workCosts = newWorkCosts;
    }

    /** Charges the running task for a message of byteCount, and returns the true time until it has done that work. */
    public long chargeMessage(int byteCount) {
        machine.getClock().addBusyTime(workCosts.messageNanos() + byteCount * workCosts.byteNanos());
        return machine.getClock().getRemainingBusyNanos();
    }

    private boolean isBusy() {
        return machine.getClock().getRemainingBusyNanos() > 0;
    }

    private void runDeferredTasks() {
        while (!isPaused && !isBusy() && !deferredTasks.isEmpty()) {
            runNow(deferredTasks.remove());
        }
        scheduleWakeup();
    }

    private void scheduleWakeup() {
        if (!isPaused && !isWakeupScheduled && !deferredTasks.isEmpty()) {
            isWakeupScheduled = true;
            simulation.schedule(machine.getClock().getRemainingBusyNanos(), () -> {
                isWakeupScheduled = false;
                runDeferredTasks();
            });
        }
    }

    /** Runs task now as a part of this process, defers it during a pause or earlier work, or drops it after the end. */
    public void runTask(Runnable task) {
        if (!isRunning) {
            return;
        }
        if (isPaused || isBusy() || isWakeupScheduled) {
            deferredTasks.add(task);
            scheduleWakeup();
        } else {
            runNow(task);
        }
    }

    /** The same for a task of a loop. The control loop has a thread of its own, and waits for no other's work. */
    void runTask(int shard, Runnable task) {
        if (shard == Endpoint.CONTROL_SHARD && isRunning && !isPaused) {
            runNow(task);
        } else {
            runTask(task);
        }
    }

    private void runNow(Runnable task) {
        String previousAddress = simulation.switchTo(machine.getAddress());
        try {
            task.run();
        } catch (RuntimeException | ProcessEndedError failure) {
            // A failure after the end is only the unwinding of a task that a power loss interrupted.
            if (isRunning) {
                machine.killProcess();
                failureHandler.accept(failure);
            }
        } finally {
            simulation.switchTo(previousAddress);
        }
    }

    void end(boolean shouldCloseConnections) {
        if (isRunning) {
            isRunning = false;
            deferredTasks.clear();
            transports.values().forEach(transport -> transport.close(shouldCloseConnections));
            exitListeners.forEach(Runnable::run);
        }
    }
}
