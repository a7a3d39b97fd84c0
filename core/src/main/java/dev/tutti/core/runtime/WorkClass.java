package dev.tutti.core.runtime;

/** Selects the threads that run a blocking task, so that one class of work never queues behind another. */
public enum WorkClass {
    /** Latency-critical durable writes. One loop's tasks run one at a time, in submission order. */
    LOG,
    /** Disk reads and other work for which a client waits. Tasks run concurrently. */
    READ,
    /** Flushes, compaction, scans and transfers, at low priority. Tasks run concurrently. */
    BACKGROUND,
    /** Reads of a snapshot's directory, which block indefinitely if its mount hangs. Tasks run concurrently. */
    BACKUP,
    /** Like BACKUP, for the slices that write a snapshot's files, on threads of low priority. */
    BACKUP_COPY
}
