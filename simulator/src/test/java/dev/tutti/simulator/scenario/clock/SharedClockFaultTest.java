package dev.tutti.simulator.scenario.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.time.ClusterClock;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clock errors that most or all nodes share, so that no vote can reveal them. */
class SharedClockFaultTest {
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(30);
    private static final Duration TIME_TO_LIVE = Duration.ofMinutes(10);
    private static final Duration DAY = Duration.ofDays(1);

    @ParameterizedTest
    @CsvSource({
        "3, 3, P1D, PT4S, false",
        "3, 3, P1D, PT2M, false",
        "3, 3, P3650D, PT2M, true",
        "3, 3, PT40S, PT2M, true",
        "3, 3, -P1D, PT4S, false",
        "3, 3, -P1D, PT2M, true",
        "3, 2, P1D, PT2M, true",
        "1, 1, P1D, PT2M, false",
        "1, 1, P1D, PT4S, true",
        "2, 2, P1D, PT2M, true",
        "9, 9, P1D, PT1M, true",
        "9, 6, P1D, PT1M, false"
    })
    void endsWithItsCorrectionAndPurgesNothingEarly(
            int nodeCount, int wrongNodeCount, Duration error, Duration faultDuration, boolean restartsAllNodes) {
        var scenario = new Scenario(1, nodeCount, Math.min(3, nodeCount));
        List<SimulatedNode> wrongNodes = scenario.cluster.getNodes().subList(0, wrongNodeCount);
        PartitionKey key = scenario.createKey(0);
        long expirySeconds = TimeUnit.MICROSECONDS.toSeconds(scenario.getTimestamp()) + TIME_TO_LIVE.toSeconds();
        scenario.writeToAll(
                key,
                Atom.ofValue(new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH), scenario.getTimestamp(), expirySeconds, 1));

        setClockError(wrongNodes, error);
        if (restartsAllNodes) {
            restartAllNodes(scenario, Duration.ZERO);
        }
        scenario.simulation.runFor(faultDuration);
        scenario.cluster.getNodes().forEach(scenario::compact);
        setClockError(wrongNodes, Duration.ZERO);
        scenario.simulation.runFor(RECOVERY_LIMIT);

