package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.replica.Fence;

/**
 * The replicas that some ranges share at one epoch, and the rule for when enough of them have answered. A replica is
 * named by its slot, an index into peers; a set of replicas is a bit mask of slots.
 */
final class Route {
    static final int NO_SLOT = -1;

    /** The counts that an error reports. */
    record Tally(int requiredCount, int count) {}

    final int keyspaceId;
    final Fence fence;
    final CoordinatorPeer[] peers;
    final boolean isMoving;

    /** The slot of the coordinator's own shard, or {@link #NO_SLOT}. */
    final int localSlot;

    /** Per range of the keyspace, the highest watermark that a replica has reported in this epoch. */
    final long[] watermarks;

    /** Until when a replica's report holds that a watermark of this route stands still. */
    long stallExpirySeconds;

    private final int currentMask;
    private final int targetMask;
    private final int currentFactor;
    private final int targetFactor;

    Route(
            Fence fence,
            KeyspaceMetadata keyspace,
            ReplicaSet replicas,
            CoordinatorPeer[] peers,
            int localNodeId,
            long[] watermarks) {
        this.keyspaceId = keyspace.id();
        this.watermarks = watermarks;
        this.peers = peers;
        this.fence = fence;
        isMoving = replicas.isMoving();
        int current = 0;
        int target = 0;
        int local = NO_SLOT;
        for (int slot = 0; slot < peers.length; slot++) {
            current |= replicas.isCurrent(peers[slot].nodeId) ? 1 << slot : 0;
            target |= replicas.isTarget(peers[slot].nodeId) ? 1 << slot : 0;
            local = peers[slot].nodeId == localNodeId ? slot : local;
        }
        currentMask = current;
        targetMask = target;
        localSlot = local;
        // As in Cassandra, a cluster with fewer nodes than the replication factor does not get smaller quorums.
        // Only the current replicas of a moving range may be fewer, since the move may be what raises their count.
        int factor = keyspace.replication().factor();
        currentFactor = Math.max(isMoving ? 0 : factor, replicas.current().length);
        targetFactor = Math.max(factor, replicas.target().length);
    }

    int getAllMask() {
        return currentMask | targetMask;
    }

    /** Returns whether the replicas in mask meet the consistency level both before and after a move. */
    boolean isSatisfied(ConsistencyLevel consistency, int mask) {
        return getCount(mask) >= getRequiredCount(consistency)
                && Integer.bitCount(mask & targetMask) >= consistency.getRequiredCount(targetFactor);
    }

    /** Returns the replicas that would bring mask closer to the consistency level. */
    int getUsefulMask(ConsistencyLevel consistency, int mask) {
        int forCurrent = getCount(mask) < getRequiredCount(consistency) ? currentMask : 0;
        int forTarget =
                Integer.bitCount(mask & targetMask) < consistency.getRequiredCount(targetFactor) ? targetMask : 0;
        return (forCurrent | forTarget) & ~mask;
    }

    /** Returns whether the slot is a replica only after the move. */
    boolean isIncoming(int slot) {
        return (currentMask & (1 << slot)) == 0;
    }

    /** Returns the replicas that stay through a move, each of which counts toward both quorums. */
    int getRetainedMask() {
        return currentMask & targetMask;
    }

    int getRequiredCount(ConsistencyLevel consistency) {
        return consistency.getRequiredCount(currentFactor);
    }

    /** Counts mask among the current replicas, or among the target ones if it satisfies the former. */
    Tally countReplicas(ConsistencyLevel consistency, int mask) {
        return getCount(mask) < getRequiredCount(consistency)
                ? new Tally(getRequiredCount(consistency), getCount(mask))
                : new Tally(consistency.getRequiredCount(targetFactor), Integer.bitCount(mask & targetMask));
    }

    /** Returns how many of the replicas in mask count toward {@link #getRequiredCount}. */
    private int getCount(int mask) {
        return Integer.bitCount(mask & currentMask);
    }
}
