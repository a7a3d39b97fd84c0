package dev.tutti.storage;

/** Whether {@link PartitionStore#write} took a mutation. Only an accepted one can ever appear. */
public enum WriteAdmission {
    ACCEPTED,
    /** The log, flushes or compaction are too far behind. */
    OVERLOADED,
    /** Writes resume when space returns. Deletions are refused only once the reserve is used up too. */
    DISK_FULL,
    /** The engine has failed or is closed. */
    STOPPED
}
