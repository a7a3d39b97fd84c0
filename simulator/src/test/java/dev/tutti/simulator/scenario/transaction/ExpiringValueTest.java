package dev.tutti.simulator.scenario.transaction;

import static dev.tutti.simulator.scenario.transaction.PaxosScenario.ROW;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.replication.DataNode;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values with a TTL, under proposers whose clocks differ. */
class ExpiringValueTest {
    private static final long SECOND_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final long SKEW_MICROS = 190_000;

    private static void writeLease(PaxosScenario paxos, int ttlSeconds) {
        assertThat(paxos.isApplied(paxos.start(
                        paxos.first,
                        "UPDATE " + TABLE + " USING TTL " + ttlSeconds + " SET a = 1" + ROW + " IF a = null")))
                .isTrue();
    }

    /** Returns a scenario in which a lease has just expired by the clock of first, and not by that of second. */
    private static PaxosScenario createDisputedLease(boolean allowsForwarding) {
        var paxos = new PaxosScenario(allowsForwarding, 5);
        paxos.first.getMachine().getClock().setOffsetMicros(SKEW_MICROS);
        paxos.second.getMachine().getClock().setOffsetMicros(-SKEW_MICROS);
        paxos.simulation.runFor(Duration.ofSeconds(2));
        runToNextSecond(paxos.first, paxos);
        writeLease(paxos, 1);
        runToNextSecond(paxos.first, paxos);
        return paxos;
    }

    private static void runToNextSecond(SimulatedNode node, PaxosScenario paxos) {
        long wallMicros = node.getMachine().getClock().getWallMicros();
        paxos.simulation.runFor(
                Duration.ofNanos(TimeUnit.MICROSECONDS.toNanos(SECOND_MICROS - wallMicros % SECOND_MICROS + 1)));
    }

    private static List<Integer> getValuesWithoutWaiting(PaxosScenario paxos, CompletableFuture<CqlResponse> response) {
        paxos.runUntilIdle();
        assertThat(response).isDone();
        return paxos.getValues(response);
    }

    @Test
    void renewsNoLeaseThatANodeWithALaterClockHasFoundExpired() {
        PaxosScenario paxos = createDisputedLease(false);
        assertThat(paxos.isApplied(paxos.startClaim(paxos.first, "b", 2))).isTrue();

        var renewal = paxos.start(paxos.second, "UPDATE " + TABLE + " USING TTL 9 SET a = 1" + ROW + " IF a = 1");

        assertThat(paxos.getValues(renewal)).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void showsNoExpiredValueToACoordinatorWhoseClockIsBehind(boolean allowsForwarding) {
        PaxosScenario paxos = createDisputedLease(allowsForwarding);

        assertThat(getValuesWithoutWaiting(paxos, paxos.startRead(paxos.first))).isEmpty();
        assertThat(getValuesWithoutWaiting(paxos, paxos.startRead(paxos.second)))
                .isEmpty();
    }

    @Test
    void servesAPartitionInWhichAValueExpiresEverySecond() {
        var paxos = new PaxosScenario(true, 3_600);
        runToNextSecond(paxos.first, paxos);
        for (int second = 1; second <= 5; second++) {
            String using = " USING TTL " + second;
            var _ = paxos.getValues(
                    paxos.start(paxos.second, "UPDATE " + TABLE + using + " SET l = l + [" + second + "]" + ROW));
            var _ = paxos.getValues(paxos.start(
                    paxos.second,
                    "UPDATE " + TABLE + using + " SET a = " + second + " WHERE k = 1 AND c = " + (10 + second)));
        }

        for (int second = 1; second < 5; second++) {
            runToNextSecond(paxos.first, paxos);
            var update = paxos.start(paxos.second, "UPDATE " + TABLE + " SET b = 1" + ROW + " IF a = null");
            assertThat(getValuesWithoutWaiting(paxos, update)).containsExactly(1);
            var read = paxos.connect(paxos.third)
                    .executeSerial("SELECT a FROM " + TABLE + " WHERE k = 1 AND c > 10 LIMIT 1");
            assertThat(getValuesWithoutWaiting(paxos, read)).containsExactly(second + 1);
        }
    }

    @Test
    void endsNoLeaseByAClockThatHasJustJumpedAhead() {
        var paxos = new PaxosScenario(true, 3_600);
        writeLease(paxos, 600);
        CqlClient client = paxos.connect(paxos.first);
        paxos.simulation.await(client.getLogin());

        paxos.first.getMachine().getClock().advanceBothClocks(TimeUnit.HOURS.toNanos(1));
        CqlResponse response = paxos.simulation.await(client.executeSerial("SELECT a FROM " + TABLE + ROW));

        assertThat(response.isSuccess() && response.values().isEmpty())
                .as("%s misses the lease", response)
                .isFalse();
    }

    @Test
    void purgesTheTimeOfARound() {
        PaxosScenario paxos = createDisputedLease(true);
        assertThat(paxos.read(paxos.first)).isEmpty();
        paxos.resumeRepair();
        int ballotTableId = InternalTable.BALLOTS.getTableId(
                paxos.scenario.cluster.getTable("claims").id());

        paxos.scenario.cluster.waitUntilNone(() -> {
            paxos.scenario.purge();
            return paxos.simulation
                            .await(paxos.third.call(DataNode::estimateTableSizes))
                            .getFirst()
                            .containsKey(ballotTableId)
                    ? Optional.of("the ballot table is not empty")
                    : Optional.empty();
        });
    }
}