        assertThat(scenario.readAtAll(key)).containsExactly(1);
        requireWritesThroughEveryNode(scenario);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void assignsNoTimestampFromAShortJump(int nodeCount) {
        var scenario = new Scenario(1, nodeCount, nodeCount);
        CqlClient client = new FrontEnds(scenario.cluster).connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        execute(scenario, client, "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)");
        setClockError(scenario.cluster.getNodes(), DAY);

        for (int second = 0; second < 15; second++) {
            CqlResponse response = scenario.simulation.await(
                    client.execute(ConsistencyLevel.QUORUM, "DELETE value FROM music.pairs WHERE key = 1"));
            assertThat(response.error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
            scenario.simulation.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void takesNoClusterTimeFromWrongClockOfFounder() {
        var scenario = new Scenario(1, Layouts.createFixedLayout(3, 3, 60), cluster -> {
            List<SimulatedNode> founder = cluster.getNodes().subList(0, 1);
            setClockError(founder, Duration.ofHours(8));
            cluster.addMetadataObserver(metadata -> {
                if (metadata.getNodes().size() == 3) {
                    setClockError(founder, Duration.ZERO);
                }
            });
        });
        scenario.simulation.runFor(RECOVERY_LIMIT);

        requireWritesThroughEveryNode(scenario);
    }

    @Test
    void nodeThatWasCutOffFollowsClusterClockThatMostNodesMovedAhead() {
        var scenario = new Scenario(1, 3, 3);
        List<SimulatedNode> fastNodes = scenario.cluster.getNodes().subList(0, 2);
        scenario.isolateNode(scenario.getNode(2));
        fastNodes.forEach(node -> node.getMachine().getClock().setRate(1.09, false));
        scenario.simulation.runFor(Duration.ofMinutes(5));
        fastNodes.forEach(node -> node.getMachine().getClock().setRate(1, false));
        setClockError(fastNodes, Duration.ZERO);
        scenario.simulation.runFor(RECOVERY_LIMIT);

        scenario.simulation.getNetwork().heal();
        scenario.simulation.runFor(RECOVERY_LIMIT);

        PartitionKey key = scenario.createKey(0);
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            long timestamp = scenario.getTimestamp() + TimeUnit.MINUTES.toMicros(1);
            assertThat(scenario.write(node, ConsistencyLevel.ALL, key, Atom.ofRowTombstone(0, 0, timestamp)))
                    .as("a write through %s", node)
                    .isEqualTo(Outcome.ACKNOWLEDGED);
        }
    }

    @Test
    void servesAndCatchesUpWithinTheHourIfOneOfTwoSeedsWasBehind() {
        var scenario = new Scenario(1, Layouts.createFixedLayout(2, 2, 60), cluster -> {
            List<SimulatedNode> secondSeed = cluster.getNodes().subList(1, 2);
            setClockError(secondSeed, Duration.ofDays(-365));
            cluster.addMetadataObserver(_ -> setClockError(secondSeed, Duration.ZERO));
        });
        ClusterClock clock =
                scenario.getNode(0).getDataNode().getCluster().getTimeService().getClusterClock();
        assertThat(clock.getLagMicros()).isPositive();
        requireWritesThroughEveryNode(scenario);

        scenario.simulation.runFor(ClusterClock.CONFIRMATION_PERIOD.plus(RECOVERY_LIMIT));

        assertThat(clock.getLagMicros()).isZero();
        requireWritesThroughEveryNode(scenario);
    }

    @Test
    void schemaChangesDuringAJumpNeitherHideNorRefuseLaterWrites() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = new FrontEnds(scenario.cluster).connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        execute(
                scenario,
                client,
                "CREATE TABLE music.pairs (key int PRIMARY KEY, value int) WITH gc_grace_seconds = 5");
        setClockError(scenario.cluster.getNodes(), Duration.ofHours(1));
        scenario.simulation.runFor(RECOVERY_LIMIT);
        execute(scenario, client, "ALTER TABLE music.pairs DROP value");
        execute(scenario, client, "ALTER TABLE music.pairs ADD value int");
        execute(scenario, client, "ALTER TABLE music.pairs WITH gc_grace_seconds = 10");
        setClockError(scenario.cluster.getNodes(), Duration.ZERO);
        scenario.simulation.runFor(RECOVERY_LIMIT);

        execute(
                scenario,
                client,
                "INSERT INTO music.pairs (key, value) VALUES (1, 1) USING TIMESTAMP " + scenario.getTimestamp());

        assertThat(execute(scenario, client, "SELECT value FROM music.pairs WHERE key = 1"))
                .containsExactly(1);
    }

    @Test
    void refusesADriversWriteThatADropDuringAJumpWouldHide() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = new FrontEnds(scenario.cluster).connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        execute(scenario, client, "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)");
        setClockError(scenario.cluster.getNodes(), Duration.ofHours(1));
        scenario.simulation.runFor(RECOVERY_LIMIT);
        execute(scenario, client, "ALTER TABLE music.pairs DROP value");
        execute(scenario, client, "ALTER TABLE music.pairs ADD value int");

        CqlResponse response = scenario.simulation.await(client.execute(
                ConsistencyLevel.QUORUM,
                "INSERT INTO music.pairs (key, value) VALUES (1, 1)",
                scenario.getTimestamp()));

        assertThat(response.message()).contains("nothing was written");
        assertThat(execute(scenario, client, "SELECT value FROM music.pairs WHERE key = 1"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesExplicitTimestampThatMayBeAfterADropDuringAJump(boolean hasDropTimePassed) {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = new FrontEnds(scenario.cluster).connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        execute(scenario, client, "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)");
        setClockError(scenario.cluster.getNodes(), Duration.ofSeconds(50));
        scenario.simulation.runFor(RECOVERY_LIMIT);
        execute(scenario, client, "ALTER TABLE music.pairs DROP value");
        execute(scenario, client, "ALTER TABLE music.pairs ADD value int");
        String using = " USING TIMESTAMP " + scenario.getTimestamp();
        if (hasDropTimePassed) {
            setClockError(scenario.cluster.getNodes(), Duration.ZERO);
            scenario.simulation.runFor(Duration.ofMinutes(1));
        }

        for (String text : List.of(
                "INSERT INTO music.pairs (key, value) VALUES (1, 1)" + using,
                "DELETE value FROM music.pairs" + using + " WHERE key = 1")) {
            assertThat(scenario.simulation
                            .await(client.execute(ConsistencyLevel.QUORUM, text))
                            .message())
                    .as(text)
                    .contains("nothing was written");
        }
    }

    /** Shows a limit; see journal/bugs/clocks/undetectable-clock-errors.md. */
    @Test
    void timestampFromFastClocksOutranksLaterWritesUntilItsTime() {
        var scenario = new Scenario(1, 3, 3);
        Duration error = Duration.ofMinutes(2);
        CqlClient client = new FrontEnds(scenario.cluster).connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        execute(scenario, client, "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)");
        setClockError(scenario.cluster.getNodes(), error);
        scenario.simulation.runFor(RECOVERY_LIMIT);
        execute(scenario, client, "INSERT INTO music.pairs (key, value) VALUES (1, 1)");
        setClockError(scenario.cluster.getNodes(), Duration.ZERO);
        scenario.simulation.runFor(RECOVERY_LIMIT);

        execute(scenario, client, "INSERT INTO music.pairs (key, value) VALUES (1, 2)");
        assertThat(execute(scenario, client, "SELECT value FROM music.pairs")).containsExactly(1);
        scenario.simulation.runFor(error);
        execute(scenario, client, "INSERT INTO music.pairs (key, value) VALUES (1, 3)");
        assertThat(execute(scenario, client, "SELECT value FROM music.pairs")).containsExactly(3);
    }

    @Test
    @ExpectedFailure("the value of the later write")
    void returnsWriteThatFollowsWriteUnderFastClocks() {
        var scenario = new Scenario(1, 3, 3);
        CqlClient client = new FrontEnds(scenario.cluster).connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        execute(scenario, client, "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)");
        int value = 0;
        for (Duration error : List.of(Duration.ofMinutes(2), Duration.ZERO)) {
            setClockError(scenario.cluster.getNodes(), error);
            scenario.simulation.runFor(RECOVERY_LIMIT);
            execute(scenario, client, "INSERT INTO music.pairs (key, value) VALUES (1, " + ++value + ")");
        }

        assertThat(execute(scenario, client, "SELECT value FROM music.pairs"))
                .as("the value of the later write")
                .containsExactly(value);
    }

    private static List<Integer> execute(Scenario scenario, CqlClient client, String text) {
        CqlResponse response = scenario.simulation.await(client.execute(ConsistencyLevel.QUORUM, text));
        assertThat(response.message()).as(text).isEmpty();
        return response.values();
    }

    @Test
    void servesAtOnceAfterALongStopAndPurgesOnceTheTimeIsConfirmed() {
        var scenario = new Scenario(1, 3, 3);
        restartAllNodes(scenario, DAY);
        scenario.converge();
        PartitionKey key = scenario.createKey(1);
        scenario.writeToAll(key, scenario.createDelete(0));
        ClusterClock clock =
                scenario.getNode(0).getDataNode().getCluster().getTimeService().getClusterClock();
        assertThat(clock.getLagMicros()).isPositive();

        scenario.simulation.runFor(ClusterClock.CONFIRMATION_PERIOD.minusSeconds(10));
        long deadlineMicros = scenario.getTimestamp() + TimeUnit.MICROSECONDS.convert(RECOVERY_LIMIT);
        assertThat(clock.getLagMicros()).isPositive();
        while (scenario.getTimestamp() < deadlineMicros) {
            requireWritesThroughEveryNode(scenario);
        }

        assertThat(clock.getLagMicros()).isZero();
        scenario.purge();
    }

    @Test
    void reportsNoConvergenceOfWriteFromBeforeLongStop() {
        var scenario = new Scenario(1, 3, 3);
        scenario.pauseRepair();
        long writeMicros = scenario.getTimestamp();
        scenario.writeOnlyTo(List.of(scenario.getNode(0)), scenario.createKey(1), scenario.createValue(0, 1));

        restartAllNodes(scenario, DAY);
        scenario.simulation.runFor(Duration.ofSeconds(5));

        assertThat(scenario.cluster.getNodes())
                .map(node ->
                        node.getDataNode().getShard(0).convergence().getStatus().minWatermarkMicros())
                .allMatch(watermarkMicros -> watermarkMicros < writeMicros);
    }

    private static void setClockError(List<SimulatedNode> nodes, Duration error) {
        nodes.forEach(node -> node.getMachine().getClock().setOffsetMicros(TimeUnit.MICROSECONDS.convert(error)));
    }

    private static void restartAllNodes(Scenario scenario, Duration downtime) {
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        scenario.simulation.runFor(downtime);
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.simulation.runUntil(() -> scenario.cluster.getNodes().stream().allMatch(SimulatedNode::isServing));
    }

    private static void requireWritesThroughEveryNode(Scenario scenario) {
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            assertThat(scenario.write(node, ConsistencyLevel.ALL, scenario.createKey(2), scenario.createDelete(0)))
                    .as("a write through %s", node)
                    .isEqualTo(Outcome.ACKNOWLEDGED);
        }
    }
}
