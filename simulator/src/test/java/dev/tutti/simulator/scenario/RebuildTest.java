package dev.tutti.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.core.simulation.SimulatedNetwork;
import dev.tutti.core.simulation.SimulatedNetwork.Message;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A rebuild without a restart, which keeps the totals of the writes that the damage took. */
class RebuildTest {
    /** Long enough for the rebuild's first pulls, and shorter than the seal margin. */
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
        scenario.requireAllCopies(key, 1);
    }
}
