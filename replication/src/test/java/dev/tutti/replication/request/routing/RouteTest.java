package dev.tutti.replication.request.routing;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.replica.Fence;
import dev.tutti.replication.request.ConsistencyLevel;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The members of each route are numbered from zero, so a node's id equals its slot. */
class RouteTest {
    private static final int LOCAL_NODE_ID = 1;
    private static final int[] THREE_NODES = {0, 1, 2};

    private final Route stable = createRoute(3, THREE_NODES, THREE_NODES);
    private final Route moving = createRoute(3, THREE_NODES, new int[] {1, 2, 3});

    @Test
    void countsDistinctReplicasOfStableRange() {
        assertThat(stable.getPolicy(ONE).isQuorum(createMask())).isFalse();
        assertThat(stable.getPolicy(ONE).isQuorum(createMask(2))).isTrue();
        assertThat(stable.getPolicy(QUORUM).isQuorum(createMask(2))).isFalse();
        assertThat(stable.getPolicy(QUORUM).isQuorum(createMask(0, 2))).isTrue();
        assertThat(stable.getPolicy(ALL).isQuorum(createMask(0, 2))).isFalse();
        assertThat(stable.getPolicy(ALL).isQuorum(createMask(0, 1, 2))).isTrue();
    }

    @Test
    void keepsQuorumSizeWhenClusterIsSmallerThanReplicationFactor() {
        Route route = createRoute(3, new int[] {0}, new int[] {0});

        assertThat(route.getPolicy(QUORUM).getLimitingGroup(0).requiredCount()).isEqualTo(2);
        assertThat(route.getPolicy(QUORUM).isQuorum(route.allMask)).isFalse();
        assertThat(route.getPolicy(ONE).isQuorum(route.allMask)).isTrue();
        assertThat(route.localSlot).isEqualTo(Route.NO_SLOT);
    }

    @Test
    void keepsQuorumSizeWhileRangeMovesToFewerNodesThanReplicationFactor() {
        Route route = createRoute(5, new int[] {0}, new int[] {0, 1});

        assertThat(route.getPolicy(QUORUM).isQuorum(route.allMask)).isFalse();
        assertThat(route.getPolicy(ALL).isQuorum(route.allMask)).isFalse();
        assertThat(route.getPolicy(ONE).isQuorum(route.allMask)).isTrue();
        assertThat(createRoute(3, new int[] {0}, THREE_NODES).getPolicy(QUORUM).isQuorum(createMask(0, 1)))
                .isTrue();
    }

    @Test
    void reportsTheCountsOfTheReplicasThatAreTooFew() {
        for (ConsistencyLevel consistency : ConsistencyLevel.values()) {
            for (int mask = 0; mask <= moving.allMask; mask++) {
                var group = moving.getPolicy(consistency).getLimitingGroup(mask);

                assertThat(group.countReplicas(mask) >= group.requiredCount())
                        .isEqualTo(moving.getPolicy(consistency).isQuorum(mask));
            }
        }
    }

    @Test
    void requiresConsistencyLevelBeforeAndAfterMove() {
        assertThat(moving.getPolicy(QUORUM).isQuorum(createMask(0, 1))).isFalse();
        assertThat(moving.getPolicy(QUORUM).isQuorum(createMask(2, 3))).isFalse();
        assertThat(moving.getPolicy(QUORUM).isQuorum(createMask(1, 2))).isTrue();
        assertThat(moving.getPolicy(QUORUM).isQuorum(createMask(0, 1, 3))).isTrue();
        assertThat(moving.getPolicy(ONE).isQuorum(createMask(3))).isFalse();
        assertThat(moving.getPolicy(ALL).isQuorum(createMask(0, 1, 2))).isFalse();
    }

    @Test
    void offersOnlyReplicasThatCountTowardAnIncompleteQuorum() {
        assertThat(moving.getPolicy(QUORUM).getUsefulMask(createMask(0, 1))).isEqualTo(createMask(2, 3));
        assertThat(moving.getPolicy(QUORUM).getUsefulMask(createMask(2, 3))).isEqualTo(createMask(0, 1));
        assertThat(moving.getPolicy(QUORUM).getUsefulMask(createMask(1, 2))).isZero();
        assertThat(moving.retainedMask).isEqualTo(createMask(1, 2));
    }

    @Test
    void intersectsQuorumsOfConsecutivePhasesWhenReplicationFactorChanges() {
        int[] fiveNodes = {0, 1, 2, 3, 4};
        Route large = createRoute(5, fiveNodes, fiveNodes);
        Route growing = createRoute(5, THREE_NODES, fiveNodes);
        Route shrinking = createRoute(3, fiveNodes, THREE_NODES);

        for (Route joint : List.of(growing, shrinking)) {
            assertQuorumsIntersect(joint, stable);
            assertQuorumsIntersect(joint, large);
            assertQuorumsIntersect(joint, joint);
        }
    }

    @Test
    void usesEveryBitOfMaskWhenLargestReplicaSetMovesEntirely() {
        int factor = Replication.MAX_FACTOR;
        Route route = createRoute(
                factor,
                IntStream.range(0, factor).toArray(),
                IntStream.range(factor, 2 * factor).toArray());

        assertThat(route.getPolicy(ALL).isQuorum(route.allMask)).isTrue();
        assertThat(route.getPolicy(ALL).isQuorum(route.allMask & ~createMask(2 * factor - 1)))
                .isFalse();
    }

    private static void assertQuorumsIntersect(Route first, Route second) {
        for (int quorum : listQuorums(first)) {
            assertThat(listQuorums(second)).isNotEmpty().allMatch(other -> (quorum & other) != 0);
        }
    }

    private static List<Integer> listQuorums(Route route) {
        return IntStream.rangeClosed(0, route.allMask)
                .filter(mask -> route.getPolicy(QUORUM).isQuorum(mask))
                .boxed()
                .toList();
    }

    private static int createMask(int... slots) {
        return Arrays.stream(slots).map(slot -> 1 << slot).sum();
    }

    private static Route createRoute(int factor, int[] current, int[] target) {
        ReplicaSet replicas = ReplicaSet.of(current, target, 1);
        var keyspace = new KeyspaceMetadata(
                1,
                "music",
                new Replication(Replication.Strategy.SIMPLE, factor),
                1,
                RangeTable.generate(1, _ -> replicas));
        CoordinatorPeer[] peers = Arrays.stream(replicas.members())
                .mapToObj(nodeId ->
                        new CoordinatorPeer(nodeId, nodeId, new Endpoint("10.0.0." + nodeId, 0), LOCAL_NODE_ID, 0))
                .toArray(CoordinatorPeer[]::new);
        return new Route(new Fence(1, 1, 1), keyspace, replicas, peers, LOCAL_NODE_ID, new long[1]);
    }
}
