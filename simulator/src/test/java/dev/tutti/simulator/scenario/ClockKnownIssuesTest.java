package dev.tutti.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.testing.ExpectedFailure;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An open bug of the time functions that README.md lists. The test asserts the correct behavior. */
class ClockKnownIssuesTest {
    @Test
    @ExpectedFailure("row whose time passed during the pause")
    void evaluatesNoTimeFunctionByTheTimeBeforePause() {
        var scenario = new Scenario(1, 3, 3);
        SimulatedNode node = scenario.getNode(2);
        CqlClient client = new FrontEnds(scenario.cluster).connect(node, 0, FrontEnds.ADMINISTRATOR);
        long dueMillis = scenario.getTimestamp() / 1_000 + 4_000;
        for (String text : List.of(
                "CREATE TABLE music.events (key int, due timestamp, value int, PRIMARY KEY (key, due))",
                "INSERT INTO music.events (key, due, value) VALUES (1, " + dueMillis + ", 1)")) {
            assertThat(scenario.simulation
                            .await(client.execute(ConsistencyLevel.ALL, text))
                            .message())
                    .isEmpty();
        }
        scenario.isolateNode(node);
        node.getProcess().pause();
        node.getMachine().getClock().setRate(0, false);
        scenario.simulation.runFor(Duration.ofSeconds(12));
        node.getMachine().getClock().setRate(1, false);
        scenario.simulation.getNetwork().heal();
        node.getProcess().resume();

        CqlResponse response = scenario.simulation.await(client.execute(
                ConsistencyLevel.ONE, "SELECT value FROM music.events WHERE key = 1 AND due > currentTimestamp()"));

        assertThat(response.values())
                .as("row whose time passed during the pause")
                .isEmpty();
    }
}
