package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A bootstrapping replica is the source of a repair, and its move is then cancelled. */
class CancelledSourceTest {
    private final Scenario scenario = new Scenario(1, 3, 2);

    /** Seed 61130301. */
    @Test
    void keepsWriteWholeWhoseFirstFileIsDamagedAfterTheRepair() {
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 9));
        List<SimulatedNode> replicas =
                scenario.cluster.listNodes(node -> !scenario.getCopy(node, key).isEmpty());
        SimulatedNode damaged = replicas.getFirst();
        SimulatedNode bootstrapping =
                scenario.cluster.listNodes(node -> !replicas.contains(node)).getFirst();
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(damaged), key, scenario.createValue(1, 1), scenario.createValue(2, 2));
        scenario.writeOnlyTo(
                List.of(replicas.getLast()),
                key,
                Atom.ofValue(
                        new Cell(2, Cell.SECOND_COLUMN, Cell.NO_PATH), scenario.getTimestamp(), Atoms.NO_EXPIRY, 3));
        scenario.flush(damaged);
        SimulatedDisk disk = damaged.getMachine().getDisk();
        List<Path> firstFiles = disk.listFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .toList();
        setReplicationFactor(3);
        scenario.simulation.runFor(Scenario.GRACE);

        Set<String> pullingAddresses = new HashSet<>(Set.of(bootstrapping.getAddress()));
        restrictPulls(bootstrapping, pullingAddresses);
        scenario.simulation.runFor(Scenario.GRACE);
        assertThat(scenario.getCopy(bootstrapping, key)).hasSize(4);
        pullingAddresses.add(damaged.getAddress());
        scenario.simulation.runFor(Scenario.GRACE);
        assertThat(scenario.getCopy(damaged, key)).hasSize(4);
        pullingAddresses.clear();
        bootstrapping.getMachine().killProcess();
        setReplicationFactor(2);
        firstFiles.forEach(file -> disk.flipBit(file, 0));
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        bootstrapping.start();
        scenario.converge();

        assertThat(scenario.getCopy(replicas.getLast(), key)).containsExactly(9, 1, 2, 3);
    }

    /**
     * Allows only pulls that involve bootstrapping, by pullingAddresses, and keeps bootstrapping from reporting its
     * bootstrap.
     */
    private void restrictPulls(SimulatedNode bootstrapping, Set<String> pullingAddresses) {
        scenario.simulation.getNetwork().setDropFilter(message -> {
            String method = message.getRpcMethod();
            String sender = message.sender().address();
            boolean isFromBootstrapping = sender.equals(bootstrapping.getAddress());
            boolean involvesBootstrapping =
                    isFromBootstrapping || message.target().address().equals(bootstrapping.getAddress());
            return (method.equals("pull.open") && !(involvesBootstrapping && pullingAddresses.contains(sender)))
                    || (isFromBootstrapping && (method.equals("cluster.reportFilled") || method.equals("paxos.vote")));
        });
    }

    private void setReplicationFactor(int factor) {
        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(factor)));
    }
}
