package dev.tutti.replication.request.batch;

/** The state of a {@link BatchEntry}. The ordinal is stored.  */
enum BatchState {
    /** The coordinator may have sent mutations. It has sent none unless a QUORUM had the entry. */
    LOGGED,
    /** A replay may have sent mutations, so the batch is replayed at any age. */
    STARTED,
    /** The batch became too old for a replay, and may be partial. The entry expires. */
    ABANDONED,

    /** Every mutation has a majority, and a snapshot needs the entry. It expires. */
    FINISHED;

    boolean needsReplay() {
        return this == LOGGED || this == STARTED;
    }
}
