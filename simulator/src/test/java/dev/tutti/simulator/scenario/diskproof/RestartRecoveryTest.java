package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The restarts from which a cluster recovers without an operator and without timed proofs. */
class RestartRecoveryTest {
    private static final int KEY_COUNT = 20;
    private static final Duration SETTLE_TIME = Duration.ofSeconds(5);

    private Scenario scenario;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "2, 2", "3, 1", "3, 2", "3, 3", "6, 2", "6, 3"})
    void recoversFromPowerLossOfAllNodes(int nodeCount, int replicationFactor) {
        formCluster(nodeCount, replicationFactor);
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.start();
            scenario.simulation.runFor(SETTLE_TIME);
        }

        requireService(ConsistencyLevel.ALL);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "2, 2", "3, 1", "3, 2", "3, 3", "6, 2", "6, 3"})
    void recoversFromRollingReboot(int nodeCount, int replicationFactor) {
        formCluster(nodeCount, replicationFactor);
        scenario.cluster.getNodes().forEach(scenario::restart);
        scenario.simulation.runFor(SETTLE_TIME);

        requireService(ConsistencyLevel.ALL);
    }

    @ParameterizedTest
    @CsvSource({"3, 2, ONE", "3, 3, QUORUM", "6, 2, ONE", "6, 3, QUORUM", "9, 3, QUORUM"})
    void recoversFromProcessRestartsWithRackDown(int nodeCount, int replicationFactor, ConsistencyLevel consistency) {
        formCluster(nodeCount, replicationFactor);
        String lostRack = scenario.getNode(2).getRack();
        scenario.cluster
                .listNodes(node -> node.getRack().equals(lostRack))
                .forEach(node -> node.getMachine().losePower());
        for (SimulatedNode node : scenario.cluster.listNodes(SimulatedNode::isRunning)) {
            node.getMachine().killProcess();
            node.start();
        }
        scenario.simulation.runFor(SETTLE_TIME);

        requireService(consistency);
    }

    @Test
    void keepsQuorumByMarkerWhileStartOfThirdReplicaKeepsFailing() {
        formCluster(3, 3);
        SimulatedNode restarted = scenario.getNode(0);
        SimulatedNode failing = scenario.getNode(2);
        failing.getMachine().losePower();
        restarted.getMachine().killProcess();
        restarted.start();
        scenario.simulation.runFor(SETTLE_TIME);

        // Each start gossips, and ends before its shards have sent a round.
        scenario.pauseRepair();
        for (int startIndex = 0; startIndex < 3; startIndex++) {
            failing.start();
            scenario.simulation.runUntil(
                    () -> restarted.getDataNode().getCluster().getLiveness().getNodeStatus(failing.getNodeId())
                            == NodeStatus.STARTING);
            failing.getMachine().killProcess();
            writeKeys(ConsistencyLevel.QUORUM, 1);
            scenario.simulation.runFor(SETTLE_TIME);
        }

        requireService(ConsistencyLevel.QUORUM);
    }

    /** That peer checks no disk before the epoch, which needs the votes of all other running acceptors. */
    @Test
    void votesByMarkerWhilePeerWaitsToRecordItsShardCount() {
        formCluster(9, 3);
        List<Integer> acceptorIds = scenario.cluster.getLatestMetadata().getAcceptorIds();
        List<SimulatedNode> acceptors = scenario.cluster.listNodes(node -> acceptorIds.contains(node.getNodeId()));
        scenario.cluster.getNodes().forEach(node -> node.getMachine().killProcess());
        List<SimulatedNode> resharded = scenario.cluster.listNodes(node -> !acceptors.contains(node));
        for (SimulatedNode node : resharded) {
            node.changeShardCount(2);
            node.start();
        }
        acceptors.stream().limit(acceptors.size() / 2 + 1).forEach(SimulatedNode::start);
        scenario.simulation.runFor(SETTLE_TIME.multipliedBy(2));

        assertThat(resharded).isNotEmpty().allMatch(SimulatedNode::isServing);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsRebuildThatEndedJustBeforePowerLossAndRollbackOfOtherCopy(long seed) {
        scenario = new Scenario(seed, 3, 2);
        SimulatedNode rebuilt = scenario.getNode(0);
        SimulatedNode restored = scenario.getNode(1);
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        writeKeys(ConsistencyLevel.ALL, 1);
        rebuilt.getMachine().losePower();
        rebuilt.getMachine().getDisk().erase();
        rebuilt.setReplacedAddress(rebuilt.getAddress());
        rebuilt.start();
        scenario.simulation.runUntil(() -> rebuilt.isServing()
                && rebuilt.getDataNode()
                        .getShard(0)
                        .convergence()
                        .getStatus()
                        .unreadyRanges()
                        .isEmpty());

        rebuilt.getMachine().losePower();
        restored.getMachine().killProcess();
        restored.getMachine().getDisk().restore(image);
        rebuilt.start();
        restored.start();
        scenario.converge();

        requireService(ConsistencyLevel.ALL);
    }

    private void formCluster(int nodeCount, int replicationFactor) {
        scenario = new Scenario(1, nodeCount, replicationFactor);
        writeKeys(ConsistencyLevel.ALL, 1);
        scenario.converge();
    }

    private void writeKeys(ConsistencyLevel consistency, int value) {
        for (int index = 0; index < KEY_COUNT; index++) {
            assertThat(scenario.write(
                            scenario.getNode(0),
                            consistency,
                            scenario.createKey(index),
                            scenario.createValue(0, value)))
                    .isEqualTo(Outcome.ACKNOWLEDGED);
        }
    }

    private void requireService(ConsistencyLevel consistency) {
        for (int index = 0; index < KEY_COUNT; index++) {
            PartitionKey key = scenario.createKey(index);
            List<Atom> atoms = scenario.request(scenario.getNode(0), client -> client.read(key, consistency));
            assertThat(atoms).extracting(Atom::value).containsExactly(1);
        }
        writeKeys(consistency, 2);
        scenario.cluster.apply(scenario.cluster.createTableChange("albums"));
    }
}
