package dev.tutti.simulator.scenario.schema;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A driver's second attempt of a TRUNCATE or DROP deletes no write that follows the end of the application's call. */
class RetriedChangeTest {
    private static final String TRUNCATE = "TRUNCATE music.pairs";
    private static final String INSERT = "INSERT INTO music.pairs (key, value) VALUES (1, 1)";
    private static final String SELECT = "SELECT value FROM music.pairs";

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);

    @BeforeEach
    void createTable() {
        requireSuccess("CREATE TABLE music.pairs (key int PRIMARY KEY, value int)");
    }

    @ParameterizedTest
    @CsvSource({
        "Java driver, /* comment */ truncate music.pairs",
        "Java driver, DROP TABLE music.pairs",
        "Java driver, DROP SCHEMA music",
        "Java driver, ALTER TABLE IF EXISTS music.pairs DROP value",
        "Python Driver, TRUNCATE music.pairs"
    })
    void keepsWriteThatFollowsTimeoutDuringRetry(String driverName, String change) {
        scenario.getNode(2).getProcess().pause();
        CqlResponse refusal = scenario.simulation.await(submitStatement(0, driverName, change));
        var retry = refusal.error() == ErrorCode.UNAVAILABLE
                ? submitStatement(1, driverName, change)
                : CompletableFuture.completedFuture(refusal);
        // The timeout, which began with the first attempt, ends during the second.
        scenario.simulation.runFor(Duration.ofMillis(200));
        requireSuccess(INSERT);

        scenario.getNode(2).getProcess().resume();
        scenario.simulation.await(retry);

        assertThat(requireSuccess(SELECT).values()).containsExactly(1);
        assertThat(refusal.message()).contains("Nothing was changed");
    }

    @ParameterizedTest
    @CsvSource({
        "Java driver, TRUNCATE music.pairs",
        "Java driver, ALTER TABLE music.pairs ADD other int",
        "Java driver, SELECT value FROM music.pairs",
        "Python Driver, TRUNCATE music.pairs",
        "Node.js Driver, TRUNCATE music.pairs"
    })
    void sendsEveryDriverTheSameRefusal(String driverName, String statement) {
        scenario.getNode(2).getMachine().getDisk().setCapacityBytes(0);
        requireSuccess("CREATE TABLE music.others (key int PRIMARY KEY)");
        scenario.simulation.runFor(Duration.ofSeconds(1));
        // Only the first statement waits for the node's lease.
        scenario.simulation.await(submitStatement(2, driverName, SELECT));

        assertThat(scenario.simulation
                        .await(submitStatement(2, driverName, statement))
                        .error())
                .isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsWriteThatFollowsSuccessDuringSpeculativeExecution(boolean isDrop) {
        String change = isDrop ? "ALTER TABLE music.pairs DROP value" : TRUNCATE;
        for (int trial = 0; trial < 20; trial++) {
            var original = submitStatement(0, "Java driver", change);
            scenario.simulation.runUntil(
                    () -> !scenario.getNode(1).getMetadata().getIntents().isEmpty());
            var duplicate = submitStatement(1, "Java driver", change);
            scenario.simulation.runUntil(() -> original.isDone() || duplicate.isDone());
            if (isDrop) {
                requireSuccess("ALTER TABLE music.pairs ADD value int");
            }
            requireSuccess(INSERT);

            scenario.simulation.await(original);
            scenario.simulation.await(duplicate);

            assertThat(requireSuccess(SELECT).values()).as("trial=%d", trial).containsExactly(1);
        }
    }

    @Test
    void keepsWriteIfSpeculativeExecutionArrivesAfterDecisionOfOriginal() {

        requireSuccess(TRUNCATE);
        scenario.cluster
                .getNodes()
                .forEach(node ->
                        node.getProcess().stallDisk(Duration.ofMillis(100).toNanos()));
        var duplicate = submitStatement(1, "Java driver", TRUNCATE);
        scenario.simulation.runFor(Duration.ofMillis(20));

        requireSuccess(INSERT);

        assertThat(scenario.simulation.await(duplicate).message()).contains("later writes");
        assertThat(requireSuccess(SELECT).values()).containsExactly(1);
    }

    @Test
    void keepsWriteIfFirstAttemptArrivesAfterSuccessOfRetry() {
        CqlClient delayedClient = frontEnds.connect(scenario.getNode(1), 0, FrontEnds.ADMINISTRATOR);
        scenario.simulation.await(delayedClient.execute(QUORUM, SELECT, scenario.getTimestamp()));
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(1));
        requireSuccess(TRUNCATE);
        requireSuccess(INSERT);
        scenario.simulation.runFor(Duration.ofMillis(100));

        CqlResponse response = scenario.simulation.await(delayedClient.execute(QUORUM, TRUNCATE, sendMicros));

        assertThat(requireSuccess(SELECT).values()).containsExactly(1);
        assertThat(response.message()).contains("later writes");
    }

    @Test
    void appliesTruncationsThatAlternateWithWrites() {
        for (int index = 0; index < 5; index++) {
            requireSuccess(INSERT);
            requireSuccess(TRUNCATE);
            assertThat(requireSuccess(SELECT).values()).isEmpty();
        }
    }

    @Test
    void appliesConcurrentTruncationsOfIdleTable() {
        requireSuccess(INSERT);

        var responses = IntStream.range(0, 3)
                .mapToObj(nodeIndex -> {
                    scenario.simulation.runFor(Duration.ofMillis(1));
                    return submitStatement(nodeIndex, "Java driver", TRUNCATE);
                })
                .toList();

        responses.forEach(response ->
                assertThat(scenario.simulation.await(response).message()).isEmpty());
        assertThat(requireSuccess(SELECT).values()).isEmpty();
    }

    private CqlResponse requireSuccess(String statement) {
        CqlResponse response = scenario.simulation.await(submitStatement(0, "", statement));
        assertThat(response.message()).as(statement).isEmpty();
        return response;
    }

    private CompletableFuture<CqlResponse> submitStatement(int nodeIndex, String driverName, String statement) {
        CqlClient client = frontEnds.connect(scenario.getNode(nodeIndex), 0, FrontEnds.ADMINISTRATOR, driverName);
        return client.execute(QUORUM, statement, scenario.getTimestamp());
    }
}
