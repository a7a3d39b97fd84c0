package dev.tutti.simulator.scenario.diskproof;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In each test, two intact replicas of every range run and reach each other. See docs/reference/known-issues.md. */
class RestartKnownIssuesTest {
    private static final String SERVES_QUORUM = "the outcome of a QUORUM write";
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(30);
    private static final int KEY_COUNT = 16;

    @Test
    @ExpectedFailure(SERVES_QUORUM)
    void servesAfterRebootBesideExcludedRackThatKeepsAnAcceptor() {
        var scenario = new Scenario(1, 4, 3);

        rebootBesideExcludedRack(scenario, List.of(scenario.getNode(2)), List.of(scenario.getNode(1)));
    }

    @Test
    @ExpectedFailure(SERVES_QUORUM)
    void servesAfterRackRebootsBesideExcludedRack() {
        var scenario = new Scenario(1, 6, 3);

        rebootBesideExcludedRack(scenario, listRack(scenario, 1), listRack(scenario, 2));
    }

    private static List<SimulatedNode> listRack(Scenario scenario, int nodeIndex) {
        return scenario.cluster.listNodes(
                node -> node.getRack().equals(scenario.getNode(nodeIndex).getRack()));
    }

    private static void rebootBesideExcludedRack(
            Scenario scenario, List<SimulatedNode> rebooted, List<SimulatedNode> excluded) {
        excluded.forEach(node -> node.getMachine().losePower());
        scenario.cluster.waitUntilNone(() -> scenario.cluster.findUncoveredState(excluded));
        requireQuorum(scenario, scenario.getNode(0));

        rebooted.forEach(node -> node.getMachine().losePower());
        rebooted.forEach(SimulatedNode::start);
        scenario.simulation.runFor(RECOVERY_TIME);

        requireQuorumAfterRestart(scenario, scenario.getNode(0));
    }

    private static void requireQuorum(Scenario scenario, SimulatedNode coordinator) {
        requireWrites(scenario, coordinator, "a write before the restart");
    }

    private static void requireQuorumAfterRestart(Scenario scenario, SimulatedNode coordinator) {
        requireWrites(scenario, coordinator, SERVES_QUORUM);
    }

    private static void requireWrites(Scenario scenario, SimulatedNode coordinator, String description) {
        for (int index = 0; index < KEY_COUNT; index++) {
            assertThat(scenario.write(coordinator, QUORUM, scenario.createKey(index), scenario.createValue(0, 1)))
                    .as(description)
                    .isEqualTo(Outcome.ACKNOWLEDGED);
        }
    }
}
