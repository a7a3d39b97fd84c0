package dev.tutti.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.Placement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Only the node {@link #DOWN} is not intact. */
class RestartSafetyTest {
    private static final String DOWN = "10.0.0.0";
    private static final String FIRST = "10.0.0.1";
    private static final String SECOND = "10.0.0.2";
    private static final String THIRD = "10.0.0.3";
    private static final List<String> INTACT = List.of(FIRST, SECOND, THIRD);
    private static final List<String> DEGRADED = List.of(DOWN, FIRST, SECOND);

    @Test
    void allowsOneOfThreeIntactReplicasToStopButNotTwo() {
        assertThat(findObstacle(INTACT, INTACT, FIRST)).isEmpty();
        assertThat(findObstacle(INTACT, INTACT, FIRST, SECOND)).get().asString().contains("zolt would lose its quorum");
    }

    @Test
    void refusesBesideDownReplicaOfTheCurrentOrTargetSet() {
        assertThat(findObstacle(DEGRADED, INTACT, FIRST)).get().asString().contains(DOWN + " is down or not ready");
        assertThat(findObstacle(INTACT, DEGRADED, FIRST)).isPresent();
    }

    @Test
    void allowsTheDownNodeItselfAndNodesOfOtherRanges() {
        assertThat(findObstacle(DEGRADED, DEGRADED, DOWN)).isEmpty();
        assertThat(findObstacle(DEGRADED, DEGRADED, THIRD)).isEmpty();
    }

    @Test
    void doesNotCountOnNodeThatHasReturnedButIsStillExcluded() {
        var node = new MemberStatus(FIRST, null, "rack1", "NORMAL", true, true, 1, StatusPrinterTest.REPORT);

        assertThat(RestartSafety.isIntact(node)).isFalse();
    }

    @Test
    void namesTheOptionForKeyspaceThatCanNeverSpareAReplica() {
        assertThat(findObstacle(List.of(FIRST), List.of(FIRST), FIRST))
                .get()
                .asString()
                .contains("--ignore-keyspace");
    }

    @Test
    void needsMajorityOfFactorThatExceedsTheNodeCount() {
        var placement = new Placement(1, List.of(new Placement.Range(0, 1, INTACT, INTACT)), 5);

        assertThat(new RestartSafety(StatusPrinterTest.createStatus(1), Map.of("zolt", placement))
                        .findObstacle(List.of(FIRST)))
                .get()
                .asString()
                .contains("would lose its quorum", "--ignore-keyspace");
    }

    @Test
    void doesNotCountOnFencedAcceptor() {
        ClusterStatus base = StatusPrinterTest.createStatus(0);
        List<MemberStatus> nodes = INTACT.stream()
                .map(address -> new MemberStatus(
                        address,
                        null,
                        "rack1",
                        "NORMAL",
                        true,
                        false,
                        1,
                        StatusPrinterTest.createReport(address.equals(SECOND))))
                .toList();
        var status = new ClusterStatus(
                FIRST,
                1,
                6,
                base.verdict(),
                List.of(),
                base.total(),
                List.of(),
                nodes,
                INTACT,
                0,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null);
        var safety = new RestartSafety(status, Map.of());

        assertThat(safety.findObstacle(List.of(FIRST)))
                .get()
                .asString()
                .contains("acceptors would lose their majority");
        assertThat(safety.findObstacle(List.of(SECOND))).isEmpty();
    }

    private static Optional<String> findObstacle(List<String> replicas, List<String> targets, String... stopping) {
        var placement = new Placement(1, List.of(new Placement.Range(0, 1, replicas, targets)), replicas.size());
        return new RestartSafety(StatusPrinterTest.createStatus(1), Map.of("zolt", placement))
                .findObstacle(List.of(stopping));
    }
}
