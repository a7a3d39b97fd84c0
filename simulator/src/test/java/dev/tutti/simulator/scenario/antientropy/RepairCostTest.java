package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.convergence.ConvergenceStatus.Counters;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** The work of anti-entropy follows what has diverged, not what is stored. */
class RepairCostTest {
    private static final int BASE_KEY_COUNT = 300;
    private static final int MISSED_KEY_COUNT = 200;

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode first = scenario.getNode(0);
    private final SimulatedNode second = scenario.getNode(1);
    private final SimulatedNode third = scenario.getNode(2);

    @Test
    void scansNothingWhileReplicasAdmitTheSameWrites() {
        long scannedRangeCount = sumCounters(Counters::scannedRangeCount);

        writeBase();

        assertThat(sumCounters(Counters::scannedRangeCount)).isEqualTo(scannedRangeCount);
        assertThat(sumCounters(Counters::scannedBytes)).isZero();
    }

    @Test
    void transfersOnlyTheMissedRow() {
        writeBase();
        scenario.writeOnlyTo(List.of(first, second), scenario.createKey(0), scenario.createValue(1, 7));
        scenario.converge();

        assertThat(scenario.getCopy(third, scenario.createKey(0))).containsExactly(1, 7);
        assertThat(sumCounters(Counters::receivedRowCount)).isEqualTo(1);
        assertThat(sumCounters(Counters::scannedBytes)).isLessThan(500);
    }

    @Test
    void scansNoRepairedRowAfterAllNodesRestart() {
        writeBase();
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.converge();

        assertThat(sumCounters(Counters::scannedBytes)).isZero();
    }

    @Test
    void readsBacklogOnceFromOnePeerPerRange() {
        writeBase();
        third.getMachine().losePower();
        for (int index = 0; index < MISSED_KEY_COUNT; index++) {
            scenario.writeOnlyTo(List.of(first, second), scenario.createKey(index), scenario.createValue(1, index + 1));
        }
        scenario.simulation.runFor(Duration.ofSeconds(10));
        third.start();
        scenario.converge();

        assertThat(getCounters(third).receivedRowCount()).isEqualTo(MISSED_KEY_COUNT);
        assertThat(getCounters(third).scannedBytes()).isZero();
    }

    private void writeBase() {
        for (int index = 0; index < BASE_KEY_COUNT; index++) {
            scenario.writeToAll(scenario.createKey(index), scenario.createValue(0, index + 1));
        }
        scenario.converge();
    }

    private long sumCounters(ToLongFunction<Counters> counter) {
        return scenario.cluster.getNodes().stream()
                .map(RepairCostTest::getCounters)
                .mapToLong(counter)
                .sum();
    }

    private static Counters getCounters(SimulatedNode node) {
        return node.getDataNode().getShard(0).convergence().getStatus().counters();
    }
}
