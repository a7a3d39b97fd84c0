package dev.tutti.simulator.scenario.schema;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.simulator.cluster.SimulatedNode;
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

/** The client timestamp of a TRUNCATE separates a retry or retransmission from a prompt statement. */
class DelayedChangeTest {
    private static final String CREATE_TABLE = "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)";
    private static final String TRUNCATE = "TRUNCATE music.pairs";
    private static final String INSERT = "INSERT INTO music.pairs (key, value) VALUES (1, 1)";
    private static final String SELECT = "SELECT value FROM music.pairs";

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);
    private final SimulatedNode coordinator = scenario.getNode(0);
    private final CqlClient truncatingClient = frontEnds.connect(coordinator, 0, FrontEnds.ADMINISTRATOR);
    private final CqlClient writingClient = frontEnds.connect(scenario.getNode(1), 0, FrontEnds.ADMINISTRATOR);

    @BeforeEach
    void createTable() {
        requireSuccess(truncatingClient, CREATE_TABLE);
    }

    @ParameterizedTest
    @CsvSource({
        TRUNCATE + ", 0",
        TRUNCATE + ", 2",
        TRUNCATE + ", 60",
        "DROP TABLE music.pairs, 2",
        "DROP KEYSPACE music, 2",
        "ALTER TABLE music.pairs DROP value, 2"
    })
    void keepsWriteThatOvertakesFirstStatementOfConnection(String change, int delaySeconds) {
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofSeconds(delaySeconds));
        scenario.executeStatement(writingClient, INSERT);

        CqlResponse response = executeStatement(scenario.connectClient(2), change, sendMicros);

        assertThat(scenario.executeStatement(writingClient, SELECT)).containsExactly(1);
        assertThat(response.error()).isEqualTo(ErrorCode.INVALID);
    }

    @Test
    void keepsWriteThatPrecedesSecondExecutionOfIdempotentTruncate() {
        scenario.executeStatement(truncatingClient, TRUNCATE);
        // The driver sent this execution just before it read the response to the first.
        long sendMicros = scenario.getTimestamp();
        scenario.executeStatement(truncatingClient, INSERT);

        executeStatement(scenario.connectClient(1), TRUNCATE, sendMicros);

        assertThat(scenario.executeStatement(truncatingClient, SELECT)).containsExactly(1);
    }

    @Test
    void keepsWriteThatPrecedesRetryOfTruncateOnBusyConnection() {
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofSeconds(4));
        requireSuccess(truncatingClient, SELECT);

        assertLateTruncateKeepsWrite(sendMicros);
    }

    @ParameterizedTest
    @CsvSource({"60, 30, true", "8, 3, true", "60, 3, false", "3, 3, false"})
    void keepsWriteThatPrecedesRetransmissionOfTruncateToResumedNode(
            int pauseSeconds, int delaySeconds, boolean isWallClockCorrected) {
        coordinator.getProcess().pause();
        coordinator.getMachine().getClock().setRate(0, false);
        scenario.simulation.runFor(Duration.ofSeconds(pauseSeconds));
        long sendMicros = scenario.getTimestamp();
        coordinator.getMachine().getClock().setRate(1, false);
        coordinator.getProcess().resume();
        if (isWallClockCorrected) {
            coordinator.getMachine().getClock().setOffsetMicros(0);
        }
        scenario.simulation.runFor(Duration.ofSeconds(delaySeconds));

        scheduleWallClockCorrection();
        assertLateTruncateKeepsWrite(sendMicros);
    }

    @Test
    void keepsWriteToTableThatWasCreatedAgainBetweenTruncateAndItsRepeat() {
        long sendMicros = scenario.getTimestamp();
        assertTruncateSucceeds(truncatingClient, sendMicros);
        requireSuccess(writingClient, "DROP TABLE music.pairs");
        requireSuccess(writingClient, CREATE_TABLE);
        requireSuccess(writingClient, INSERT);
        scenario.simulation.runFor(Duration.ofSeconds(2));

        CqlResponse response = executeStatement(
                frontEnds.connect(scenario.getNode(2), 0, FrontEnds.ADMINISTRATOR), TRUNCATE, sendMicros);

        assertThat(requireSuccess(writingClient, SELECT).values()).containsExactly(1);
        assertThat(response.message()).contains("not applied again");
    }

    @Test
    void appliesTruncateThatAnotherThreadsRequestHasOvertaken() {
        requireSuccess(writingClient, INSERT);
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(20));
        requireSuccess(truncatingClient, SELECT);

        assertTruncateSucceeds(truncatingClient, sendMicros);
    }

    @ParameterizedTest
    @CsvSource({"-3600, later writes", "-30, later writes", "30, ms ahead"})
    void refusesTruncateOfClientWithWrongClock(int offsetSeconds, String expectedCause) {
        long offsetMicros = TimeUnit.SECONDS.toMicros(offsetSeconds);
        CqlClient client = frontEnds.connect(coordinator, 0, FrontEnds.ADMINISTRATOR);
        requireSuccess(writingClient, INSERT);
        assertThat(executeStatement(client, SELECT, scenario.getTimestamp() + offsetMicros)
                        .values())
                .containsExactly(1);

        CqlResponse response = executeStatement(client, TRUNCATE, scenario.getTimestamp() + offsetMicros);

        assertThat(response.error()).isEqualTo(ErrorCode.INVALID);
        assertThat(response.message()).contains(expectedCause, "clock");
        assertThat(requireSuccess(writingClient, SELECT).values()).containsExactly(1);
        requireSuccess(writingClient, INSERT);
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, 60})
    void appliesTruncateAfterStepOfCoordinatorsWallClock(int offsetSeconds) {
        coordinator.getMachine().getClock().setOffsetMicros(TimeUnit.SECONDS.toMicros(offsetSeconds));
        scenario.simulation.runFor(Duration.ofSeconds(5));
        requireSuccess(writingClient, INSERT);

        scheduleWallClockCorrection();
        assertTruncateSucceeds(truncatingClient, scenario.getTimestamp());
    }

    /** A change that arrives while the coordinator's wall clock is wrong waits for this correction. */
    private void scheduleWallClockCorrection() {
        scenario.simulation.schedule(
                TimeUnit.MILLISECONDS.toNanos(100),
                () -> coordinator.getMachine().getClock().setOffsetMicros(0));
    }

    private void assertLateTruncateKeepsWrite(long sendMicros) {
        requireSuccess(writingClient, INSERT);

        CqlResponse response = executeStatement(truncatingClient, TRUNCATE, sendMicros);

        assertThat(requireSuccess(writingClient, SELECT).values()).containsExactly(1);
        assertThat(response.message()).contains("not applied");
        assertTruncateSucceeds(truncatingClient, scenario.getTimestamp());
    }

    private void assertTruncateSucceeds(CqlClient client, long timestampMicros) {
        assertThat(executeStatement(client, TRUNCATE, timestampMicros).message())
                .isEmpty();
        assertThat(requireSuccess(writingClient, SELECT).values()).isEmpty();
    }

    private CqlResponse requireSuccess(CqlClient client, String statement) {
        CqlResponse response = executeStatement(client, statement, scenario.getTimestamp());
        assertThat(response.message()).as(statement).isEmpty();
        return response;
    }

    private CqlResponse executeStatement(CqlClient client, String statement, long timestampMicros) {
        return scenario.simulation.await(client.execute(QUORUM, statement, timestampMicros));
    }
}
