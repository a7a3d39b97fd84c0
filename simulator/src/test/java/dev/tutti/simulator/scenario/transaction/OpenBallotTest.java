package dev.tutti.simulator.scenario.transaction;

import static dev.tutti.simulator.scenario.transaction.PaxosScenario.ROW;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.TABLE;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.TIMEOUT;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.involves;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isOfKind;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.cql.types.Values;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.transaction.PaxosScenario.Kind;
import dev.tutti.simulator.transaction.TransactionWorkload;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What becomes of ballots whose proposer has stopped, and of finished ones. */
class OpenBallotTest {
    private static final String SELECT = "SELECT a FROM " + TABLE + ROW;

    /** Leaves a claim that all replicas have accepted, and that none has committed. */
    private static PaxosScenario createUncommittedClaim() {
        var paxos = new PaxosScenario(false, 3_600);
        paxos.hold(isOfKind(Kind.ACCEPT));
        var _ = paxos.startClaim(paxos.first, "a", 1);
        paxos.first.getMachine().killProcess();
        paxos.deliver(isOfKind(Kind.ACCEPT));
        paxos.runUntilIdle();
        paxos.holdNothing();
        assertThat(paxos.getValues(paxos.start(paxos.second, SELECT))).isEmpty();
        return paxos;
    }

    @Test
    void commitsADecidedUpdateWithoutAFurtherStatement() {
        PaxosScenario paxos = createUncommittedClaim();

        paxos.simulation.runFor(TIMEOUT.multipliedBy(2));

        assertThat(paxos.getValues(paxos.start(paxos.second, SELECT))).containsExactly(1);
    }

    @Test
    void findsAnOpenBallotAfterARestartOfAllNodes() {
        PaxosScenario paxos = createUncommittedClaim();
        paxos.scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        paxos.scenario.cluster.getNodes().forEach(SimulatedNode::start);
        paxos.resumeRepair();

        paxos.simulation.runFor(TIMEOUT.multipliedBy(4));

        assertThat(paxos.getValues(paxos.start(paxos.second, SELECT))).containsExactly(1);
        assertThat(TransactionWorkload.findOpenBallot(paxos.scenario.cluster)).isEmpty();
    }

    @Test
    void settlesABallotThatOnlyRepairHasBrought() {
        var paxos = new PaxosScenario(false, 3_600);
        // The scans that follow the start and the creation of the table.
        paxos.simulation.runFor(TIMEOUT);
        paxos.hold(isOfKind(Kind.PREPARE));
        var _ = paxos.startClaim(paxos.first, "a", 1);
        paxos.resumeRepair();
        paxos.scenario.converge();
        paxos.first.getMachine().killProcess();
        paxos.holdNothing();
        assertThat(TransactionWorkload.findOpenBallot(paxos.scenario.cluster)).isPresent();

        paxos.simulation.runFor(TIMEOUT.multipliedBy(4));

        assertThat(TransactionWorkload.findOpenBallot(paxos.scenario.cluster)).isEmpty();
    }

    @Test
    void waitsForRepairBeforeItVoidsAProposalThatIsBackdated() {
        var paxos = new PaxosScenario(false, 5);
        paxos.hold(isOfKind(Kind.COMMIT));
        var _ = paxos.startClaim(paxos.first, "a", 1);
        paxos.hold(involves(paxos.first));
        paxos.simulation.runFor(Duration.ofSeconds(6));
        // What the former period refused stays refused, also to a late commit.
        paxos.scenario.executeStatement(
                paxos.connect(paxos.second), "ALTER TABLE " + TABLE + " WITH gc_grace_seconds = 3600");

        var laterClaim = paxos.startClaim(paxos.second, "b", 2);
        paxos.simulation.runFor(Duration.ofSeconds(2));
        assertThat(laterClaim).isNotDone();
        paxos.resumeRepair();

        assertThat(paxos.getValues(laterClaim)).containsExactly(0, 1);
    }

