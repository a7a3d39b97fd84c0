package dev.tutti.replication.request.routing;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.replica.Fence;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFailure;
import java.util.Arrays;
import java.util.List;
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

    /** Whether a replica that is still bootstrapping may answer. */
    public final boolean isJoint;

    /** The slot of the coordinator's own shard, or {@link #NO_SLOT}. */
    public final int localSlot;

    public final int allMask;
    public final int remoteMask;

    /** All replicas but the learners, which get every write and whose responses count for nothing. */
    public final int voterMask;

    /** The replicas that count toward every group: those that stay through a joint move, or else the current ones. */
    public final int retainedMask;

    /** Per range of the keyspace, the highest watermark that a replica has reported in this epoch. */
    public final long[] watermarks;

    /** Until when a replica's report holds that a watermark of this route stands still. */
    public long stallExpirySeconds;

    /** The reads that must pass to make up for the confirmations that needed a second request. */
    public int secondRequestDebt;

    private final ReplicaSet replicas;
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
        this.replicas = replicas;
        isMoving = replicas.isMoving();
        isJoint = replicas.isJoint();
        voterMask = replicas.createMask(nodeId -> !replicas.isLearner(nodeId));
        localSlot = Math.max(NO_SLOT, Arrays.binarySearch(replicas.members(), localNodeId));
        allMask = replicas.createMask(_ -> true);
        remoteMask = replicas.createMask(nodeId -> nodeId != localNodeId);
        excludedMask = replicas.createMask(replicas::isExcluded);
        currentMask = replicas.createMask(replicas::isCurrent);
        retainedMask = isJoint ? currentMask & replicas.createMask(replicas::isTarget) : currentMask;
        Arrays.setAll(
                policies,
                index -> LEVELS[index].createPolicy(
                        replicas, keyspace.replication().factor()));
    }

    public QuorumPolicy getPolicy(ConsistencyLevel consistency) {
        return policies[consistency.ordinal()];
    }

    /** Returns whether an epoch can make the incoming replicas learners again. */
    public boolean isPromoted() {
        return replicas.isPromoted();
    }

    /** Returns whether mask is no quorum, and would be one if the incoming replicas were learners again. */
    public boolean needsDemotion(ConsistencyLevel consistency, int mask) {
        return isPromoted()
                && !getPolicy(consistency).isQuorum(mask)
                && QuorumPolicy.forCurrentReplicas(replicas, consistency::getRequiredCount)
                        .isQuorum(mask);
    }

    List<Integer> listIncomingNodeIds() {
        return Arrays.stream(replicas.target())
                .filter(replicas::isIncoming)
                .boxed()
                .toList();
    }

    /** Returns the refusal of a statement for which the replicas in aliveMask are too few even after a demotion, or null. */
    public @Nullable RequestFailure checkAvailability(ConsistencyLevel consistency, int aliveMask) {
        return needsDemotion(consistency, aliveMask) ? null : checkQuorum(consistency, aliveMask);
    }

    /** Returns the refusal of an attempt for which the replicas in aliveMask are too few at this version, or null. */
    public @Nullable RequestFailure checkQuorum(ConsistencyLevel consistency, int aliveMask) {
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
                        + (isJoint ? ", both before and after a move" : "")
                        + ((aliveMask & excludedMask & ~group.slotMask()) != 0
                                ? "; another is alive but still excluded, see tutti status"
                                : ""));
    }

    /** Returns the replica with the lowest slot in mask, which must not be empty. */
    public CoordinatorPeer getFirstPeer(int mask) {
        return peers[Integer.numberOfTrailingZeros(mask)];
    }

    public boolean hasAllVoters(int mask) {
        return (voterMask & ~mask) == 0;
    }

    public boolean isLearner(int slot) {
        return (voterMask & (1 << slot)) == 0;
    }

    /** Returns whether the slot is a replica only after the move. */
    public boolean isIncoming(int slot) {
        return (currentMask & (1 << slot)) == 0;
    }
}
