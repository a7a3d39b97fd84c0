package dev.tutti.replication.request;

/** The successful outcome of a write. */
public enum WriteAcknowledgement {
    /** The mutation is on stable storage at as many replicas as the consistency level requires. */
    DURABLE
}
