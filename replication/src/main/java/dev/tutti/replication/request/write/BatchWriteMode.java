package dev.tutti.replication.request.write;

/**
 * How a write of a logged batch, a handover or a late commit differs from an ordinary one.
 *
 * @param maxHlcTime no attempt has a later HLC time
 * @param isReplay whether its timestamps may be older than the grace period, down to the replicas' replay floors,
 *     and a full disk admits it
 * @param isDryRun whether it succeeds instead of being sent, and leaves its rows unchanged
 * @param completeHlcTime no deletion up to this HLC time covers one of its atoms. Only a later deletion could be undone by
 *     it, so this time stands for any older timestamp in the checks of the grace period. Or {@link #NO_HLC_TIME}
 * @param isLateCommit whether the replay is the commit of a Paxos proposal, for which no purge has waited
 * @param tracker restricts the replicas of a handover. It is called on the loop of the partition's shard
 */
public record BatchWriteMode(
        long maxHlcTime,
        boolean isReplay,
        boolean isDryRun,
        long completeHlcTime,
        boolean isLateCommit,
        DeliveryTracker tracker) {
    public static final long NO_HLC_TIME = Long.MIN_VALUE;
    public static final BatchWriteMode ORDINARY = createTimed(Long.MAX_VALUE);
    public static final BatchWriteMode DRY_RUN = new BatchWriteMode(Long.MAX_VALUE, false, true, NO_HLC_TIME, false);

    public static final BatchWriteMode REPLAY_DRY_RUN =
            new BatchWriteMode(Long.MAX_VALUE, true, true, NO_HLC_TIME, false);

    public static final BatchWriteMode LATE_COMMIT = new BatchWriteMode(Long.MAX_VALUE, true, false, NO_HLC_TIME, true);

    private BatchWriteMode(
            long maxHlcTime, boolean isReplay, boolean isDryRun, long completeHlcTime, boolean isLateCommit) {
        this(maxHlcTime, isReplay, isDryRun, completeHlcTime, isLateCommit, DeliveryTracker.NONE);
    }

    public static BatchWriteMode createTimed(long maxHlcTime) {
        return new BatchWriteMode(maxHlcTime, false, false, NO_HLC_TIME, false);
    }

    public static BatchWriteMode createHandover(long completeHlcTime, DeliveryTracker tracker) {
        return new BatchWriteMode(Long.MAX_VALUE, false, false, completeHlcTime, false, tracker);
    }

    /** Returns whether the write repeats stored atoms, whose times were checked when they were first written. */
    boolean repeatsAtoms() {
        return isReplay || completeHlcTime != NO_HLC_TIME || !tracker.equals(DeliveryTracker.NONE);
    }

    public static BatchWriteMode createReplay(long maxHlcTime) {
        return new BatchWriteMode(maxHlcTime, true, false, NO_HLC_TIME, false);
    }
}
