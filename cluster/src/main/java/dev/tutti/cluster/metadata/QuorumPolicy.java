package dev.tutti.cluster.metadata;

import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Which sets of a range's replicas are quorums: those that have the required count in every group. A replica is named by
 * its slot, an index into {@link ReplicaSet#members}, and a set of replicas is a bit mask of slots. Immutable.
 */
public final class QuorumPolicy {
    /** Groups may overlap. If requiredCount exceeds the size of slotMask, there is no quorum. */
    public record Group(int slotMask, int requiredCount) {
        public int countReplicas(int mask) {
            return Integer.bitCount(mask & slotMask);
        }

        boolean isSatisfied(int mask) {
            return countReplicas(mask) >= requiredCount;
        }
    }

    private final Group[] groups;

    public QuorumPolicy(Group... groups) {
        this.groups = groups.clone();
    }

    /**
     * Returns the policy of requests, which need their count both before and after a joint move. Learners never count.
     *
     * @param requiredCount maps a replica count to the number of those replicas that must answer
     */
    public static QuorumPolicy forRequests(ReplicaSet replicas, int factor, IntUnaryOperator requiredCount) {
        if (replicas.hasLearners()) {
            return forCurrentReplicas(replicas, requiredCount);
        }
        // As in Cassandra, a cluster with fewer nodes than the replication factor does not get smaller quorums.
        var target = createGroup(
                replicas, replicas::isTarget, requiredCount.applyAsInt(Math.max(factor, replicas.target().length)));
        return replicas.isJoint()
                ? new QuorumPolicy(createCurrentGroup(replicas, requiredCount), target)
                : new QuorumPolicy(target);
    }

    /** Returns the policy of requests while the incoming replicas are learners. */
    public static QuorumPolicy forCurrentReplicas(ReplicaSet replicas, IntUnaryOperator requiredCount) {
        return new QuorumPolicy(createCurrentGroup(replicas, requiredCount));
    }

    /** The current replicas may be fewer than the factor, since the move may be what raises their count. */
    private static Group createCurrentGroup(ReplicaSet replicas, IntUnaryOperator requiredCount) {
        return createGroup(replicas, replicas::isCurrent, requiredCount.applyAsInt(replicas.current().length));
    }

    /** An excluded replica counts only if one replica suffices, or if all are required. */
    private static Group createGroup(ReplicaSet replicas, IntPredicate isInGroup, int requiredCount) {
        int slotMask = replicas.createMask(isInGroup);
        boolean countsExcluded = requiredCount == 1 || requiredCount >= Integer.bitCount(slotMask);
        return new Group(
                countsExcluded ? slotMask : slotMask & ~replicas.createMask(replicas::isExcluded), requiredCount);
    }

    /** Returns the policy whose quorums are the majorities of the current replicas, one of which has each QUORUM write. */
    public static QuorumPolicy forCurrentMajority(ReplicaSet replicas) {
        return new QuorumPolicy(
                new Group(replicas.createMask(replicas::isCurrent), getMajorityCount(replicas.current().length)));
    }

    public static int getMajorityCount(int memberCount) {
        return memberCount / 2 + 1;
    }

    public static boolean isMajority(long count, int memberCount) {
        return count >= getMajorityCount(memberCount);
    }

    /** Returns the size of the smallest subset that shares a member with every majority. */
    public static int getIntersectionCount(int memberCount) {
        return memberCount - getMajorityCount(memberCount) + 1;
    }

    public boolean isQuorum(int mask) {
        return getLimitingGroup(mask).isSatisfied(mask);
    }

    /** Returns whether some group requires more replicas here than in other, a policy for requests to the same replicas. */
    public boolean requiresMoreThan(QuorumPolicy other) {
        for (int index = 0; index < groups.length; index++) {
            if (groups[index].requiredCount > other.groups[index].requiredCount) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether mask shares a replica with every quorum, and so has each write that a quorum acknowledged. */
    public boolean intersectsEveryQuorum(int mask) {
        return !isQuorum(~mask);
    }

    /** Returns the first group that mask does not satisfy, or else the last group. An error reports its counts. */
    public Group getLimitingGroup(int mask) {
        int index = 0;
        while (index < groups.length - 1 && groups[index].isSatisfied(mask)) {
            index++;
        }
        return groups[index];
    }

    /** Returns the replicas that would bring mask closer to a quorum. */
    public int getUsefulMask(int mask) {
        int usefulMask = 0;
        for (Group group : groups) {
            usefulMask |= group.isSatisfied(mask) ? 0 : group.slotMask;
        }
        return usefulMask & ~mask;
    }

    /** Returns how many replicas mask can lose and remain a quorum, whichever they are. Negative if it is no quorum. */
    public int countSpareReplicas(int mask) {
        int spareCount = Integer.MAX_VALUE;
        for (Group group : groups) {
            spareCount = Math.min(spareCount, group.countReplicas(mask) - group.requiredCount);
        }
        return spareCount;
    }
}
