package dev.tutti.bench.load;

/** Chooses and sends requests through one session. Not thread-safe. */
@FunctionalInterface
public interface OperationSource {
    /** Sends the next request without blocking. */
    PendingOperation startOperation();
}
