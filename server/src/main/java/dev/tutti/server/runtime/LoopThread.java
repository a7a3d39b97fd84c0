package dev.tutti.server.runtime;

import dev.tutti.server.stall.StallDetector;
import dev.tutti.server.stall.StallLog;
import dev.tutti.server.stall.ThreadProbe;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A thread that runs event loops. One iteration polls the sockets and runs the due timers, then the queued tasks and the
 * after-batch tasks, then writes each socket that has output, once, and last runs background steps. An idle thread
 * therefore sends at once, and a busy one sends all that an iteration produced in a single system call per socket.
 */
final class LoopThread {
    /** Decides, on the thread, what happens between two iterations. */
    interface Policy {
        Policy NONE = (_, _) -> {};

        void handleIterationEnd(LoopThread thread, Iteration iteration);
    }

    /** Where a thread reports the time for which it has held up requests. */
    record Recorders(LoopOverruns overruns, StallLog stalls, boolean isLog) {}

    /** Stands for no time. The monotonic clock returns it so rarely that the missed stall does not matter. */
    private static final long NO_TIME = 0;

    /** A request passes through this many rounds of tasks when it goes to another loop of the thread and back. */
    private static final int MIN_TASK_ROUND_COUNT = 4;

    /** Further rounds run in the same iteration for this long; then the sockets get their turn. */
    private static final long TASK_BUDGET_NANOS = 100_000;

    private static final long MIN_BACKGROUND_BUDGET_NANOS = 100_000;
    private static final long MAX_BACKGROUND_DEBT_NANOS = 2_000_000;

    /** The iterations of a saturated thread are so long that a fixed budget would starve repair and moves. */
    private static final int WORK_PER_BACKGROUND_RATIO = 4;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Thread thread;
    private final ManualIoEventLoop poller;
    private final Policy policy;
    private final LoopOverruns overruns;
    private final ThreadProbe probe = new ThreadProbe();
    private final StallDetector stallDetector;
    private final Consumer<Throwable> failureListener;

    private final Queue<NettyEventLoop> arrivingLoops = new ConcurrentLinkedQueue<>();
    private volatile boolean isStopped;

    /** An array, since each iteration would otherwise allocate a dozen iterators. */
    private NettyEventLoop[] loops = {};

    private long sampledCpuNanos;

    /** The time for which the thread has been awake in the iterations since sampledCpuNanos was read. */
    private long unsampledNanos;

    private long workNanos;
    private long firstTaskNanos;
    private long spinNanos;

    /** The time for which this iteration has polled in vain. */
    private long spunNanos;

    /** When another thread first queued a task that this one has not looked for yet. */
    private volatile long wakeupNanos;

    private int nextBackgroundIndex;

    /** The time by which steps have exceeded their budgets. Otherwise long steps would take most of a busy thread. */
    private long backgroundDebtNanos;

    /** The time that has been recorded as overruns, which an enclosing task is not charged for again. */
    private long recordedNanos;

