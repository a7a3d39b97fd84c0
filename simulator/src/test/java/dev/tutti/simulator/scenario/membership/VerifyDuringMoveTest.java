package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.verify.VerifyReport;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class VerifyDuringMoveTest {
    private static final int KEY_COUNT = 16;

    @Test
    void reportsMoveInsteadOfRowsThatFormerOwnerDiscarded() {
        var scenario = new Scenario(1, 3, 3);
        // A difference keeps the verification running until it is repaired.
        scenario.pauseRepair();
        for (int index = 0; index < KEY_COUNT; index++) {
            scenario.writeOnlyTo(
                    List.of(scenario.getNode(0), scenario.getNode(1)),
                    scenario.createKey(index),
                    scenario.createValue(0, 1));
        }
        CompletableFuture<VerifyReport> verification = scenario.getNode(0).call(DataNode::verify);
        scenario.simulation.runFor(Duration.ofMillis(100));
        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(1)));
        scenario.resumeRepair();

        VerifyReport report = scenario.simulation.await(verification);

        assertThat(report.differences()).isEmpty();
        assertThat(report.failures()).isNotEmpty().allMatch(failure -> failure.contains("ranges moved"));
    }

    @Test
    void reportsNoDifferenceInColumnThatIsDroppedMeanwhile() {
        var scenario = new Scenario(1, 3, 3);
        for (int index = 0; index < KEY_COUNT; index++) {
            scenario.writeToAll(scenario.createKey(index), scenario.createValue(0, 1));
        }
        scenario.converge();
        var heldRequests = new ArrayList<Message>();
        SimulatedNetwork network = scenario.simulation.getNetwork();
        network.setDropFilter(message -> message.getRpcMethod().equals("verify.digest") && heldRequests.add(message));
        CompletableFuture<VerifyReport> verification = scenario.getNode(0).call(DataNode::verify);
        scenario.simulation.runUntil(() -> !heldRequests.isEmpty());
        scenario.cluster.apply(new SchemaChange.DropColumns(
                SimulatedCluster.KEYSPACE, SimulatedCluster.TABLES.getFirst(), List.of("first"), false));
        scenario.simulation.runFor(Duration.ofMillis(200));
        scenario.compact(scenario.getNode(1));
        network.setDropFilter(_ -> false);
        heldRequests.forEach(network::deliver);

        assertThat(scenario.simulation.await(verification).differences()).isEmpty();
        VerifyReport repetition = scenario.simulation.await(scenario.getNode(0).call(DataNode::verify));
        assertThat(repetition.differences()).isEmpty();
        assertThat(repetition.failures()).isEmpty();
    }
}
