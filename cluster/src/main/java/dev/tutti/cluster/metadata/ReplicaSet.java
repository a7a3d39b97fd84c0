package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one range of one keyspace. While a move {@link #isJoint}, a request needs its consistency level
 * both in current and in target. All node id arrays are ascending and must not be modified.
 *
 * @param current the replicas that hold the range's data; fewer than the replication factor in a small cluster
 * @param target the replicas after the move; equal to current when the range is stable
 * @param version the epoch in which current or target last changed, or a member was replaced or relocated; after a
 *     promotion or a cutover, any epoch after the previous version and up to that change
 * @param members the union of current and target
 * @param admissionEpochs per index of members, the epoch since which that node has been a member without a break and
 *     with the same disk; whatever the node stored for the range before that epoch is obsolete
 * @param pendingBootstrap the nodes of target that have yet to report the range bootstrapped at this version; while they
 *     are learners, a report only says that the node has caught up
 * @param excluded the members that count toward no majority, since they were absent; see docs/internals/exclusion.md. A
 *     change of them starts no version.
 * @param exclusionEpoch the last epoch that added to excluded, or 0 while that is empty
 * @param movePhase null if the range is stable, or if its move has no learners and is joint throughout
 */
public record ReplicaSet(
        int[] current,
        int[] target,
        long version,
        int[] members,
        long[] admissionEpochs,
        @JsonProperty("unfilled") int[] pendingBootstrap,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) int[] excluded,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long exclusionEpoch,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable MovePhase movePhase) {
    private static final int[] NO_NODE_IDS = {};

    /** With fewer replicas, the others are no majority without one. */
    private static final int MIN_EXCLUDING_REPLICA_COUNT = 3;

    public ReplicaSet {
        excluded = Objects.requireNonNullElse(excluded, NO_NODE_IDS);
    }

    /** Creates a set whose members were all admitted at version, and of which none has reported a bootstrap. */
    public static ReplicaSet of(int[] current, int[] target, long version) {
        return of(current, target, version, null);
    }

    /** @param phase ignored unless target has a node that current lacks */
    private static ReplicaSet of(int[] current, int[] target, long version, @Nullable MovePhase phase) {
        int[] members = IntStream.concat(Arrays.stream(current), Arrays.stream(target))
                .distinct()
                .sorted()
                .toArray();
        var admissionEpochs = new long[members.length];
        Arrays.fill(admissionEpochs, version);
        MovePhase movePhase = members.length > current.length ? phase : null;
        // A majority of a larger current may share no node with a majority of target, so all of target must bootstrap.
        boolean isShrinking = target.length < current.length && movePhase != MovePhase.LEARNING;
        int[] pendingBootstrap = Arrays.stream(target)
                .filter(nodeId -> isShrinking || !containsId(current, nodeId))
                .toArray();
        return new ReplicaSet(
                current, target, version, members, admissionEpochs, pendingBootstrap, NO_NODE_IDS, 0, movePhase);
    }

    public boolean isMoving() {
        return pendingBootstrap.length > 0 || movePhase != null;
    }

    /** Returns whether requests need their consistency level both in current and in target. */
    public boolean isJoint() {
        return isMoving() && !hasLearners();
    }

    public boolean hasLearners() {
        return movePhase == MovePhase.LEARNING;
    }

    public boolean isPromoted() {
        return movePhase == MovePhase.PROMOTED;
    }

    /** Returns whether the node is a member that counts toward no consistency level. */
    public boolean isLearner(int nodeId) {
        return hasLearners() && isIncoming(nodeId);
    }

    /** Returns whether the node is a replica only after the move. */
    public boolean isIncoming(int nodeId) {
        return isTarget(nodeId) && !isCurrent(nodeId);
    }

    /** Returns the members that are replicas only before or only after the move. Its cutover needs each of them. */
    public IntStream streamIncomingAndDeparting() {
        return Arrays.stream(members).filter(nodeId -> isCurrent(nodeId) != isTarget(nodeId));
    }

    /** Returns the sets of node ids within which a request needs its consistency level. */
    public Stream<int[]> streamGroups() {
        return isJoint() ? Stream.of(current, target) : Stream.of(current);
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
     * and their exclusion if they are still a minority. A move that has had learners has them again.
     */
    public ReplicaSet advance(int[] newCurrent, int[] newTarget, long epoch) {
        return advance(newCurrent, newTarget, epoch, movePhase == null ? null : MovePhase.LEARNING);
    }

    /** Returns the next version of this set. With hasLearners, the nodes that only newTarget has are learners. */
    public ReplicaSet withTarget(int[] newTarget, long epoch, boolean hasLearners) {
        return advance(current, newTarget, epoch, hasLearners ? MovePhase.LEARNING : null);
    }

    /**
     * Makes the move joint. The new version fences the coordinators that ignore target, and voids the learners' pulls. It
     * does not depend on the epoch, so that the ranges of one move merge into runs again.
     */
    public ReplicaSet withPromotedLearners() {
        return advance(current, target, version + 1, MovePhase.PROMOTED);
    }

    /** Makes target current. As in a promotion, the version does not depend on the epoch. */
    public ReplicaSet withCutover() {
        return advance(target, target, version + 1, null);
    }

    private ReplicaSet advance(int[] newCurrent, int[] newTarget, long newVersion, @Nullable MovePhase phase) {
        ReplicaSet next = of(newCurrent, newTarget, newVersion, phase);
        for (int i = 0; i < next.members.length; i++) {
            if (isMember(next.members[i])) {
                next.admissionEpochs[i] = getAdmissionEpoch(next.members[i]);
            }
        }
        int[] stillExcluded = Arrays.stream(excluded).filter(next::isVoter).toArray();
        return next.canExclude(stillExcluded) ? next.withExclusion(stillExcluded, exclusionEpoch) : next;
    }

    /** Returns the next version of this set after a member got an empty disk. */
    public ReplicaSet withReplaced(int nodeId, long epoch) {
        ReplicaSet next = advance(current, target, epoch);
        next.admissionEpochs[Arrays.binarySearch(members, nodeId)] = epoch;
        return next;
    }

    /** Records a node's bootstrap. In a move without a {@link MovePhase}, the last one makes target current. */
    public ReplicaSet withBootstrapped(int nodeId) {
        if (!needsBootstrap(nodeId)) {
            return this;
        }
        int[] remaining =
                Arrays.stream(pendingBootstrap).filter(id -> id != nodeId).toArray();
        return remaining.length == 0 && movePhase == null
                ? withCutover()
                : new ReplicaSet(
                        current,
                        target,
                        version,
                        members,
                        admissionEpochs,
                        remaining,
                        excluded,
                        exclusionEpoch,
                        movePhase);
    }

    /**
     * Returns this set with its members among nodeIds excluded too. It is unchanged unless the excluded members are then
     * a minority of each group, and all others satisfy isAvailable. It disregards learners.
     */
    public ReplicaSet withExcluded(IntPredicate nodeIds, IntPredicate isAvailable, long epoch) {
        int[] newExcluded = streamVoters().filter(nodeIds.or(this::isExcluded)).toArray();
        return newExcluded.length > excluded.length
                        && canExclude(newExcluded)
                        && streamVoters().allMatch(isAvailable.or(id -> containsId(newExcluded, id)))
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
                nodeIds.length == 0 ? 0 : epoch,
                movePhase);
    }

    /** Returns whether the node is a member but no learner, and the others are a majority without it. */
    public boolean canExclude(int nodeId) {
        return isVoter(nodeId) && canExclude(new int[] {nodeId});
    }

    private boolean isVoter(int nodeId) {
        return isMember(nodeId) && !isLearner(nodeId);
    }

    private IntStream streamVoters() {
        return Arrays.stream(members).filter(this::isVoter);
    }

    private boolean canExclude(int[] nodeIds) {
        return streamGroups()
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
                && exclusionEpoch == that.exclusionEpoch
                && movePhase == that.movePhase;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * Long.hashCode(version) + Arrays.hashCode(current)) + Arrays.hashCode(target);
    }

    @Override
    public String toString() {
        return Arrays.toString(current) + (isMoving() ? "->" + Arrays.toString(target) : "") + "@" + version
                + (hasLearners() ? " learning" : "") + (hasExclusion() ? " without " + Arrays.toString(excluded) : "");
    }
}
