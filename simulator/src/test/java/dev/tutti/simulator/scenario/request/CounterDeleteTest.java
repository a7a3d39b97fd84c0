package dev.tutti.simulator.scenario.request;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A delete of counters removes the increments before it and none after it, however late one of its attempts is. */
class CounterDeleteTest extends CounterScenario {
    private static final String DELETE = "DELETE FROM music.plays" + ROW;
    private static final long SLOW_CLIENT_LAG_MICROS = 900_000_000;

    static List<String> listDeletes() {
        return List.of(
                "DELETE n FROM music.plays" + ROW,
                DELETE,
                "DELETE FROM music.plays WHERE k = 1 AND c > 0",
                "DELETE FROM music.plays WHERE k = 1");
    }

    @ParameterizedTest
    @MethodSource("listDeletes")
    void keepsIncrementsWhenAttemptsOfAcknowledgedDeleteArriveLate(String delete) {
        increment(first, ALL, 1);
        long timestamp = scenario.getTimestamp();
        assertThat(awaitError(send(second, QUORUM, delete, timestamp))).isEmpty();
        increment(first, QUORUM, 2);
        scenario.converge();

        assertThat(awaitError(send(third, QUORUM, delete, timestamp))).contains("An equal delete");
        assertThat(awaitError(send(third, QUORUM, delete, timestamp - 1_000))).contains("was not applied");

        assertThat(readConverged()).containsExactly(2);
    }

    @ParameterizedTest
    @MethodSource("listDeletes")
    void keepsIncrementsWhenSpeculativeAttemptHasLaterTimestamp(String delete) {
        increment(first, ALL, 1);
        long timestamp = scenario.getTimestamp();
        assertThat(awaitError(send(second, QUORUM, delete, timestamp))).isEmpty();
        increment(first, QUORUM, 2);

        assertThat(awaitError(send(third, QUORUM, delete, timestamp + 100))).contains("was not applied");

        assertThat(readConverged()).containsExactly(2);
    }

    @Test
    void keepsIncrementsWhenSpeculativeAttemptIsOverOneSecondLater() {
        long timestamp = scenario.getTimestamp();
        CompletableFuture<CqlResponse> slowResponse = send(second, QUORUM, DELETE, timestamp);
        scenario.simulation.runFor(Duration.ofMillis(1_200));
        long speculativeTimestamp = scenario.getTimestamp();
        assertThat(awaitError(slowResponse)).isEmpty();
        increment(first, QUORUM, 2);

        var _ = awaitError(send(third, QUORUM, DELETE, speculativeTimestamp));

        assertThat(readConverged()).as("the later increment").containsExactly(2);
    }

    @Test
    void keepsIncrementsWhenAttemptIsPausedBetweenReadAndWrite() {
        increment(first, ALL, 1);
        isForwardingBlocked = true;
        long timestamp = scenario.getTimestamp();

        incrementInsideDelete(
                timestamp,
                () -> assertThat(awaitError(send(second, QUORUM, DELETE, timestamp)))
                        .isEmpty());
    }

    @Test
    void keepsIncrementsOfBusyCounterWhenFirstAttemptIsSlow() {
        long timestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(1_200));
        assertThat(awaitError(send(second, QUORUM, DELETE, timestamp))).isEmpty();

