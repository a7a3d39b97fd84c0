package dev.tutti.simulator.scenario.transaction;

import static dev.tutti.simulator.scenario.transaction.PaxosScenario.ROW;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.TABLE;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isOfKind;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.types.Values;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.TransactionStatistics;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.transaction.PaxosScenario.Kind;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForwardedStatementTest {
    private static final String APPEND = "UPDATE " + TABLE + " SET l = l + [7]" + ROW + " IF a = null";

    private final PaxosScenario paxos = new PaxosScenario(true, 3_600);
    private final SimulatedNode first = paxos.first;
    private final SimulatedNode second = paxos.second;
    private final SimulatedNode third = paxos.third;

    private void appendThroughHeldMessage() {
        paxos.hold(isOfKind(Kind.FORWARD));
        var append = paxos.start(second, APPEND);
        paxos.holdNothing();
        paxos.deliver(isOfKind(Kind.FORWARD));
        assertThat(paxos.isApplied(append)).isTrue();
    }

    @Test
    void executesADuplicatedStatementOnce() {
        appendThroughHeldMessage();

        paxos.deliver(isOfKind(Kind.FORWARD));

        assertThat(paxos.read(third)).containsExactly(7);
    }

    @Test
    void executesNoDuplicateAfterARestartOfTheReplica() {
        appendThroughHeldMessage();
        paxos.resumeRepair();
        paxos.scenario.restart(first);
        paxos.scenario.converge();

        paxos.deliver(isOfKind(Kind.FORWARD));

        assertThat(paxos.read(first)).containsExactly(7);
    }

    @Test
    void executesNoStatementWhoseCoordinatorHasReportedATimeout() {
        paxos.hold(isOfKind(Kind.FORWARD));
        assertThat(paxos.simulation.await(paxos.start(second, APPEND)).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        paxos.holdNothing();
        assertThat(paxos.read(third)).isEmpty();

        paxos.deliver(isOfKind(Kind.FORWARD));

        assertThat(paxos.read(third)).isEmpty();
    }

    /** Until a peer reports its time, the cluster clock of a resumed node leaves out most of the pause. */
    @Test
    void executesNoStatementWhoseDeadlinePassedDuringAPauseOfTheReplica() {
        paxos.hold(isOfKind(Kind.FORWARD));
        var append = paxos.start(second, APPEND);
        paxos.holdNothing();
        paxos.simulation.runFor(PaxosScenario.TIMEOUT.minusSeconds(2));
        paxos.drop(isTo(first));
        first.getProcess().pause();
        // By the replica's clock the deadline passes just before the pause ends. Later, a closed timestamp would reveal
        // that.
        paxos.simulation.runFor(Duration.ofMillis(2_650));

        paxos.drop(isTo(first).and(message -> message.target().shard() == Endpoint.CONTROL_SHARD));
        paxos.deliver(isOfKind(Kind.FORWARD));
        first.getProcess().resume();

        assertThat(paxos.simulation.await(append).error()).isEqualTo(ErrorCode.OVERLOADED);
        paxos.drop(_ -> false);
        assertThat(paxos.read(third)).isEmpty();
    }

    @Test
    void executesNoStatementWhoseDeadlinePassedDuringAPauseOfTheCoordinator() {
        CqlClient client = paxos.connect(second);
        paxos.simulation.await(client.getLogin());
        var errors = new ArrayList<ErrorCode>();
        // Whether the resumed node already refuses the statement for its unconfirmed clock depends on the phase of
        // gossip.
        for (int pauseIndex = 0; pauseIndex < 10; pauseIndex++) {
            second.getProcess().pause();
            var append = client.execute(ConsistencyLevel.QUORUM, APPEND);
            paxos.simulation.runFor(PaxosScenario.TIMEOUT.plusSeconds(2));
            assertThat(paxos.read(third)).isEmpty();

            second.getProcess().resume();

            errors.add(paxos.simulation.await(append).error());
            assertThat(paxos.read(third)).isEmpty();
            paxos.simulation.runFor(Duration.ofMillis(2_000 + 23 * pauseIndex));
        }

        assertThat(errors).contains(ErrorCode.OVERLOADED).isSubsetOf(ErrorCode.OVERLOADED, ErrorCode.IS_BOOTSTRAPPING);
        assertThat(paxos.isApplied(paxos.start(second, APPEND))).isTrue();
    }

    @Test
    void turnsToTheNextReplicaOnceTheFirstHasStopped() {
        first.getMachine().killProcess();
        paxos.simulation.runFor(Duration.ofSeconds(1));

        assertThat(paxos.isApplied(paxos.startClaim(third, "a", 1))).isTrue();
    }

    @Test
    void repeatsAReadAtTheNextReplicaIfTheFirstStopsDuringIt() {
        paxos.hold(isOfKind(Kind.FORWARD).and(isTo(first)));
        var read = paxos.startRead(third);
        paxos.runUntilIdle();

        first.getMachine().killProcess();

        assertThat(paxos.getValues(read)).isEmpty();
    }

    @Test
    void takesOverAnExpiredLeaseWithoutWaiting() {
        String claim = "INSERT INTO " + TABLE + " (k, c, a) VALUES (1, 1, 1) IF NOT EXISTS USING TTL 2";
        assertThat(paxos.isApplied(paxos.start(second, claim))).isTrue();

        CompletableFuture<CqlResponse> response;
        do {
            response = paxos.start(second, claim);
            assertThat(response).isDone();
        } while (!paxos.isApplied(response));
    }

    @Test
    void servesAllContendersInFewRounds() {
        CqlClient client = paxos.connect(first);
        paxos.simulation.await(client.getLogin());
        // All updates must exceed this cell, so only their round can order their timestamps.
        long timestamp = paxos.scenario.getTimestamp() + 1_900_000;
        var _ = paxos.getValues(
                paxos.start(first, "UPDATE " + TABLE + " USING TIMESTAMP " + timestamp + " SET a = 0" + ROW));
        List<Integer> values =
                IntStream.range(0, 32).map(index -> 100 - index).boxed().toList();
        List<CompletableFuture<CqlResponse>> responses = values.stream()
                .map(value -> client.execute(
                        ConsistencyLevel.QUORUM,
                        "UPDATE " + TABLE + " SET a = " + value + ", l = l + [" + value + "]" + ROW + " IF b = null"))
                .toList();

        assertThat(responses).allMatch(paxos::isApplied);
        List<Integer> row = paxos.read(third);
        assertThat(row.getFirst()).isEqualTo(values.getLast());
        assertThat(row.subList(1, row.size())).isEqualTo(values);
        TransactionStatistics statistics = paxos.simulation
                .await(first.call(DataNode::getStatus))
                .getFirst()
                .transactions();
        assertThat(statistics.appliedCount()).isEqualTo(values.size());
        assertThat(statistics.roundCount()).isLessThan(10);
    }

    @Test
    void writesAboveACellWithAFutureTimestamp() {
        var _ = paxos.getValues(paxos.start(
                second,
                "UPDATE " + TABLE + " USING TIMESTAMP " + (paxos.scenario.getTimestamp() + 1_900_000) + " SET a = 1"
                        + ROW));

        assertThat(paxos.isApplied(paxos.start(second, "UPDATE " + TABLE + " SET a = 2" + ROW + " IF a = 1")))
                .isTrue();

        assertThat(paxos.read(third)).containsExactly(2);
    }

    @Test
    void writesAboveATombstoneThatReadsOmit() {
        long earlierTimestamp = paxos.scenario.getTimestamp();
        var _ = paxos.getValues(paxos.start(second, "DELETE FROM " + TABLE + " WHERE k = 1 AND c > 0"));
        paxos.resumeRepair();
        paxos.scenario.converge();
        assertThat(paxos.read(third)).isEmpty();

        var insert = paxos.connect(second)
                .execute(
                        ConsistencyLevel.QUORUM,
                        "INSERT INTO " + TABLE + " (k, c, a) VALUES (1, 1, 5) IF NOT EXISTS",
                        earlierTimestamp);

        assertThat(paxos.isApplied(insert)).isTrue();
        assertThat(paxos.read(third)).containsExactly(5);
    }

    @Test
    void deletesAboveTheRowsThatABatchDoesNotTest() {
        var _ = paxos.getValues(paxos.start(
                second,
                "UPDATE " + TABLE + " USING TIMESTAMP " + (paxos.scenario.getTimestamp() + 1_900_000) + " SET a = 1"
                        + ROW));

        var batch = paxos.start(
                second,
                "BEGIN BATCH INSERT INTO " + TABLE + " (k, c) VALUES (1, 9) IF NOT EXISTS; DELETE FROM " + TABLE
                        + " WHERE k = 1 AND c < 9; APPLY BATCH");

        assertThat(paxos.isApplied(batch)).isTrue();
        assertThat(paxos.read(third)).isEmpty();
    }

    @Test
    void refusesAnUpdateUnderATimestampThatIsBeyondTheLimit() {
        var rows = new RowListWriter();
        rows.beginRow(RowKeys.getPartitionTombstoneKey());
        rows.writeTombstone(
                Atoms.ROW_TOMBSTONE_COLUMN, null, paxos.scenario.getTimestamp() + TimeUnit.HOURS.toMicros(1));
        rows.endRow();
        var key = PartitionKey.of(paxos.scenario.cluster.getTable("claims").id(), Values.ofInt(1));
        paxos.scenario.writeMutation(first, new Mutation(key, rows.output().toByteArray()), ConsistencyLevel.ALL);

        CqlResponse response = paxos.simulation.await(paxos.startClaim(second, "a", 1));

        assertThat(response.error()).isEqualTo(ErrorCode.INVALID);
        assertThat(response.message()).contains("would hide the update");
    }
}
