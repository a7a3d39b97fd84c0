package dev.tutti.simulator.scenario.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuild without a restart, which keeps the totals of the writes that the damage took. */
class RebuildTest {
    /** Long enough for the rebuild's first pulls, and shorter than the closed timestamp margin. */
    private static final Duration WRITE_DELAY = Duration.ofMillis(500);

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final List<Message> heldWrites = new ArrayList<>();

    @Test
    void recoversLostWriteThatPeersAdmitAfterFirstPulls() {
        SimulatedNode damaged = scenario.getNode(0);
        PartitionKey key = scenario.createKey(0);
        network.setDropFilter(message ->
                message.type() == MessageType.WRITE_REQUEST && !message.isLocal() && heldWrites.add(message));
        scenario.write(damaged, ConsistencyLevel.ONE, key, scenario.createValue(0, 1));

        scenario.damageAllRows(damaged);
        scenario.simulation.runFor(WRITE_DELAY);
        heldWrites.forEach(network::deliver);
        scenario.converge();

        assertThat(scenario.countRebuiltRanges(damaged)).isPositive();
        scenario.requireAllReplicas(key, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsIntactRowsUntilTheOnlySourceHasReadItsCopy(boolean isSourceDamaged) throws IOException {
        var twoReplicas = new Scenario(1, 2, 2);
        List<SimulatedNode> nodes = twoReplicas.cluster.getNodes();
        SimulatedNode rebuilding = nodes.getFirst();
        SimulatedNode source = nodes.getLast();
        PartitionKey key = twoReplicas.createKey(0);
        twoReplicas.writeToAll(key, twoReplicas.createValue(0, 1));
        nodes.forEach(twoReplicas::flush);
        List<Path> intactFiles = listSortedFiles(rebuilding);
        twoReplicas.writeToAll(twoReplicas.createKey(1, 1), twoReplicas.createValue(0, 2));
        twoReplicas.flush(rebuilding);
        twoReplicas.converge();

        if (isSourceDamaged) {
            listSortedFiles(source)
                    .forEach(file -> source.getMachine().getDisk().flipBit(file, 0));
        }
        Path lostFile = listSortedFiles(rebuilding).stream()
                .filter(file -> !intactFiles.contains(file))
                .findFirst()
                .orElseThrow();
        rebuilding.getProcess().getFileSystem().delete(lostFile);
        rebuilding.getProcess().getFileSystem().syncDirectory(lostFile.resolveSibling(""));
        rebuilding.getMachine().losePower();
        rebuilding.start();
        twoReplicas.simulation.runFor(Duration.ofSeconds(20));
        assertThat(twoReplicas.countRebuiltRanges(rebuilding)).isPositive();
        if (isSourceDamaged) {
            nodes.forEach(node -> twoReplicas.simulation.await(
                    node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.ACCEPT_DATA_LOSS))));
        }
        twoReplicas.converge();
        nodes.forEach(node -> twoReplicas.simulation.await(node.call(dataNode -> dataNode.repair(true))));

        twoReplicas.requireAllReplicas(key, 1);
    }

    private static List<Path> listSortedFiles(SimulatedNode node) {
        return node.getMachine().getDisk().listFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .toList();
    }
}
