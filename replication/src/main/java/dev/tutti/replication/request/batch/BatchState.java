package dev.tutti.replication.request.batch;

/** The state of a {@link BatchEntry}. The ordinal is stored.  */
enum BatchState {
    /** Like {@link #OPEN}, but logged under protocol version 5, whose purging ignores entries. */
    LOGGED,
    /** Was {@link #LOGGED}. A node of protocol version 5 replays it at any age, and not only within half a grace period. */
    STARTED,
    /** The batch may be partial, because a table had purged past its timestamp. The entry expires. */
    ABANDONED,

    /** Every mutation has a majority, and a snapshot needs the entry. It expires. */
    FINISHED,

    /** Mutations may have been sent, but none unless a QUORUM had the entry. No table purges past their timestamps. */
    OPEN;

    boolean needsReplay() {
        return this == OPEN || this == LOGGED || this == STARTED;
    }
}