    @Test
    void servesPartitionWithBackdatedProposalWhileReplicaIsDown() {
        var paxos = new PaxosScenario(false, 5);
        paxos.hold(isOfKind(Kind.COMMIT));
        var _ = paxos.startClaim(paxos.first, "a", 1);
        paxos.first.getMachine().killProcess();
        paxos.holdNothing();
        paxos.resumeRepair();
        paxos.simulation.runFor(Duration.ofSeconds(6));

        assertThat(paxos.simulation.await(paxos.startRead(paxos.second)).error())
                .as("error of the SERIAL read")
                .isNull();
        assertThat(paxos.read(paxos.third)).containsExactly(1);
        assertThat(paxos.isApplied(paxos.start(paxos.second, "UPDATE " + TABLE + " SET a = 2" + ROW + " IF a = 1")))
                .isTrue();
    }

    @Test
    @ExpectedFailure("error of the SERIAL read")
    void servesPartitionWithBackdatedProposalAfterGracePeriodIsRaised() {
        var paxos = new PaxosScenario(false, 5);
        paxos.hold(isOfKind(Kind.COMMIT));
        var _ = paxos.startClaim(paxos.first, "a", 1);
        paxos.first.getMachine().killProcess();
        paxos.holdNothing();
        paxos.simulation.runFor(Duration.ofSeconds(6));
        paxos.scenario.executeStatement(
                paxos.connect(paxos.second), "ALTER TABLE " + TABLE + " WITH gc_grace_seconds = 3600");

        assertThat(paxos.simulation.await(paxos.startRead(paxos.second)).error())
                .as("error of the SERIAL read")
                .isNull();
    }

    /** The absent replica may have a later delete, which it must not purge before it has pulled the commit. */
    @Test
    void fencesPurgingWithLateCommit() {
        var paxos = new PaxosScenario(false, 5);
        paxos.hold(isOfKind(Kind.COMMIT));
        var _ = paxos.startClaim(paxos.first, "a", 1);
        paxos.first.getMachine().killProcess();
        paxos.holdNothing();
        paxos.simulation.runFor(Duration.ofSeconds(6));
        long minCommitMicros = paxos.scenario.cluster.getTrueWallMicros();

        assertThat(paxos.read(paxos.second)).containsExactly(1);

        for (SimulatedNode node : List.of(paxos.second, paxos.third)) {
            assertThat(node.getDataNode()
                            .getShard(0)
                            .convergence()
                            .getPurgeRules()
                            .getFenceHlcTime())
                    .isGreaterThan(minCommitMicros);
        }
    }

    @Test
    void refusesLateCommitOnceAnotherReplicaMayHavePurged() {
        var paxos = new PaxosScenario(false, 5);
        long timestamp = paxos.scenario.cluster.getTrueWallMicros();
        var key = PartitionKey.of(paxos.scenario.cluster.getTable("claims").id(), Values.ofInt(1));
        ShardContext shard = paxos.second.getDataNode().getShard(0);
        paxos.simulation.runFor(Duration.ofSeconds(6));
        assertThat(ReplicaServer.tryAdmitLateCommit(shard, key, timestamp)).isTrue();

        paxos.resumeRepair();
        paxos.scenario.converge();

        assertThat(ReplicaServer.tryAdmitLateCommit(shard, key, timestamp)).isFalse();
    }

    @Test
    void purgesFinishedBallotsAndRefusesTheirDelayedVotes() {
        var paxos = new PaxosScenario(false, 5);
        paxos.hold(isTo(paxos.third).and(isOfKind(Kind.ACCEPT)));
        assertThat(paxos.isApplied(paxos.startClaim(paxos.first, "a", 1))).isTrue();
        paxos.holdNothing();
        assertThat(paxos.isApplied(paxos.start(paxos.second, "DELETE FROM " + TABLE + ROW + " IF EXISTS")))
                .isTrue();
        paxos.resumeRepair();
        paxos.scenario.purge();

        paxos.deliver(isOfKind(Kind.ACCEPT));
        paxos.runUntilIdle();

        int ballotTableId = InternalTable.BALLOTS.getTableId(
                paxos.scenario.cluster.getTable("claims").id());
        paxos.scenario.cluster.waitUntilNone(() -> {
            paxos.scenario.compact(paxos.third);
            return paxos.simulation
                            .await(paxos.third.call(DataNode::estimateTableSizes))
                            .getFirst()
                            .containsKey(ballotTableId)
                    ? Optional.of("the ballot table has files")
                    : Optional.empty();
        });
        assertThat(paxos.read(paxos.third)).isEmpty();
    }
}
