package dev.tutti.simulator.scenario.transaction;

import static dev.tutti.simulator.scenario.transaction.PaxosScenario.ROW;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.TABLE;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.TIMEOUT;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.involves;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isFrom;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isOfKind;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.transaction.PaxosScenario.Kind;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Each node proposes by itself, and a quorum is chosen so that it has the least information. */
class CompetingProposerTest {
    private final PaxosScenario paxos = new PaxosScenario(false, 3_600);
    private final SimulatedNode first = paxos.first;
    private final SimulatedNode second = paxos.second;
    private final SimulatedNode third = paxos.third;

    @Test
    void marksNoUpdateAsCommittedThatOnlyItsProposerHas() {
        paxos.hold(isOfKind(Kind.COMMIT));
        var _ = paxos.startClaim(first, "a", 1);
        paxos.hold(involves(first));

        assertThat(paxos.getValues(paxos.startClaim(second, "b", 2))).containsExactly(0, 1);
    }

    @Test
    void readsAgainIfOneReplyPrecedesTheCommitThatAnotherMarks() {
        paxos.hold(isOfKind(Kind.COMMIT).or(involves(second)));
        var earlierClaim = paxos.startClaim(first, "a", 1);
        var laterClaim = paxos.startClaim(second, "b", 2);
        paxos.hold(isTo(second).and(isOfKind(Kind.MARK)));
        paxos.deliver(isOfKind(Kind.COMMIT).and(isTo(second)));
        assertThat(paxos.isApplied(earlierClaim)).isTrue();
        paxos.runUntilIdle();

        paxos.hold(involves(first));
        paxos.deliver(isFrom(second).and(isTo(third)));

        assertThat(paxos.getValues(laterClaim)).containsExactly(0, 1);
    }

    @Test
    void usesNoRowsOfAReplicaThatHasTheMarkerWithoutTheCommit() {
        paxos.hold(isOfKind(Kind.COMMIT).and(isTo(second)));
        assertThat(paxos.isApplied(paxos.startClaim(first, "a", 1))).isTrue();

        paxos.hold(isOfKind(Kind.PREPARE).and(isFrom(second)));
        var claim = paxos.startClaim(second, "b", 2);
        paxos.hold(involves(first));
        paxos.deliver(isOfKind(Kind.PREPARE).and(isTo(third)));

        assertThat(paxos.getValues(claim)).containsExactly(0, 1);
    }

    @Test
    void returnsNoSecondReadThatOtherRoundsHaveOverlapped() {
        paxos.hold(isOfKind(Kind.COMMIT, Kind.READ));
        var _ = paxos.start(second, "UPDATE " + TABLE + " SET l = [9]" + ROW);
        var read = paxos.startRead(second);
        paxos.runUntilIdle();
        paxos.hold(isTo(third));
        assertThat(paxos.isApplied(paxos.startClaim(first, "a", 1))).isTrue();
        paxos.hold(isTo(third).and(isOfKind(Kind.PREPARE)));
        assertThat(paxos.isApplied(paxos.start(first, "UPDATE " + TABLE + " SET b = 2" + ROW + " IF a = 1")))
                .isTrue();

        paxos.holdNothing();
        paxos.deliver(isOfKind(Kind.READ).and(isFrom(second)).and(isTo(third)));

        assertThat(paxos.getValues(read)).containsExactly(1, 2, 9);
    }

    @Test
    void keepsTheVoteOfAReplicaThatLosesItsDisk() {
        paxos.hold(involves(third).or(isOfKind(Kind.ACCEPT)));
        var earlierClaim = paxos.startClaim(first, "a", 1);
        paxos.hold(isOfKind(Kind.RESPONSE));
        paxos.deliver(isOfKind(Kind.ACCEPT).and(isTo(second)));
        paxos.runUntilIdle();
        second.getMachine().losePower();
        second.getMachine().getDisk().erase();
        second.setReplacedAddress(second.getAddress());
        second.start();
        paxos.resumeRepair();
        paxos.scenario.converge();

        paxos.hold(involves(first));
        var laterClaim = paxos.startClaim(third, "b", 2);
        assertThat(paxos.getValues(laterClaim)).containsExactly(0, 1);
        paxos.holdNothing();
        paxos.deliver(isOfKind(Kind.RESPONSE));
        paxos.simulation.await(earlierClaim);

        assertThat(paxos.read(first)).containsExactly(1);
    }

