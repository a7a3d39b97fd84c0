package dev.tutti.simulator.scenario.request;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads are hedged around one slow replica, and add little load if all disks are slow. */
class HedgeTest {
    private static final int KEY_COUNT = 200;

    /** Well below the age at which every read is hedged. */
    private static final Duration MAX_LATENCY = Duration.ofMillis(150);

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode coordinator = scenario.getNode(0);
    private final List<PartitionKey> keys =
            IntStream.range(0, KEY_COUNT).mapToObj(scenario::createKey).toList();

    @BeforeEach
    void storeKeysOnDisk() {
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        scenario.cluster.getNodes().forEach(scenario::flush);
        scenario.simulation.runFor(Duration.ofSeconds(4));
        scenario.cluster.getNodes().forEach(node -> node.getMachine().getDisk().setCacheMissProbability(1));
    }

    @Test
    void hedgesFewReadsIfAllDisksAreSlow() {
        scenario.cluster.getNodes().forEach(node -> stallDisk(node, 8));

        requireAnswersInTime(startReads());

        assertThat(coordinator.getDataNode().getRequestStatistics(0).hedgedReadCount())
                .isBetween(1L, KEY_COUNT / 4L);
    }

    @Test
    void hedgesEveryReadOfStalledDisk() {
        stallDisk(coordinator, 10_000);

        requireAnswersInTime(startReads());
    }

    @Test
    void hedgesPausedReplicaOnceSlowDiskHasAnswered() {
        scenario.cluster.getNodes().forEach(node -> stallDisk(node, 8));
        List<CompletableFuture<List<Atom>>> responses = startReads();
        findFirstPeer().getProcess().pause();

        requireAnswersInTime(responses);
    }

    @Test
    void hedgesEveryReadOfPausedReplica() {
        findFirstPeer().getProcess().pause();

        requireAnswersInTime(startReads());
    }

    @Test
    void hedgesReadsOfStalledDiskAfterUselessHedgesHaveSpentTheCredit() {
        scenario.cluster.getNodes().forEach(node -> stallDisk(node, 8));
        requireAnswersInTime(startReads(keys.subList(0, 20)));
        stallDisk(coordinator, 10_000);

        requireAnswersInTime(startReads(keys.subList(20, 40)));
    }

    private static void stallDisk(SimulatedNode node, long durationMillis) {
        node.getProcess().stallDisk(TimeUnit.MILLISECONDS.toNanos(durationMillis));
    }

    private SimulatedNode findFirstPeer() {
        return scenario.cluster.listNodes(node -> !node.equals(coordinator)).stream()
                .min(Comparator.comparingLong(
                        node -> Integer.toUnsignedLong(node.getNodeId() - coordinator.getNodeId())))
                .orElseThrow();
    }

    private List<CompletableFuture<List<Atom>>> startReads() {
        return startReads(keys);
    }

    private List<CompletableFuture<List<Atom>>> startReads(List<PartitionKey> readKeys) {
        var client = new Client(scenario.cluster, coordinator, 0);
        return readKeys.stream().map(key -> client.read(key, QUORUM)).toList();
    }

    private void requireAnswersInTime(List<CompletableFuture<List<Atom>>> responses) {
        scenario.simulation.runFor(MAX_LATENCY);
        assertThat(responses)
                .allSatisfy(response -> assertThat(response.getNow(List.of()))
                        .extracting(Atom::value)
                        .containsExactly(1));
    }
}
