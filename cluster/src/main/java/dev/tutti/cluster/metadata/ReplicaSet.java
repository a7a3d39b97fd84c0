package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The replicas of one range of one keyspace. While the range moves, a request needs its consistency level both in
 * current and in target. All node id arrays are ascending and must not be modified.
 *
 * @param current the replicas that hold the range's data; fewer than the replication factor in a small cluster
 * @param target the replicas after the move; equal to current when the range is stable
 * @param version the epoch in which current or target last changed, or a member was replaced or relocated; after a
 *     completed move, any epoch after the move's version and up to its completion
 * @param members the union of current and target
 * @param admissionEpochs per index of members, the epoch since which that node has been a member without a break and
 *     with the same disk; whatever the node stored for the range before that epoch is obsolete
 * @param pendingBootstrap the nodes of target that have yet to report the range bootstrapped at this version
 */
public record ReplicaSet(
        int[] current,
        int[] target,
        long version,
        int[] members,
        long[] admissionEpochs,
        @JsonProperty("unfilled") int[] pendingBootstrap) {

    /** Creates a set whose members were all admitted at version, and of which none has reported a bootstrap. */
    public static ReplicaSet of(int[] current, int[] target, long version) {
        int[] members = IntStream.concat(Arrays.stream(current), Arrays.stream(target))
                .distinct()
                .sorted()
                .toArray();
        var admissionEpochs = new long[members.length];
        Arrays.fill(admissionEpochs, version);
        // A majority of a larger current may share no node with a majority of target, so all of target must bootstrap.
        boolean isShrinking = target.length < current.length;
        int[] pendingBootstrap = Arrays.stream(target)
                .filter(nodeId -> isShrinking || !containsId(current, nodeId))
                .toArray();
        return new ReplicaSet(current, target, version, members, admissionEpochs, pendingBootstrap);
    }

    public boolean isMoving() {
        return pendingBootstrap.length > 0;
    }

    public boolean isMember(int nodeId) {
        return containsId(members, nodeId);
    }

    public boolean isCurrent(int nodeId) {
        return containsId(current, nodeId);
    }

    public boolean isTarget(int nodeId) {
        return containsId(target, nodeId);
    }

    public boolean needsBootstrap(int nodeId) {
        return containsId(pendingBootstrap, nodeId);
    }

    /** Returns the admission epoch of a member, or -1 for another node. */
    public long getAdmissionEpoch(int nodeId) {
        int index = Arrays.binarySearch(members, nodeId);
        return index < 0 ? -1 : admissionEpochs[index];
    }

    /** Returns the members that satisfy isIncluded, with the bit of each one's index in members. */
    public int createMask(IntPredicate isIncluded) {
        int mask = 0;
        for (int slot = 0; slot < members.length; slot++) {
            mask |= isIncluded.test(members[slot]) ? 1 << slot : 0;
        }
        return mask;
    }

    /** Returns the size of the smallest subset of current that shares a node with every majority of current. */
    public int getIntersectionCount() {
        return QuorumPolicy.getIntersectionCount(current.length);
    }

    /**
     * Returns the next version of this set, with no bootstrap reported. Members that stay keep their admission epochs.
     */
    public ReplicaSet advance(int[] newCurrent, int[] newTarget, long epoch) {
        ReplicaSet next = of(newCurrent, newTarget, epoch);
        for (int i = 0; i < next.members.length; i++) {
            if (isMember(next.members[i])) {
                next.admissionEpochs[i] = getAdmissionEpoch(next.members[i]);
            }
        }
        return next;
    }

    /** Returns the next version of this set after a member got an empty disk. */
    public ReplicaSet withReplaced(int nodeId, long epoch) {
        ReplicaSet next = advance(current, target, epoch);
        next.admissionEpochs[Arrays.binarySearch(members, nodeId)] = epoch;
        return next;
    }

    /** Records a node's bootstrap. The last one makes target current, with completedVersion. */
    public ReplicaSet withBootstrapped(int nodeId, long completedVersion) {
        if (!needsBootstrap(nodeId)) {
            return this;
        }
        int[] remaining =
                Arrays.stream(pendingBootstrap).filter(id -> id != nodeId).toArray();
        return remaining.length == 0
                ? advance(target, target, completedVersion)
                : new ReplicaSet(current, target, version, members, admissionEpochs, remaining);
    }

    private static boolean containsId(int[] nodeIds, int nodeId) {
        return Arrays.binarySearch(nodeIds, nodeId) >= 0;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ReplicaSet that
                && version == that.version
                && Arrays.equals(current, that.current)
                && Arrays.equals(target, that.target)
                && Arrays.equals(admissionEpochs, that.admissionEpochs)
                && Arrays.equals(pendingBootstrap, that.pendingBootstrap);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * Long.hashCode(version) + Arrays.hashCode(current)) + Arrays.hashCode(target);
    }

    @Override
    public String toString() {
        return Arrays.toString(current) + (isMoving() ? "->" + Arrays.toString(target) : "") + "@" + version;
    }
}
