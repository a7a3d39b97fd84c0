package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cluster doubles, which gives some ranges two new replicas. */
class SlowJoinersTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(30);

    @Test
    void acknowledgesQuorumWritesWhileTwoJoinersAreSlow() {
        var scenario = new Scenario(1, 3, 3);
        // The joiners take no write before a round, so only their pulls are dropped.
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open"));
        List<SimulatedNode> joiners = Stream.of(0, 1, 2)
                .map(index -> scenario.cluster.addNode(scenario.getNode(index).getRack()))
                .toList();
        joiners.forEach(SimulatedNode::start);
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(writeKeysAtQuorum(scenario)).as("writes before the pause").containsOnly(Outcome.ACKNOWLEDGED);

        joiners.forEach(joiner -> joiner.getProcess().pause());

        assertThat(scenario.cluster.getKeyspace().replicaSets().streamValues())
                .as("replica sets whose current replicas are the three responsive nodes")
                .allSatisfy(replicas -> assertThat(replicas.current()).containsOnly(1, 2, 3));
        assertThat(writeKeysAtQuorum(scenario))
                .as("QUORUM writes beside three responsive replicas")
                .containsOnly(Outcome.ACKNOWLEDGED);
    }

    @Test
    void cancelsMoveAfterFailureOfAllJoinersAndAnotherNode() {
        var scenario = new Scenario(1, 3, 3);
        List<SimulatedNode> joiners = Stream.of(0, 1, 2)
                .map(index -> scenario.cluster.addNode(scenario.getNode(index).getRack()))
                .toList();
        joiners.forEach(SimulatedNode::start);
        scenario.runUntilPromotion();
        List<Integer> joinerIds = joiners.stream().map(SimulatedNode::getNodeId).toList();
        joiners.forEach(joiner -> joiner.getMachine().losePower());
        scenario.getNode(2).getMachine().losePower();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(writeKeysAtQuorum(scenario)).containsOnly(Outcome.ACKNOWLEDGED);
        joinerIds.forEach(nodeId -> proposeChange(scenario, new RingChange.CancelMove(nodeId)));
        assertThat(scenario.getNode(0).getMetadata().getNodes())
                .extracting(NodeInfo::id)
                .containsExactly(1, 2, 3);
    }

    @Test
    void cancelsMoveAfterFailureOfBothJoinersOfOnlyNode() {
        cancelMovesAfterFailureOfTwoJoiners(1, List.of());
    }

    @Test
    void cancelsMovesAfterFailureOfJoinersThatSucceedLeavingNodes() {
        cancelMovesAfterFailureOfTwoJoiners(3, List.of(2, 3));
    }

    private static void cancelMovesAfterFailureOfTwoJoiners(int nodeCount, List<Integer> leavingIds) {
        var scenario = new Scenario(1, nodeCount, nodeCount);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open"));
        List<SimulatedNode> joiners =
                Stream.of("rack1", "rack2").map(scenario.cluster::addNode).toList();
        joiners.forEach(SimulatedNode::start);
        scenario.simulation.runUntil(() -> scenario.cluster.getLatestMetadata().getNodes().stream()
                        .filter(node -> node.state() == NodeState.JOINING)
                        .count()
                == 2);
        List<Integer> joinerIds = joiners.stream().map(SimulatedNode::getNodeId).toList();
        leavingIds.forEach(nodeId -> proposeChange(scenario, new RingChange.Decommission(nodeId)));

        joiners.forEach(joiner -> joiner.getMachine().losePower());
        scenario.simulation.runFor(Duration.ofSeconds(5));

        Stream.concat(leavingIds.stream(), joinerIds.stream())
                .forEach(nodeId -> proposeChange(scenario, new RingChange.CancelMove(nodeId)));
        assertThat(scenario.getNode(0).getMetadata().getNodes())
                .extracting(NodeInfo::id)
                .containsExactlyElementsOf(
                        IntStream.rangeClosed(1, nodeCount).boxed().toList());
        assertThat(writeKeysAtQuorum(scenario)).containsOnly(Outcome.ACKNOWLEDGED);
    }

    private static void proposeChange(Scenario scenario, RingChange change) {
        scenario.simulation.await(
                scenario.getNode(0).call(node -> node.getCluster().propose(change)));
    }

    private static List<Outcome> writeKeysAtQuorum(Scenario scenario) {
        return IntStream.range(0, 16)
                .mapToObj(index -> scenario.write(
                        scenario.getNode(0),
                        ConsistencyLevel.QUORUM,
                        scenario.createKey(index),
                        scenario.createDelete(0)))
                .toList();
    }
}
