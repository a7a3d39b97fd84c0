package dev.tutti.simulator.scenario.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A write with a TTL waits for a peer's time, which must not cost it a quorum that is there. */
class ClockCheckAvailabilityTest {
    @Test
    void delaysNoTtlWriteAfterLossOfRackWithConsecutiveNodeIds() {
        var scenario = new Scenario(1, 3, 3);
        for (String rack : List.of("rack0", "rack1", "rack2")) {
            IntStream.range(0, 4).forEach(_ -> scenario.cluster.addNode(rack).start());
            scenario.converge();
        }
        assertThat(scenario.getNode(2).getMetadata().getNodes()).hasSize(15);
        scenario.cluster.getNodes().stream()
                .filter(node -> node.getRack().equals("rack0"))
                .forEach(node -> node.getProcess().pause());

        assertThat(measureTtlWrite(scenario, scenario.getNode(2))).isLessThan(Duration.ofMillis(10));
    }

    @Test
    void delaysNoTtlWriteWhileSecondNodeStarts() {
        var scenario = new Scenario(1, 1, 1);
        SimulatedNode joiner = scenario.cluster.addNode("rack1");
        joiner.start();
        scenario.simulation.runUntil(
                () -> scenario.getNode(0).getMetadata().getNodes().size() == 2);
        joiner.getProcess().pause();

        assertThat(measureTtlWrite(scenario, scenario.getNode(0))).isLessThan(Duration.ofMillis(10));
    }

    private static Duration measureTtlWrite(Scenario scenario, SimulatedNode coordinator) {
        long startNanos = scenario.simulation.getNowNanos();
        long expirySeconds = TimeUnit.MICROSECONDS.toSeconds(scenario.getTimestamp()) + 60;
        Atom value =
                Atom.ofValue(new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH), scenario.getTimestamp(), expirySeconds, 1);
        assertThat(scenario.write(coordinator, ConsistencyLevel.QUORUM, scenario.createKey(0), value))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        return Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos);
    }
}
