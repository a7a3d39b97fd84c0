package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A link keeps its pair watermark when the replica set gets a new version. */
class KeptPairWatermarkTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

    /** Pair watermarks pass the write, since they cover only what a peer admitted. No member is left that admitted it. */
    @Test
    void pullsWriteThatPeersImportedFromFormerMember() {
        var scenario = new Scenario(1, 3, 3);
        PartitionKey key = scenario.createKey(0);
        SimulatedNode retained = scenario.getNode(0);
        SimulatedNode departing = scenario.getNode(2);
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(departing), key, scenario.createValue(0, 1));
        Predicate<Message> hints = message -> message.getRpcMethod().startsWith("hints.");
        Predicate<Message> pullsOfDeparting = message -> message.getRpcMethod().equals("pull.open")
                && message.target().address().equals(departing.getAddress());
        scenario.simulation.getNetwork().setDropFilter(hints.or(pullsOfDeparting));
        SimulatedNode joiner = scenario.cluster.addNode(departing.getRack());
        joiner.start();
        scenario.simulation.runFor(SETTLE_TIME);
        scenario.cluster.apply(new RingChange.Decommission(departing.getNodeId()));
        scenario.simulation.runFor(SETTLE_TIME);

        scenario.simulation
                .getNetwork()
                .setDropFilter(hints.or(message -> message.getRpcMethod().equals("pull.open")
                        && message.sender().address().equals(retained.getAddress())));
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(departing.findMember()).isNull();
        assertThat(scenario.getCopy(retained, key)).isEmpty();
        scenario.simulation.getNetwork().setDropFilter(hints);
        scenario.converge();

        assertThat(scenario.getCopy(retained, key)).containsExactly(1);
    }
}