    /** @param failureListener told, on this thread, of the exception that stopped it */
    LoopThread(String name, Policy policy, Recorders recorders, Consumer<Throwable> failureListener) {
        this.policy = policy;
        overruns = recorders.overruns();
        stallDetector = new StallDetector(recorders.stalls(), name, recorders.isLog(), probe::readCounters);
        this.failureListener = failureListener;
        thread = new FastThreadLocalThread(this::runUntilStopped, name);
        thread.setDaemon(true);
        poller = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory()) {
            @Override
            protected boolean canBlock() {
                return canWait();
            }
        };
    }

    void start() {
        thread.start();
    }

    /** Makes the thread drop its loops' tasks and close their sockets. Thread-safe. */
    void stop() {
        isStopped = true;
        poller.wakeup();
    }

    boolean isStopped() {
        return isStopped;
    }

    void awaitStop() throws InterruptedException {
        thread.join();
    }

    ManualIoEventLoop getPoller() {
        return poller;
    }

    /** Notes that another thread has queued a task, to measure how long this one takes to react. Thread-safe. */
    void recordForeignTask() {
        if (wakeupNanos == NO_TIME) {
            wakeupNanos = System.nanoTime();
        }
    }

    /** Makes this thread run a loop that no other thread runs. Returns false if it has stopped. Thread-safe. */
    synchronized boolean attachLoop(NettyEventLoop loop) {
        if (isStopped) {
            return false;
        }
        arrivingLoops.add(loop);
        poller.wakeup();
        return true;
    }

    /** Sets for how long the thread polls before it sleeps. Only a {@link Policy} may call this. */
    void setSpinNanos(long nanos) {
        spinNanos = nanos;
    }

    /** Hands loop over to target, if this thread runs it. Only a {@link Policy} may call this. */
    void moveLoop(NettyEventLoop loop, LoopThread target) {
        if (!equals(target) && Arrays.asList(loops).contains(loop)) {
            loops = Arrays.stream(loops).filter(other -> !other.equals(loop)).toArray(NettyEventLoop[]::new);
            loop.getIoLoop().detach();
            if (!target.attachLoop(loop)) {
                arrivingLoops.add(loop);
            }
        }
    }

    void runGuarded(Object name, Runnable task) {
        if (isStopped) {
            return;
        }
        try {
            // A task that closes a channel runs Netty's callbacks within itself.
            long outerWorkNanos = workNanos;
            workNanos = outerWorkNanos + runTimed(name, task);
        } catch (Throwable failure) {
            handleFailure(failure);
        }
    }

    private void handleFailure(Throwable failure) {
        isStopped = true;
        failureListener.accept(failure);
    }

    /**
     * Returns the time that task took, without the overruns of the tasks within it.
     *
     * @param name see {@link LoopOverruns#recordOverrun}
     */
    long runTimed(Object name, Runnable task) {
        long nowNanos = System.nanoTime();
        firstTaskNanos = firstTaskNanos == NO_TIME ? nowNanos : firstTaskNanos;
        long startNanos = nowNanos - recordedNanos;
        task.run();
        nowNanos = System.nanoTime();
        long durationNanos = nowNanos - recordedNanos - startNanos;
        stallDetector.recordTask(name, nowNanos, durationNanos);
        if (durationNanos > LoopOverruns.THRESHOLD_NANOS) {
            long cpuNanos = THREADS.getCurrentThreadCpuTime() - sampledCpuNanos - unsampledNanos;
            overruns.recordOverrun(name, durationNanos, Math.clamp(cpuNanos, 0, durationNanos));
            recordedNanos = System.nanoTime() - startNanos;
        }
        return durationNanos;
    }

    private void runUntilStopped() {
        ThreadPriorities.setCurrentThreadPriority(false);
        try (probe) {
            probe.open();
            while (!isStopped) {
                runIteration();
            }
        } catch (Throwable failure) {
            handleFailure(failure);
        }
        synchronized (this) {
            attachArrivingLoops();
        }
        // A socket that another loop has handed over is registered now, and so closed with the others.
        Arrays.stream(loops).forEach(loop -> loop.getIoLoop().runDueTasks());
        var _ = poller.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!poller.isTerminated()) {
            poller.runNow();
        }
        Arrays.stream(loops).forEach(loop -> loop.getIoLoop().finishTasks());
    }

    private void runIteration() {
        workNanos = 0;
        firstTaskNanos = NO_TIME;
        attachArrivingLoops();
        long waitStartNanos = System.nanoTime();
        long startNanos = pollSockets(waitStartNanos);
        for (NettyEventLoop loop : loops) {
            loop.getIoLoop().runDueTasks();
            loop.takeForeignTasks(false);
        }
        if (isStopped) {
            return;
        }
        runTasks();
        flushOutput();
        long backgroundStartNanos = System.nanoTime();
        runBackgroundSteps(backgroundStartNanos);
        long endNanos = System.nanoTime();
        long lostNanos = measureLostNanos(spunNanos + endNanos - startNanos);
        long busyNanos = Math.max(0, endNanos - startNanos - lostNanos);
        stallDetector.recordIteration(startNanos, endNanos, busyNanos, endNanos - backgroundStartNanos);
        policy.handleIterationEnd(
                this,
                new Iteration(
                        endNanos,
                        busyNanos,
                        Math.min(workNanos, busyNanos),
                        startNanos - waitStartNanos,
                        lostNanos,
                        matchesAnyLoop(NettyEventLoop::hasLocalTasks)));
    }

    /**
     * Returns the time for which the thread was awake without a processor. Reading its CPU time is a system call, so
     * short iterations share one, and the last of them is charged with their loss.
     */
    private long measureLostNanos(long awakeNanos) {
        unsampledNanos += awakeNanos;
        if (unsampledNanos < StallDetector.THRESHOLD_NANOS) {
            return 0;
        }
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        long lostNanos = Math.max(0, unsampledNanos - (cpuNanos - sampledCpuNanos));
        sampledCpuNanos = cpuNanos;
        unsampledNanos = 0;
        return lostNanos;
    }

    private void attachArrivingLoops() {
        for (NettyEventLoop loop; (loop = arrivingLoops.poll()) != null; ) {
            loop.attach(this);
            loops = Arrays.copyOf(loops, loops.length + 1);
            loops[loops.length - 1] = loop;
            // What these loops sent each other as foreign tasks precedes what they now send as local ones.
            Arrays.stream(loops).forEach(each -> each.takeForeignTasks(true));
        }
    }

    /** Waits for work and handles the sockets' input. Returns when the wait ended. */
    private long pollSockets(long waitStartNanos) {
        long delayNanos = Long.MAX_VALUE;
        for (NettyEventLoop loop : loops) {
            delayNanos = Math.min(delayNanos, loop.getIoLoop().getTimerDelayNanos());
        }
        // A task that was queued earlier keeps the poll from waiting, unless it has run already.
        wakeupNanos = NO_TIME;
        spunNanos = 0;
        boolean hasPolled = (spinNanos > 0 || delayNanos == 0)
                && (spinUntilWork(waitStartNanos, Math.min(spinNanos, delayNanos)) || spunNanos >= delayNanos);
        if (!hasPolled) {
            poller.run(delayNanos - spunNanos);
        }
        long startNanos = firstTaskNanos == NO_TIME ? System.nanoTime() : firstTaskNanos;
        long idleNanos = Math.min(delayNanos, startNanos - waitStartNanos);
        long foreignNanos = wakeupNanos;
        if (foreignNanos != NO_TIME && loops.length > 0) {
            idleNanos = Math.clamp(foreignNanos - waitStartNanos, 0, idleNanos);
        }
        stallDetector.recordWakeup(waitStartNanos + idleNanos, startNanos);
        return startNanos;
    }

    /** Polls without sleeping, at least once, and returns whether it has found work within timeoutNanos. */
    private boolean spinUntilWork(long startNanos, long timeoutNanos) {
        while (poller.runNow() == 0 && canWait()) {
            spunNanos = System.nanoTime() - startNanos;
            if (spunNanos >= timeoutNanos) {
                return false;
            }
        }
        return true;
    }

    private boolean canWait() {
        return !isStopped && arrivingLoops.isEmpty() && !matchesAnyLoop(NettyEventLoop::hasWork);
    }

    private void runTasks() {
        long startNanos = System.nanoTime();
        for (NettyEventLoop loop : loops) {
            runLocalTasks(loop);
        }
        for (int round = 0;
                matchesAnyLoop(NettyEventLoop::hasLocalTasks)
                        && (round < MIN_TASK_ROUND_COUNT || System.nanoTime() - startNanos < TASK_BUDGET_NANOS);
                round++) {
            for (NettyEventLoop loop : loops) {
                runLocalTasks(loop);
                loop.runAfterBatchTasks();
            }
        }
    }

    /** After-batch tasks do not count as work: they wake other threads, once per batch. */
    private void runLocalTasks(NettyEventLoop loop) {
        long outerWorkNanos = workNanos;
        workNanos = outerWorkNanos + loop.runLocalTasks();
    }

    private void flushOutput() {
        while (matchesAnyLoop(NettyEventLoop::hasOutput)) {
            for (NettyEventLoop loop : loops) {
                loop.flushOutput();
            }
        }
    }

    /** The loops take turns, and share one budget. */
    private void runBackgroundSteps(long startNanos) {
        long budgetNanos =
                Math.max(MIN_BACKGROUND_BUDGET_NANOS, workNanos / WORK_PER_BACKGROUND_RATIO) - backgroundDebtNanos;
        for (int idleCount = 0; idleCount < loops.length && System.nanoTime() - startNanos < budgetNanos; ) {
            nextBackgroundIndex = (nextBackgroundIndex + 1) % loops.length;
            idleCount = loops[nextBackgroundIndex].runBackgroundStep() ? 0 : idleCount + 1;
        }
        backgroundDebtNanos = Math.clamp(System.nanoTime() - startNanos - budgetNanos, 0, MAX_BACKGROUND_DEBT_NANOS);
        flushOutput();
    }

    private boolean matchesAnyLoop(Predicate<NettyEventLoop> condition) {
        for (NettyEventLoop loop : loops) {
            if (condition.test(loop)) {
                return true;
            }
        }
        return false;
    }
}
