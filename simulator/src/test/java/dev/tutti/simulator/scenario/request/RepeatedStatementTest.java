package dev.tutti.simulator.scenario.request;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.MessageType;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A driver's repetition is not applied, but an equal statement of another Python client is. */
class RepeatedStatementTest extends CounterScenario {
    private static final String PYTHON = "DataStax Python Driver";
    private static final String INCREMENT = formatIncrement(1);
    private static final long CLOSE_DELAY_NANOS = 20_000_000;

    private long timestamp;

    @BeforeEach
    void createLists() {
        execute(first, ALL, "CREATE TABLE music.queues (k int PRIMARY KEY, l list<int>)");
        execute(first, ALL, "UPDATE music.queues SET l = [1, 2] WHERE k = 1");
        scenario.converge();
        timestamp = scenario.cluster.getTrueWallMicros();
    }

    private CqlClient connect(SimulatedNode node, String driverName) {
        return frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR, driverName);
    }

    private CqlResponse call(CqlClient client, String text) {
        return scenario.simulation.await(client.execute(QUORUM, text, timestamp));
    }

    private void requireSuspectedRepeat(SimulatedNode node, String driverName, String text) {
        CqlResponse response = call(connect(node, driverName), text);
        assertThat(response.error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(response.message()).contains("repetition");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DataStax Python Driver | UPDATE music.queues SET l = l + [3] WHERE k = 1 | [1, 2, 3]
            DataStax Python Driver | DELETE l[0] FROM music.queues WHERE k = 1 | [2]
            DataStax Python Driver | UPDATE music.queues SET l = [3] WHERE k = 1 IF l = [1, 2] | [3]
            Apache Cassandra Java Driver | UPDATE music.queues SET l = [3] + l WHERE k = 1 | [3, 1, 2]
            Apache Cassandra Node.js Driver | UPDATE music.queues SET l = l + [3] WHERE k = 1 IF EXISTS | [1, 2, 3]
            """)
    void appliesNoRepetitionAfterBrokenConnection(String driverName, String text, String expectedList) {
        CqlClient client = connect(first, driverName);
        assertThat(call(client, text).message()).isEmpty();
        client.breakConnection(CLOSE_DELAY_NANOS);

        requireSuspectedRepeat(second, driverName, text);
        requireSuspectedRepeat(third, driverName, text);

        assertThat(execute(first, ALL, "SELECT l FROM music.queues")).hasToString(expectedList);
    }

    @Test
    void appliesNoRepetitionOfIncrementThatOnlyItsCrashedCoordinatorHas() {
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.type() == MessageType.WRITE_REQUEST
                        || message.getRpcMethod().matches("(round|hints).*"));
        var _ = connect(first, PYTHON).execute(QUORUM, INCREMENT, timestamp);
        scenario.simulation.runFor(Duration.ofMillis(100));
        first.getMachine().killProcess();
        scenario.simulation.getNetwork().setDropFilter(_ -> false);

        requireSuspectedRepeat(second, PYTHON, INCREMENT);

        first.start();
        assertThat(readConverged()).containsExactly(1);
    }

    @Test
    void appliesNoFirstAttemptThatItsRepetitionHasOvertaken() {
        CqlClient client = connect(first, PYTHON);
        scenario.simulation.await(client.getLogin());
        assertThat(call(connect(second, PYTHON), INCREMENT).message()).isEmpty();

        var _ = client.execute(QUORUM, INCREMENT, timestamp);
        client.breakConnection(CLOSE_DELAY_NANOS);
        scenario.simulation.runFor(Duration.ofSeconds(1));

        assertThat(readConverged()).containsExactly(1);
    }

    @Test
    void appliesNoRepetitionAfterTimeoutOfClient() {
        assertThat(call(connect(first, PYTHON), INCREMENT).message()).isEmpty();
        scenario.simulation.runFor(Duration.ofSeconds(2));

        requireSuspectedRepeat(second, PYTHON, INCREMENT);

        assertThat(readConverged()).containsExactly(1);
    }

    @Test
    @ExpectedFailure("total after one increment")
    void appliesNoRepetitionAfterBreakThatOnlyClientNotices() {
        CqlClient client = connect(first, PYTHON);
        assertThat(call(client, INCREMENT).message()).isEmpty();
        client.breakConnection(Duration.ofMinutes(1).toNanos());

        var _ = call(connect(second, PYTHON), INCREMENT);

        assertThat(readConverged()).as("total after one increment").containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20, 300})
    void appliesNoSpeculativeAppendOfIdentifiedClient(int delayMillis) {
        var responses = new ArrayList<CompletableFuture<CqlResponse>>();
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            responses.add(connect(node, "Apache Cassandra Java Driver")
                    .execute(QUORUM, "UPDATE music.queues SET l = l + [3] WHERE k = 1", timestamp));
            scenario.simulation.runFor(Duration.ofMillis(delayMillis));
        }

        long successCount = responses.stream()
                .filter(response -> scenario.simulation.await(response).isSuccess())
                .count();
        assertThat(successCount).isBetween(delayMillis < 20 ? 0L : 1L, 1L);
        assertThat(execute(first, ALL, "SELECT l FROM music.queues")).hasSize(2 + (int) successCount);
    }

    @Test
    @ExpectedFailure("response to the second client")
    void appliesEqualIncrementOfClientWhoseClockLags() {
        assertThat(call(connect(first, PYTHON), INCREMENT).message()).isEmpty();
        scenario.simulation.runFor(Duration.ofMillis(1_500));

        CqlResponse response = call(connect(second, PYTHON), INCREMENT);

        assertThat(response.message()).as("response to the second client").isEmpty();
    }

    @Test
    void appliesRepetitionOfRefusedAttempt() {
        scenario.simulation.getNetwork().setDropFilter(message -> message.type() == MessageType.REGISTRATION_RESPONSE);
        CqlClient client = connect(first, PYTHON);
        assertThat(call(client, INCREMENT).error()).isEqualTo(ErrorCode.UNAVAILABLE);
        client.breakConnection(0);
        scenario.simulation.getNetwork().setDropFilter(_ -> false);

        assertThat(call(connect(second, PYTHON), INCREMENT).message()).isEmpty();

        assertThat(readConverged()).containsExactly(1);
    }

    @Test
    void appliesEqualStatementsOfHealthyConnections() {
        List<CompletableFuture<CqlResponse>> responses = Stream.of(first, first, second, third)
                .flatMap(node -> Stream.of(INCREMENT, "UPDATE music.queues SET l = l + [3] WHERE k = 1")
                        .map(text -> connect(node, PYTHON).execute(QUORUM, text, timestamp)))
                .toList();

        responses.forEach(response ->
                assertThat(scenario.simulation.await(response).message()).isEmpty());
        assertThat(readConverged()).containsExactly(4);
        assertThat(execute(first, ALL, "SELECT l FROM music.queues")).containsExactly(1, 2, 3, 3, 3, 3);
    }
}
