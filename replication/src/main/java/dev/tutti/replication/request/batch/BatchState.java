package dev.tutti.replication.request.batch;

/** The state of a {@link BatchEntry}. The ordinal is stored. A finished entry is normally deleted, and has no state. */
enum BatchState {
    /** The coordinator may have sent mutations. It has sent none unless a QUORUM had the entry. */
    LOGGED,
    /** A replay may have sent mutations, so the batch is replayed at any age. */
    STARTED,
    /** The batch became too old for a replay, and may be partial. The entry expires. */
    ABANDONED;

    boolean needsReplay() {
        return this == LOGGED || this == STARTED;
    }
}
