package dev.tutti.bench.load;

/** Chooses and sends requests through one session. Confined to that session's sender thread. */
@FunctionalInterface
public interface OperationSource {
    /** Sends the next request without blocking. */
    Operation startOperation();
}
