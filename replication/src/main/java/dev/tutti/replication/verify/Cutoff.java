package dev.tutti.replication.verify;

import dev.tutti.replication.ShardContext;
import java.util.concurrent.TimeUnit;

/**
 * Separates the writes that a verification requires on every copy from those that may still be in flight.
 *
 * @param maxHlcTime at or above the HLC time of every write made before the verification began
 * @param settledNanos the monotonic time from which a copy that lacks such a write differs
 */
record Cutoff(long maxHlcTime, long settledNanos) {
    /** Covers a write in flight, and the rounds that repair one that a replica refused. */
    static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(10);

    static Cutoff createNow(ShardContext shard) {
        long nowNanos = shard.getMonotonicNanos();
        return new Cutoff(
                shard.cluster().getTimeService().getClusterClock().getHlcTimeBound(nowNanos),
                nowNanos + SETTLING_NANOS);
    }
}
