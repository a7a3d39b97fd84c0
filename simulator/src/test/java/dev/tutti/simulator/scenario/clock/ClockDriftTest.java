package dev.tutti.simulator.scenario.clock;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.simulation.SimulatedClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Errors that the wall clock and the monotonic clock share, so that neither reveals the other's. */
class ClockDriftTest {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(5);
    private static final String INSERT = "INSERT INTO music.pairs (key, value) VALUES ";
    private static final String SELECT = "SELECT value FROM music.pairs";
    private static final String UNCONFIRMED_CLOCK = "no peer has confirmed this node's clock";

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode faultyNode = scenario.getNode(2);
    private final SimulatedClock clock = faultyNode.getMachine().getClock();
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);
    private final CqlClient client = frontEnds.connect(faultyNode, 0, FrontEnds.ADMINISTRATOR);

    @BeforeEach
    void createTable() {
        requireSuccess(QUORUM, "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)");
    }

    @ParameterizedTest
    @CsvSource({"1.09, false", "1.09, true", "2, false", "10, false", "0.5, false"})
    void driftOfOneNodeNeitherRefusesWritesNorPurges(double rate, boolean isSlew) {
        PartitionKey key = writeExpiringValue(205);
        clock.setRate(rate, isSlew);
        scenario.simulation.runFor(Duration.ofSeconds(200));

        requireWriteThrough(scenario.getNode(0));
        scenario.compact(faultyNode);

        assertThat(scenario.getCopy(faultyNode, key)).containsExactly(1);
        requireRecovery();
    }

    @Test
    void fastNodeDoesNotMoveTheClockOfItsOnlyPeer() {
        scenario.isolateNode(scenario.getNode(1));
        clock.setRate(2, false);
        scenario.simulation.runFor(Duration.ofMinutes(1));

        assertThat(scenario.getNode(0)
                        .getDataNode()
                        .getCluster()
                        .getTimeService()
                        .getClusterClock()
                        .getMicros())
                .isLessThanOrEqualTo(scenario.getTimestamp());
        requireRecovery();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jumpOfBothClocksEndsWithItsCorrection(boolean isIsolated) {
        PartitionKey key = writeExpiringValue(600);
        if (isIsolated) {
            scenario.isolateNode(faultyNode);
        }
        clock.advanceBothClocks(TimeUnit.DAYS.toNanos(12));
        scenario.simulation.runFor(Duration.ofSeconds(10));
        scenario.compact(faultyNode);

        assertThat(scenario.getCopy(faultyNode, key)).containsExactly(1);
        requireRecovery();
    }

    @Test
    void sharedSlewEndsWithItsCorrection() {
        PartitionKey key = writeExpiringValue(80);
        scenario.cluster.getNodes().forEach(node -> node.getMachine().getClock().setRate(2, true));
        scenario.simulation.runFor(Duration.ofSeconds(50));
        scenario.cluster.getNodes().forEach(scenario::compact);

        requireRecovery();
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @Test
    void isolatedNodeRefusesOnlyWhatNeedsItsClock() {
        requireSuccess(ALL, INSERT + "(1, 1) USING TTL 305");
        requireSuccess(ALL, INSERT + "(2, 2) USING TTL 1000");
        requireSuccess(ALL, INSERT + "(3, 3) USING TTL 100");
        scenario.isolateNode(faultyNode);
        clock.setRate(1.083, false);
        scenario.simulation.runFor(Duration.ofMinutes(5));

        for (String text : List.of(
                INSERT + "(4, 4)",
                "BEGIN BATCH " + INSERT + "(4, 4) APPLY BATCH",
                SELECT + " WHERE key = 1",
                SELECT + " WHERE key = 2",
                SELECT,
                INSERT + "(4, 4) USING TTL 9 AND TIMESTAMP " + scenario.getTimestamp())) {
            assertThat(scenario.simulation.await(client.execute(ONE, text)).message())
                    .as(text)
                    .contains(UNCONFIRMED_CLOCK);
        }
        requireSuccess(ONE, INSERT + "(5, 5) USING TIMESTAMP " + scenario.getTimestamp());
        requireSuccess(
                ONE, "BEGIN BATCH " + INSERT + "(6, 6) USING TIMESTAMP " + scenario.getTimestamp() + " APPLY BATCH");
        requireSuccess(
                ONE, "BEGIN BATCH USING TIMESTAMP " + scenario.getTimestamp() + " " + INSERT + "(7, 7) APPLY BATCH");
        assertThat(requireSuccess(ONE, SELECT + " WHERE key IN (3, 4, 5, 6, 7)"))
                .containsExactlyInAnyOrder(5, 6, 7);
        requireRecovery();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO music.events (key, id) VALUES (1, now())",
                "UPDATE music.events SET instant = currentTimestamp() WHERE key = 1",
                "SELECT currentTime() FROM music.pairs WHERE key = 1",
                "SELECT TTL(value) FROM music.pairs WHERE key = 1"
            })
    void refusesCurrentTimeOfNodeThatHasLongBeenCutOff(String text) {
        requireSuccess(QUORUM, "CREATE TABLE music.events (key int PRIMARY KEY, id timeuuid, instant timestamp)");
        requireSuccess(ALL, INSERT + "(1, 1) USING TTL 1000");
        scenario.isolateNode(faultyNode);
        clock.setRate(1.08, false);
        scenario.simulation.runFor(Duration.ofMinutes(1));

        CqlResponse response = scenario.simulation.await(client.execute(ONE, text, scenario.getTimestamp()));

        assertThat(response.message()).contains(UNCONFIRMED_CLOCK);
    }

    @ParameterizedTest
    @CsvSource({"QUORUM", "ONE"})
    void nodePausedWithItsClocksAcknowledgesNoWriteByTheOldTime(ConsistencyLevel consistency) {
        faultyNode.getProcess().pause();
        clock.setRate(0, false);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        CompletableFuture<CqlResponse> write = client.execute(consistency, INSERT + "(1, 1) USING TTL 2");
        clock.setRate(1, false);
        faultyNode.getProcess().resume();

        assertThat(scenario.simulation.await(write).isSuccess()).isFalse();
        requireRecovery();
    }

    private List<Integer> requireSuccess(ConsistencyLevel consistency, String text) {
        CqlResponse response = scenario.simulation.await(client.execute(consistency, text));
        assertThat(response.message()).as(text).isEmpty();
        return response.values();
    }

    private PartitionKey writeExpiringValue(int ttlSeconds) {
        PartitionKey key = scenario.createKey(0);
        long expirySeconds = TimeUnit.MICROSECONDS.toSeconds(scenario.getTimestamp()) + ttlSeconds;
        scenario.writeToAll(
                key,
                Atom.ofValue(new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH), scenario.getTimestamp(), expirySeconds, 1));
        return key;
    }

    /** Ends all faults, and requires that every node coordinates and stores writes. */
    private void requireRecovery() {
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.getMachine().getClock().setRate(1, false);
            node.getMachine().getClock().setOffsetMicros(0);
        }
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runFor(RECOVERY_TIMEOUT);
        scenario.cluster.getNodes().forEach(this::requireWriteThrough);
    }

    private void requireWriteThrough(SimulatedNode node) {
        assertThat(scenario.write(node, ALL, scenario.createKey(1), scenario.createDelete(0)))
                .as("a write through %s", node)
                .isEqualTo(Outcome.ACKNOWLEDGED);
    }
}
