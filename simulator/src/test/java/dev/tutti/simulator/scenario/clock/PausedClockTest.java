package dev.tutti.simulator.scenario.clock;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that depends on the time needs a peer's, since the node may have been paused with its clocks. */
class PausedClockTest {
    private static final String SELECT = "SELECT value FROM music.events WHERE key = 1";
    private static final String UPDATE = "UPDATE music.events SET value = %d WHERE key = 1 AND due = 0";
    private static final String TTL_UPDATE = "UPDATE music.events USING TTL 30 SET value = 1 WHERE key = 1 AND due = 0";

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode node = scenario.getNode(2);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);
    private final CqlClient client = frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR);

    @BeforeEach
    void createTable() {
        requireSuccess(ALL, "CREATE TABLE music.events (key int, due timestamp, value int, PRIMARY KEY (key, due))");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SELECT + " AND due > currentTimestamp()",
                "SELECT value FROM music.events WHERE due > toTimestamp(now()) ALLOW FILTERING",
                "SELECT currentDate() FROM music.events WHERE key = 1"
            })
    void evaluatesNoTimeFunctionByTheTimeBeforePause(String text) {
        long dueMillis = scenario.getTimestamp() / 1_000 + 4_000;
        requireSuccess(ALL, "INSERT INTO music.events (key, due, value) VALUES (1, " + dueMillis + ", 1)");
        assertThat(requireSuccess(ONE, text)).hasSize(1);
        scenario.isolateNode(node);
        pauseWithClocks();
        scenario.simulation.getNetwork().heal();

        assertThat(executeStatement(ONE, text).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE", "QUORUM"})
    void storesNoTimeFromBeforePause(ConsistencyLevel consistency) {
        scenario.isolateNode(node);
        pauseWithClocks();
        scenario.simulation.getNetwork().heal();

        CqlResponse response = scenario.simulation.await(client.execute(
                consistency,
                "INSERT INTO music.events (key, due, value) VALUES (1, currentTimestamp(), 1)",
                scenario.getTimestamp()));

        endFaults();
        assertThat(requireSuccess(ALL, SELECT)).isEmpty();
        assertThat(response.error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsNoExpiredValueAtNodeThatWasCutOffBeforeItsPause(boolean isHealed) {
        requireSuccess(ALL, TTL_UPDATE);
        scenario.isolateNode(node);
        executeStatement(ONE, SELECT);
        pauseWithClocks();
        if (isHealed) {
            scenario.simulation.getNetwork().heal();
        }

        for (String text : List.of(
                SELECT,
                "SELECT key FROM music.events WHERE key = 1",
                "SELECT DISTINCT key FROM music.events",
                "SELECT value FROM music.events")) {
            assertThat(executeStatement(ONE, text).error()).as(text).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        }
    }

    @Test
    void acknowledgesNoWriteWithTimestampFromBeforePause() {
        scenario.isolateNode(node);
        scenario.simulation.await(client.execute(ONE, UPDATE.formatted(1), scenario.getTimestamp()));
        pauseWithClocks();
        CqlClient peerClient = frontEnds.connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        assertThat(scenario.simulation
                        .await(peerClient.execute(QUORUM, UPDATE.formatted(2)))
                        .message())
                .isEmpty();

        assertThat(executeStatement(ONE, UPDATE.formatted(3)).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @Test
    void returnsNoExpiredValueIfClockIsCorrectedDuringQuorumRead() {
        requireSuccess(ALL, TTL_UPDATE);
        scenario.isolateNode(node);
        pauseWithClocks();
        List<SimulatedNode> peers = List.of(scenario.getNode(0), scenario.getNode(1));
        peers.forEach(peer -> peer.getProcess().pause());
        scenario.simulation.getNetwork().heal();
        var read = client.execute(QUORUM, SELECT);
        scenario.simulation.runFor(Duration.ofMillis(10));
        assertThat(read).isNotDone();

        node.getMachine().getClock().setOffsetMicros(0);
        peers.forEach(peer -> peer.getProcess().resume());

        assertThat(scenario.simulation.await(read).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @Test
    void answersAtOnceDuringPartitionAndServesTtlAfterIt() {
        String ttlSelect = "SELECT value FROM music.sessions WHERE key = 1";
        requireSuccess(ALL, "CREATE TABLE music.sessions (key int PRIMARY KEY, value int)");
        requireSuccess(ALL, "INSERT INTO music.sessions (key, value) VALUES (1, 2) USING TTL 600");
        scenario.isolateNode(node);
        executeStatement(ONE, ttlSelect);
        scenario.simulation.runFor(Duration.ofSeconds(30));
        long startNanos = scenario.simulation.getNowNanos();

        assertThat(scenario.simulation
                        .await(client.execute(ONE, UPDATE.formatted(1), scenario.getTimestamp()))
                        .message())
                .isEmpty();
        assertThat(requireSuccess(ONE, SELECT)).containsExactly(1);
        assertThat(requireSuccess(ONE, "SELECT value FROM music.events")).containsExactly(1);
        assertThat(executeStatement(ONE, ttlSelect).message()).contains("no peer has confirmed");

        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .isLessThan(Duration.ofMillis(50));
        endFaults();
        assertThat(requireSuccess(ONE, ttlSelect)).containsExactly(2);
    }

    private void pauseWithClocks() {
        node.getProcess().pause();
        node.getMachine().getClock().setRate(0, false);
        scenario.simulation.runFor(Duration.ofMinutes(1));
        node.getMachine().getClock().setRate(1, false);
        node.getProcess().resume();
    }

    private void endFaults() {
        node.getMachine().getClock().setOffsetMicros(0);
        scenario.simulation.getNetwork().heal();
        scenario.converge();
    }

    private List<Integer> requireSuccess(ConsistencyLevel consistency, String text) {
        CqlResponse response = executeStatement(consistency, text);
        assertThat(response.message()).as(text).isEmpty();
        return response.values();
    }

    private CqlResponse executeStatement(ConsistencyLevel consistency, String text) {
        return scenario.simulation.await(client.execute(consistency, text));
    }
}
