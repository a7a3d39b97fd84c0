package dev.tutti.server.runtime;

import dev.tutti.core.runtime.WorkClass;
import dev.tutti.server.config.HeapDivision;
import dev.tutti.server.stall.StallLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** A node's event loops, and the threads that block for them. Thread-safe. */
public final class NodeThreads implements AutoCloseable {
    /** The number of concurrent disk reads, which keeps a solid-state disk's queue full. */
    private static final int READ_THREADS_PER_SHARD = 32;

    /** Two for each lane of the background scheduler. */
    private static final int BACKGROUND_THREADS_PER_SHARD = 4;

    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 60;

    private final List<ExecutorService> pools = new ArrayList<>();
    private final List<ExecutorService> backupPools;
    private final LoopOverruns overruns = new LoopOverruns();
    private final StallLog stalls = new StallLog();
    private final SyncTimers syncTimers = new SyncTimers();
    private final String namePrefix;
    private final ProcessorAffinity affinity;
    private final NettyEventLoop controlLoop;
    private final NettyEventLoop acceptLoop;
    private final NettyEventLoop logLoop;
    private final ShardThreads shardThreads;
    private final List<LoopThread> loopThreads = new ArrayList<>();

    /** @param failureListener told of an exception that stopped a loop; it must close these threads from elsewhere */
    public NodeThreads(
            String namePrefix, int shardCount, ProcessorAffinity affinity, Consumer<Throwable> failureListener) {
        this.namePrefix = namePrefix;
        this.affinity = affinity;
        Executor readPool = createReadPool(namePrefix + "-read-", shardCount);
        ThreadPoolExecutor backgroundPool =
                createPool(namePrefix + "-background-", BACKGROUND_THREADS_PER_SHARD * shardCount + 1, true);
        // Starting a thread blocks the submitting loop until that thread has had a processor.
        backgroundPool.allowCoreThreadTimeOut(false);
        var _ = backgroundPool.prestartAllCoreThreads();
        ExecutorService backupPool = createReadPool(namePrefix + "-backup-", shardCount);
        ExecutorService copyPool = createPool(namePrefix + "-copy-", BACKGROUND_THREADS_PER_SHARD * shardCount, true);
        backupPools = List.of(backupPool, copyPool);
        var memoryBudget = HeapDivision.ofThisProcess(shardCount).createMemoryBudget();
        BiFunction<String, LoopThread.Policy, LoopThread> createThread = (name, policy) -> {
            // No request waits for the control loop.
            var recorders = new LoopThread.Recorders(overruns, name.equals("control") ? new StallLog() : stalls, false);
            var thread = new LoopThread(namePrefix + "-" + name, policy, recorders, failureListener);
            loopThreads.add(thread);
            return thread;
        };
        BiFunction<String, LoopThread, NettyEventLoop> createLoop = (name, thread) -> {
            Executor syncThread =
                    syncTimers.createTimedExecutor(createPool(namePrefix + "-log-" + name + "-", 1, false));
            return new NettyEventLoop(thread, memoryBudget, workClass -> switch (workClass) {
                case LOG -> syncThread;
                case READ -> readPool;
                case BACKGROUND -> backgroundPool;
                case BACKUP -> backupPool;
                case BACKUP_COPY -> copyPool;
            });
        };
        controlLoop = createLoop.apply("control", createThread.apply("control", LoopThread.Policy.NONE));
        // No request waits for this thread, so its overruns are not reported.
        var acceptThread = new LoopThread(
                namePrefix + "-accept",
                LoopThread.Policy.NONE,
                new LoopThread.Recorders(new LoopOverruns(), new StallLog(), false),
                failureListener);
        loopThreads.add(acceptThread);
        acceptLoop = createLoop.apply("accept", acceptThread);
        acceptLoop.execute(() -> affinity.restrictWorker(Linux.CURRENT_THREAD));
        shardThreads = new ShardThreads(
                shardCount,
                affinity,
                () -> controlLoop.execute(this::resizeReservation),
                (index, policy) -> createThread.apply("shard-" + index, policy),
                (shard, thread) -> createLoop.apply("shard-" + shard, thread));
        // Writing on the loop's own thread saves two wake-ups per sync. Its overruns are expected.
        var logThread = new LoopThread(
                namePrefix + "-log",
                LoopThread.Policy.NONE,
                new LoopThread.Recorders(new LoopOverruns(), stalls, true),
                failureListener);
        loopThreads.add(logThread);
        Executor inlineSyncs = syncTimers.createTimedExecutor(Runnable::run);
        logLoop = new NettyEventLoop(
                logThread, memoryBudget, workClass -> workClass == WorkClass.LOG ? inlineSyncs : backgroundPool);
        if (affinity.isActive()) {
            logLoop.execute(() -> affinity.restrictWorker(Linux.CURRENT_THREAD));
            logLoop.execute(ThreadPriorities::promoteLogThread);
        }
        loopThreads.forEach(LoopThread::start);
    }

