package dev.tutti.replication.request.write;

/**
 * How a write of a logged batch differs from an ordinary one.
 *
 * @param maxHlcTime no attempt has a later HLC time
 * @param isReplay whether its timestamps may be older than the grace period, down to the replicas' replay floors
 * @param isDryRun whether it succeeds instead of being sent, and leaves its rows unchanged
 */
public record BatchWriteMode(long maxHlcTime, boolean isReplay, boolean isDryRun) {
    public static final BatchWriteMode ORDINARY = createTimed(Long.MAX_VALUE);
    public static final BatchWriteMode DRY_RUN = new BatchWriteMode(Long.MAX_VALUE, false, true);

    public static BatchWriteMode createTimed(long maxHlcTime) {
        return new BatchWriteMode(maxHlcTime, false, false);
    }

    public static BatchWriteMode createReplay(long maxHlcTime) {
        return new BatchWriteMode(maxHlcTime, true, false);
    }
}
