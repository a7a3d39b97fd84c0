package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ties purging to the refusal of backdated writes: a timestamp that may be purged at some time is refused at every
 * later HLC time, so no write can slip under a purged tombstone.
 *
 * @param graceMicros the table's grace period, raised to the cluster's minimum
 * @param creationMicros the wall time at which the table was created or last truncated
 * @param timestampFloorMicros the highest timestamp that an earlier grace period refused, or {@link Long#MIN_VALUE}
 * @param pauseEndMicros the time before which the table purges nothing, because its period was lowered; 0 if it never was
 * @param batchFloorMicros the highest timestamp that an earlier grace period refused to a logged batch; null if the period has
 *     not changed since protocol version 6
 */
public record GracePolicy(
        long graceMicros,
        long creationMicros,
        long timestampFloorMicros,
        long pauseEndMicros,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long batchFloorMicros) {
    /** The period of a table in import mode. It is over 100,000 years, yet adding a time to it cannot overflow. */
    public static final long ENDLESS_GRACE_MICROS = Long.MAX_VALUE / 2;

    private static final long MAX_CREATION_LEAD_MICROS = TimeUnit.SECONDS.toMicros(10);

    public GracePolicy(long graceMicros, long creationMicros, long timestampFloorMicros) {
        this(graceMicros, creationMicros, timestampFloorMicros, 0, null);
    }

    /**
     * Returns the highest HLC time, timestamp and expiry of a tombstone that may be purged at a range watermark, or
     * {@link Long#MIN_VALUE} while the table is younger than its grace period, or purging is paused.
     */
    public long getPurgeHorizonMicros(long watermarkMicros) {
        return watermarkMicros < Math.max(creationMicros + graceMicros, pauseEndMicros)
                ? Long.MIN_VALUE
                : watermarkMicros - graceMicros;
    }

    /** Returns whether a write with this timestamp must be refused when its HLC time is hlcTimeMicros. */
    public boolean isBackdated(long timestampMicros, long hlcTimeMicros) {
        return timestampMicros <= getRefusalHorizonMicros(hlcTimeMicros);
    }

    /** Returns the highest timestamp that is refused at hlcTimeMicros. */
    public long getRefusalHorizonMicros(long hlcTimeMicros) {
        return Math.max(timestampFloorMicros, getPurgeHorizonMicros(hlcTimeMicros));
    }

    /** Returns the highest timestamp that a logged batch may not have at nowMicros: that of half a grace period earlier. */
    public long getBatchHorizonMicros(long nowMicros) {
        long horizon = getRefusalHorizonMicros(nowMicros + Math.ceilDiv(graceMicros, 2));
        return batchFloorMicros == null ? horizon : Math.max(horizon, batchFloorMicros);
    }

    /** Says which timestamps are refused at hlcTimeMicros, why, and how to import them. */
    public String explainRefusal(long hlcTimeMicros) {
        return "The table refuses timestamps up to " + getRefusalHorizonMicros(hlcTimeMicros)
                + ", in microseconds since the Unix epoch, because it may have purged the deletes of such writes."
                + (graceMicros == ENDLESS_GRACE_MICROS
                        ? " It had outlived its grace period before import_mode was set."
                        : "")
                + " To import them, create a table with import_mode = true, or set that and TRUNCATE this one, losing its rows";
    }

    /** Returns whether the clock that set creationMicros was ahead, which delays purging by its error. */
    public boolean isCreatedInFuture(long nowMicros) {
        return isInFuture(creationMicros, nowMicros);
    }

    /** Returns whether a recorded time can only have come from clocks that were all ahead. */
    public static boolean isInFuture(long recordedMicros, long nowMicros) {
        return recordedMicros > nowMicros + MAX_CREATION_LEAD_MICROS;
    }

    /**
     * Changes the grace period at wall time nowMicros. What was refused then stays refused.
     *
     * @param pausesPurging whether a lower period applies only after its whole length, as for a new table. Under protocol
     *     version 5, that gives unfinished logged batches the time for their replays
     */
    public GracePolicy withGrace(long newGraceMicros, long nowMicros, boolean pausesPurging) {
        if (newGraceMicros == graceMicros) {
            return this;
        }
        long newPauseEndMicros =
                pausesPurging && newGraceMicros < graceMicros ? nowMicros + newGraceMicros : pauseEndMicros;
        return new GracePolicy(
                newGraceMicros,
                creationMicros,
                getRefusalHorizonMicros(nowMicros),
                newPauseEndMicros,
                pausesPurging ? null : getBatchHorizonMicros(nowMicros));
    }

    public GracePolicy withCreation(long newCreationMicros) {
        return new GracePolicy(graceMicros, newCreationMicros, timestampFloorMicros, pauseEndMicros, batchFloorMicros);
    }

    public GracePolicy raiseFloor(long floorMicros) {
        return new GracePolicy(
                graceMicros,
                creationMicros,
                Math.max(timestampFloorMicros, floorMicros),
                pauseEndMicros,
                batchFloorMicros);
    }
}
