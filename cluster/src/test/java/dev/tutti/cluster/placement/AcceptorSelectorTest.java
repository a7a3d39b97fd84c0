package dev.tutti.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestMetadata;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcceptorSelectorTest {
    @ParameterizedTest
    @CsvSource({
        "1, 0",
        "1 1, 0",
        "1 1 1, 012",
        "2 1 1, 012",
        "9 1 1, 012",
        "3 3 3, 00112",
        "9, 00000",
        "2 2 2 2 2 2, 01234"
    })
    void spreadsOverRacks(String rackSizes, String expectedRacks) {
        ClusterMetadata metadata = TestMetadata.createCluster(16, parseSizes(rackSizes));

        assertThat(metadata.getAcceptorIds().stream()
                        .map(nodeId -> metadata.requireNode(nodeId).rack().replace("rack", ""))
                        .sorted()
                        .collect(Collectors.joining()))
                .isEqualTo(expectedRacks);
    }

    @Test
    void givesUpRackSpreadRatherThanLiveMajority() {
        ClusterMetadata metadata = TestMetadata.createCluster(16, 3, 1, 1);

        Topology topology = metadata.getCheckpoint().topology();
        var withoutIncumbents = new Topology(
                topology.nodes(), topology.nextNodeId(), List.of(), topology.targetRing(), topology.settledRing(), 0);

        assertThat(new AcceptorSelector(withoutIncumbents, node -> !node.rack().equals("rack0"))
                        .selectAcceptors(metadata.getNodes()))
                .containsExactly(1, 4, 5);
    }

    @ParameterizedTest
    @CsvSource({"2, 3", "3, 3", "4, 3", "5, 5"})
    void selectsJoinersOnlyToReachThreeAcceptors(int normalCount, int expectedCount) {
        ClusterMetadata joining = startJoins(normalCount);

        assertThat(joining.getAcceptorIds()).hasSize(expectedCount);
        assertThat(joining.getAcceptorIds().stream().filter(nodeId -> nodeId > normalCount))
                .hasSize(Math.max(0, 3 - normalCount));
    }

    @Test
    void keepsSoleAcceptorWhileJoinersWouldBeMajority() {
        ClusterMetadata joining = startJoins(1);

        assertThat(joining.getAcceptorIds()).containsExactly(1);
        assertThat(TestMetadata.completeMoves(joining).getAcceptorIds()).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "2, 2", "3, 2", "3, 3", "5, 4", "5, 5"})
    void keepsJoinersInMinorityWhileOtherNodesLeave(int normalCount, int leavingCount) {
        ClusterMetadata metadata = startJoins(normalCount);
        for (int nodeId = 1; nodeId <= leavingCount; nodeId++) {
            metadata = TestMetadata.apply(metadata, new RingChange.Decommission(nodeId));

            assertThat(metadata.getAcceptorIds().stream().filter(id -> id <= normalCount))
                    .hasSizeGreaterThan(metadata.getAcceptorIds().size() / 2);
        }
        assertThat(TestMetadata.apply(metadata, new RingChange.RefreshAcceptors())
                        .getAcceptorIds())
                .isEqualTo(metadata.getAcceptorIds());

        ClusterMetadata settled =
                TestMetadata.apply(TestMetadata.completeMoves(metadata), new RingChange.RefreshAcceptors());

        assertThat(settled.getNodes()).allMatch(node -> node.id() > leavingCount);
    }

    @Test
    void dropsAcceptorWhoseJoinIsCancelled() {
        ClusterMetadata leaving = TestMetadata.apply(startJoins(2), new RingChange.Decommission(2));
        assertThat(leaving.getAcceptorIds()).containsExactly(1, 2, 3);

        assertThat(TestMetadata.apply(leaving, new RingChange.CancelMove(3)).getAcceptorIds())
                .containsExactly(1, 2, 4);
    }

    @ParameterizedTest
    @CsvSource({"2 2 2, 1", "2 2 2 2, 0", "2 2 1 1, 0"})
    void keepsAcceptorInDownRackOnlyIfTwoRacksRemain(String rackSizes, int expectedCount) {
        ClusterMetadata metadata = TestMetadata.createCluster(16, parseSizes(rackSizes));
        List<Integer> downIds = metadata.getNodes().stream()
                .filter(node -> node.rack().equals("rack0"))
                .map(NodeInfo::id)
                .toList();

        ClusterMetadata next = TestMetadata.applyWithDownNodes(metadata, downIds, new RingChange.RefreshAcceptors());

        assertThat(next.getAcceptorIds().stream().filter(downIds::contains)).hasSize(expectedCount);
    }

    @Test
    void selectsJoinersOnceTheyHaveFinished() {
        ClusterMetadata joining = startJoins(3);

        assertThat(TestMetadata.completeMoves(joining).getAcceptorIds()).hasSize(5);
    }

    @ParameterizedTest
    @CsvSource({"1 1 1, 1", "2 2 2, 3", "3 3 3, 6"})
    void selectsNoLostNodeAfterRecovery(String rackSizes, int lostCount) {
        ClusterMetadata metadata = TestMetadata.createCluster(16, parseSizes(rackSizes));
        List<Integer> lostIds = IntStream.rangeClosed(1, lostCount).boxed().toList();
        ClusterMetadata recovered = MetadataEditor.recover(
                metadata, 1_000, lostIds, metadata.getNodes().size(), List.of());

        ClusterMetadata next = TestMetadata.applyWithDownNodes(recovered, lostIds, new RingChange.RefreshAcceptors());

        assertThat(next.getAcceptorIds()).isEqualTo(recovered.getAcceptorIds());
        assertThat(TestMetadata.apply(next, new RingChange.RefreshAcceptors()).getAcceptorIds())
                .hasSameSizeAs(metadata.getAcceptorIds());
    }

    private static int[] parseSizes(String rackSizes) {
        return Arrays.stream(rackSizes.split(" ")).mapToInt(Integer::parseInt).toArray();
    }

    /** Adds three nodes to a cluster of normalCount nodes with a keyspace. */
    private static ClusterMetadata startJoins(int normalCount) {
        ClusterMetadata metadata = TestMetadata.apply(
                TestMetadata.createCluster(16, new int[] {normalCount}), TestMetadata.createKeyspace("music", 3));
        return TestMetadata.join(
                metadata,
                IntStream.rangeClosed(normalCount + 1, normalCount + 3)
                        .mapToObj(number -> TestMetadata.createCandidate(number, 0))
                        .toArray(RingChange.Candidate[]::new));
    }
}
