package dev.tutti.simulator.scenario.clock;

import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client with a wrong clock gets an error that names it, and a client with a right one is not blamed. */
class ClientClockTest {
    private static final String INSERT_FIRST = "INSERT INTO music.pairs (key, value) VALUES (1, 1)";
    private static final String INSERT_SECOND = "INSERT INTO music.pairs (key, value) VALUES (1, 2)";
    private static final String SELECT = "SELECT value FROM music.pairs";
    private static final Duration LONG_PAUSE = Duration.ofSeconds(30);

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode coordinator = scenario.getNode(2);
    private final CqlClient client = scenario.connectClient(2);
    private final CqlClient otherClient = scenario.connectClient(0);

    @BeforeEach
    void createTable() {
        scenario.executeStatement(client, "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsWriteThatFollowsWriteOfFastClient(boolean usesClause) {
        CqlResponse response = usesClause
                ? execute(QUORUM, INSERT_FIRST + " USING TIMESTAMP " + getTimestamp(120_000), 0)
                : execute(QUORUM, INSERT_FIRST, 120_000);

        assertThat(response.error()).isEqualTo(ErrorCode.INVALID);
        assertThat(response.message())
                .containsPattern("is 1(19\\.9\\d*|20) s ahead of this node's clock")
                .contains("cql.max_timestamp_lead is 2 s", usesClause ? "Correct the clock" : "Synchronize");
        assertThat(scenario.executeStatement(otherClient, SELECT)).isEmpty();
        scenario.executeStatement(otherClient, INSERT_SECOND);
        assertThat(scenario.executeStatement(otherClient, SELECT)).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                INSERT_SECOND,
                INSERT_SECOND + " USING TIMESTAMP 5",
                "DELETE FROM music.pairs WHERE key = 1",
                "BEGIN BATCH " + INSERT_SECOND + " APPLY BATCH"
            })
    void refusesWriteOfSlowClient(String statement) {
        scenario.executeStatement(otherClient, INSERT_FIRST);

        CqlResponse response = execute(QUORUM, statement, -30_000);

        assertThat(response.error()).isEqualTo(ErrorCode.INVALID);
        assertThat(response.message())
                .containsPattern("is 30(\\.0\\d*)? s behind this node's clock")
                .contains("cql.max_timestamp_lag is 15 s", "Synchronize", "USING TIMESTAMP");
        assertThat(execute(QUORUM, SELECT, -30_000).values()).containsExactly(1);
    }

    @Test
    void acceptsTimestampsUpToTheLimits() {
        assertThat(execute(QUORUM, INSERT_FIRST, -15_005).error()).isEqualTo(ErrorCode.INVALID);
        assertThat(execute(QUORUM, INSERT_FIRST, -14_995).error()).isNull();
        assertThat(execute(QUORUM, INSERT_FIRST, 2_050).error()).isEqualTo(ErrorCode.INVALID);
        assertThat(execute(QUORUM, INSERT_FIRST, 1_995).error()).isNull();
    }

    /** That driver repeats a request on another node after its default timeout, with the first attempt's timestamp. */
    @Test
    void acceptsFailoverOfNodeJsDriver() {
        long timestamp = getTimestamp(0);
        coordinator.getProcess().pause();
        var _ = client.execute(QUORUM, INSERT_FIRST, timestamp);
        scenario.simulation.runFor(Duration.ofSeconds(12));

        CqlResponse response = scenario.simulation.await(otherClient.execute(QUORUM, INSERT_FIRST, timestamp));

        assertThat(response.error()).isNull();
        assertThat(scenario.executeStatement(otherClient, SELECT)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE + 1, -1, Long.MAX_VALUE})
    void refusesExtremeDefaultTimestamp(long timestamp) {
        CqlResponse response = scenario.simulation.await(client.execute(QUORUM, INSERT_FIRST, timestamp));

        assertThat(response.error()).isEqualTo(ErrorCode.INVALID);
        assertThat(response.message()).contains("cql.max_timestamp_").doesNotContain(" is -");
    }

    /** Shows a limit; see journal/design/client-clocks.md. */
    @Test
    void timestampWithinTheLimitOutranksLaterWritesUntilItsTime() {
        assertThat(execute(QUORUM, INSERT_FIRST, 1_500).error()).isNull();

        scenario.executeStatement(otherClient, INSERT_SECOND);
        assertThat(scenario.executeStatement(otherClient, SELECT)).containsExactly(1);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        scenario.executeStatement(otherClient, INSERT_SECOND);
        assertThat(scenario.executeStatement(otherClient, SELECT)).containsExactly(2);
    }

    @Test
    @ExpectedFailure("the value of the later write")
    void returnsWriteThatFollowsWriteOfSlightlyFastClient() {
        assertThat(execute(QUORUM, INSERT_FIRST, 1_500).error()).isNull();
        scenario.executeStatement(otherClient, INSERT_SECOND);

        assertThat(scenario.executeStatement(otherClient, SELECT))
                .as("the value of the later write")
                .containsExactly(2);
    }

    @Test
    void acceptsBackdatingByClientWithRightClock() {
        long timestamp = getTimestamp(-600_000);

        assertThat(execute(QUORUM, INSERT_FIRST + " USING TIMESTAMP " + timestamp, 0)
                        .error())
                .isNull();

        assertThat(scenario.executeStatement(client, SELECT)).containsExactly(1);
    }

