package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
 * @param excluded the members that count toward no majority, since they were absent; see docs/internals/exclusion.md. A
 *     change of them starts no version.
 * @param exclusionEpoch the last epoch that added to excluded, or 0 while that is empty
 */
public record ReplicaSet(
        int[] current,
        int[] target,
        long version,
        int[] members,
        long[] admissionEpochs,
        @JsonProperty("unfilled") int[] pendingBootstrap,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) int[] excluded,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long exclusionEpoch) {
    private static final int[] NO_NODE_IDS = {};

    /** With fewer replicas, the others are no majority without one. */
    private static final int MIN_EXCLUDING_REPLICA_COUNT = 3;

    public ReplicaSet {
        excluded = Objects.requireNonNullElse(excluded, NO_NODE_IDS);
    }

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
        return new ReplicaSet(current, target, version, members, admissionEpochs, pendingBootstrap, NO_NODE_IDS, 0);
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

    public boolean isExcluded(int nodeId) {
        return containsId(excluded, nodeId);
    }

    public boolean hasExclusion() {
        return excluded.length > 0;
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
     * Returns the next version of this set, with no bootstrap reported. Members that stay keep their admission epochs,
     * and their exclusion if they are still a minority.
     */
    public ReplicaSet advance(int[] newCurrent, int[] newTarget, long epoch) {
        ReplicaSet next = of(newCurrent, newTarget, epoch);
        for (int i = 0; i < next.members.length; i++) {
            if (isMember(next.members[i])) {
                next.admissionEpochs[i] = getAdmissionEpoch(next.members[i]);
            }
        }
        int[] stillExcluded = Arrays.stream(excluded).filter(next::isMember).toArray();
        return next.canExclude(stillExcluded) ? next.withExclusion(stillExcluded, exclusionEpoch) : next;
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
                : new ReplicaSet(
                        current, target, version, members, admissionEpochs, remaining, excluded, exclusionEpoch);
    }

    /**
     * Returns this set with its members among nodeIds excluded too. It is unchanged unless the excluded members are then
     * a minority of both current and target, and all others satisfy isAvailable.
     */
    public ReplicaSet withExcluded(IntPredicate nodeIds, IntPredicate isAvailable, long epoch) {
        int[] newExcluded =
                Arrays.stream(members).filter(nodeIds.or(this::isExcluded)).toArray();
        return newExcluded.length > excluded.length
                        && canExclude(newExcluded)
                        && Arrays.stream(members).allMatch(isAvailable.or(id -> containsId(newExcluded, id)))
                ? withExclusion(newExcluded, epoch)
                : this;
    }

    public ReplicaSet withIncluded(int nodeId) {
        return withExclusion(Arrays.stream(excluded).filter(id -> id != nodeId).toArray(), exclusionEpoch);
    }

    private ReplicaSet withExclusion(int[] nodeIds, long epoch) {
        return new ReplicaSet(
                current,
                target,
                version,
                members,
                admissionEpochs,
                pendingBootstrap,
                nodeIds,
                nodeIds.length == 0 ? 0 : epoch);
    }

    /** Returns whether the node is a member, and the others are a majority without it. */
    public boolean canExclude(int nodeId) {
        return isMember(nodeId) && canExclude(new int[] {nodeId});
    }

    private boolean canExclude(int[] nodeIds) {
        return Stream.of(current, target)
                .allMatch(group -> group.length >= MIN_EXCLUDING_REPLICA_COUNT
                        && QuorumPolicy.isMajority(
                                Arrays.stream(group)
                                        .filter(id -> !containsId(nodeIds, id))
                                        .count(),
                                group.length));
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
                && Arrays.equals(pendingBootstrap, that.pendingBootstrap)
                && Arrays.equals(excluded, that.excluded)
                && exclusionEpoch == that.exclusionEpoch;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * Long.hashCode(version) + Arrays.hashCode(current)) + Arrays.hashCode(target);
    }

    @Override
    public String toString() {
        return Arrays.toString(current) + (isMoving() ? "->" + Arrays.toString(target) : "") + "@" + version
                + (hasExclusion() ? " without " + Arrays.toString(excluded) : "");
    }
}
