package dev.tutti.simulator.scenario.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that was paused with all its clocks gets a request before any gossip or round has reached it. */
class ResumedMachineTest {
    private static final String INSERT = "INSERT INTO music.pairs (key, value) VALUES (1, 1) USING TTL 3";
    private static final String UPDATE = "UPDATE music.pairs SET value = 2 WHERE key = 1";
    private static final String SELECT = "SELECT value FROM music.pairs WHERE key = 1";

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode resumed = scenario.getNode(2);
    private final CqlClient client = new FrontEnds(scenario.cluster).connect(resumed, 0, FrontEnds.ADMINISTRATOR);

    @BeforeEach
    void insertExpiringRow() {
        requireSuccess(ConsistencyLevel.QUORUM, "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)");
        requireSuccess(ConsistencyLevel.ALL, INSERT);
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE", "QUORUM"})
    void returnsNoValueThatExpiredDuringThePause(ConsistencyLevel consistency) {
        pauseWithClocks();

        assertThat(executeStatement(consistency, SELECT).values()).isEmpty();
        assertThat(executeStatement(consistency, "SELECT value FROM music.pairs")
                        .values())
                .isEmpty();
    }

    /** Such a replica can report only that its pause has begun, which the coordinator's stopped clock shows too. */
    @Test
    void returnsNoExpiredValueBesideReplicasThatWerePausedToo() {
        List<SimulatedNode> peers = List.of(scenario.getNode(0), scenario.getNode(1));
        peers.forEach(peer -> peer.getProcess().pause());
        pauseWithClocks();
        peers.forEach(peer -> peer.getProcess().resume());

        assertThat(executeStatement(ConsistencyLevel.QUORUM, SELECT).values()).isEmpty();
    }

    @Test
    void acknowledgesNoWriteThatHasExpiredAlready() {
        pauseWithClocks();

        assertThat(executeStatement(ConsistencyLevel.ONE, INSERT).isSuccess()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE", "QUORUM"})
    void storesNoWriteThatHasExpiredAlready(ConsistencyLevel consistency) {
        requireSuccess(ConsistencyLevel.ALL, UPDATE);
        pauseWithClocks();

        requireRefusalWithoutErasure(client.execute(consistency, INSERT + " AND TIMESTAMP " + scenario.getTimestamp()));
    }

    private void requireRefusalWithoutErasure(CompletableFuture<CqlResponse> write) {
        CqlResponse response = scenario.simulation.await(write);
        resumed.getMachine().getClock().setOffsetMicros(0);
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.simulation.getNetwork().heal();
        scenario.converge();

        assertThat(executeStatement(ConsistencyLevel.ALL, SELECT).values()).containsExactly(2);
        assertThat(response.error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE", "QUORUM"})
    void keepsRowAfterTtlWriteOfNodeThatWasCutOffBeforeItsPause(ConsistencyLevel consistency) {
        requireSuccess(ConsistencyLevel.ALL, UPDATE);
        scenario.simulation.getNetwork().setDropFilter(message -> message.type() == MessageType.CLOCK_REQUEST);
        // The unanswered clock check of the write makes the node count as cut off, so the scan does not wait.
        assertThat(executeStatement(ConsistencyLevel.ONE, "INSERT INTO music.pairs (key) VALUES (2) USING TTL 60")
                        .error())
                .isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        long startNanos = scenario.simulation.getNowNanos();
        requireSuccess(ConsistencyLevel.ONE, "SELECT value FROM music.pairs");
        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .isLessThan(Duration.ofMillis(50));
        pauseWithClocks(message -> message.type() == MessageType.CLOCK_REQUEST);

        requireRefusalWithoutErasure(client.execute(consistency, INSERT, scenario.getTimestamp()));
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE", "QUORUM"})
    void keepsRowAfterTtlWriteOfNodeThatResumesCutOff(ConsistencyLevel consistency) {
        requireSuccess(ConsistencyLevel.ALL, UPDATE);
        scenario.isolateNode(resumed);
        pauseWithClocks();

        requireRefusalWithoutErasure(client.execute(consistency, INSERT, scenario.getTimestamp()));
    }

    @Test
    void keepsRowIfClockIsCorrectedWhileTtlWriteAwaitsPeerTime() {
        requireSuccess(ConsistencyLevel.ALL, UPDATE);
        pauseWithClocks();
        scenario.simulation.getNetwork().setDropFilter(message -> !message.isLocal());
        var write = client.execute(ConsistencyLevel.QUORUM, INSERT, scenario.getTimestamp());
        scenario.simulation.runFor(Duration.ofMillis(1));

        resumed.getMachine().getClock().setOffsetMicros(0);
        scenario.simulation.getNetwork().setDropFilter(message -> message.type() == MessageType.CLOCK_REQUEST);
        scenario.simulation.runUntil(
                () -> resumed.getDataNode().getCluster().getTimeService().isClockTrusted());
        assertThat(write).isNotDone();
        scenario.simulation.getNetwork().setDropFilter(_ -> false);

        requireRefusalWithoutErasure(write);
    }

    @Test
    void learnsOfPauseFromOnlyPeerAfterItsRestart() {
        requireSuccess(ConsistencyLevel.ALL, UPDATE);
        requireSuccess(ConsistencyLevel.ALL, "INSERT INTO music.pairs (key, value) VALUES (2, 2) USING TTL 3");
        scenario.getNode(0).getMachine().killProcess();
        scenario.getNode(1).getMachine().killProcess();
        scenario.getNode(1).start();
        pauseWithClocks(message -> !message.isLocal());
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.simulation.runFor(Duration.ofMillis(150));

        assertThat(executeStatement(ConsistencyLevel.QUORUM, "SELECT value FROM music.pairs WHERE key = 2")
                        .values())
                .isEmpty();
        CqlResponse response =
                scenario.simulation.await(client.execute(ConsistencyLevel.ONE, INSERT, scenario.getTimestamp()));
        scenario.getNode(0).start();
        requireRefusalWithoutErasure(CompletableFuture.completedFuture(response));
    }

    /** At QUORUM the write is sent at once, and times out like any other. */
    @ParameterizedTest
    @CsvSource({"ONE, requests.timeout", "QUORUM, answered before the timeout"})
    void namesTimeoutOfTtlWriteThatGetsNoPeerTime(ConsistencyLevel consistency, String expectedMessage) {
        scenario.isolateNode(resumed);
        long startNanos = scenario.simulation.getNowNanos();

        assertThat(executeStatement(consistency, INSERT).message()).contains(expectedMessage);

        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .isLessThan(Duration.ofMillis(2010));
        scenario.simulation.runFor(Duration.ofMillis(1100));
        assertThat(executeStatement(ConsistencyLevel.QUORUM, INSERT).error()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void acknowledgesTtlWriteAfterBriefPauseOfAllPeers() {
        List<SimulatedNode> peers = List.of(scenario.getNode(0), scenario.getNode(1));
        peers.forEach(peer -> peer.getProcess().pause());
        var write = client.execute(ConsistencyLevel.QUORUM, INSERT);
        scenario.simulation.runFor(Duration.ofMillis(1500));
        peers.forEach(peer -> peer.getProcess().resume());

        assertThat(scenario.simulation.await(write).message()).isEmpty();
    }

    @Test
    void keepsWriteThatFollowsTimeoutOfTruncateSentDuringThePause() {
        var frontEnds = new FrontEnds(scenario.cluster, true);
        CqlClient delayedClient = frontEnds.connect(resumed, 0, FrontEnds.ADMINISTRATOR);
        CqlClient writer = frontEnds.connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        scenario.simulation.await(delayedClient.getLogin());
        resumed.getProcess().pause();
        resumed.getMachine().getClock().setRate(0, false);
        var truncation = delayedClient.execute(ConsistencyLevel.QUORUM, "TRUNCATE music.pairs");
        // No message carries a peer's time until the intent is decided.
        scenario.simulation
                .getNetwork()
                .setDropFilter(
                        message -> !message.isLocal() && !message.getRpcMethod().matches("(paxos|metadata).*|"));
        scenario.simulation.runFor(Duration.ofMillis(1500));
        assertThat(scenario.simulation
                        .await(writer.execute(
                                ConsistencyLevel.QUORUM, "UPDATE music.pairs SET value = 2 WHERE key = 1"))
                        .message())
                .isEmpty();
        resumed.getMachine().getClock().setRate(1, false);
        resumed.getProcess().resume();
        scenario.simulation.runUntil(() -> !resumed.getMetadata().getIntents().isEmpty());
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.simulation.await(truncation);

        assertThat(scenario.simulation
                        .await(writer.execute(ConsistencyLevel.QUORUM, SELECT))
                        .values())
                .containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void delaysNoWriteWithTtlForOneSlowPeer(int slowNodeIndex) {
        scenario.getNode(slowNodeIndex).getProcess().pause();
        long startNanos = scenario.simulation.getNowNanos();

        requireSuccess(ConsistencyLevel.QUORUM, INSERT);

        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .isLessThan(Duration.ofMillis(5));
    }

    @Test
    void waitsForPeerOnlyOnceWhenCutOff() {
        scenario.isolateNode(resumed);
        requireSuccess(
                ConsistencyLevel.ONE, UPDATE.replace("SET", "USING TIMESTAMP " + scenario.getTimestamp() + " SET"));
        long startNanos = scenario.simulation.getNowNanos();

        requireSuccess(
                ConsistencyLevel.ONE,
                "INSERT INTO music.pairs (key) VALUES (1) USING TIMESTAMP " + scenario.getTimestamp());
        assertThat(executeStatement(ConsistencyLevel.ONE, SELECT).values()).containsExactly(2);

        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .isLessThan(Duration.ofMillis(50));
        assertThat(executeStatement(ConsistencyLevel.ONE, INSERT).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    private void pauseWithClocks() {
        pauseWithClocks(_ -> false);
    }

    private void pauseWithClocks(Predicate<Message> isDroppedUntilResumption) {
        Predicate<Message> isGossipOrRepair = message -> !message.isLocal()
                && (message.target().shard() == Endpoint.CONTROL_SHARD
                        || message.getRpcMethod().matches("(round|pull|transfer).*"));
        scenario.simulation.getNetwork().setDropFilter(isGossipOrRepair.or(isDroppedUntilResumption));
        scenario.simulation.runFor(Duration.ofMillis(20));
        resumed.getProcess().pause();
        resumed.getMachine().getClock().setRate(0, false);
        scenario.simulation.runFor(Duration.ofSeconds(5));
        scenario.simulation.getNetwork().setDropFilter(isGossipOrRepair);
        resumed.getMachine().getClock().setRate(1, false);
        resumed.getProcess().resume();
    }

    private void requireSuccess(ConsistencyLevel consistency, String text) {
        assertThat(executeStatement(consistency, text).message()).as(text).isEmpty();
    }

    private CqlResponse executeStatement(ConsistencyLevel consistency, String text) {
        return scenario.simulation.await(client.execute(consistency, text));
    }
}
