package dev.tutti.simulator.scenario.clock;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.time.TimeService;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The wall clocks step, and nobody knows yet whether the old or the new time is right. */
class ClockStepTest {
    private static final String SELECT = "SELECT value FROM music.pairs WHERE key = 1";
    private static final String UPDATE = "UPDATE music.pairs SET value = 2 WHERE key = 2";
    private static final String INSERT_WITH_TTL = "INSERT INTO music.pairs (key, value) VALUES (1, 1) USING TTL ";

    /** Long enough for every node to hear of its peers' steps. */
    private static final Duration GOSSIP_DELAY = Duration.ofSeconds(1);

    /** The hold, and the time in which the nodes end it one by one. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(23);

    /** A cluster with an empty table, and a client of each node. */
    private static final class Fixture {
        final Scenario scenario;
        final List<SimulatedNode> nodes;
        final List<CqlClient> clients;

        Fixture(int nodeCount) {
            scenario = new Scenario(1, nodeCount, Math.min(3, nodeCount));
            nodes = scenario.cluster.getNodes();
            var frontEnds = new FrontEnds(scenario.cluster);
            clients = nodes.stream()
                    .map(node -> frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR))
                    .toList();
            requireSuccess(0, QUORUM, "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)", 0);
        }

        void stepClocks(int nodeCount, long stepMillis) {
            nodes.subList(0, nodeCount)
                    .forEach(node -> node.getMachine().getClock().setOffsetMicros(stepMillis * 1_000));
        }

        CqlResponse execute(int nodeIndex, ConsistencyLevel consistency, String text, long clientErrorMillis) {
            long timestamp = scenario.getTimestamp() + clientErrorMillis * 1_000;
            return scenario.simulation.await(clients.get(nodeIndex).execute(consistency, text, timestamp));
        }

        CqlResponse executeWithoutTimestamp(int nodeIndex, String text) {
            return scenario.simulation.await(clients.get(nodeIndex).execute(QUORUM, text));
        }

        List<Integer> requireSuccess(int nodeIndex, ConsistencyLevel consistency, String text, long clientErrorMillis) {
            CqlResponse response = execute(nodeIndex, consistency, text, clientErrorMillis);
            assertThat(response.message())
                    .as("%s at %s through nodeIndex=%d", text, consistency, nodeIndex)
                    .isEmpty();
            return response.values();
        }

        TimeService getTimeService(int nodeIndex) {
            return nodes.get(nodeIndex).getDataNode().getCluster().getTimeService();
        }

