package dev.tutti.cluster.metadata;

/**
 * Makes coordinators keep the logged batches that they finish, because a snapshot is capturing their partitions at
 * different moments.
 *
 * @param epoch the epoch that added it
 */
public record BatchRetention(String snapshotId, long epoch, long startMicros, long expiryMicros) {}
