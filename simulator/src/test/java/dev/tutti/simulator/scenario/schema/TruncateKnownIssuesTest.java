package dev.tutti.simulator.scenario.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The open bugs of TRUNCATE that README.md lists. Each test asserts the correct behavior. */
class TruncateKnownIssuesTest {
    private static final String CREATE_TABLE = "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)";
    private static final String INSERT_FIRST = "INSERT INTO music.pairs (key, value) VALUES (1, 1)";
    private static final String SELECT = "SELECT value FROM music.pairs";

    @Test
    @ExpectedFailure("rows after the repeated write")
    void ignoresRepeatOfWriteFromBeforeTruncate() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = scenario.connectClient(0);
        scenario.executeStatement(client, CREATE_TABLE);
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.await(client.execute(ConsistencyLevel.QUORUM, INSERT_FIRST, sendMicros));
        scenario.executeStatement(client, "TRUNCATE music.pairs");
        scenario.simulation.runFor(Duration.ofSeconds(2));

        // The network delivers this connection's first statement only now.
        scenario.simulation.await(scenario.connectClient(1).execute(ConsistencyLevel.QUORUM, INSERT_FIRST, sendMicros));

        assertThat(scenario.executeStatement(client, SELECT))
                .as("rows after the repeated write")
                .isEmpty();
    }

    @Test
    @ExpectedFailure("value written after the client's timeout")
    void keepsWriteThatFollowsTimeoutOfDelayedTruncate() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = scenario.connectClient(1);
        scenario.executeStatement(client, CREATE_TABLE);
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofSeconds(2));

        // The network delivers the connection's first statement only now.
        assertLateTruncateKeepsWrite(scenario, scenario.connectClient(0), sendMicros);
    }

    @Test
    @ExpectedFailure("value written after the first execution")
    void keepsWriteThatPrecedesSecondExecutionOfIdempotentTruncate() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = scenario.connectClient(0);
        scenario.executeStatement(client, CREATE_TABLE);
        scenario.executeStatement(client, "TRUNCATE music.pairs");
        long sendMicros = scenario.getTimestamp();
        scenario.executeStatement(client, INSERT_FIRST);

        // The driver sent this execution just before it read the response to the first.
        scenario.simulation.await(
                scenario.connectClient(1).execute(ConsistencyLevel.QUORUM, "TRUNCATE music.pairs", sendMicros));

        assertThat(scenario.executeStatement(client, SELECT))
                .as("value written after the first execution")
                .containsExactly(1);
    }

    private static void assertLateTruncateKeepsWrite(Scenario scenario, CqlClient truncatingClient, long sendMicros) {
        CqlClient client = scenario.connectClient(1);
        scenario.executeStatement(client, INSERT_FIRST);
        scenario.simulation.await(
                truncatingClient.execute(ConsistencyLevel.QUORUM, "TRUNCATE music.pairs", sendMicros));

        assertThat(scenario.executeStatement(client, SELECT))
                .as("value written after the client's timeout")
                .containsExactly(1);
    }
}
