package dev.tutti.cql.execution;

/** A request in the queue of a {@link SlotPool}, which either starts it or refuses it. */
interface WaitingRequest {
    /** Returns the memory that the request holds while it waits. */
    long getQueuedBytes();

    /** Returns when the request joined the queue. */
    long receivedNanos();

    /** See {@link RequestShape}. */
    int shape();

    void start(long waitNanos);

    void refuse(long waitNanos);
}
