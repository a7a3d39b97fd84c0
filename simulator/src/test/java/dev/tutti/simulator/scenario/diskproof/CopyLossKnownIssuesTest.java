package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The losses that README.md lists for overrides and for writes at ONE. Each test asserts the correct behavior. */
class CopyLossKnownIssuesTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(30);

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode first = scenario.getNode(0);
    private final SimulatedNode second = scenario.getNode(1);
    private final SimulatedNode stale = scenario.getNode(2);
    private final PartitionKey key = scenario.createKey(0);

    @Test
    @ExpectedFailure("QUORUM read after trust-disk")
    void keepsQuorumWriteAfterTrustDiskOnOldDisk() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.pauseRepair();
        var image = first.getMachine().getDisk().createImage();
        scenario.writeOnlyTo(List.of(first, second), key, scenario.createValue(0, 2));
        second.getMachine().losePower();
        first.getMachine().losePower();
        first.getMachine().getDisk().restore(image);
        scenario.resumeRepair();
        first.start();
        scenario.simulation.runFor(SETTLE_TIME);

        scenario.simulation.await(first.call(DataNode::overrideReadReadiness));

        assertThat(scenario.simulation.await(new Client(scenario.cluster, first, 0).read(key, ConsistencyLevel.QUORUM)))
                .isNotNull()
                .extracting(Atom::value)
                .as("QUORUM read after trust-disk")
                .containsExactly(2);
    }

    @Test
    @ExpectedFailure("keyspace after recover-metadata")
    void keepsKeyspaceOfLostAcceptorsAfterRecoverMetadata() {
        scenario.isolateNode(stale);
        scenario.simulation.await(first.call(node -> node.getCluster()
                .propose(new SchemaChange.CreateKeyspace("films", SimulatedCluster.createReplication(3)))));
        first.getMachine().losePower();
        second.getMachine().losePower();
        scenario.simulation.runFor(SETTLE_TIME);

        scenario.simulation.await(stale.call(node -> node.getCluster().recoverMetadata()));

        assertThat(stale.getMetadata().getKeyspace("films"))
                .as("keyspace after recover-metadata")
                .isNotNull();
    }

    @Test
    @ExpectedFailure("copy after the rebuild")
    void keepsWriteAtOneAfterLossOfItsDisk() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(first), key, scenario.createValue(0, 2));

        first.getMachine().losePower();
        first.getMachine().getDisk().erase();
        first.setReplacedAddress(first.getAddress());
        first.start();
        scenario.converge();

        assertThat(scenario.getCopy(first, key)).as("copy after the rebuild").containsExactly(2);
    }
}