        repeatDeleteOfBusyCounter();
    }

    @Test
    @ExpectedFailure("the later increment")
    void keepsIncrementsOfBusyCounterWhenResponseIsOverOneSecondLate() {
        assertThat(awaitError(send(second, QUORUM, DELETE, scenario.getTimestamp())))
                .isEmpty();
        scenario.simulation.runFor(Duration.ofMillis(1_200));

        repeatDeleteOfBusyCounter();
    }

    /** The speculative attempt begins between two increments, and the client has its response before the second. */
    private void repeatDeleteOfBusyCounter() {
        increment(first, QUORUM, 1);
        long speculativeTimestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(1));
        increment(first, QUORUM, 2);

        var _ = awaitError(send(third, QUORUM, DELETE, speculativeTimestamp));

        assertThat(readConverged()).as("the later increment").isIn(List.of(2), List.of(3));
    }

    @Test
    void deletesBusyCounterAgainAfterOneSecond() {
        assertThat(awaitError(send(second, QUORUM, DELETE, scenario.getTimestamp())))
                .isEmpty();
        increment(first, QUORUM, 1);
        scenario.simulation.runFor(Duration.ofMillis(1_100));
        long timestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(1));
        increment(second, QUORUM, 2);

        assertThat(awaitError(send(second, QUORUM, DELETE, timestamp))).isEmpty();

        assertThat(readConverged()).isIn(List.of(), List.of(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 1_100})
    void refusesNoSecondDeleteOfDriverWhoseAttemptsShareTheirTimestamp(int delayMillis) {
        CqlClient client = frontEnds.connect(second, 0, FrontEnds.ADMINISTRATOR, "DataStax Python Driver");
        long firstTimestamp = scenario.getTimestamp();
        assertThat(awaitError(client.execute(QUORUM, DELETE, firstTimestamp))).isEmpty();
        scenario.simulation.runFor(Duration.ofMillis(delayMillis));
        long timestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(1));
        increment(first, QUORUM, 1);

        assertThat(awaitError(client.execute(QUORUM, DELETE, timestamp))).isEmpty();
        increment(first, QUORUM, 2);
        var _ = awaitError(client.execute(QUORUM, DELETE, firstTimestamp));
        var _ = awaitError(client.execute(QUORUM, DELETE, timestamp));

        assertThat(readConverged()).containsExactly(2);
    }

    /** During an upgrade, the coordinator of the first attempt may not yet treat the driver differently from others. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsIncrementWhenAttemptOfOverlappingDeleteSharesItsTimestampAndIsLate(boolean isUpgrading) {
        CqlClient client = frontEnds.connect(second, 0, FrontEnds.ADMINISTRATOR, "DataStax Python Driver");
        long timestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(100));
        assertThat(awaitError(client.execute(QUORUM, DELETE, timestamp - 1_000)))
                .isEmpty();
        assertThat(awaitError(
                        isUpgrading
                                ? send(second, QUORUM, DELETE, timestamp)
                                : client.execute(QUORUM, DELETE, timestamp)))
                .isEmpty();
        // The increment's client lags, so only a stored timestamp can protect it outside an upgrade.
        assertThat(awaitError(
                        send(first, QUORUM, formatIncrement(2), isUpgrading ? scenario.getTimestamp() : timestamp - 1)))
                .isEmpty();

        var _ = awaitError(client.execute(QUORUM, DELETE, timestamp));

        assertThat(readConverged()).containsExactly(2);
    }

    @Test
    void keepsIncrementThatRacesWithSpeculativeAttempt() {
        long timestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(100));
        long speculativeTimestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(100));
        assertThat(awaitError(send(second, QUORUM, DELETE, timestamp))).isEmpty();

        incrementInsideDelete(speculativeTimestamp, () -> {});
    }

    @Test
    @ExpectedFailure("the later increment")
    void keepsIncrementThatRacesWithAttemptThatBeganBeforeTheResponse() {
        assertThat(awaitError(send(second, QUORUM, DELETE, scenario.getTimestamp())))
                .isEmpty();
        scenario.simulation.runFor(Duration.ofMillis(100));

        incrementInsideDelete(scenario.getTimestamp(), () -> {});
    }

    /** The raise is a multiple of 0.8 s, and the lag reaches the next multiple between the two attempts. */
    @Test
    @ExpectedFailure("the later increment")
    void keepsIncrementsWhenTwoWritersRaiseAttemptsToDifferentTimestamps() {
        admitSlowClients();
        isForwardingBlocked = true;
        execute(second, QUORUM, "DELETE FROM music.plays WHERE k = 1 AND c = 2");
        long timestamp = scenario.getTimestamp() - SLOW_CLIENT_LAG_MICROS + 200_000;

        incrementInsideDelete(timestamp, () -> {
            assertThat(awaitError(send(second, QUORUM, DELETE, timestamp))).isEmpty();
            scenario.simulation.runFor(Duration.ofMillis(200));
        });
    }

    /** Runs beforeIncrement and an increment between the reads and the write of a delete. */
    private void incrementInsideDelete(long timestamp, Runnable beforeIncrement) {
        int readCount = answeredReadCount;
        CompletableFuture<CqlResponse> pausedAttempt = send(third, QUORUM, DELETE, timestamp);
        scenario.simulation.runUntil(() -> answeredReadCount > readCount);
        third.getProcess().pause();
        beforeIncrement.run();
        increment(first, QUORUM, 2);

        third.getProcess().resume();

        assertThat(awaitError(pausedAttempt)).isEmpty();
        assertThat(readConverged()).as("the later increment").containsExactly(2);
    }

    @Test
    void deletesIncrementsOfClientWhoseClockIsAheadOfItsOwn() {
        assertThat(awaitError(send(first, QUORUM, formatIncrement(1), scenario.getTimestamp() + 500_000)))
                .isEmpty();

        assertThat(awaitError(send(second, QUORUM, DELETE, scenario.getTimestamp() - 500_000)))
                .isEmpty();

        assertThat(readConverged()).isEmpty();
    }

    @Test
    void refusesDeleteWhoseTimestampCannotCoverAnIncrement() {
        assertThat(awaitError(send(first, QUORUM, DELETE, scenario.getTimestamp() + 500_000)))
                .isEmpty();
        increment(first, QUORUM, 1);

        CqlResponse response = scenario.simulation.await(send(second, QUORUM, DELETE, scenario.getTimestamp()));

        assertThat(response.error()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(response.message()).contains("was not applied", "new timestamp");
        assertThat(readConverged()).containsExactly(1);
    }

    /** The second delete may be that of another client, whose clock is behind. */
    @ParameterizedTest
    @MethodSource("listDeletes")
    void acknowledgesNoDeleteThatLeavesIncrementAfterEqualTimestamp(String delete) {
        long timestamp = scenario.getTimestamp();
        assertThat(awaitError(send(first, QUORUM, delete, timestamp))).isEmpty();
        assertThat(awaitError(send(second, QUORUM, delete, timestamp))).isEmpty();
        increment(first, QUORUM, 1);

        CqlResponse response = scenario.simulation.await(send(second, QUORUM, delete, timestamp));

        assertThat(response.error()).isIn(ErrorCode.WRITE_FAILURE, ErrorCode.WRITE_TIMEOUT);
        assertThat(awaitError(send(second, QUORUM, delete, scenario.getTimestamp())))
                .isEmpty();
        assertThat(readConverged()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listDeletes")
    void acceptsDeleteThatLaterDeleteOfPartitionCovers(String delete) {
        long timestamp = scenario.getTimestamp();
        assertThat(awaitError(send(first, QUORUM, "DELETE FROM music.plays WHERE k = 1", timestamp + 1_000)))
                .isEmpty();

        assertThat(awaitError(send(second, QUORUM, delete, timestamp))).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listDeletes")
    void appliesDeleteOfAdmittedSlowClientOnce(String delete) {
        admitSlowClients();
        increment(first, QUORUM, 1);
        long timestamp = scenario.getTimestamp() - SLOW_CLIENT_LAG_MICROS;

        assertThat(awaitError(send(second, QUORUM, delete, timestamp))).isEmpty();
        increment(first, QUORUM, 2);
        passWriteWindow();

        assertThat(awaitError(send(third, QUORUM, delete, timestamp))).contains("was not applied");
        assertThat(readConverged()).containsExactly(2);
    }

    @Test
    void keepsIncrementsWhenAdmittedAttemptIsOverOneHourOld() {
        admitSlowClients();
        long timestamp = scenario.getTimestamp() - 5 * SLOW_CLIENT_LAG_MICROS;
        assertThat(awaitError(send(second, QUORUM, DELETE, timestamp))).isEmpty();
        increment(first, QUORUM, 2);

        var _ = awaitError(send(third, QUORUM, DELETE, timestamp));

        assertThat(readConverged()).as("the later increment").containsExactly(2);
    }

    @Test
    void deletesAgainAfterWriteWindowForClientThatLagsByOverOneHour() {
        deleteTwiceAcrossWriteWindow(1_000);

        assertThat(readConverged()).isEmpty();
    }

    @Test
    @ExpectedFailure("the later increment")
    void keepsIncrementsWhenAttemptOverOneHourOldIsOneWriteWindowLate() {
        deleteTwiceAcrossWriteWindow(0);

        assertThat(readConverged()).as("the later increment").containsExactly(2);
    }

    private void deleteTwiceAcrossWriteWindow(long timestampStep) {
        admitSlowClients();
        long timestamp = scenario.getTimestamp() - 5 * SLOW_CLIENT_LAG_MICROS;
        assertThat(awaitError(send(second, QUORUM, DELETE, timestamp))).isEmpty();
        increment(first, QUORUM, 2);
        passWriteWindow();
        var _ = awaitError(send(third, QUORUM, DELETE, timestamp + timestampStep));
    }

    @Test
    @ExpectedFailure("the delete")
    void appliesDeleteOfSlowClientWhoseTimestampIsBelowFold() {
        admitSlowClients();
        increment(first, QUORUM, 1);
        increment(second, QUORUM, 1);
        passWriteWindow();
        passWriteWindow();
        increment(first, QUORUM, 1);

        String error = awaitError(send(second, QUORUM, DELETE, scenario.getTimestamp() - SLOW_CLIENT_LAG_MICROS));

        assertThat(error).as("the delete").isEmpty();
    }

    /** Import mode admits the same default timestamps as a raised cql.max_timestamp_lag. */
    private void admitSlowClients() {
        execute(first, ALL, "ALTER TABLE music.plays WITH import_mode = true");
        scenario.converge();
    }

    @Test
    void deletesIncrementsOfItsOwnBatch() {
        assertThat(awaitError(send(first, QUORUM, DELETE, scenario.getTimestamp() + 500_000)))
                .isEmpty();

        execute(first, QUORUM, "BEGIN COUNTER BATCH " + formatIncrement(1) + "; " + DELETE + "; APPLY BATCH");

        assertThat(readConverged()).isEmpty();
    }

    /** The other replicas may have cut over, and then need not read the one that is cut off. */
    @Test
    void refusesDeleteAtOneOnSingleReplicaWhileFactorRises() {
        increment(first, ALL, 1);
        changeFactor(1);
        scenario.converge();
        SimulatedNode replica = scenario.cluster
                .listNodes(node -> getReplicas(node).isCurrent(node.getNodeId()))
                .getFirst();
        changeFactor(3);
        scenario.simulation.runUntil(() -> getReplicas(replica).isJoint());
        scenario.isolateNode(replica);

        CqlResponse response = scenario.simulation.await(send(replica, ONE, DELETE, scenario.getTimestamp()));

        assertThat(response.error()).isEqualTo(ErrorCode.UNAVAILABLE);
        scenario.simulation.getNetwork().heal();
        assertThat(readConverged()).containsExactly(1);
    }

    private void changeFactor(int factor) {
        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(factor)));
    }

    private ReplicaSet getReplicas(SimulatedNode node) {
        TableMetadata table = scenario.cluster.getTable("plays");
        long token = PartitionKey.of(table.id(), new byte[] {0, 0, 0, 1}).token();
        return node.getMetadata()
                .getReplicaSet(
                        table.keyspaceId(),
                        Tokens.getRange(token, node.getMetadata().getRangeCount()));
    }

    /** Returns the error message, which is empty on success. */
    private String awaitError(CompletableFuture<CqlResponse> response) {
        return scenario.simulation.await(response).message();
    }
}
