package dev.tutti.replication.request.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.attempt.QuorumTracker.Status;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Each replica is healthy or not. The responses arrive in a random order, with duplicates, hedges and retries. */
class QuorumTrackerTest {
    private static final int NODE_COUNT = 7;

    @Property
    void endsWriteAtTheFirstResponseThatDecidesIt(@ForAll ConsistencyLevel consistency, @ForAll Random random) {
        ReplicaSet replicas = drawReplicas(random);
        QuorumPolicy policy = consistency.createPolicy(replicas, replicas.target().length);
        int allMask = replicas.createMask(_ -> true);
        int healthyMask = replicas.createMask(_ -> random.nextInt(4) > 0);
        var tracker = new QuorumTracker(policy, 0);
        tracker.recordRequest(allMask);

        for (int respondedMask = 0; respondedMask != allMask; ) {
            int slot = drawSlot(random, allMask);
            boolean isDuplicate = (respondedMask & (1 << slot)) != 0;
            respondedMask |= 1 << slot;
            boolean isSuccess = isDuplicate ? random.nextBoolean() : (healthyMask & (1 << slot)) != 0;

            Status status = isSuccess ? tracker.recordSuccess(slot) : tracker.recordFailure(slot);

            assertThat(status).isNotEqualTo(Status.NEEDS_REQUEST);
            assertThat(status == Status.SUCCEEDED).isEqualTo(policy.isQuorum(respondedMask & healthyMask));
            assertThat(status == Status.FAILED).isEqualTo(policy.intersectsEveryQuorum(respondedMask & ~healthyMask));
        }
    }

    @Property
    void endsReadWithSuccessExactlyIfTheHealthyReplicasAreAQuorum(
            @ForAll ConsistencyLevel consistency, @ForAll Random random) {
        ReplicaSet replicas = drawReplicas(random);
        QuorumPolicy policy = consistency.createPolicy(replicas, replicas.target().length);
        int healthyMask = replicas.createMask(_ -> random.nextInt(4) > 0);
        var tracker = new QuorumTracker(policy, healthyMask & random.nextInt() & random.nextInt());

        while (tracker.getStatus() == Status.NEEDS_REQUEST || tracker.getStatus() == Status.WAITING) {
            if (tracker.getStatus() == Status.NEEDS_REQUEST) {
                tracker.recordRequest(1 << drawSlot(random, tracker.getCandidateMask()));
                continue;
            }
            int slot = drawSlot(random, tracker.getAwaitedMask());
            switch (random.nextInt(5)) {
                case 0 -> tracker.markAwaitedSlow();
                case 1 -> tracker.recordRetryable(slot);
                case 2 -> tracker.recordSuccess(drawSlot(random, ~tracker.getAwaitedMask()));
                default -> {
                    if ((healthyMask & (1 << slot)) == 0) {
                        tracker.recordFailure(slot);
                    } else {
                        tracker.recordSuccess(slot);
                    }
                }
            }
        }

        assertThat(tracker.getSucceededMask() & ~healthyMask).isZero();
        assertThat(tracker.getStatus()).isEqualTo(policy.isQuorum(healthyMask) ? Status.SUCCEEDED : Status.FAILED);
    }

    @Property
    void asksOnlyAMajorityUntilAReplicaIsSlow(@ForAll @IntRange(min = 3, max = 15) int factor, @ForAll Random random) {
        int[] nodeIds = IntStream.range(0, factor).toArray();
        var tracker =
                new QuorumTracker(ConsistencyLevel.QUORUM.createPolicy(ReplicaSet.of(nodeIds, nodeIds, 1), factor), 0);
        while (tracker.getStatus() == Status.NEEDS_REQUEST) {
            tracker.recordRequest(1 << drawSlot(random, tracker.getCandidateMask()));
        }
        int askedMask = tracker.getAwaitedMask();
        assertThat(Integer.bitCount(askedMask)).isEqualTo(factor / 2 + 1);

        tracker.markAwaitedSlow();

        assertThat(tracker.getCandidateMask()).isEqualTo(((1 << factor) - 1) & ~askedMask);
    }

    private static ReplicaSet drawReplicas(Random random) {
        int[] current = drawNodeIds(random);
        return ReplicaSet.of(current, random.nextBoolean() ? current : drawNodeIds(random), 1);
    }

    private static int[] drawNodeIds(Random random) {
        return listBits(random.nextInt(1, 1 << NODE_COUNT));
    }

    private static int drawSlot(Random random, int mask) {
        int[] slots = listBits(mask);
        return slots[random.nextInt(slots.length)];
    }

    private static int[] listBits(int mask) {
        return IntStream.range(0, Integer.SIZE)
                .filter(bit -> (mask & (1 << bit)) != 0)
                .toArray();
    }
}
