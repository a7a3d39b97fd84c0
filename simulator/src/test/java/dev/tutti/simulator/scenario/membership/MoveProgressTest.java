package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.convergence.ConvergenceStatus.Move;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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

    @Test
    void reportsNoStallDuringOneLongPull() {
        var scenario = new Scenario(1, 3, 3);
        SimulatedNode receiver = scenario.getNode(0);
        scenario.pauseRepair();
        for (int firstRow = 0; firstRow < 400; firstRow += 50) {
            Atom[] atoms = IntStream.range(firstRow, firstRow + 50)
                    .mapToObj(row -> scenario.createValue(row, 1))
                    .toArray(Atom[]::new);
            scenario.writeOnlyTo(List.of(scenario.getNode(1), scenario.getNode(2)), scenario.createKey(0), atoms);
        }
        scenario.simulation.runFor(Duration.ofSeconds(30));
        var delayedMessages = new ArrayDeque<Message>();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.type() == MessageType.RPC_REQUEST
                        && message.getRpcMethod().equals("transfer.page")
                        && delayedMessages.add(message));

        var catchUps = new ArrayList<Move>();
        for (int step = 0; step < 30; step++) {
            scenario.simulation.runFor(Duration.ofMillis(300));
            for (int count = delayedMessages.size(); count > 0; count--) {
                scenario.simulation.getNetwork().deliver(delayedMessages.remove());
            }
            catchUps.addAll(
                    receiver.getDataNode().getShard(0).convergence().getStatus().catchUps());
        }

        assertThat(catchUps)
                .hasSizeGreaterThan(10)
                .allMatch(catchUp -> catchUp.idleSeconds() < 2)
                .anyMatch(catchUp -> catchUp.completedRangeCount() == 0 && catchUp.receivedBytes() > 0);
    }

    private static List<Move> listMoves(Scenario scenario) {
        return scenario.cluster.listNodes(SimulatedNode::isServing).stream()
                .flatMap(node -> node.getDataNode().getShard(0).convergence().getStatus().moves().stream())
                .toList();
    }
}
