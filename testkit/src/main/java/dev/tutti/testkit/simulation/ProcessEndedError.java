package dev.tutti.testkit.simulation;

/** Unwinds a task that uses the disk after its process has ended. It is an error so that no handler recovers. */
public final class ProcessEndedError extends Error {
    private static final long serialVersionUID = 1;

    ProcessEndedError() {
        super("the process that mounted this file system has ended");
    }
}