    public NettyEventLoop getControlLoop() {
        return controlLoop;
    }

    /** Returns the loop that accepts clients and runs their TLS handshakes. */
    public NettyEventLoop getAcceptLoop() {
        return acceptLoop;
    }

    public SyncTimers getSyncTimers() {
        return syncTimers;
    }

    public LoopOverruns getOverruns() {
        return overruns;
    }

    public StallLog getStalls() {
        return stalls;
    }

    /** Returns the loop of the write-ahead log, which blocks while it writes. */
    public NettyEventLoop getLogLoop() {
        return logLoop;
    }

    public List<NettyEventLoop> getShardLoops() {
        return shardThreads.getLoops();
    }

    public ShardThreads getShardThreads() {
        return shardThreads;
    }

    /**
     * Lets the shards spend idle processors on latency, and gives each of their active threads a processor of its own
     * from now on. Call this once the warm-up no longer needs the processors.
     */
    public void useSpareProcessors() {
        shardThreads.useSpareProcessors();
        var _ = affinity.resizeReservation(shardThreads.getActiveCount());
        restrictWorkers();
    }

    private void resizeReservation() {
        if (affinity.resizeReservation(shardThreads.getActiveCount())) {
            restrictWorkers();
        }
    }

    private void restrictWorkers() {
        ThreadPriorities.restrictWorkers(
                affinity, name -> name.startsWith(namePrefix + "-") && !name.startsWith(namePrefix + "-shard-"));
    }

    /** Makes the loops yield the CPU to those of other nodes on this machine. */
    public void demoteLoops() {
        loopThreads.forEach(
                thread -> thread.getPoller().execute(() -> ThreadPriorities.setCurrentThreadPriority(true)));
    }

    /** Returns a factory of daemon threads. A low-priority thread yields the CPU to the event loops. */
    private ThreadFactory createThreadFactory(String namePrefix, boolean isLowPriority) {
        ThreadFactory factory = Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
        return task -> factory.newThread(() -> {
            ThreadPriorities.setCurrentThreadPriority(isLowPriority);
            affinity.restrictWorker(Linux.CURRENT_THREAD);
            task.run();
        });
    }

    private ExecutorService createReadPool(String namePrefix, int shardCount) {
        var pool = new OnDemandThreadPool(
                READ_THREADS_PER_SHARD * shardCount,
                IDLE_THREAD_TIMEOUT_SECONDS,
                createThreadFactory(namePrefix, false));
        pools.add(pool);
        return pool;
    }

    /**
     * The queue needs no bound of its own, because each submitter bounds its outstanding tasks. It is lock-free, since a
     * loop would wait for as long as a preempted worker held its lock.
     */
    private ThreadPoolExecutor createPool(String namePrefix, int threadCount, boolean isLowPriority) {
        var pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedTransferQueue<>(),
                createThreadFactory(namePrefix, isLowPriority),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        pools.add(pool);
        return pool;
    }

    /**
     * Stops the loops, which closes all sockets, and waits for the blocking tasks, so that only a snapshot's files are written after the
     * return. No thread is interrupted, because an interrupt closes the file channel in use.
     */
    @Override
    public void close() {
        try {
            // The control and accepting loops hand connections to the others, which must still run then.
            for (LoopThread thread : loopThreads.subList(0, 2)) {
                thread.stop();
                thread.awaitStop();
            }
            loopThreads.forEach(LoopThread::stop);
            for (LoopThread thread : loopThreads) {
                thread.awaitStop();
            }
        } catch (InterruptedException _) {
            loopThreads.forEach(LoopThread::stop);
            Thread.currentThread().interrupt();
        }
        // A task on a backup mount may never end.
        backupPools.forEach(ExecutorService::shutdown);
        pools.removeAll(backupPools);
        pools.forEach(ExecutorService::close);
    }
}
