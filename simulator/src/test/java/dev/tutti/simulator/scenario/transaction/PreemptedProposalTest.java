package dev.tutti.simulator.scenario.transaction;

import static dev.tutti.simulator.scenario.transaction.PaxosScenario.ROW;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.TABLE;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.involves;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isFrom;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isOfKind;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.transaction.PaxosScenario.Kind;
import dev.tutti.simulator.statement.CqlResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A proposer whose accept another has preempted finds out whether its update was applied. */
class PreemptedProposalTest {
    private static final String APPEND = "UPDATE " + TABLE + " SET l = l + [7]" + ROW + " IF a = null";

    private final PaxosScenario paxos = new PaxosScenario(false, 3_600);
    private final SimulatedNode first = paxos.first;
    private final SimulatedNode second = paxos.second;
    private final SimulatedNode third = paxos.third;

    /** Only the first node accepts the update until {@link #deliverAccepts}. */
    private CompletableFuture<CqlResponse> startProposal(String text, long timestamp) {
        paxos.hold(isOfKind(Kind.ACCEPT));
        var response = paxos.connect(first).execute(ConsistencyLevel.QUORUM, text, timestamp);
        paxos.runUntilIdle();
        return response;
    }

    private void deliverAccepts() {
        paxos.holdNothing();
        paxos.deliver(isOfKind(Kind.ACCEPT).and(isFrom(first)));
    }

    @Test
    void evaluatesDiscardedUpdateAgain() {
        var append = startProposal(APPEND, paxos.scenario.getTimestamp());
        paxos.hold(involves(first));
        assertThat(paxos.read(second)).isEmpty();

        deliverAccepts();

        assertThat(paxos.isApplied(append)).isTrue();
        assertThat(paxos.read(third)).containsExactly(7);
    }

    @Test
    void distinguishesProposalsWithEqualRows() {
        String claim = "UPDATE " + TABLE + " SET a = 1" + ROW + " IF a = null";
        long timestamp = paxos.scenario.getTimestamp();
        var loser = startProposal(claim, timestamp);
        paxos.hold(involves(first).or(isOfKind(Kind.COMMIT).and(isFrom(second))));
        var _ = paxos.connect(second).execute(ConsistencyLevel.QUORUM, claim, timestamp);
        paxos.runUntilIdle();
        assertThat(paxos.read(third)).containsExactly(1);

        deliverAccepts();

        assertThat(paxos.getValues(loser)).containsExactly(0, 1);
    }

    @Test
    void reportsUpdateThatTwoProposersHaveRecoveredInTurn() {
        var append = startProposal(APPEND, paxos.scenario.getTimestamp());
        paxos.hold(isTo(third).or(isOfKind(Kind.ACCEPT)));
        var _ = paxos.startRead(second);
        paxos.runUntilIdle();
        paxos.hold(involves(first));
        assertThat(paxos.read(third)).containsExactly(7);
        assertThat(paxos.isApplied(paxos.start(third, "UPDATE " + TABLE + " SET l = [8]" + ROW + " IF EXISTS")))
                .isTrue();

        deliverAccepts();

        assertThat(paxos.isApplied(append)).isTrue();
        assertThat(paxos.read(third)).containsExactly(8);
    }

    @Test
    void evaluatesNoUpdateAgainWhoseRecoveryRecordIsPurged() {
        var shortGrace = new PaxosScenario(false, 5);
        shortGrace.hold(isOfKind(Kind.ACCEPT));
        var append = shortGrace.start(shortGrace.first, APPEND);
        shortGrace.hold(isFrom(shortGrace.third));
        assertThat(shortGrace.read(shortGrace.second)).containsExactly(7);
        shortGrace.holdNothing();
        shortGrace.resumeRepair();
        shortGrace.scenario.purgeBallots();
        // The partition cache would still return the purged record. It admits a partition at its second read.
        for (int index = 0; index < 200; index++) {
            String delete = "DELETE FROM " + TABLE + " WHERE k = " + (2 + index / 4) + " AND c = 1 IF EXISTS";
            assertThat(shortGrace.isApplied(shortGrace.start(shortGrace.second, delete)))
                    .isFalse();
        }
        assertThat(append).isNotDone();

        shortGrace.deliver(isOfKind(Kind.ACCEPT));

        assertThat(shortGrace.simulation.await(append).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(shortGrace.read(shortGrace.third)).containsExactly(7);
    }
}
