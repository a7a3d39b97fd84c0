package dev.tutti.cluster.metadata;

/**
 * Ties purging to the refusal of backdated writes: a timestamp that may be purged at some time is refused at every
 * later stamp, so no write can slip under a purged tombstone.
 *
 * @param graceMicros the table's grace period, raised to the cluster's minimum
 * @param creationMicros the wall time at which the table was created or last truncated
 * @param timestampFloorMicros the highest timestamp that an earlier grace period refused, or {@link Long#MIN_VALUE}
 */
public record GracePolicy(long graceMicros, long creationMicros, long timestampFloorMicros) {

    /**
     * Returns the highest stamp, timestamp and expiry of a tombstone that may be purged at a range watermark, or
     * {@link Long#MIN_VALUE} while the table is younger than its grace period.
     */
    public long getPurgeHorizonMicros(long watermarkMicros) {
        return watermarkMicros < creationMicros + graceMicros ? Long.MIN_VALUE : watermarkMicros - graceMicros;
    }

    /** Returns whether a write with this timestamp must be refused when its stamp is stampMicros. */
    public boolean isBackdated(long timestampMicros, long stampMicros) {
        return timestampMicros <= getRefusalHorizonMicros(stampMicros);
    }

    /** Returns the highest timestamp that is refused at stampMicros. */
    public long getRefusalHorizonMicros(long stampMicros) {
        return Math.max(timestampFloorMicros, getPurgeHorizonMicros(stampMicros));
    }

    /** Changes the grace period at wall time nowMicros. What was refused then stays refused. */
    public GracePolicy withGrace(long newGraceMicros, long nowMicros) {
        return newGraceMicros == graceMicros
                ? this
                : new GracePolicy(newGraceMicros, creationMicros, getRefusalHorizonMicros(nowMicros));
    }
}
