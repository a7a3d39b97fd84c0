package dev.tutti.simulator.scenario.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A table's age, which decides when it purges and refuses old timestamps, under clock errors that all nodes share. */
class CreationTimeTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(30);
    private static final long CLOCK_ERROR_MICROS = TimeUnit.DAYS.toMicros(365);
    private static final String TABLE = SimulatedCluster.TABLES.getFirst();

    private final Scenario scenario = new Scenario(1, 3, 3);

    @Test
    void purgesTableThatWasTruncatedWhileClocksWereAhead() {
        runWithClockOffset(CLOCK_ERROR_MICROS);
        scenario.cluster.apply(new SchemaChange.TruncateTable(SimulatedCluster.KEYSPACE, TABLE));
        runWithClockOffset(0);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createDelete(0));

        assertThat(getCreationMicros()).isLessThan(scenario.getTimestamp());
        scenario.purge();
    }

    @Test
    void keepsCreationTimeWhileClocksAreBehind() {
        long expectedMicros = getCreationMicros();

        runWithClockOffset(-CLOCK_ERROR_MICROS);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(getCreationMicros()).isEqualTo(expectedMicros);
    }

    private long getCreationMicros() {
        return scenario.cluster.getTable(TABLE).gracePolicy().creationMicros();
    }

    private void runWithClockOffset(long offsetMicros) {
        scenario.cluster.getNodes().forEach(node -> node.getMachine().getClock().setOffsetMicros(offsetMicros));
        scenario.simulation.runFor(SETTLE_TIME);
    }
}
