package dev.tutti.replication.request;

/** Whether a replica confirmed another's answer from memory, in a read of one partition from several, or else why none did. */
public enum ConfirmationOutcome {
    CONFIRMED,
    /** A replica has a write to the partition that repair has yet to compare. */
    RECENT_WRITE,
    /** The replicas' repair progress differs, or the source was slow or refused. */
    UNPROVEN,
    /** A replica confirmed in vain, and was then asked for its rows. */
    SECOND_REQUEST,
    /** The answers were compared in full, as a check of the proofs. */
    SAMPLED,
    /** The range is moving or damaged, a data loss was accepted,  or the read is one of a series. */
    INELIGIBLE
}
