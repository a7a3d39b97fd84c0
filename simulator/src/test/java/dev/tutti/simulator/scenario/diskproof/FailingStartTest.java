package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A node restarts with its marker while another replica gossips, but has no shard that could check the disk. */
class FailingStartTest {
    private final Scenario scenario = Scenario.createWithTimedProofs(false, 1, 3, 3);
    private final SimulatedNode restarted = scenario.getNode(0);
    private final SimulatedNode failing = scenario.getNode(2);
    private final PartitionKey key = scenario.createKey(0);

    @Test
    void keepsQuorumAfterRestartWhileStartOfThirdReplicaKeepsFailing() {
        restartBesideStartingNode();

        for (int startIndex = 0; startIndex < 10; startIndex++) {
            failing.getMachine().killProcess();
            failing.start();
            scenario.simulation.runFor(Duration.ofSeconds(2));
        }

        assertThat(readAtQuorum()).as("QUORUM read from the intact replicas").isNotNull();
    }

    @Test
    void withholdsProofOfMarkerDuringOneSlowStartOfThirdReplica() {
        restartBesideStartingNode();

        scenario.simulation.runFor(Duration.ofSeconds(20));

        assertThat(readAtQuorum()).isNull();
    }

    private void restartBesideStartingNode() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        // Each start of the failing node gossips, but its shards exchange no message.
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> !message.isLocal()
                        && Stream.of(message.sender(), message.target())
                                .anyMatch(endpoint -> endpoint.address().equals(failing.getAddress())
                                        && endpoint.shard() != Endpoint.CONTROL_SHARD));
        failing.getMachine().killProcess();
        restarted.getMachine().killProcess();
        failing.start();
        restarted.start();
    }

    private @Nullable List<Atom> readAtQuorum() {
        return scenario.simulation.await(
                new Client(scenario.cluster, scenario.getNode(1), 0).read(key, ConsistencyLevel.QUORUM));
    }
}
