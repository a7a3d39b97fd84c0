package dev.tutti.simulator.scenario.diskproof;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart fails no request that two intact replicas can serve, although another node is absent or has no link. */
class RestartBesideFaultTest {
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(5);
    private static final Duration START_TIME = Duration.ofSeconds(2);
    private static final int KEY_COUNT = 16;

    private Scenario scenario;

    /** Of six nodes, the one at index 4 is the observer in the restarted node's rack. */
    @ParameterizedTest
    @CsvSource({"3, 2", "6, 4"})
    void servesAfterProcessRestartBesideBrokenLink(int nodeCount, int observerIndex) {
        scenario = new Scenario(1, nodeCount, 3);
        SimulatedNode restarted = scenario.getNode(1);
        breakLink(restarted, scenario.getNode(observerIndex));
        if (nodeCount > 3) {
            // The peers would otherwise confirm the disk without the marker.
            listRack(2).forEach(node -> node.getMachine().killProcess());
        }

        restartProcess(restarted);

        assertThat(scenario.cluster.findRangeWithoutVote(restarted)).isEmpty();
        if (nodeCount == 3) {
            requireWrites(restarted, "a write beside the broken link");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void servesWhileNodeReturnsThatMissedProcessRestart(int shardCount) {
        scenario = new Scenario(1, 3, 3);
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.getMachine().killProcess();
            node.changeShardCount(shardCount);
            node.start();
            scenario.converge();
        }
        SimulatedNode returning = scenario.getNode(2);
        SimulatedNode restarted = scenario.getNode(1);
        returning.getMachine().losePower();
        restartProcess(restarted);

        returning.start();

        long endNanos = scenario.simulation.getNowNanos() + START_TIME.toNanos();
        scenario.simulation.runUntil(() -> {
            assertThat(scenario.cluster.findRangeWithoutVote(restarted)).isEmpty();
            return scenario.simulation.getNowNanos() > endNanos;
        });
        assertThat(returning.isServing()).isTrue();
        requireWrites(scenario.getNode(0), "a write after the start");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsRequestsWhileRackReturnsFromPartitionThatHidProcessRestart(boolean isCoordinatorRestarted) {
        scenario = new Scenario(1, 6, 3);
        List<SimulatedNode> isolated = listRack(2);
        scenario.simulation
                .getNetwork()
                .partition(
                        isolated.stream().map(SimulatedNode::getAddress).toList(),
                        scenario.cluster.listNodes(node -> !isolated.contains(node)).stream()
                                .map(SimulatedNode::getAddress)
                                .toList());
        scenario.cluster.waitUntilNone(() -> scenario.cluster.findUncoveredState(isolated));
        SimulatedNode restarted = scenario.getNode(1);
        restartProcess(restarted);
        SimulatedNode coordinator = isCoordinatorRestarted ? restarted : scenario.getNode(0);
        PartitionKey key = scenario.createKey(IntStream.range(0, KEY_COUNT)
                .filter(index -> scenario.cluster
                        .getKeyspace()
                        .replicaSets()
                        .get(Tokens.getRange(
                                scenario.createKey(index).token(),
                                scenario.cluster.getLatestMetadata().getRangeCount()))
                        .isCurrent(restarted.getNodeId()))
                .findFirst()
                .orElseThrow());
        scenario.writeOnlyTo(
                scenario.cluster.listNodes(node -> !isolated.contains(node)), key, scenario.createValue(0, 1));
        // Gossip reports the return before any query is answered, and the rack stays excluded.
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("round")
                        || message.getRpcMethod().startsWith("paxos"));
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runUntil(
                () -> scenario.cluster.findRangeWithoutVote(restarted).isPresent());

        var write = new Client(scenario.cluster, coordinator, 0)
                .write(key, QUORUM, _ -> List.of(scenario.createValue(1, 2)));
        var read = new Client(scenario.cluster, coordinator, 0).read(key, QUORUM);
        scenario.simulation.runFor(Duration.ofMillis(50));
        assertThat(write).isNotDone();
        assertThat(read).isNotDone();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("paxos"));

        assertThat(scenario.simulation.await(write)).isEqualTo(Outcome.ACKNOWLEDGED);
        assertThat(scenario.simulation.await(read)).isNotEmpty();
    }

    @Test
    void rebuildsRestoredMarkerThatOnlyPeerBehindBrokenLinkRefutes() {
        scenario = new Scenario(1, 3, 3);
        SimulatedNode stale = scenario.getNode(0);
        SimulatedNode restored = scenario.getNode(1);
        SimulatedNode holder = scenario.getNode(2);
        stale.getMachine().killProcess();
        var image = restored.getMachine().getDisk().createImage();
        var memoryImage = restored.getMachine().getMemoryDisk().createImage();
        scenario.writeOnlyTo(List.of(restored, holder), scenario.createKey(0), scenario.createValue(0, 1));
        scenario.simulation.runFor(START_TIME);
        restored.getMachine().killProcess();
        restored.getMachine().getDisk().restore(image);
        restored.getMachine().getMemoryDisk().restore(memoryImage);
        breakLink(restored, holder);
        // Without pulls, only holder has evidence of the rollback.
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open")
                        || message.getRpcMethod().startsWith("hints."));
        stale.start();
        scenario.simulation.runFor(START_TIME);

        restored.start();

        long endNanos = scenario.simulation.getNowNanos() + RECOVERY_TIME.toNanos();
        scenario.simulation.runUntil(() -> {
            assertThat(scenario.cluster.findRangeWithoutVote(restored)).isPresent();
            return scenario.simulation.getNowNanos() > endNanos;
        });
        assertThat(restored.getDataNode()
                        .getShard(0)
                        .eligibility()
                        .streamRebuildingRanges(scenario.cluster.getKeyspace().id()))
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void servesQuorumOnceLastNodeOpensItsClientPortAfterPowerLoss(int seed) {
        scenario = new Scenario(seed, 3, 3);
        List<SimulatedNode> nodes = scenario.cluster.getNodes();
        nodes.forEach(node -> node.getMachine().losePower());
        nodes.subList(0, 2).forEach(SimulatedNode::start);
        scenario.simulation.runFor(RECOVERY_TIME);
        SimulatedNode last = nodes.getLast();

        last.start();
        scenario.simulation.runUntil(() -> last.isServing()
                && last.getDataNode().getCluster().getLiveness().getNodeStatus(last.getNodeId()) == NodeStatus.SERVING);

        assertThat(nodes)
                .filteredOn(node -> scenario.cluster.findRangeWithoutVote(node).isEmpty())
                .hasSizeGreaterThan(1);
    }

    private List<SimulatedNode> listRack(int nodeIndex) {
        return scenario.cluster.listNodes(
                node -> node.getRack().equals(scenario.getNode(nodeIndex).getRack()));
    }

    private void breakLink(SimulatedNode first, SimulatedNode second) {
        scenario.simulation.getNetwork().partition(List.of(first.getAddress()), List.of(second.getAddress()));
    }

    private void restartProcess(SimulatedNode node) {
        node.getMachine().killProcess();
        node.start();
        scenario.simulation.runFor(RECOVERY_TIME);
    }

    private void requireWrites(SimulatedNode coordinator, String description) {
        for (int index = 0; index < KEY_COUNT; index++) {
            assertThat(scenario.write(coordinator, QUORUM, scenario.createKey(index), scenario.createValue(0, 1)))
                    .as(description)
                    .isEqualTo(Outcome.ACKNOWLEDGED);
        }
    }
}
