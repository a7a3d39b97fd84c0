package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The open bugs of disk proofs that README.md lists. Each test asserts the correct behavior. */
class DiskProofKnownIssuesTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(30);

    @Test
    @ExpectedFailure("QUORUM read with all nodes up")
    void readsAtQuorumAfterRebootOfTwoFullReplicas() {
        var scenario = new Scenario(1, 3, 3);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.rebootWithoutPulls(List.of(scenario.getNode(1), scenario.getNode(2)));
        scenario.simulation.runFor(SETTLE_TIME);

        var atoms = scenario.simulation.await(
                new Client(scenario.cluster, scenario.getNode(0), 0).read(key, ConsistencyLevel.QUORUM));

        assertThat(atoms).as("QUORUM read with all nodes up").isNotNull();
    }
}
