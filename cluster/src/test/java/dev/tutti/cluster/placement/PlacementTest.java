package dev.tutti.cluster.placement;

import static dev.tutti.cluster.TestMetadata.apply;
import static dev.tutti.cluster.TestMetadata.completeMoves;
import static dev.tutti.cluster.TestMetadata.createCandidate;
import static dev.tutti.cluster.TestMetadata.createCluster;
import static dev.tutti.cluster.TestMetadata.createKeyspace;
import static dev.tutti.cluster.TestMetadata.join;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Endpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
    private static final int RANGE_COUNT = 4096;

    @ParameterizedTest
    @CsvSource({
        "3, 2, 2, 0.01",
        "3, 50, 5, 0.05",
        "3, 333, 33, 0.10",
        "1, 150, 15, 0.05",
        "2, 75, 8, 0.05",
        "5, 30, 3, 0.05"
    })
    void staysBalancedAndMovesLittleWhileGrowingAndShrinking(
            int rackCount, int rackSize, int addedPerRack, double tolerance) {
        int nodeCount = rackCount * rackSize;
        int addedCount = rackCount * addedPerRack;
        ClusterMetadata initial = apply(
                createCluster(
                        RANGE_COUNT,
                        IntStream.range(0, rackCount).map(_ -> rackSize).toArray()),
                createKeyspace("music", 3));
        assertBalanced("founded", initial, tolerance);
        assertThat(summarizePeerCounts(initial).getMax()).isLessThanOrEqualTo(20);
        assertThat(summarizeTokenCounts(initial).getAverage()).isLessThanOrEqualTo(8);

        ClusterMetadata growing = join(
                initial,
                IntStream.range(0, addedCount)
                        .mapToObj(index -> createCandidate(nodeCount + 1 + index, index % rackCount))
                        .toArray(RingChange.Candidate[]::new));
        if (addedCount <= nodeCount / 5) {
            assertThat(growing.countRanges(replicas -> replicas.members().length > 4))
                    .as("ranges with more than one new replica")
                    .isZero();
        }
        ClusterMetadata grown = completeMoves(growing);
        assertBalanced("grown", grown, tolerance);
        assertThat(countMovedReplicas(growing))
                .isLessThanOrEqualTo(1.1 * 3 * RANGE_COUNT * addedCount / (nodeCount + addedCount));

        ClusterMetadata shrinking = apply(
                grown,
                IntStream.rangeClosed(1, addedCount)
                        .mapToObj(RingChange.Decommission::new)
                        .toArray(MetadataChange[]::new));
        assertBalanced("shrunk", completeMoves(shrinking), tolerance);
        int departingCount = IntStream.rangeClosed(1, addedCount)
                .map(nodeId -> grown.countRanges(replicas -> replicas.isCurrent(nodeId)))
                .sum();
        assertThat(countMovedReplicas(shrinking)).isLessThanOrEqualTo(1.1 * departingCount);
        System.out.printf(
                "moved %.0f in, %.0f out of %d%n",
                countMovedReplicas(growing), countMovedReplicas(shrinking), departingCount);
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "5"})
    void balancesOtherFactorsWhileGrowingOneNodeAtATime(int factor) {
        ClusterMetadata metadata = apply(createCluster(RANGE_COUNT, 1), createKeyspace("music", factor));
        for (int number = 2; number <= 12; number++) {
            metadata = completeMoves(join(metadata, createCandidate(number, (number - 1) % 3)));
        }

        assertBalanced("factor " + factor, metadata, 0.25);
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void balancesSmallFactorsBeforeTheirFirstKeyspace(int factor) {
        ClusterMetadata metadata = apply(createCluster(RANGE_COUNT, 1), createKeyspace("music", 3));
        for (int number = 2; number <= 12; number++) {
            metadata = completeMoves(join(metadata, createCandidate(number, (number - 1) % 3)));
        }

        metadata = apply(metadata, createKeyspace("small", factor), new SchemaChange.DropKeyspace("music"));

        assertBalanced("new factor " + factor, metadata, 0.25);
    }

    @Test
    void staysBalancedThroughTurnoverOfTheWholeFleet() {
        int nodeCount = 150;
        ClusterMetadata metadata = apply(createCluster(RANGE_COUNT, 50, 50, 50), createKeyspace("music", 3));
        for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
            metadata = completeMoves(join(metadata, createCandidate(nodeCount + nodeId, (nodeId - 1) % 3)));
            metadata = completeMoves(apply(metadata, new RingChange.Decommission(nodeId)));
        }

        assertBalanced("turned over", metadata, 0.05);
        assertThat(summarizePeerCounts(metadata).getMax()).isLessThanOrEqualTo(40);
        assertThat(findMaxShardLoad(metadata)).isLessThanOrEqualTo(14);
    }

    @Test
    void movesNothingWhenKeyspacesWithOtherFactorsAppear() {
        ClusterMetadata metadata = apply(createCluster(RANGE_COUNT, 4, 3, 2, 2), createKeyspace("music", 3));

        assertThat(countMovedReplicas(apply(metadata, createKeyspace("one", 1), createKeyspace("seven", 7))))
                .isZero();
    }

    @Property(tries = 200)
    void driverWalkFindsThePlacementAfterEveryChange(
            @ForAll @Size(min = 1, max = 5) List<@IntRange(min = 1, max = 5) Integer> rackSizes,
            @ForAll @Size(min = 1, max = 3) Set<@IntRange(min = 1, max = 7) Integer> factors,
            @ForAll @Size(max = 6) List<@IntRange(min = -5, max = 5) Integer> steps) {
        ClusterMetadata metadata = apply(
                createCluster(64, rackSizes.stream().mapToInt(Integer::intValue).toArray()),
                factors.stream()
                        .map(factor -> createKeyspace("k" + factor, factor))
                        .toArray(MetadataChange[]::new));
        assertDriverWalkMatches(metadata);
        for (int step : steps) {
            List<NodeInfo> nodes = metadata.getNodes();
            metadata = completeMoves(
                    step < 0 && nodes.size() > 7
                            ? apply(
                                    metadata,
                                    new RingChange.Decommission(nodes.get(-step).id()))
                            : join(metadata, createCandidate(100 + (int) metadata.getEpoch(), Math.abs(step))));
            assertDriverWalkMatches(metadata);
        }
        assertThat(apply(metadata, createKeyspace("one", 1), createKeyspace("two", 2))
                        .computeAdvertisedTokens())
                .isEqualTo(metadata.computeAdvertisedTokens());
    }

    @Test
    void neverGivesATokenOfOneNodeToAnother() {
        ClusterMetadata before = apply(createCluster(RANGE_COUNT, 2, 2, 2), createKeyspace("music", 3));
        ClusterMetadata grown = completeMoves(join(before, createCandidate(100, 0)));
        ClusterMetadata widened = apply(grown, createKeyspace("five", 5));

        var ownerIds = new TreeMap<Long, Integer>();
        for (ClusterMetadata metadata : List.of(before, grown, widened)) {
            metadata.computeAdvertisedTokens()
                    .forEach((nodeId, tokens) ->
                            tokens.forEach(token -> assertThat(ownerIds.computeIfAbsent(token, _ -> nodeId))
                                    .isEqualTo(nodeId)));
        }
    }

    private static void assertDriverWalkMatches(ClusterMetadata metadata) {
        var ring = new TreeMap<Long, NodeInfo>();
        metadata.computeAdvertisedTokens()
                .forEach((nodeId, tokens) -> tokens.forEach(token -> ring.put(token, metadata.requireNode(nodeId))));
        long rackCount =
                metadata.getNodes().stream().map(NodeInfo::rack).distinct().count();
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            for (int range = 0; range < metadata.getRangeCount(); range++) {
                long firstToken = Tokens.getFirstToken(range, metadata.getRangeCount());
                long lastToken = Tokens.getLastToken(range, metadata.getRangeCount());
                // A walk that starts among the advertised tokens skips the nodes before it.
                long lastExactToken = ring.subMap(firstToken, true, lastToken, true).keySet().stream()
                        .findFirst()
                        .orElse(lastToken);
                assertThat(lastToken - lastExactToken).isLessThan(1 << 20);
                for (long token : new long[] {firstToken, lastExactToken}) {
                    int[] walked = walkRing(ring, token, keyspace.replication().factor(), rackCount);
                    assertThat(keyspace.replicaSets().get(range).current()).isEqualTo(walked);
                }
            }
        }
    }

    /** NetworkTopologyStrategy as drivers compute it: a repeated rack is deferred until every rack is used. */
    private static int[] walkRing(NavigableMap<Long, NodeInfo> ring, long token, int factor, long rackCount) {
        var usedRacks = new HashSet<String>();
        var accepted = new ArrayList<NodeInfo>();
        var deferred = new ArrayList<NodeInfo>();
        Stream.concat(ring.tailMap(token, true).values().stream(), ring.headMap(token, false).values().stream())
                .distinct()
                .forEach(node -> {
                    (usedRacks.add(node.rack()) ? accepted : deferred).add(node);
                    if (usedRacks.size() == rackCount) {
                        accepted.addAll(deferred);
                        deferred.clear();
                    }
                });
        return accepted.stream().limit(factor).mapToInt(NodeInfo::id).sorted().toArray();
    }

    private static void assertBalanced(String name, ClusterMetadata metadata, double tolerance) {
        IntSummaryStatistics loads = metadata.getNodes().stream()
                .mapToInt(node -> metadata.countRanges(replicas -> replicas.isCurrent(node.id())))
                .summaryStatistics();
        IntSummaryStatistics peers = summarizePeerCounts(metadata);
        IntSummaryStatistics tokens = summarizeTokenCounts(metadata);
        System.out.printf(
                "%s, %d nodes: ranges %d to %d, peers %.1f (max %d), tokens %.1f (max %d)%n",
                name,
                loads.getCount(),
                loads.getMin(),
                loads.getMax(),
                peers.getAverage(),
                peers.getMax(),
                tokens.getAverage(),
                tokens.getMax());
        assertThat((double) loads.getMax()).isLessThanOrEqualTo((1 + tolerance) * loads.getAverage());
        assertThat((double) loads.getMin()).isGreaterThanOrEqualTo((1 - tolerance) * loads.getAverage());
    }

    private static IntSummaryStatistics summarizePeerCounts(ClusterMetadata metadata) {
        return metadata.getNodes().stream()
                .mapToInt(node -> (int) metadata.getKeyspaces()
                        .getFirst()
                        .replicaSets()
                        .streamValues()
                        .filter(replicas -> replicas.isCurrent(node.id()))
                        .flatMapToInt(replicas -> Arrays.stream(replicas.current()))
                        .filter(nodeId -> nodeId != node.id())
                        .distinct()
                        .count())
                .summaryStatistics();
    }

    private static int findMaxShardLoad(ClusterMetadata metadata) {
        var loads = new HashMap<Endpoint, Integer>();
        for (int range = 0; range < RANGE_COUNT; range++) {
            for (int nodeId : metadata.getReplicaSet(1, range).current()) {
                loads.merge(metadata.getEndpoint(nodeId, range), 1, Integer::sum);
            }
        }
        return Collections.max(loads.values());
    }

    private static IntSummaryStatistics summarizeTokenCounts(ClusterMetadata metadata) {
        return metadata.computeAdvertisedTokens().values().stream()
                .mapToInt(List::size)
                .summaryStatistics();
    }

    private static double countMovedReplicas(ClusterMetadata metadata) {
        return metadata.getNodes().stream()
                .mapToInt(node -> metadata.countRanges(replicas -> replicas.needsBootstrap(node.id())))
                .sum();
    }
}
