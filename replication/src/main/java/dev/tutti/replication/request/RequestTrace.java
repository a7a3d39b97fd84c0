package dev.tutti.replication.request;

/** Receives the steps of a request whose client has asked for tracing. Thread-safe. */
public interface RequestTrace {
    /** @param activity holds no value of the client */
    void recordEvent(String activity);
}
