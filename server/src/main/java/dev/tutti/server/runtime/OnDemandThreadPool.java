package dev.tutti.server.runtime;

import java.io.Serial;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Starts a thread only if none is idle, and queues a task only if maxThreadCount are busy. A plain pool starts one for each
 * of its first tasks, and each thread holds a stack and the JDK's I/O buffer outside the heap. A task that is submitted after
 * the shutdown is dropped. Thread-safe.
 */
final class OnDemandThreadPool extends ThreadPoolExecutor {
    /** Refuses a task that no thread waits for, which makes the pool try to start one. */
    private static final class HandoffQueue extends LinkedTransferQueue<Runnable> {
        @Serial
        private static final long serialVersionUID = 1;

        @Override
        public boolean offer(Runnable task) {
            return tryTransfer(task);
        }
    }

    OnDemandThreadPool(int maxThreadCount, long idleTimeoutSeconds, ThreadFactory threadFactory) {
        super(1, maxThreadCount, idleTimeoutSeconds, TimeUnit.SECONDS, new HandoffQueue(), threadFactory);
        // The core thread never ends, so a queued task always runs.
        setRejectedExecutionHandler((task, _) -> {
            if (!isShutdown()) {
                ((HandoffQueue) getQueue()).put(task);
            }
        });
    }
}
