package dev.tutti.server.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Makes one event loop's send system calls on another processor. A send runs the TCP stack and wakes the receiver,
 * which would otherwise take a third of a busy loop's time; see journal/event-loop.md.
 */
final class SendThread {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Thread thread;
    private volatile boolean isStopped;

    SendThread(String name, Consumer<Throwable> failureListener) {
        thread = Thread.ofPlatform()
                .daemon()
                .name(name)
                .uncaughtExceptionHandler((_, failure) -> failureListener.accept(failure))
                .unstarted(this::runUntilStopped);
    }

    void start() {
        thread.start();
    }

    /** Queues a task. Tasks run in order. Called on the loop. */
    void submit(Runnable task) {
        tasks.add(task);
        LockSupport.unpark(thread);
    }

    /** Runs the queued tasks and ends the thread. Called after the loop has ended. */
    void stop() throws InterruptedException {
        isStopped = true;
        LockSupport.unpark(thread);
        thread.join();
    }

    private void runUntilStopped() {
        while (!isStopped || !tasks.isEmpty()) {
            Runnable task = tasks.poll();
            if (task == null) {
                LockSupport.park(this);
            } else {
                task.run();
            }
        }
    }
}
