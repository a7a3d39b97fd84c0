package dev.tutti.cluster.metadata;

import java.util.concurrent.TimeUnit;

/**
 * Makes coordinators keep the logged batches that they finish, because a snapshot is capturing their partitions at
 * different moments.
 *
 * @param epoch the epoch that added it
 */
public record BatchRetention(String snapshotId, long epoch, long expiryMicros) {
    /** A coordinator that has this retention gives the entry of a finished batch this expiry time, or a later one. */
    public long computeExpirySeconds() {
        return TimeUnit.MICROSECONDS.toSeconds(expiryMicros);
    }
}
