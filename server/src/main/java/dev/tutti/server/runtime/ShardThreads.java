package dev.tutti.server.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;

/**
 * Runs the shards' loops on as few threads as the load needs: with n active threads, shard s runs on thread s % n. A
 * system call or a wakeup costs several times as much as a request's own work, and loops on one thread share them. See
 * journal/design/shard-threads.md. Thread-safe.
 */
public final class ShardThreads {
    private final List<LoopThread> threads = new ArrayList<>();
    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final ThreadCountPolicy countPolicy;
    private final ProcessorAffinity affinity;
    private final Runnable countListener;
    private volatile boolean hasSpareProcessors;

    /** Confined to its thread. */
    private final class ThreadState implements LoopThread.Policy {
        private final int index;
        private final Pacer pacer = new Pacer();
        private final SpinPolicy spinPolicy = new SpinPolicy(System.nanoTime());

        /** The number of threads for which this one has restricted its processors; 0 if it may use all. */
        private int restrictedThreadCount;

        ThreadState(int index) {
            this.index = index;
        }

        @Override
        public void handleIterationEnd(LoopThread thread, Iteration iteration) {
            spinPolicy.recordIteration(iteration);
            boolean favorsLatency = hasSpareProcessors && !spinPolicy.isContended();
            if (countPolicy.recordIteration(index, iteration, favorsLatency)) {
                announceCount();
            }
            int threadCount = getActiveCount();
            // Another program may be using the reserved processors, while others are idle.
            updateAffinity(hasSpareProcessors && !spinPolicy.hasLastingContention() ? threadCount : 0);
            for (int shard = 0; shard < loops.size(); shard++) {
                if (shard % threadCount != index && loops.get(shard).isOnCurrentThread()) {
                    thread.moveLoop(loops.get(shard), threads.get(shard % threadCount));
                }
            }
            thread.setSpinNanos(favorsLatency ? spinPolicy.getSpinNanos() : 0);
            long pauseNanos = pacer.computePauseNanos(iteration);
            // With several threads a request would wait for a pause at each hop between them.
            if (pauseNanos > 0 && threadCount == 1 && !favorsLatency) {
                LockSupport.parkNanos(pauseNanos);
            }
        }

        private void updateAffinity(int threadCount) {
            if (threadCount == restrictedThreadCount) {
                return;
            }
            restrictedThreadCount = threadCount;
            if (threadCount == 0) {
                affinity.releaseLoop();
            } else {
                affinity.restrictLoop(index, threadCount);
            }
        }
    }

    /** @param countListener called on any thread after the active count has changed, if the node has spare processors */
    ShardThreads(
            int shardCount,
            ProcessorAffinity affinity,
            Runnable countListener,
            BiFunction<Integer, LoopThread.Policy, LoopThread> createThread,
            BiFunction<Integer, LoopThread, NettyEventLoop> createLoop) {
        this.affinity = affinity;
        this.countListener = countListener;
        countPolicy = new ThreadCountPolicy(shardCount, Runtime.getRuntime().availableProcessors(), System.nanoTime());
        for (int index = 0; index < shardCount; index++) {
            threads.add(createThread.apply(index, new ThreadState(index)));
            loops.add(createLoop.apply(index, threads.getFirst()));
        }
    }

    /** Lets the threads spend idle processors on latency. Call this once the warm-up no longer needs them. */
    void useSpareProcessors() {
        hasSpareProcessors = true;
    }

    /** Returns the number of threads that run shards, or that will after their current iteration. */
    public int getActiveCount() {
        return countPolicy.getThreadCount();
    }

    /** Changes the number of active threads now. The load changes it again later. */
    public void setActiveCount(int threadCount) {
        countPolicy.setThreadCount(threadCount, System.nanoTime());
        announceCount();
    }

    private void announceCount() {
        threads.forEach(thread -> thread.getPoller().wakeup());
        if (hasSpareProcessors) {
            countListener.run();
        }
    }

    List<NettyEventLoop> getLoops() {
        return List.copyOf(loops);
    }
}
