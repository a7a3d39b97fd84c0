package dev.tutti.replication.replica;

import dev.tutti.core.data.ReadResult;

/** Receives a replica's response once, on its loop, possibly inline. */
public interface ReplicaResponder {
    /**
     * @param detail depends on status
     * @param result empty unless a read is {@link ReplicaStatus#OK}
     */
    void respond(ReplicaStatus status, long detail, ReadResult result);

    default void respond(ReplicaStatus status, long detail) {
        respond(status, detail, ReadResult.EMPTY);
    }
}
