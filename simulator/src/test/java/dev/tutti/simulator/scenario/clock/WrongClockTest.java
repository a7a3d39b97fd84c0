package dev.tutti.simulator.scenario.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedClock;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A request that reads a wrong clock and then waits in a queue until the clock has been corrected. */
class WrongClockTest {
    /** More than a coordinator runs at once. */
    private static final int BLOCKING_RANGE_SCAN_COUNT = 32;

    private static final Duration STEP = Duration.ofMillis(10);

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode coordinator = scenario.getNode(0);
    private final SimulatedClock clock = coordinator.getMachine().getClock();
    private final PartitionKey key = scenario.createKey(0);
    private final List<Message> heldReads = new ArrayList<>();

    @Test
    void refusesRangeScanWhoseClockIsCorrectedWhileItWaits() {
        // The value has expired by the wrong time alone.
        long expirySeconds = TimeUnit.MICROSECONDS.toSeconds(scenario.getTimestamp()) + TimeUnit.MINUTES.toSeconds(30);
        scenario.writeToAll(
                key,
                Atom.ofValue(new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH), scenario.getTimestamp(), expirySeconds, 1));
        network.setDropFilter(message -> message.type() == MessageType.READ_REQUEST && heldReads.add(message));
        for (int index = 0; index < BLOCKING_RANGE_SCAN_COUNT; index++) {
            var _ = startRangeScan();
        }
        scenario.simulation.runFor(STEP);

        clock.setOffsetMicros(TimeUnit.HOURS.toMicros(1));
        CompletableFuture<?> rangeScan = startRangeScan();
        scenario.simulation.runFor(STEP);
        clock.setOffsetMicros(0);
        network.setDropFilter(_ -> false);
        heldReads.forEach(network::deliver);

        assertThat(scenario.simulation.await(rangeScan)).isNull();
    }

    private CompletableFuture<?> startRangeScan() {
        return new Client(scenario.cluster, coordinator, 0)
                .listPartitions(key.tableId(), ConsistencyLevel.QUORUM, Integer.MAX_VALUE, List.of(key));
    }
}