    @Test
    void importModeLiftsOnlyTheLimitOnLag() {
        scenario.executeStatement(client, "ALTER TABLE music.pairs WITH import_mode = true");

        assertThat(execute(QUORUM, INSERT_FIRST, -3_600_000).error()).isNull();
        assertThat(execute(QUORUM, INSERT_SECOND, 30_000).error()).isEqualTo(ErrorCode.INVALID);
        assertThat(scenario.executeStatement(client, SELECT)).containsExactly(1);
    }

    @Test
    void writesNoPartitionOfBatchWithOneFutureTimestamp() {
        String batch =
                "BEGIN UNLOGGED BATCH %s; UPDATE music.pairs USING TIMESTAMP %d SET value = 2 WHERE key = 2 APPLY BATCH"
                        .formatted(INSERT_FIRST, getTimestamp(30_000));

        assertThat(execute(QUORUM, batch, 0).error()).isEqualTo(ErrorCode.INVALID);
        assertThat(scenario.executeStatement(client, SELECT)).isEmpty();
    }

    @Test
    void blamesNoClientForTheWaitInAPausedNode() {
        coordinator.getProcess().pause();
        long sendMicros = getTimestamp(0);
        var earlyResponse = client.execute(QUORUM, INSERT_FIRST, sendMicros);
        scenario.simulation.runFor(LONG_PAUSE);
        coordinator.getProcess().resume();

        assertThat(scenario.simulation.await(earlyResponse).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        // The node is still reading its sockets' backlog when peers confirm its clock again.
        scenario.simulation.runFor(Duration.ofMillis(300));
        CqlResponse lateResponse = scenario.simulation.await(client.execute(QUORUM, INSERT_FIRST, sendMicros));
        assertThat(lateResponse.error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        assertThat(lateResponse.message()).contains("This node was paused");
        scenario.simulation.runFor(Duration.ofSeconds(5));
        assertThat(scenario.executeStatement(client, SELECT)).isEmpty();
        assertThat(execute(QUORUM, INSERT_FIRST, -30_000).error()).isEqualTo(ErrorCode.INVALID);
    }

    @Test
    void blamesNoClientForAPauseJustAfterTheStart() {
        coordinator.getMachine().losePower();
        coordinator.start();
        scenario.simulation.runUntil(coordinator::isServing);
        CqlClient newClient = scenario.connectClient(2);
        scenario.simulation.await(newClient.getLogin());
        coordinator.getProcess().pause();
        scenario.simulation.runFor(LONG_PAUSE);
        coordinator.getProcess().resume();
        scenario.simulation.runFor(Duration.ofMillis(300));

        var response = newClient.execute(QUORUM, INSERT_FIRST, getTimestamp(-LONG_PAUSE.toMillis()));

        assertThat(scenario.simulation.await(response).message()).contains("This node was paused");
    }

    /** A short pause is within the difference that two trusted clocks may have, but still adds to the client's lead. */
    @ParameterizedTest
    @CsvSource({"30000, 0", "2010, 0", "800, 1500"})
    void blamesNoClientAfterAPauseWithStoppedClocks(long pauseMillis, long errorMillis) {
        coordinator.getProcess().pause();
        coordinator.getMachine().getClock().setRate(0, false);
        // Only the answer to the node's own question may reveal the pause.
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("gossip"));
        scenario.simulation.runFor(Duration.ofMillis(pauseMillis));
        coordinator.getMachine().getClock().setRate(1, false);
        coordinator.getProcess().resume();

        assertThat(execute(QUORUM, INSERT_FIRST, errorMillis).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    /** A peer that was paused too reports its time less the possible drift, which is then as old as the coordinator's. */
    @Test
    void blamesNoClientByTheTimeOfAnUncertainPeer() {
        scenario.cluster.getNodes().stream()
                .filter(node -> node != coordinator)
                .forEach(node -> node.getProcess().pause());
        scenario.simulation.runFor(Duration.ofSeconds(1));
        coordinator.getProcess().pause();
        coordinator.getMachine().getClock().setRate(0, false);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("gossip"));
        scenario.simulation.runFor(Duration.ofMillis(2_500));
        coordinator.getMachine().getClock().setRate(1, false);
        scenario.cluster.getNodes().forEach(node -> node.getProcess().resume());

        assertThat(execute(QUORUM, INSERT_FIRST, 0).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @ParameterizedTest
    @ValueSource(longs = {-30_000, 30_000})
    void isolatedNodeRefusesSkewWithoutBlamingTheClient(long errorMillis) {
        scenario.isolateNode(coordinator);
        scenario.simulation.runFor(Duration.ofMinutes(10));

        CqlResponse response = execute(ONE, INSERT_FIRST, errorMillis);

        assertThat(response.error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        assertThat(response.message()).contains("cql.max_timestamp_", "either clock may be wrong");
        assertThat(execute(ONE, INSERT_SECOND, 0).error()).isNull();
    }

    /** Earlier releases accepted a lead of an hour. */
    @Test
    void repairsStoredValueWithFutureTimestamp() {
        PartitionKey key = scenario.createKey(0);
        var cell = new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH);
        scenario.writeOnlyTo(
                List.of(coordinator), key, Atom.ofValue(cell, getTimestamp(1_800_000), Atoms.NO_EXPIRY, 7));

        scenario.converge();

        scenario.requireAllReplicas(key, 7);
    }

    private long getTimestamp(long errorMillis) {
        return scenario.getTimestamp() + TimeUnit.MILLISECONDS.toMicros(errorMillis);
    }

    private CqlResponse execute(ConsistencyLevel consistency, String text, long errorMillis) {
        return scenario.simulation.await(client.execute(consistency, text, getTimestamp(errorMillis)));
    }
}