        /** Runs requests at once, and then through the nodes in turn until all trust their new time. */
        void runThroughHold(IntConsumer requests) {
            long endMicros = scenario.getTimestamp() + TimeUnit.MICROSECONDS.convert(OBSERVATION_PERIOD);
            for (int round = 0; scenario.getTimestamp() < endMicros; round++) {
                requests.accept(round % nodes.size());
                scenario.simulation.runFor(Duration.ofMillis(10));
            }
            for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
                assertThat(getTimeService(nodeIndex).isClockTrusted()).isTrue();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 45000", "3, 45000", "3, -45000", "9, 45000", "9, -45000"})
    void servesWhatNeedsNoWallTime(int nodeCount, long stepMillis) {
        var fixture = new Fixture(nodeCount);
        fixture.requireSuccess(0, ALL, INSERT_WITH_TTL + 3_600, 0);
        fixture.stepClocks(nodeCount, stepMillis);
        fixture.requireSuccess(0, QUORUM, UPDATE, 0);
        assertThat(fixture.requireSuccess(0, QUORUM, SELECT, 0)).containsExactly(1);
        fixture.scenario.simulation.runFor(GOSSIP_DELAY);
        fixture.requireSuccess(0, QUORUM, UPDATE, 0);

        fixture.runThroughHold(nodeIndex -> {
            for (ConsistencyLevel consistency : List.of(ONE, QUORUM)) {
                fixture.requireSuccess(nodeIndex, consistency, UPDATE, stepMillis);
                assertThat(fixture.requireSuccess(nodeIndex, consistency, SELECT, stepMillis))
                        .containsExactly(1);
            }
        });
    }

    /** A step back to the time of the cluster clock ends the hold early. */
    @ParameterizedTest
    @CsvSource({"3, 45000", "3, -45000", "9, 45000", "9, -45000"})
    void servesThroughCorrectionOfStepThatWasConfirmed(int nodeCount, long stepMillis) {
        var fixture = new Fixture(nodeCount);
        fixture.stepClocks(nodeCount, stepMillis);
        fixture.scenario.simulation.runFor(OBSERVATION_PERIOD);
        fixture.stepClocks(nodeCount, 0);
        // One node hears of its peers' steps almost two probe intervals late.
        SimulatedNetwork network = fixture.scenario.simulation.getNetwork();
        String lateAddress = fixture.nodes.getFirst().getAddress();
        var delayedMessages = new ArrayList<Message>();
        network.setDropFilter(message -> !message.isLocal()
                && message.sender().address().equals(lateAddress)
                && message.getRpcMethod().equals("gossip.ping")
                && delayedMessages.add(message));
        fixture.scenario.simulation.schedule(Duration.ofMillis(390).toNanos(), () -> {
            network.setDropFilter(_ -> false);
            delayedMessages.forEach(network::deliver);
        });

        fixture.runThroughHold(nodeIndex -> fixture.requireSuccess(nodeIndex, ALL, SELECT, 0));
    }

    /** A leap second equals the default max_clock_offset, so each sample confirms the new time or not by chance. */
    @ParameterizedTest
    @ValueSource(longs = {-400, 400})
    void servesThroughStepOfExactlyTheAllowedOffset(long stepMillis) {
        var fixture = new Fixture(6);
        fixture.stepClocks(6, stepMillis);

        fixture.runThroughHold(nodeIndex -> fixture.requireSuccess(nodeIndex, QUORUM, UPDATE, 0));
    }

    /** The scenario's max_clock_offset is 400 ms. */
    @ParameterizedTest
    @ValueSource(longs = {-800, 800})
    void servesEverythingInStepOfTwiceTheAllowedOffset(long stepMillis) {
        var fixture = new Fixture(3);
        fixture.stepClocks(3, stepMillis);

        fixture.runThroughHold(nodeIndex -> {
            assertThat(fixture.executeWithoutTimestamp(nodeIndex, INSERT_WITH_TTL + 60)
                            .message())
                    .isEmpty();
            fixture.requireSuccess(nodeIndex, ONE, "SELECT TTL(value) FROM music.pairs WHERE key = 1", 0);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {-45_000, -900, 900, 45_000})
    void refusesWhatNeedsTheWallTime(long stepMillis) {
        var fixture = new Fixture(3);
        fixture.requireSuccess(0, ALL, INSERT_WITH_TTL + 3_600, 0);
        fixture.stepClocks(3, stepMillis);
        fixture.scenario.simulation.runFor(GOSSIP_DELAY);

        assertThat(List.of(
                        fixture.execute(0, QUORUM, INSERT_WITH_TTL + 60, 0),
                        fixture.executeWithoutTimestamp(0, UPDATE),
                        fixture.execute(0, QUORUM, "SELECT TTL(value) FROM music.pairs WHERE key = 1", 0),
                        fixture.execute(0, QUORUM, "SELECT now() FROM music.pairs WHERE key = 1", 0)))
                .allSatisfy(response -> {
                    assertThat(response.error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
                    assertThat(response.message()).contains("clock has stepped by");
                });
    }

    @ParameterizedTest
    @CsvSource({"45000, 30", "-45000, 1"})
    void refusesReadOfValueThatHasExpiredByOnlyOneTime(long stepMillis, int ttlSeconds) {
        var fixture = new Fixture(3);
        fixture.requireSuccess(0, ALL, INSERT_WITH_TTL + ttlSeconds, 0);
        fixture.stepClocks(3, stepMillis);
        fixture.scenario.simulation.runFor(Duration.ofSeconds(2));

        for (String text : List.of(SELECT, "SELECT value FROM music.pairs")) {
            assertThat(fixture.execute(0, QUORUM, text, 0).error()).as(text).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-20_000, 10_000, 50_000})
    void refusesTimestampThatFitsNeitherTime(long clientErrorMillis) {
        var fixture = new Fixture(3);
        fixture.stepClocks(3, 45_000);
        fixture.scenario.simulation.runFor(GOSSIP_DELAY);

        assertThat(fixture.execute(0, QUORUM, UPDATE, clientErrorMillis).error())
                .isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @Test
    void refusesClientThatHasSteppedWithOnlyItsCoordinator() {
        var fixture = new Fixture(3);
        fixture.stepClocks(1, 45_000);

        for (int second = 0; second < OBSERVATION_PERIOD.toSeconds(); second++) {
            assertThat(fixture.execute(0, QUORUM, UPDATE, 45_000).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
            fixture.scenario.simulation.runFor(Duration.ofSeconds(1));
        }
        assertThat(fixture.execute(0, QUORUM, SELECT, 0).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @ParameterizedTest
    @CsvSource({"1, -45000", "1, 45000", "3, -45000", "3, 45000"})
    void commitsConditionalWrite(int steppedNodeCount, long stepMillis) {
        var fixture = new Fixture(3);
        fixture.stepClocks(steppedNodeCount, stepMillis);

        for (int key = 0; key < 9; key++) {
            fixture.requireSuccess(
                    key % 3, QUORUM, "INSERT INTO music.pairs (key, value) VALUES (" + key + ", 1) IF NOT EXISTS", 0);
        }

        assertThat(fixture.requireSuccess(0, QUORUM, "SELECT value FROM music.pairs", 0))
                .hasSize(9);
    }

    @Test
    void keepsWriteOfTheNewTimeFromDelayedTruncate() {
        var fixture = new Fixture(3);
        fixture.stepClocks(3, 45_000);
        fixture.scenario.simulation.runFor(Duration.ofSeconds(17));
        fixture.requireSuccess(0, QUORUM, UPDATE, 45_000);
        fixture.scenario.simulation.runFor(Duration.ofSeconds(5));

        assertThat(fixture.execute(0, QUORUM, "TRUNCATE music.pairs", 45_000 - 6_000)
                        .error())
                .isEqualTo(ErrorCode.INVALID);

        assertThat(fixture.requireSuccess(0, QUORUM, "SELECT value FROM music.pairs", 45_000))
                .containsExactly(2);
    }

    @Test
    void reportsHowLongTimestampsOfARevertedStepOutrankNewOnes() {
        var fixture = new Fixture(3);
        fixture.stepClocks(3, 45_000);
        fixture.scenario.simulation.runFor(GOSSIP_DELAY);
        fixture.stepClocks(3, 0);
        fixture.scenario.simulation.runFor(Duration.ofSeconds(5));

        assertThat(fixture.getTimeService(0).computeStepBackMicros()).isBetween(39_000_000L, 40_000_000L);
        fixture.scenario.simulation.runFor(Duration.ofSeconds(40));
        assertThat(fixture.getTimeService(0).computeStepBackMicros()).isZero();
    }
}
