package dev.tutti.simulator.scenario.request;

import static dev.tutti.simulator.statement.FrontEnds.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.simulator.statement.StatementLoad;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.WorkCosts;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that bounds its requests in flight is slowed without an error. */
class BoundedLoadTest {
    private static final String ERRORS = "errors of the bounded load";

    /** With this padding, the requests in flight exceed the memory of the gate's queues. */
    private static final int LARGE_PADDING_LENGTH = 14_000;

    @ParameterizedTest
    @ValueSource(ints = {0, LARGE_PADDING_LENGTH})
    void slowsBurst(int paddingLength) {
        checkLoad(3, paddingLength, Duration.ZERO);
    }

    @Test
    void slowsLastingBoundedLoad() {
        checkLoad(3, 0, Duration.ofSeconds(6));
    }

    @Test
    @ExpectedFailure(ERRORS)
    void slowsLastingBoundedLoadOfLargeRequests() {
        checkLoad(3, LARGE_PADDING_LENGTH, Duration.ofSeconds(6));
    }

    /** With four nodes, the statements move to a pool for slow replicas. */
    @Test
    void slowsBurstOfLargeRequestsForSlowReplicas() {
        checkLoad(4, LARGE_PADDING_LENGTH, Duration.ZERO);
    }

    /** The writes in flight exceed the log's backlog of a replica that the quorum needs. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void slowsLargeWritesWhileReplicaIsDown(int stalledNodeIndex) {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = scenario.connectClient(0);
        scenario.executeStatement(client, "CREATE TABLE music.large (k int PRIMARY KEY, v text)");
        scenario.isolateNode(scenario.getNode(2));
        scenario.simulation.runFor(Duration.ofSeconds(5));
        String text = "UPDATE music.large SET v = '" + "x".repeat(3_000) + "' WHERE k = 0";
        scenario.getNode(stalledNodeIndex)
                .getProcess()
                .stallDisk(Duration.ofMillis(300).toNanos());
        StatementLoad load = StatementLoad.startClosedLoop(scenario.simulation, List.of(client), 32, () -> text);
        scenario.simulation.runFor(Duration.ofMillis(100));
        load.stopAndWait();

        assertThat(load.getErrorCounts()).as(ERRORS).isEmpty();
    }

    /** Keeps about 2 s of the replicas' work in flight for duration. */
    private static void checkLoad(int nodeCount, int paddingLength, Duration duration) {
        var scenario = new Scenario(1, nodeCount, 3);
        var frontEnds = new FrontEnds(scenario.cluster);
        SimulatedNode coordinator = scenario.getNode(0);
        List<CqlClient> clients = IntStream.range(0, 3)
                .mapToObj(_ -> frontEnds.connect(coordinator, 0, ADMINISTRATOR))
                .toList();
        clients.forEach(client -> scenario.simulation.await(client.getLogin()));
        scenario.executeStatement(clients.getFirst(), "CREATE TABLE music.small (k int PRIMARY KEY, v int)");
        scenario.cluster
                .listNodes(node -> !node.equals(coordinator))
                .forEach(node -> node.getProcess().setWorkCosts(new WorkCosts(300_000, 0)));
        String text = "UPDATE music.small SET v = 1 WHERE k = 0" + " ".repeat(paddingLength);
        StatementLoad load = StatementLoad.startClosedLoop(scenario.simulation, clients, 1_000, () -> text);
        // A refusal takes no time, so the client would repeat it millions of times.
        var _ = scenario.simulation.tryRunUntil(() -> !load.getErrorCounts().isEmpty(), duration);
        load.stopAndWait();

        assertThat(load.getErrorCounts()).as(ERRORS).isEmpty();
    }
}
