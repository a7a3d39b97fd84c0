package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Data directories that start at other addresses. */
class AddressChangeTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(5);

    @Test
    void rebuildsNothingWhenPeerHasNotLearnedOfSwappedAddresses() {
        var scenario = new Scenario(1, 9, 8);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        List<SimulatedNode> swapped = List.of(scenario.getNode(0), scenario.getNode(3));
        SimulatedNode stale = scenario.cluster
                .listNodes(node -> !swapped.contains(node)
                        && !scenario.cluster
                                .getLatestMetadata()
                                .getAcceptorIds()
                                .contains(node.getNodeId()))
                .getFirst();
        Endpoint staleControl = Endpoint.ofControl(stale.getAddress());
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.target().equals(staleControl));

        swapped.forEach(node -> node.getMachine().losePower());
        var firstImage = swapped.getFirst().getMachine().getDisk().createImage();
        var secondImage = swapped.getLast().getMachine().getDisk().createImage();
        swapped.getFirst().getMachine().getDisk().restore(secondImage);
        swapped.getLast().getMachine().getDisk().restore(firstImage);
        swapped.forEach(SimulatedNode::start);
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(swapped).allMatch(SimulatedNode::isServing);
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.converge();

        assertThat(swapped).map(scenario::countRebuiltRanges).containsOnly(0L);
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @Test
    void acknowledgesNoWriteAtCopyWhileOriginalHasQuorum() {
        requireNoSecondQuorum(Scenario.createWithTimedProofs(true, 1, 5, 3), SimulatedDisk::restoreFiles);
    }

    @Test
    void acknowledgesNoWriteAtBlockLevelCloneWhileOriginalHasQuorum() {
        requireNoSecondQuorum(new Scenario(1, 5, 3), SimulatedDisk::restore);
    }

    private static void requireNoSecondQuorum(
            Scenario scenario, BiConsumer<SimulatedDisk, SimulatedDisk.Image> copyDisk) {
        PartitionKey key = scenario.createKey(0);
        List<SimulatedNode> replicas = listReplicas(scenario, key);
        List<String> minority =
                List.of(replicas.get(0).getAddress(), replicas.get(1).getAddress());
        SimulatedNode copy = scenario.cluster.addNode(replicas.getFirst().getRack());
        copyDisk.accept(
                copy.getMachine().getDisk(),
                replicas.getFirst().getMachine().getDisk().createImage());
        List<String> majority = scenario.cluster.getNodes().stream()
                .map(SimulatedNode::getAddress)
                .filter(address -> !minority.contains(address))
                .toList();
        scenario.simulation.getNetwork().partition(minority, majority);
        copy.start();
        scenario.simulation.runUntil(copy::isServing);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(scenario.write(replicas.getLast(), ConsistencyLevel.QUORUM, key, scenario.createValue(0, 1)))
                .isNotEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void provesNothingByMarkerOfFormerAddress() {
        var scenario = new Scenario(1, 3, 3);
        PartitionKey key = scenario.createKey(0);
        SimulatedNode original = scenario.getNode(0);
        original.getMachine().killProcess();
        SimulatedNode copy = scenario.cluster.addNode(original.getRack());
        copy.getMachine().getDisk().restoreFiles(original.getMachine().getDisk().createImage());
        copy.start();
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(scenario.write(copy, ConsistencyLevel.ALL, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        copy.retire();

        // No peer can report the rollback. A start that learns of the copy too late stops, and is repeated.
        scenario.pauseRepair();
        scenario.cluster.setFailureHandler((node, _) -> node.start());
        original.start();
        scenario.simulation.runFor(SETTLE_TIME.multipliedBy(2));

        assertThat(original.findMember()).isNotNull();
        assertThat(original.getDataNode()
                        .getShard(0)
                        .eligibility()
                        .getReadReadiness(scenario.cluster.getKeyspace().id(), getRange(scenario, key)))
                .isEqualTo(ReadReadiness.NOT_READY);
    }

    private static List<SimulatedNode> listReplicas(Scenario scenario, PartitionKey key) {
        ReplicaSet replicas = scenario.cluster.getKeyspace().replicaSets().get(getRange(scenario, key));
        return scenario.cluster.listNodes(node -> replicas.isCurrent(node.getNodeId()));
    }

    private static int getRange(Scenario scenario, PartitionKey key) {
        return Tokens.getRange(key.token(), scenario.cluster.getLatestMetadata().getRangeCount());
    }
}
