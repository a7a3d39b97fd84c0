package dev.tutti.simulator.scenario.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CounterRestoreTest {
    private final Scenario scenario = new Scenario(1, 3, 3);

    @Test
    void addsSnapshotOnceToIncrementsThatArriveDuringRestore() {
        scenario.executeStatement(scenario.connectClient(0), "CREATE TABLE music.plays (k int PRIMARY KEY, n counter)");
        increment(0, "plays", 1);
        scenario.converge();
        var driver = new SnapshotDriver(scenario, scenario.getNode(2));
        Capture capture = driver.saveParts();
        RestoreProgress progress = driver.beginRestore();
        scenario.converge();
        increment(0, "plays2", 2);
        increment(1, "plays2", 4);
        // By now, these two cells would be folded above the one of the snapshot.
        scenario.passGrace();
        increment(0, "plays2", 8);

        for (int repetition = 0; repetition < 2; repetition++) {
            progress.targets().forEach(target -> driver.importParts(capture, target));
        }
        scenario.simulation.await(SnapshotDriver.startCompletion(scenario.getNode(0), progress));
        increment(0, "plays2", 16);
        scenario.passGrace();
        increment(0, "plays2", 32);

        assertThat(scenario.executeStatement(scenario.connectClient(1), "SELECT n FROM music.plays2 WHERE k = 1"))
                .containsExactly(63);
    }

    /** After a stop of all nodes, the cluster clock is below the timestamps of the snapshot's tombstones. */
    @Test
    void keepsIncrementThatArrivesBeforeRestoredTombstone() {
        scenario.executeStatement(scenario.connectClient(0), "CREATE TABLE music.plays (k int PRIMARY KEY, n counter)");
        scenario.cluster.getNodes().forEach(node -> node.getMachine().killProcess());
        scenario.simulation.runFor(Duration.ofSeconds(60));
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.simulation.runUntil(() -> scenario.cluster.getNodes().stream().allMatch(SimulatedNode::isServing));
        scenario.simulation.runFor(Duration.ofSeconds(3));
        scenario.executeStatement(scenario.connectClient(0), "DELETE FROM music.plays WHERE k = 1");
        var driver = new SnapshotDriver(scenario, scenario.getNode(2));
        Capture capture = driver.saveParts();
        RestoreProgress progress = driver.beginRestore();
        scenario.simulation.runFor(Duration.ofSeconds(1));

        increment(0, "plays2", 2);
        progress.targets().forEach(target -> driver.importParts(capture, target));
        scenario.simulation.await(SnapshotDriver.startCompletion(scenario.getNode(0), progress));

        assertThat(scenario.executeStatement(scenario.connectClient(1), "SELECT n FROM music.plays2 WHERE k = 1"))
                .containsExactly(2);
    }

    private void increment(int nodeIndex, String table, int delta) {
        scenario.executeStatement(
                scenario.connectClient(nodeIndex), "UPDATE music.%s SET n += %d WHERE k = 1".formatted(table, delta));
    }
}
