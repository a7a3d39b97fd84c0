package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.replication.convergence.ConvergenceStatus.Move;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoveProgressTest {
    @Test
    void receiverThatHasFinishedCountsUntilTheMoveEnds() {
        var scenario = new Scenario(1, 6, 2);
        SimulatedNode absent = scenario.getNode(5);
        absent.getMachine().losePower();
        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(3)));
        scenario.simulation.runFor(Duration.ofSeconds(20));

        assertThat(listMoves(scenario))
                .filteredOn(move -> move.completedRangeCount() == move.totalRangeCount() && move.idleSeconds() == 0)
                .isNotEmpty()
                .allMatch(move -> move.totalRangeCount() > 0);

        absent.start();
        scenario.converge();
        assertThat(listMoves(scenario)).isEmpty();
    }

    private static List<Move> listMoves(Scenario scenario) {
        return scenario.cluster.listNodes(SimulatedNode::isServing).stream()
                .flatMap(node -> node.getDataNode().getShard(0).convergence().getStatus().moves().stream())
                .toList();
    }
}
