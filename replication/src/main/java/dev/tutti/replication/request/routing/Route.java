package dev.tutti.replication.request.routing;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.replica.Fence;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFailure;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that some ranges share at one epoch, and their quorums. A replica is
 * named by its slot, an index into peers; a set of replicas is a bit mask of slots.
 */
public final class Route {
    public static final int NO_SLOT = -1;

    private static final ConsistencyLevel[] LEVELS = ConsistencyLevel.values();

    public final int keyspaceId;
    public final Fence fence;
    public final CoordinatorPeer[] peers;
    public final boolean isMoving;

    /** The slot of the coordinator's own shard, or {@link #NO_SLOT}. */
    public final int localSlot;

    public final int allMask;
    public final int remoteMask;

    /** The replicas that stay through a move, each of which counts toward both quorums. */
    public final int retainedMask;

    /** Per range of the keyspace, the highest watermark that a replica has reported in this epoch. */
    public final long[] watermarks;

    /** Until when a replica's report holds that a watermark of this route stands still. */
    public long stallExpirySeconds;

    /** The reads that must pass to make up for the confirmations that needed a second request. */
    public int secondRequestDebt;

    private final int currentMask;
    private final int excludedMask;

    /** By the ordinal of the consistency level. */
    private final QuorumPolicy[] policies = new QuorumPolicy[LEVELS.length];

    public Route(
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
        localSlot = Math.max(NO_SLOT, Arrays.binarySearch(replicas.members(), localNodeId));
        allMask = replicas.createMask(_ -> true);
        remoteMask = replicas.createMask(nodeId -> nodeId != localNodeId);
        excludedMask = replicas.createMask(replicas::isExcluded);
        currentMask = replicas.createMask(replicas::isCurrent);
        retainedMask = currentMask & replicas.createMask(replicas::isTarget);
        Arrays.setAll(
                policies,
                index -> LEVELS[index].createPolicy(
                        replicas, keyspace.replication().factor()));
    }

    public QuorumPolicy getPolicy(ConsistencyLevel consistency) {
        return policies[consistency.ordinal()];
    }

    /** Returns the refusal of a request for which the replicas in aliveMask are too few, or null. */
    public @Nullable RequestFailure checkAvailability(ConsistencyLevel consistency, int aliveMask) {
        if (getPolicy(consistency).isQuorum(aliveMask)) {
            return null;
        }
        QuorumPolicy.Group group = getPolicy(consistency).getLimitingGroup(aliveMask);
        int requiredCount = group.requiredCount();
        int aliveCount = group.countReplicas(aliveMask);
        return new RequestFailure.Unavailable(
                requiredCount,
                aliveCount,
                "Cannot achieve consistency level " + consistency + ": " + aliveCount + " replicas are alive and "
                        + requiredCount + " are required"
                        + (isMoving ? ", both before and after a move" : "")
                        + ((aliveMask & excludedMask & ~group.slotMask()) != 0
                                ? "; another is alive but still excluded, see tutti status"
                                : ""));
    }

    /** Returns the replica with the lowest slot in mask, which must not be empty. */
    public CoordinatorPeer getFirstPeer(int mask) {
        return peers[Integer.numberOfTrailingZeros(mask)];
    }

    /** Returns whether the slot is a replica only after the move. */
    public boolean isIncoming(int slot) {
        return (currentMask & (1 << slot)) == 0;
    }
}
