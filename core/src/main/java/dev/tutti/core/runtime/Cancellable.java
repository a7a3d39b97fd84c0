package dev.tutti.core.runtime;

/** A scheduled task. */
public interface Cancellable {
    /** Prevents the task from running if it has not run yet. Call it on the task's event loop. */
    void cancel();
}
