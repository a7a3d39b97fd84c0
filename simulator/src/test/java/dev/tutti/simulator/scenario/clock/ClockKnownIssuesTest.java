package dev.tutti.simulator.scenario.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The open bugs of clocks that README.md lists. Each test asserts the correct behavior. */
class ClockKnownIssuesTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(30);
    private static final long CLOCK_ERROR_MICROS = TimeUnit.MINUTES.toMicros(2);
    private static final String CREATE_TABLE = "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)";
    private static final String INSERT_FIRST = "INSERT INTO music.pairs (key, value) VALUES (1, 1)";
    private static final String INSERT_SECOND = "INSERT INTO music.pairs (key, value) VALUES (1, 2)";
    private static final String SELECT = "SELECT value FROM music.pairs";

    @Test
    @ExpectedFailure("value after the later write")
    void returnsWriteThatFollowsWriteOfFastClient() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = scenario.connectClient(0);
        scenario.executeStatement(client, CREATE_TABLE);
        scenario.executeStatement(
                client, INSERT_FIRST + " USING TIMESTAMP " + (scenario.getTimestamp() + CLOCK_ERROR_MICROS));

        scenario.executeStatement(client, INSERT_SECOND);

        assertThat(scenario.executeStatement(client, SELECT))
                .as("value after the later write")
                .containsExactly(2);
    }

    @Test
    @ExpectedFailure("value after the later write")
    void returnsWriteThatFollowsCorrectionOfAllClocks() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = scenario.connectClient(0);
        scenario.executeStatement(client, CREATE_TABLE);
        runWithClockOffset(scenario, CLOCK_ERROR_MICROS);
        scenario.executeStatement(client, INSERT_FIRST);
        runWithClockOffset(scenario, 0);

        scenario.executeStatement(client, INSERT_SECOND);

        assertThat(scenario.executeStatement(client, SELECT))
                .as("value after the later write")
                .containsExactly(2);
    }

    private static void runWithClockOffset(Scenario scenario, long offsetMicros) {
        scenario.cluster.getNodes().forEach(node -> node.getMachine().getClock().setOffsetMicros(offsetMicros));
        scenario.simulation.runFor(SETTLE_TIME);
    }
}
