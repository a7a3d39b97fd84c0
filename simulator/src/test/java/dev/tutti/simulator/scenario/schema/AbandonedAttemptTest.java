package dev.tutti.simulator.scenario.schema;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The delayed first attempt of a statement that a driver has completed through another node undoes no later change. */
class AbandonedAttemptTest {
    private static final Duration DELAY = Duration.ofSeconds(3);
    private static final String CREATE_TABLE = "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)";
    private static final String INSERT = "INSERT INTO music.pairs (key, value) VALUES (1, 1)";
    private static final String TRUNCATE = "TRUNCATE music.pairs";
    private static final String SELECT = "SELECT value FROM music.pairs";
    private static final String GRANT = "GRANT SELECT ON KEYSPACE music TO reader";
    private static final String ALTER_KEYSPACE =
            "ALTER KEYSPACE music WITH replication = {'class': 'SimpleStrategy', 'replication_factor': ";

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);
    private final CqlClient delayedClient = frontEnds.connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
    private final CqlClient promptClient = frontEnds.connect(scenario.getNode(1), 0, FrontEnds.ADMINISTRATOR);

    @BeforeEach
    void createSchema() {
        requireSuccess(delayedClient, CREATE_TABLE);
        scenario.simulation.runFor(Duration.ofSeconds(1));
        requireSuccess(delayedClient, "CREATE ROLE reader");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                GRANT + "; REVOKE SELECT ON KEYSPACE music FROM reader",
                "ALTER ROLE reader WITH SUPERUSER = true; ALTER ROLE reader WITH SUPERUSER = false",
                "ALTER ROLE reader WITH LOGIN = true; ALTER ROLE reader WITH LOGIN = false",
                "DROP ROLE IF EXISTS writer; CREATE ROLE writer",
                "CREATE ROLE writer; DROP ROLE writer",
                "ALTER TABLE music.pairs WITH default_time_to_live = 1; ALTER TABLE music.pairs WITH default_time_to_live = 0",
                "ALTER TABLE music.pairs ADD other int; ALTER TABLE music.pairs DROP other",
                "DROP TYPE IF EXISTS music.point; CREATE TYPE music.point (x int)",
                ALTER_KEYSPACE + "2};" + ALTER_KEYSPACE + "3}"
            })
    void refusesChangeThatWouldUndoLaterOne(String change, String laterChange) {
        assertThat(deliverAfterRetry(change, laterChange).message()).contains("could undo a later change");

        requireSuccess(delayedClient, change);
    }

    @Test
    void refusesChangeThatArrivedDuringPauseAndWouldUndoLaterOne() {
        scenario.getNode(0).getProcess().pause();
        var response = delayedClient.execute(QUORUM, "DROP ROLE IF EXISTS writer");
        scenario.simulation.runFor(DELAY);
        requireSuccess(promptClient, "CREATE ROLE writer");

        scenario.getNode(0).getProcess().resume();

        assertThat(scenario.simulation.await(response).message()).contains("could undo a later change");
        assertThat(scenario.getNode(1).getMetadata().getRole("writer")).isNotNull();
    }

    @Test
    void refusesChangeWhosePropertyWasRestoredDuringPause() {
        String change = "ALTER TABLE music.pairs WITH comment = 'changed'";
        scenario.getNode(0).getProcess().pause();
        scenario.isolateNode(scenario.getNode(0));
        var response = delayedClient.execute(QUORUM, change);
        scenario.simulation.runFor(DELAY);
        // The node publishes the first missed epoch alone, and the others together.
        requireSuccess(promptClient, "CREATE ROLE writer");
        requireSuccess(promptClient, change);
        requireSuccess(promptClient, "ALTER TABLE music.pairs WITH comment = ''");

        scenario.simulation.getNetwork().heal();
        scenario.getNode(0).getProcess().resume();

        assertThat(scenario.simulation.await(response).message()).contains("could undo a later change");
    }

    @Test
    void acceptsDelayedChangeThatUndoesNothing() {
        assertThat(deliverAfterRetry(GRANT, "GRANT MODIFY ON KEYSPACE music TO reader")
                        .message())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {INSERT, INSERT + " USING TIMESTAMP 1", "BEGIN BATCH " + INSERT + "; APPLY BATCH"})
    void refusesWriteThatWasDelayedPastTruncate(String write) {
        CqlResponse response = deliverAfterRetry(write, TRUNCATE);

        assertThat(requireSuccess(promptClient, SELECT).values()).isEmpty();
        assertThat(response.error()).isEqualTo(ErrorCode.INVALID);
        assertWriteIsStored(write, scenario.getTimestamp());
    }

    @Test
    void refusesWriteThatWasDelayedPastDropAndCreation() {
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(DELAY);
        requireSuccess(promptClient, "DROP TABLE music.pairs");
        requireSuccess(promptClient, CREATE_TABLE);

        assertThat(scenario.simulation
                        .await(delayedClient.execute(QUORUM, INSERT, sendMicros))
                        .error())
                .isEqualTo(ErrorCode.INVALID);
        assertThat(requireSuccess(promptClient, SELECT).values()).isEmpty();
    }

    @Test
    void storesDelayedWriteThatWasSentAfterTruncate() {
        requireSuccess(promptClient, TRUNCATE);
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(DELAY);

        assertWriteIsStored(INSERT, sendMicros);
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 5_000, 9_900, 14_900})
    void refusesWriteOfSlowClientUntilItsClockPassesTruncate(int lagMillis) {
        long lagMicros = TimeUnit.MILLISECONDS.toMicros(lagMillis);
        requireSuccess(promptClient, TRUNCATE);

        CqlResponse response =
                scenario.simulation.await(delayedClient.execute(QUORUM, INSERT, scenario.getTimestamp() - lagMicros));

        assertThat(response.message()).contains("nothing was written", "clocks");
        scenario.simulation.runFor(Duration.ofMillis(lagMillis));
        assertWriteIsStored(INSERT, scenario.getTimestamp() - lagMicros);
    }

    @Test
    void storesWritesWhoseUsingTimestampsAreSequenceNumbers() {
        long baseMicros = scenario.getTimestamp();
        for (int index = 0; index < 10; index++) {
            assertWriteIsStored(INSERT + " USING TIMESTAMP " + (baseMicros + index), scenario.getTimestamp());
            scenario.simulation.runFor(Duration.ofMillis(400));
            requireSuccess(promptClient, TRUNCATE);
        }
    }

    @Test
    void refusesRepeatOfWriteFromBeforeTruncateOnNewConnection() {
        long sendMicros = scenario.getTimestamp();
        assertWriteIsStored(INSERT, sendMicros);
        scenario.executeStatement(promptClient, TRUNCATE);
        scenario.simulation.runFor(Duration.ofSeconds(2));

        scenario.simulation.await(scenario.connectClient(2).execute(QUORUM, INSERT, sendMicros));

        assertThat(scenario.executeStatement(promptClient, SELECT)).isEmpty();
    }

    @Test
    void refusesDelayedGrantOnNewConnection() {
        CqlResponse response =
                deliverAfterRetry(scenario.connectClient(0), GRANT, "REVOKE SELECT ON KEYSPACE music FROM reader");

        assertThat(response.message()).contains("could undo a later change");
        assertThat(scenario.getNode(0).getMetadata().getRole("reader").grants()).isEmpty();
    }

    private CqlResponse deliverAfterRetry(String statement, String laterStatement) {
        return deliverAfterRetry(delayedClient, statement, laterStatement);
    }

    /** Returns the response to the first attempt of statement, which arrives after its retry and laterStatement. */
    private CqlResponse deliverAfterRetry(CqlClient client, String statement, String laterStatement) {
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(DELAY);
        assertThat(scenario.simulation
                        .await(promptClient.execute(QUORUM, statement, sendMicros))
                        .message())
                .isEmpty();
        requireSuccess(promptClient, laterStatement);
        return scenario.simulation.await(client.execute(QUORUM, statement, sendMicros));
    }

    private void assertWriteIsStored(String write, long timestampMicros) {
        assertThat(scenario.simulation
                        .await(delayedClient.execute(QUORUM, write, timestampMicros))
                        .message())
                .isEmpty();
        assertThat(requireSuccess(promptClient, SELECT).values()).containsExactly(1);
    }

    private CqlResponse requireSuccess(CqlClient client, String statement) {
        CqlResponse response = scenario.simulation.await(client.execute(QUORUM, statement, scenario.getTimestamp()));
        assertThat(response.message()).as(statement).isEmpty();
        return response;
    }
}
