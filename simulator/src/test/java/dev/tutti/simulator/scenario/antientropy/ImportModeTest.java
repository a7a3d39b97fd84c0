package dev.tutti.simulator.scenario.antientropy;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes with their original timestamps, many grace periods after live deletes of the same rows. */
class ImportModeTest {
    private static final String CREATE =
            "CREATE TABLE music.pairs (key int PRIMARY KEY, value int) WITH gc_grace_seconds = 5";
    private static final String INSERT = "INSERT INTO music.pairs (key, value) VALUES (%1$d, %1$d) USING TIMESTAMP 1";
    private static final String ENABLE = "ALTER TABLE music.pairs WITH import_mode = true";

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final CqlClient client =
            new FrontEnds(scenario.cluster).connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);

    @Test
    void acceptsOldTimestampsAndKeepsDeletesUntilItIsTurnedOff() {
        run(CREATE + " AND import_mode = true", "DELETE FROM music.pairs WHERE key = 1");
        run(
                "UPDATE music.pairs USING TTL 1 SET value = 20 WHERE key = 2",
                "UPDATE music.pairs SET value = 30 WHERE key = 3");
        compactAfterGrace();
        scenario.restart(scenario.getNode(1));
        scenario.converge();

        for (int key = 1; key <= 4; key++) {
            assertThat(importRow(key)).isEqualTo(new CqlResponse(null, "", List.of(), List.of()));
        }
        assertThat(readValues()).containsExactlyInAnyOrder(30, 4);

        run("ALTER TABLE music.pairs WITH import_mode = false");
        scenario.purge();
        assertThat(importRow(1).error()).isEqualTo(ErrorCode.INVALID);
        assertThat(readValues()).containsExactlyInAnyOrder(30, 4);
    }

    @Test
    void keepsDeletesWhenOneReplicaMissesTheEndOfTheImport() {
        run(CREATE, ENABLE, "DELETE FROM music.pairs WHERE key = 1");
        compactAfterGrace();
        assertThat(importRow(1).error()).isNull();
        SimulatedNode absentNode = scenario.getNode(2);
        absentNode.getMachine().losePower();
        assertThat(execute(QUORUM, "INSERT INTO music.pairs (key, value) VALUES (2, 2) USING TIMESTAMP 1")
                        .error())
                .isNull();
        assertThat(execute(QUORUM, "ALTER TABLE music.pairs WITH import_mode = false")
                        .error())
                .isNull();
        scenario.simulation.runFor(Scenario.GRACE.multipliedBy(3));
        scenario.compact(scenario.getNode(0));
        scenario.compact(scenario.getNode(1));
        absentNode.start();
        scenario.purge();

        assertThat(readValues()).containsExactly(2);
    }

    /** That replica cannot know that nothing was purged, so it refuses the writes and gets them by anti-entropy. */
    @Test
    void importsAtQuorumPastAReplicaThatLearnedOfTheOptionAfterTheGracePeriod() {
        run(CREATE, "DELETE FROM music.pairs WHERE key = 1");
        SimulatedNode absentNode = scenario.getNode(2);
        absentNode.getMachine().losePower();
        assertThat(execute(QUORUM, ENABLE).warnings())
                .singleElement()
                .asString()
                .contains(absentNode.getAddress());
        scenario.simulation.runFor(Scenario.GRACE.multipliedBy(3));
        absentNode.start();
        compactAfterGrace();

        for (int key = 1; key <= 2; key++) {
            assertThat(execute(QUORUM, INSERT.formatted(key)).message()).isEmpty();
        }
        scenario.converge();
        assertThat(scenario.simulation.await(absentNode.call(DataNode::verify)).isIdentical())
                .isTrue();
        assertThat(readValues()).containsExactly(2);
    }

    @Test
    void importsAtQuorumAfterPullingFromAReplicaThatWasCutOffWhenTheOptionWasSet() {
        run(CREATE);
        SimulatedNode absentNode = scenario.getNode(2);
        scenario.isolateNode(absentNode);
        assertThat(execute(QUORUM, ENABLE).error()).isNull();
        scenario.simulation.runFor(Scenario.GRACE.multipliedBy(3));
        for (int key = 1; key <= 10; key++) {
            assertThat(execute(QUORUM, INSERT.formatted(key)).message()).isEmpty();
        }
        scenario.simulation.getNetwork().heal();
        compactAfterGrace();

        assertThat(execute(QUORUM, INSERT.formatted(11)).message()).isEmpty();
        assertThat(readValues()).hasSize(11);
    }

    @Test
    void importsAtAllIntoReplicaThatWasCutOffWhenTheOptionWasSet() {
        requireImportAfterIsolation(false);
    }

    @Test
    @ExpectedFailure("error of the import")
    void importsAtAllIntoReplicaThatRestartedWhileCutOff() {
        requireImportAfterIsolation(true);
    }

    private void requireImportAfterIsolation(boolean restarts) {
        run(CREATE);
        SimulatedNode absentNode = scenario.getNode(2);
        scenario.isolateNode(absentNode);
        assertThat(execute(QUORUM, ENABLE).error()).isNull();
        scenario.simulation.runFor(Scenario.GRACE.multipliedBy(3));
        if (restarts) {
            absentNode.getMachine().killProcess();
            absentNode.start();
        }
        scenario.simulation.getNetwork().heal();
        scenario.converge();

        assertThat(importRow(1).error()).as("error of the import").isNull();
    }

    @Test
    void refusesWhatMayHaveBeenPurgedUntilTheTableIsTruncated() {
        run(CREATE, "DELETE FROM music.pairs WHERE key = 1");
        scenario.purge();

        assertThat(execute(ALL, ENABLE).warnings()).singleElement().asString().contains("TRUNCATE");
        assertThat(importRow(1).message()).contains("before import_mode was set");
        assertThat(readValues()).isEmpty();

        run("TRUNCATE music.pairs");
        compactAfterGrace();
        assertThat(importRow(1).error()).isNull();
        assertThat(readValues()).containsExactly(1);
    }

    private void compactAfterGrace() {
        scenario.passGrace();
        scenario.passGrace();
        scenario.cluster.getNodes().forEach(scenario::compact);
    }

    private CqlResponse importRow(int key) {
        return execute(ALL, INSERT.formatted(key));
    }

    private List<Integer> readValues() {
        CqlResponse response = execute(ALL, "SELECT value FROM music.pairs");
        assertThat(response.error()).isNull();
        return response.values();
    }

    private void run(String... statements) {
        for (String text : statements) {
            assertThat(execute(ALL, text).message()).as(text).isEmpty();
        }
    }

    private CqlResponse execute(ConsistencyLevel consistency, String text) {
        return scenario.simulation.await(client.execute(consistency, text));
    }
}
