package dev.tutti.simulator.scenario.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** See journal/bugs/schema/late-truncate.md. The test asserts the correct behavior. */
class DelayedDropKnownIssuesTest {
    private final Scenario scenario = new Scenario(1, 3, 3);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);
    private final CqlClient writer = frontEnds.connect(scenario.getNode(1), 0, FrontEnds.ADMINISTRATOR);

    @Test
    @ExpectedFailure("read after the delayed DROP")
    void keepsWriteThatFollowsTimeoutOfDelayedDrop() {
        assertThat(executeStatement("CREATE TABLE music.pairs (key int PRIMARY KEY, value int)")
                        .message())
                .isEmpty();
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofSeconds(2));
        assertThat(executeStatement("INSERT INTO music.pairs (key, value) VALUES (1, 1)")
                        .message())
                .isEmpty();

        // The network delivers the connection's first statement only now.
        CqlClient delayedClient = frontEnds.connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        scenario.simulation.await(delayedClient.execute(ConsistencyLevel.QUORUM, "DROP TABLE music.pairs", sendMicros));

        CqlResponse response = executeStatement("SELECT value FROM music.pairs");
        assertThat(response.values())
                .as("read after the delayed DROP: %s", response.message())
                .containsExactly(1);
    }

    private CqlResponse executeStatement(String text) {
        return scenario.simulation.await(writer.execute(ConsistencyLevel.QUORUM, text));
    }
}
