package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoweredFactorTest {
    @Test
    void rebuildsDamagedReplicaBeforeItBecomesTheOnlyCopy() {
        var scenario = new Scenario(1, 3, 3);
        List<PartitionKey> keys =
                IntStream.range(0, 20).mapToObj(scenario::createKey).toList();
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        scenario.converge();
        damageFirstBlocks(scenario, scenario.getNode(0));

        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(1)));
        scenario.converge();

        keys.forEach(key -> assertThat(scenario.readAtAll(key)).containsExactly(1));
        assertThat(scenario.countRebuiltRanges(scenario.getNode(0))).isPositive();
    }

    @Test
    void rewritesOpenFileWithCorruptTrailerBeforeItBecomesTheOnlyCopy() throws IOException {
        var scenario = new Scenario(1, 3, 3);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.converge();
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            scenario.compact(node);
            SimulatedDisk disk = node.getMachine().getDisk();
            for (Path file : disk.listFiles()) {
                if (file.toString().endsWith(".sst")) {
                    int sizeBytes = node.getProcess().getFileSystem().readAllBytes(file).length;
                    disk.flipBit(file, sizeBytes - 30);
                }
            }
        }

        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(1)));
        scenario.converge();
        scenario.cluster.getNodes().forEach(scenario::restart);
        scenario.simulation.runFor(Duration.ofSeconds(10));

        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    private static void damageFirstBlocks(Scenario scenario, SimulatedNode node) {
        scenario.flush(node);
        SimulatedDisk disk = node.getMachine().getDisk();
        disk.listFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .forEach(file -> disk.flipBit(file, 0));
    }
}
