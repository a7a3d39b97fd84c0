package dev.tutti.replication.replica;

import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.convergence.PartitionSummary;

/** Receives a replica's response once, on its loop, possibly inline. */
public interface ReplicaResponder {
    /**
     * @param detail depends on status
     * @param result empty unless a read is {@link ReplicaStatus#OK}
     */
    void respond(ReplicaStatus status, long detail, ReadResult result);

    /** Precedes the response to a read with {@link ReplicaRead#REPORTS_SUMMARY}. The last call describes its result. */
    default void recordSummary(PartitionSummary summary) {}

    /** Returns whether a write serves a delete, so that a full disk admits it like one. */
    default boolean mayUseDiskReserve() {
        return false;
    }

    default void respond(ReplicaStatus status, long detail) {
        respond(status, detail, ReadResult.EMPTY);
    }
}
