package dev.tutti.simulator.scenario.transaction;

import static dev.tutti.simulator.scenario.transaction.PaxosScenario.ROW;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.TABLE;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.TIMEOUT;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isFrom;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isOfKind;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.MessageType;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.transaction.PaxosScenario.Kind;
import dev.tutti.simulator.statement.CqlResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Conditional updates that reach their proposer after their client or their coordinator has given up. */
class LateUpdateTest {
    private static final String APPEND = "UPDATE " + TABLE + " SET l = l + [7]" + ROW + " IF a = null";
    private static final String ACQUIRE = "INSERT INTO " + TABLE + " (k, c, a) VALUES (1, 1, 7) IF NOT EXISTS";
    private static final String RELEASE = "DELETE FROM " + TABLE + ROW + " IF a = 7";

    private final PaxosScenario paxos = new PaxosScenario(true, 3_600);
    private final SimulatedNode first = paxos.first;
    private final SimulatedNode second = paxos.second;
    private final SimulatedNode third = paxos.third;

    private CompletableFuture<CqlResponse> startAt(SimulatedNode node, String text, long timestamp) {
        var response = paxos.connect(node).execute(ConsistencyLevel.QUORUM, text, timestamp);
        paxos.runUntilIdle();
        return response;
    }

    private void requireApplied(String text) {
        assertThat(paxos.isApplied(startAt(third, text, paxos.scenario.getTimestamp())))
                .isTrue();
    }

    /** The client gives up after 600 ms, the shortest default timeout of a driver. */
    private void releaseAndAcquireAgain() {
        paxos.simulation.runFor(Duration.ofMillis(600));
        requireApplied(RELEASE);
        requireApplied(ACQUIRE);
        paxos.simulation.runFor(Duration.ofSeconds(1));
    }

    @Test
    void refusesReleaseThatArrivesAfterNextAcquisition() {
        requireApplied(ACQUIRE);
        long timestamp = paxos.scenario.getTimestamp();
        releaseAndAcquireAgain();

        CqlResponse release = paxos.simulation.await(startAt(second, RELEASE, timestamp));

        assertThat(release.error()).isEqualTo(ErrorCode.INVALID);
        assertThat(release.message()).contains("could undo a later write");
        assertThat(paxos.read(third)).containsExactly(7);
    }

    @Test
    void refusesReleaseThatIsForwardedAfterNextAcquisition() {
        requireApplied(ACQUIRE);
        paxos.hold(isOfKind(Kind.FORWARD).and(isFrom(second)));
        var release = startAt(second, RELEASE, paxos.scenario.getTimestamp());
        releaseAndAcquireAgain();

        paxos.deliver(isOfKind(Kind.FORWARD));

        assertThat(paxos.simulation.await(release).error()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(paxos.read(third)).containsExactly(7);
    }

    @Test
    void refusesAcquisitionThatArrivesAfterRelease() {
        long timestamp = paxos.scenario.getTimestamp();
        paxos.simulation.runFor(Duration.ofSeconds(2));
        requireApplied(ACQUIRE);
        requireApplied(RELEASE);
        paxos.resumeRepair();
        paxos.scenario.converge();

        assertThat(paxos.isApplied(startAt(second, ACQUIRE, timestamp))).isFalse();
        assertThat(paxos.read(third)).isEmpty();
    }

    @Test
    void appliesUpdatesOfClientWhoseClockIsBehind() {
        for (String text : List.of(ACQUIRE, RELEASE, ACQUIRE)) {
            long timestamp = paxos.scenario.getTimestamp() - TimeUnit.SECONDS.toMicros(2);
            assertThat(paxos.isApplied(startAt(second, text, timestamp))).isTrue();
        }
    }

    @Test
    void appliesNoUpdateAfterTimeoutOfCoordinatorWhoseClockRaces() {
        paxos.hold(isOfKind(Kind.FORWARD));
        var append = paxos.start(second, APPEND);
        paxos.holdNothing();
        second.getMachine().getClock().advanceBothClocks(TIMEOUT.multipliedBy(2).toNanos());
        assertThat(paxos.simulation.await(append).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(paxos.read(third)).isEmpty();

        paxos.deliver(isOfKind(Kind.FORWARD));
        paxos.runUntilIdle();

        assertThat(paxos.read(third)).isEmpty();
    }

    @Test
    void appliesUpdateOnceIfItsReplicaIsPausedWithItsClocks() {
        paxos.hold(isOfKind(Kind.FORWARD));
        var append = paxos.start(second, APPEND);
        paxos.holdNothing();
        first.getProcess().pause();
        first.getMachine().getClock().setRate(0, false);
        assertThat(paxos.isApplied(append)).isTrue();

        first.getMachine().getClock().setRate(1, false);
        first.getMachine().getClock().setOffsetMicros(0);
        first.getProcess().resume();
        paxos.simulation.runFor(Duration.ofSeconds(5));
        paxos.deliver(isOfKind(Kind.FORWARD));
        paxos.runUntilIdle();

        assertThat(paxos.read(third)).containsExactly(7);
    }

    @Test
    void sendsUpdateAgainIfItsReplicaHasRestarted() {
        paxos.hold(isOfKind(Kind.FORWARD));
        var append = paxos.start(second, APPEND);
        paxos.holdNothing();
        paxos.scenario.restart(first);
        paxos.simulation.runFor(Duration.ofSeconds(1));

        paxos.deliver(isOfKind(Kind.FORWARD));

        assertThat(paxos.isApplied(append)).isTrue();
        assertThat(paxos.read(third)).containsExactly(7);
    }

    @Test
    void servesOtherCoordinatorsWhileOneDoesNotConfirm() {
        paxos.drop(isFrom(second).and(message -> message.type() == MessageType.ORIGIN_RESPONSE));
        var unconfirmed = paxos.start(second, APPEND);

        assertThat(paxos.isApplied(paxos.start(third, APPEND.replace("[7]", "[8]"))))
                .isTrue();
        paxos.drop(_ -> false);
        assertThat(paxos.read(third)).startsWith(8);

        assertThat(paxos.isApplied(unconfirmed)).isTrue();
        assertThat(paxos.read(third)).containsExactly(8, 7);
    }
}
