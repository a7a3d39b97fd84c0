package dev.tutti.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.testing.ExpectedFailure;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.simulator.workload.Client;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The open bugs of a whole cluster that README.md lists. Each test asserts the correct behavior. */
class KnownIssuesTest {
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
        CqlClient client = connectClient(scenario, 0);
        executeStatement(scenario, client, CREATE_TABLE);
        executeStatement(
                scenario, client, INSERT_FIRST + " USING TIMESTAMP " + (scenario.getTimestamp() + CLOCK_ERROR_MICROS));

        executeStatement(scenario, client, INSERT_SECOND);

        assertThat(executeStatement(scenario, client, SELECT))
                .as("value after the later write")
                .containsExactly(2);
    }

    @Test
    @ExpectedFailure("value after the later write")
    void returnsWriteThatFollowsCorrectionOfAllClocks() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = connectClient(scenario, 0);
        executeStatement(scenario, client, CREATE_TABLE);
        runWithClockOffset(scenario, CLOCK_ERROR_MICROS);
        executeStatement(scenario, client, INSERT_FIRST);
        runWithClockOffset(scenario, 0);

        executeStatement(scenario, client, INSERT_SECOND);

        assertThat(executeStatement(scenario, client, SELECT))
                .as("value after the later write")
                .containsExactly(2);
    }

    @Test
    @ExpectedFailure("rows after the repeated write")
    void ignoresRepeatOfWriteFromBeforeTruncate() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = connectClient(scenario, 0);
        executeStatement(scenario, client, CREATE_TABLE);
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.await(client.execute(ConsistencyLevel.QUORUM, INSERT_FIRST, sendMicros));
        executeStatement(scenario, client, "TRUNCATE music.pairs");
        scenario.simulation.runFor(Duration.ofSeconds(2));

        // The network delivers this connection's first statement only now.
        scenario.simulation.await(
                connectClient(scenario, 1).execute(ConsistencyLevel.QUORUM, INSERT_FIRST, sendMicros));

        assertThat(executeStatement(scenario, client, SELECT))
                .as("rows after the repeated write")
                .isEmpty();
    }

    @Test
    @ExpectedFailure("copy after trust-disk")
    void keepsRowsOfDamagedOnlyCopyAfterTrustDisk() {
        var scenario = new Scenario(1, 1, 1);
        SimulatedNode node = scenario.getNode(0);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.damageAllRows(node);
        scenario.simulation.runFor(SETTLE_TIME);

        scenario.simulation.await(node.call(DataNode::overrideReadReadiness));

        assertThat(scenario.getCopy(node, key)).as("copy after trust-disk").containsExactly(1);
    }

    @Test
    @ExpectedFailure("QUORUM writes beside three responsive replicas")
    void acknowledgesQuorumWritesWhileTwoJoinersAreSlow() {
        var scenario = new Scenario(1, 3, 3);
        // The joiners take no write before a round, so only their pulls are dropped.
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open"));
        List<SimulatedNode> joiners = Stream.of(0, 1, 2)
                .map(index -> scenario.cluster.addNode(scenario.getNode(index).getRack()))
                .toList();
        joiners.forEach(SimulatedNode::start);
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(writeKeysAtQuorum(scenario)).as("writes before the pause").containsOnly(Outcome.ACKNOWLEDGED);

        joiners.forEach(joiner -> joiner.getProcess().pause());

        assertThat(scenario.cluster.getKeyspace().replicaSets().streamValues())
                .as("replica sets whose current replicas are the three responsive nodes")
                .allSatisfy(replicas -> assertThat(replicas.current()).containsOnly(1, 2, 3));
        assertThat(writeKeysAtQuorum(scenario))
                .as("QUORUM writes beside three responsive replicas")
                .containsOnly(Outcome.ACKNOWLEDGED);
    }

    private static List<Outcome> writeKeysAtQuorum(Scenario scenario) {
        return IntStream.range(0, 16)
                .mapToObj(index -> scenario.write(
                        scenario.getNode(0),
                        ConsistencyLevel.QUORUM,
                        scenario.createKey(index),
                        scenario.createDelete(0)))
                .toList();
    }

    @Test
    @ExpectedFailure("QUORUM read with all nodes up")
    void readsAtQuorumAfterRebootOfTwoFullReplicas() {
        var scenario = new Scenario(1, 3, 3);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.rebootWithoutPulls(List.of(scenario.getNode(1), scenario.getNode(2)));
        scenario.simulation.runFor(SETTLE_TIME);

        var atoms = scenario.simulation.await(
                new Client(scenario.cluster, scenario.getNode(0), 0).read(key, ConsistencyLevel.QUORUM));

        assertThat(atoms).as("QUORUM read with all nodes up").isNotNull();
    }

    @Test
    @ExpectedFailure("value written after the client's timeout")
    void keepsWriteThatFollowsTimeoutOfDelayedTruncate() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = connectClient(scenario, 1);
        executeStatement(scenario, client, CREATE_TABLE);
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofSeconds(2));

        // The network delivers the connection's first statement only now.
        assertLateTruncateKeepsWrite(scenario, connectClient(scenario, 0), sendMicros);
    }

    @Test
    @ExpectedFailure("value written after the first execution")
    void keepsWriteThatPrecedesSecondExecutionOfIdempotentTruncate() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = connectClient(scenario, 0);
        executeStatement(scenario, client, CREATE_TABLE);
        executeStatement(scenario, client, "TRUNCATE music.pairs");
        long sendMicros = scenario.getTimestamp();
        executeStatement(scenario, client, INSERT_FIRST);

        // The driver sent this execution just before it read the response to the first.
        scenario.simulation.await(
                connectClient(scenario, 1).execute(ConsistencyLevel.QUORUM, "TRUNCATE music.pairs", sendMicros));

        assertThat(executeStatement(scenario, client, SELECT))
                .as("value written after the first execution")
                .containsExactly(1);
    }

    private static void assertLateTruncateKeepsWrite(Scenario scenario, CqlClient truncatingClient, long sendMicros) {
        CqlClient client = connectClient(scenario, 1);
        executeStatement(scenario, client, INSERT_FIRST);
        scenario.simulation.await(
                truncatingClient.execute(ConsistencyLevel.QUORUM, "TRUNCATE music.pairs", sendMicros));

        assertThat(executeStatement(scenario, client, SELECT))
                .as("value written after the client's timeout")
                .containsExactly(1);
    }

    private static void runWithClockOffset(Scenario scenario, long offsetMicros) {
        scenario.cluster.getNodes().forEach(node -> node.getMachine().getClock().setOffsetMicros(offsetMicros));
        scenario.simulation.runFor(SETTLE_TIME);
    }

    private static CqlClient connectClient(Scenario scenario, int nodeIndex) {
        return new FrontEnds(scenario.cluster).connect(scenario.getNode(nodeIndex), 0, FrontEnds.ADMINISTRATOR);
    }

    private static List<Integer> executeStatement(Scenario scenario, CqlClient client, String statement) {
        CqlResponse response = scenario.simulation.await(client.execute(ConsistencyLevel.QUORUM, statement));
        assertThat(response.message()).as(statement).isEmpty();
        return response.values();
    }
}
