package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes that could return after a purge, after public bugs of Cassandra and ScyllaDB. */
class PurgeTest {
    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode first = scenario.getNode(0);
    private final SimulatedNode second = scenario.getNode(1);
    private final SimulatedNode third = scenario.getNode(2);
    private final PartitionKey key = scenario.createKey(0);

    /** ScyllaDB 3560. */
    @Test
    void keepsTombstoneWhileRepairIsLate() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(first, second), key, scenario.createDelete(0));
        scenario.simulation.runFor(Scenario.GRACE.multipliedBy(3));
        scenario.cluster.getNodes().forEach(scenario::compact);
        assertThat(scenario.getCopy(third, key)).containsExactly(1);
        scenario.purge();
        scenario.requireAllReplicas(key);
    }

    /** ScyllaDB 3560. */
    @Test
    void keepsTombstoneWhileReplicaIsDownBeyondGrace() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        third.getMachine().losePower();
        scenario.writeOnlyTo(List.of(first, second), key, scenario.createDelete(0));
        scenario.simulation.runFor(Scenario.GRACE.multipliedBy(10));
        scenario.compact(first);
        scenario.compact(second);
        third.start();
        scenario.purge();
        scenario.requireAllReplicas(key);
    }

    @Test
    void rebuildsDiskRestoredFromBeforePurge() {
        scenario.writeToAll(key, scenario.createValue(0, 1), scenario.createValue(1, 2));
        SimulatedDisk.Image image = third.getMachine().getDisk().createImage();
        scenario.writeToAll(key, scenario.createDelete(0));
        scenario.purge();
        third.getMachine().losePower();
        third.getMachine().getDisk().restore(image);
        third.start();
        scenario.converge();
        scenario.requireAllReplicas(key, 2);
    }

    /** CASSANDRA-18507. */
    @Test
    void keepsDeletesWhenCompactionRunsOutOfSpace() {
        List<PartitionKey> keys =
                IntStream.range(0, 200).mapToObj(scenario::createKey).toList();
        keys.forEach(written -> scenario.writeToAll(written, scenario.createValue(0, 1), scenario.createValue(1, 2)));
        scenario.compact(first);
        scenario.writeToAll(key, scenario.createValue(2, 3));
        scenario.flush(first);
        scenario.writeToAll(key, scenario.createDelete(0), scenario.createDelete(2));
        scenario.flush(first);
        SimulatedDisk disk = first.getMachine().getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() + 2_048);
        scenario.passGrace();
        scenario.simulation.tryRunUntil(first.call(DataNode::compact)::isDone, Duration.ofSeconds(10));
        disk.clearFaults();
        scenario.restart(first);
        assertThat(scenario.getCopy(first, key)).containsExactly(2);
        assertThat(scenario.getCopy(first, keys.getLast())).containsExactly(1, 2);
    }

    /** ScyllaDB 14870. */
    @Test
    void doesNotReplayPurgedRowsFromLogSharedWithIdleTable() {
        PartitionKey idleKey = scenario.createKey(1, 0);
        scenario.writeToAll(idleKey, scenario.createValue(0, 1));
        for (int value = 2; value < 500; value++) {
            scenario.writeToAll(key, scenario.createValue(value % 10, value));
        }
        scenario.writeToAll(key, Atom.ofPartitionTombstone(scenario.getTimestamp()));
        scenario.purge();
        scenario.cluster.getNodes().forEach(scenario::restart);
        scenario.requireAllReplicas(key);
        scenario.requireAllReplicas(idleKey, 1);
    }

    /** ScyllaDB 20916. */
    @Test
    void refusesWriteBackdatedBelowPurgeableTombstone() {
        Atom backdated = scenario.createValue(0, 1);
        scenario.writeToAll(key, scenario.createDelete(0));
        scenario.passGrace();
        assertThat(scenario.write(first, ConsistencyLevel.ALL, key, backdated)).isEqualTo(Outcome.REFUSED);
        assertThat(scenario.readAtAll(key)).isEmpty();
        scenario.purge();
        assertThat(scenario.readAtAll(key)).isEmpty();
    }

    /** SCYLLADB-1239. The delays place the deletes in every phase of a round. */
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 31, 97})
    void repairsDeletesThatRaceWithRoundsAndCompaction(int delayMillis) {
        for (int row = 0; row < 10; row++) {
            scenario.writeToAll(key, scenario.createValue(row, row + 1));
        }
        for (int row = 0; row < 9; row++) {
            var _ = first.call(node -> node.repair(false));
            scenario.simulation.runFor(Duration.ofMillis(delayMillis));
            scenario.writeOnlyTo(List.of(second, first), key, scenario.createDelete(row));
            scenario.compact(first);
        }
        scenario.restart(first);
        scenario.compact(first);
        scenario.purge();
        scenario.requireAllReplicas(key, 10);
    }

    @Test
    void purgesIdleTableWithoutOperator() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.writeToAll(key, scenario.createDelete(0));
        scenario.cluster.waitUntilNone(() -> scenario.inspectReplicas().findGarbage());
        scenario.requireAllReplicas(key);
    }
}
