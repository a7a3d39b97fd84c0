package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class InterruptedBootstrapTest {
    /** A second discard could take a write, and leave what that write had not superseded of another. */
    @Test
    void discardsNoWriteThatItAdmittedJustBeforeRestart() {
        var scenario = new Scenario(1, 2, 1);
        PartitionKey key = scenario.createKey(0);
        int keyspaceId = scenario.cluster.getKeyspace().id();
        int range = Tokens.getRange(
                key.token(), scenario.cluster.getLatestMetadata().getRangeCount());
        SimulatedNode bootstrapping = scenario.cluster
                .listNodes(node ->
                        !scenario.cluster.getKeyspace().replicaSets().get(range).isMember(node.getNodeId()))
                .getFirst();
        scenario.pauseRepair();
        scenario.simulation.await(scenario.cluster.propose(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(2))));
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("pull."));
        scenario.simulation.runUntil(
                () -> bootstrapping.getDataNode().getShard(0).eligibility().canAdmit(keyspaceId, range));
        scenario.writeToAll(key, scenario.createValue(0, 1));

        bootstrapping.getMachine().killProcess();
        scenario.simulation.runFor(Duration.ofSeconds(2));
        bootstrapping.start();
        scenario.simulation.runFor(Duration.ofSeconds(2));

        assertThat(scenario.getCopy(bootstrapping, key)).containsExactly(1);
    }
}
