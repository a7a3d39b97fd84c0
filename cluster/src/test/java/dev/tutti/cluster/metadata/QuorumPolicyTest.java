package dev.tutti.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.QuorumPolicy.Group;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

/** Compares each answer with an enumeration of all sets of replicas. */
class QuorumPolicyTest {
    private static final int ALL_MASK = 0b111111;

    @Provide
    Arbitrary<List<Group>> groups() {
        return Combinators.combine(
                        Arbitraries.integers().between(1, ALL_MASK),
                        Arbitraries.integers().between(1, 3))
                .as(Group::new)
                .list()
                .ofMinSize(1)
                .ofMaxSize(3);
    }

    @Property
    void requiresTheCountOfEveryGroup(
            @ForAll("groups") List<Group> groups, @ForAll @IntRange(max = ALL_MASK) int mask) {
        List<Group> unsatisfied = groups.stream()
                .filter(group -> Integer.bitCount(mask & group.slotMask()) < group.requiredCount())
                .toList();
        QuorumPolicy policy = createPolicy(groups);

        assertThat(policy.isQuorum(mask)).isEqualTo(unsatisfied.isEmpty());
        assertThat(policy.getLimitingGroup(mask))
                .isEqualTo(unsatisfied.isEmpty() ? groups.getLast() : unsatisfied.getFirst());
    }

    @Property
    void intersectsEveryQuorumExactlyIfNoQuorumIsDisjoint(
            @ForAll("groups") List<Group> groups, @ForAll @IntRange(max = ALL_MASK) int mask) {
        QuorumPolicy policy = createPolicy(groups);

        assertThat(policy.intersectsEveryQuorum(mask))
                .isEqualTo(streamMasks().filter(policy::isQuorum).allMatch(quorum -> (quorum & mask) != 0));
    }

    @Property
    void survivesAnyLossUpToTheSpareCount(
            @ForAll("groups") List<Group> groups, @ForAll @IntRange(max = ALL_MASK) int mask) {
        QuorumPolicy policy = createPolicy(groups);
        int smallestFatalLossCount = streamMasks()
                .filter(lostMask -> !policy.isQuorum(mask & ~lostMask))
                .map(Integer::bitCount)
                .min()
                .orElseThrow();

        assertThat(Math.max(-1, policy.countSpareReplicas(mask))).isEqualTo(smallestFatalLossCount - 1);
    }

    @Property
    void computesTheSmallestSetThatIntersectsEveryMajority(@ForAll @IntRange(min = 1, max = 16) int memberCount) {
        var policy = new QuorumPolicy(new Group((1 << memberCount) - 1, QuorumPolicy.getMajorityCount(memberCount)));
        int mask = (1 << QuorumPolicy.getIntersectionCount(memberCount)) - 1;

        assertThat(policy.intersectsEveryQuorum(mask)).isTrue();
        assertThat(policy.intersectsEveryQuorum(mask >> 1)).isFalse();
    }

    private static QuorumPolicy createPolicy(List<Group> groups) {
        return new QuorumPolicy(groups.toArray(Group[]::new));
    }

    private static IntStream streamMasks() {
        return IntStream.rangeClosed(0, ALL_MASK);
    }
}