    @Test
    void countsNoVoteOfAnOldDiskThatLacksADecidedClaim() {
        paxos.resumeRepair();
        paxos.scenario.converge();
        third.getMachine().killProcess();
        paxos.runUntilIdle();
        SimulatedDisk.Image image = second.getMachine().getDisk().createImage();
        assertThat(paxos.isApplied(paxos.startClaim(first, "a", 1))).isTrue();
        first.getMachine().killProcess();
        second.getMachine().losePower();
        second.getMachine().getDisk().restore(image);
        second.start();
        third.start();
        paxos.simulation.runFor(Duration.ofSeconds(15));

        assertThat(paxos.simulation.await(paxos.startRead(third)).error()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(paxos.simulation.await(paxos.startClaim(third, "b", 2)).error())
                .isEqualTo(ErrorCode.UNAVAILABLE);

        first.start();
        paxos.scenario.converge();
        assertThat(paxos.getValues(paxos.startClaim(third, "b", 2))).containsExactly(0, 1);
    }

    @Test
    void refusesAnAcceptThatArrivesWhileALaterPromiseIsNotDurable() {
        paxos.hold(involves(second).or(isOfKind(Kind.ACCEPT)));
        var _ = paxos.startClaim(first, "a", 1);
        var laterClaim = paxos.startClaim(second, "b", 2);

        paxos.hold(isFrom(first).and(isTo(second)).or(isFrom(second).and(isTo(first))));
        paxos.deliver(isOfKind(Kind.PREPARE).and(isFrom(second)).and(isTo(third)));
        paxos.deliver(isOfKind(Kind.ACCEPT).and(isTo(third)));
        assertThat(paxos.isApplied(laterClaim)).isTrue();
        paxos.runUntilIdle();
        paxos.holdNothing();

        assertThat(paxos.read(third)).containsExactly(2);
    }

    @Test
    void commitsAnUnfinishedUpdateOnlyOnceItIsAcceptedAgain() {
        paxos.hold(isOfKind(Kind.ACCEPT));
        var _ = paxos.startClaim(first, "a", 1);
        paxos.hold(isOfKind(Kind.ACCEPT).or(involves(first)));
        var _ = paxos.startClaim(second, "b", 2);
        // The third node recovers the first claim, and no other node gets its marker.
        var prepareCount = new AtomicInteger();
        paxos.hold(involves(second)
                .or(isOfKind(Kind.MARK))
                .or(isOfKind(Kind.PREPARE).and(_ -> prepareCount.incrementAndGet() > 1)));
        var _ = paxos.startClaim(third, "b", 3);

        paxos.hold(involves(third));
        paxos.simulation.runFor(TIMEOUT.multipliedBy(2));

        assertThat(paxos.read(second)).containsExactly(1);
    }

    @Test
    void neverAppliesAProposedUpdateThatAReadHasMissed() {
        paxos.hold(isOfKind(Kind.ACCEPT));
        var _ = paxos.startClaim(first, "a", 1);
        paxos.hold(involves(first));
        assertThat(paxos.read(third)).isEmpty();
        paxos.runUntilIdle();

        paxos.hold(involves(second));

        assertThat(paxos.read(third)).isEmpty();
    }

    @Test
    void appliesOnceAnUpdateThatAnotherProposerHasRecovered() {
        paxos.hold(isOfKind(Kind.ACCEPT));
        var append = paxos.start(first, "UPDATE " + TABLE + " SET l = l + [7]" + ROW + " IF a = null");
        paxos.hold(isFrom(third));
        assertThat(paxos.read(second)).containsExactly(7);

        paxos.holdNothing();
        paxos.deliver(isOfKind(Kind.ACCEPT));

        assertThat(paxos.isApplied(append)).isTrue();
        assertThat(paxos.read(first)).containsExactly(7);
    }

    @Test
    void answersNoFailedConditionByAnUpdateThatIsNotCommitted() {
        paxos.hold(isOfKind(Kind.PREPARE, Kind.ACCEPT));
        var _ = paxos.start(first, "DELETE FROM " + TABLE + ROW + " IF EXISTS");
        var _ = paxos.startClaim(first, "a", 1);
        var loser = paxos.startClaim(first, "b", 2);
        paxos.hold(isOfKind(Kind.ACCEPT));
        paxos.deliver(isOfKind(Kind.PREPARE));
        paxos.runUntilIdle();
        assertThat(loser).isNotDone();

        paxos.deliver(isOfKind(Kind.ACCEPT));

        assertThat(paxos.getValues(loser)).containsExactly(0, 1);
    }

    @Test
    void showsNoExpiredValueAgainOnANodeWhoseClockIsBehind() {
        first.getMachine().getClock().setOffsetMicros(150_000);
        second.getMachine().getClock().setOffsetMicros(-150_000);
        paxos.simulation.runFor(Duration.ofSeconds(2));
        assertThat(paxos.isApplied(
                        paxos.start(first, "UPDATE " + TABLE + " USING TTL 2 SET a = 1" + ROW + " IF a = null")))
                .isTrue();

        while (!paxos.read(first).isEmpty()) {
            paxos.runUntilIdle();
        }

        assertThat(paxos.read(second)).isEmpty();
    }
}
