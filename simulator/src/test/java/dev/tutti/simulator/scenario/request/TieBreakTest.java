package dev.tutti.simulator.scenario.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes with equal timestamps, after public bugs of Cassandra and ScyllaDB. */
class TieBreakTest {
    private static final Cell FIRST_CELL = new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH);
    private static final Cell SECOND_CELL = new Cell(0, Cell.SECOND_COLUMN, Cell.NO_PATH);

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode first = scenario.getNode(0);
    private final SimulatedNode second = scenario.getNode(1);
    private final PartitionKey key = scenario.createKey(0);
    private final long timestamp = scenario.getTimestamp();

    /** Jepsen's analysis of Scylla 4.2-rc3. Ties break per cell, so the row mixes both writes. */
    @Test
    void breaksTiesPerCellInEitherArrivalOrder() {
        Atom[] ascending = {createAtom(FIRST_CELL, 1, 0), createAtom(SECOND_CELL, 4, 0)};
        Atom[] descending = {createAtom(FIRST_CELL, 3, 0), createAtom(SECOND_CELL, 2, 0)};
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(first), key, ascending);
        scenario.writeOnlyTo(List.of(second), key, descending);
        scenario.writeOnlyTo(List.of(first), key, descending);
        scenario.writeOnlyTo(List.of(second), key, ascending);
        scenario.converge();
        scenario.requireAllReplicas(key, 3, 4);
    }

    /** CASSANDRA-14592. */
    @Test
    void prefersExpiringCellWheneverReplicasCompact() {
        scenario.writeToAll(key, createAtom(FIRST_CELL, 9, 0));
        scenario.flush(first);
        scenario.flush(second);
        scenario.writeToAll(key, createAtom(FIRST_CELL, 1, 3));
        scenario.compact(first);
        scenario.requireAllReplicas(key, 1);
        scenario.simulation.runFor(Duration.ofSeconds(4));
        scenario.compact(second);
        scenario.requireAllReplicas(key);
        scenario.purge();
        scenario.requireAllReplicas(key);
    }

    /** CASSANDRA-14592. */
    @Test
    void prefersDeleteToPlainAndExpiringCells() {
        scenario.writeToAll(key, createAtom(FIRST_CELL, 9, 0));
        scenario.writeToAll(key, Atom.ofCellTombstone(FIRST_CELL, timestamp));
        scenario.compact(first);
        scenario.writeToAll(key, createAtom(FIRST_CELL, 1, 1_000));
        scenario.requireAllReplicas(key);
    }

    /** ScyllaDB 14182. */
    @Test
    void prefersLaterExpiryToGreaterValue() {
        scenario.writeToAll(key, createAtom(FIRST_CELL, 9, 2));
        scenario.simulation.runFor(Duration.ofSeconds(3));
        scenario.writeToAll(key, createAtom(FIRST_CELL, 1, 1_000));
        assertThat(scenario.readAtAll(key)).containsExactly(1);
        scenario.purge();
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    private Atom createAtom(Cell cell, int value, int ttlSeconds) {
        long expirySeconds = ttlSeconds == 0 ? Atoms.NO_EXPIRY : scenario.getTimestamp() / 1_000_000 + ttlSeconds;
        return Atom.ofValue(cell, timestamp, expirySeconds, value);
    }
}
