package dev.tutti.replication.request.clock;

import dev.tutti.cluster.time.ClusterClock;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.HlcTimes;

/**
 * A coordinator's hybrid clock. HLC times follow the cluster clock, raised past replicas' closed timestamps, and
 * default timestamps follow the wall clock. Each is above its predecessor, unless its clock has gone back by more than
 * the allowed offset. Confined to the shard's event loop.
 */
public final class HybridLogicalClock {
    private final ClusterClock clusterClock;
    private final long maxOffsetMicros;
    private long lastHlcTime = Long.MIN_VALUE;
    private long lastTimestamp = Long.MIN_VALUE;

    public HybridLogicalClock(ClusterClock clusterClock, long maxOffsetMicros) {
        this.clusterClock = clusterClock;
        this.maxOffsetMicros = maxOffsetMicros;
    }

    public long generateHlcTime() {
        lastHlcTime = HlcTimes.roundUpToUniformWrite(computeNext(lastHlcTime, clusterClock.getMicros()));
        return lastHlcTime;
    }

    public long generateTimestamp(RequestTime time) {
        lastTimestamp = computeNext(lastTimestamp, time.wallMicros());
        return lastTimestamp;
    }

    /**
     * Makes later HLC times exceed closed timestamp, or returns false if it is in the future. One of the two nodes then
     * has a wrong clock, and the write's timestamp and expiry may be too early.
     */
    public boolean advancePast(long closedTimestamp) {
        if (clusterClock.isInFuture(closedTimestamp) || !clusterClock.tryReach(closedTimestamp + 1)) {
            return false;
        }
        lastHlcTime = Math.max(lastHlcTime, closedTimestamp);
        return true;
    }

    private long computeNext(long lastMicros, long nowMicros) {
        return lastMicros >= nowMicros && lastMicros < nowMicros + maxOffsetMicros ? lastMicros + 1 : nowMicros;
    }
}
