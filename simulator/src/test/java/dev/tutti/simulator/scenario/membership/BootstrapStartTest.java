package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes at ALL need the joiner, as those at QUORUM do where a range has two new replicas. */
class BootstrapStartTest {
    private static final int KEY_COUNT = 32;

    private final Scenario scenario = new Scenario(1, Layouts.createFleetLayout(3));

    @Test
    void acknowledgesWritesDuringJoinWhileEachRoundPageIsSlow() {
        SimulatedNetwork network = scenario.simulation.getNetwork();
        network.setDropFilter(message -> {
            boolean isRoundPage = message.getRpcMethod().equals("round");
            if (isRoundPage) {
                scenario.simulation.schedule(Duration.ofMillis(300).toNanos(), () -> network.deliver(message));
            }
            return isRoundPage;
        });
        startJoin();

        assertThat(startWrites().stream().map(scenario.simulation::await)).containsOnly(Outcome.ACKNOWLEDGED);
    }

    @Test
    void waitsForBootstrapAfterEarlierWriteHasTimedOut() {
        scenario.pauseRepair();
        startJoin();
        var _ = startWrites();
        scenario.simulation.runFor(Duration.ofMillis(1_900));

        List<CompletableFuture<Outcome>> writes = startWrites();
        scenario.simulation.runFor(Duration.ofMillis(200));

        assertThat(writes).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void readsConvergedPartitionsWithoutRepairOfBootstrappingReplica() {
        List<PartitionKey> keys =
                IntStream.range(0, KEY_COUNT).mapToObj(scenario::createKey).toList();
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        scenario.converge();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("pull."));

        startJoin();

        keys.forEach(key -> assertThat(scenario.readAtAll(key)).containsExactly(1));
    }

    /** A range with fewer replicas than its factor has no learner, so the move is joint from its start. */
    private void startJoin() {
        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(4)));
        SimulatedNode joiner = scenario.cluster.addNode(scenario.getNode(2).getRack());
        joiner.start();
        int keyspaceId = scenario.cluster.getKeyspace().id();
        scenario.simulation.runUntil(() -> joiner.isServing()
                && joiner.getMetadata()
                        .getKeyspace(keyspaceId)
                        .replicaSets()
                        .streamValues()
                        .anyMatch(ReplicaSet::isMoving));
        scenario.simulation.runFor(Duration.ofMillis(20));
    }

    private List<CompletableFuture<Outcome>> startWrites() {
        return IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> new Client(scenario.cluster, scenario.getNode(0), 0)
                        .write(scenario.createKey(index), ConsistencyLevel.ALL, _ -> List.of(scenario.createDelete(0))))
                .toList();
    }
}
