package dev.tutti.simulator.scenario.diskproof;

import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** All nodes lose power, and one never returns. */
class LostMachineTest {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode first = scenario.getNode(0);
    private final SimulatedNode second = scenario.getNode(1);
    private final List<SimulatedNode> survivors = List.of(first, second);
    private final PartitionKey key = scenario.createKey(0);

    @Test
    void servesReadsAtOneAndQuorumAfterOverride() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        cutAllPower();

        startSurvivors();

        survivors.forEach(
                node -> assertThat(read(node, ONE)).extracting(Atom::value).containsExactly(1));
        assertThat(read(first, QUORUM)).isNull();
        survivors.forEach(node ->
                scenario.simulation.await(node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED))));
        assertThat(read(first, QUORUM)).extracting(Atom::value).containsExactly(1);
    }

    @Test
    void answersFromOldDiskOnlyAfterPullingPeer() {
        scenario.pauseRepair();
        SimulatedDisk.Image image = first.getMachine().getDisk().createImage();
        scenario.writeToAll(key, scenario.createValue(0, 1));
        cutAllPower();
        first.getMachine().getDisk().restore(image);

        scenario.rebootWithoutPulls(survivors);
        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(read(first, ONE)).isNull();

        scenario.resumePulls();
        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(read(first, ONE)).extracting(Atom::value).containsExactly(1);
    }

    private void cutAllPower() {
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    }

    private void startSurvivors() {
        survivors.forEach(SimulatedNode::start);
        scenario.simulation.runFor(SETTLING_TIME);
    }

    private @Nullable List<Atom> read(SimulatedNode coordinator, ConsistencyLevel consistency) {
        return scenario.simulation.await(new Client(scenario.cluster, coordinator, 0).read(key, consistency));
    }
}
