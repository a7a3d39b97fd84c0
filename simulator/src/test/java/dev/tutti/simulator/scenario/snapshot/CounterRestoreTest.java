package dev.tutti.simulator.scenario.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.simulator.scenario.Scenario;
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

    private void increment(int nodeIndex, String table, int delta) {
        scenario.executeStatement(
                scenario.connectClient(nodeIndex), "UPDATE music.%s SET n += %d WHERE k = 1".formatted(table, delta));
    }
}
