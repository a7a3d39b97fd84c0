package dev.tutti.replication.request;

import dev.tutti.cluster.gossip.ClusterClock;
import dev.tutti.core.runtime.Clock;

/**
 * A coordinator's hybrid clock. Stamps follow the cluster clock, raised past replicas' seals, and default timestamps
 * follow the wall clock. Each is above its predecessor, unless its clock has gone back by more than the allowed offset.
 * Confined to the shard's event loop.
 */
final class StampClock {
    private final Clock clock;
    private final ClusterClock clusterClock;
    private final long maxOffsetMicros;
    private long lastStamp = Long.MIN_VALUE;
    private long lastTimestamp = Long.MIN_VALUE;

    StampClock(Clock clock, ClusterClock clusterClock, long maxOffsetMicros) {
        this.clock = clock;
        this.clusterClock = clusterClock;
        this.maxOffsetMicros = maxOffsetMicros;
    }

    long generateStamp() {
        lastStamp = computeNext(lastStamp, clusterClock.getMicros());
        return lastStamp;
    }

    long generateTimestamp() {
        lastTimestamp = computeNext(lastTimestamp, clock.getWallMicros());
        return lastTimestamp;
    }

    /**
     * Makes later stamps exceed seal, or returns false if it is in the future. One of the two nodes then has a wrong
     * clock, and the write's timestamp and expiry may be too early.
     */
    boolean advancePast(long seal) {
        if (clusterClock.isInFuture(seal) || !clusterClock.tryReach(seal + 1)) {
            return false;
        }
        lastStamp = Math.max(lastStamp, seal);
        return true;
    }

    private long computeNext(long lastMicros, long nowMicros) {
        return lastMicros >= nowMicros && lastMicros < nowMicros + maxOffsetMicros ? lastMicros + 1 : nowMicros;
    }
}
