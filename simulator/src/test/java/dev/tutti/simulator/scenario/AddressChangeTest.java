package dev.tutti.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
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
}
