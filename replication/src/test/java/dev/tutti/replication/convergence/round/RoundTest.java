package dev.tutti.replication.convergence.round;

import static dev.tutti.replication.convergence.TestShard.closeAndCompare;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.StartKind;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.Mutation;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.TestShard;
import dev.tutti.replication.convergence.state.ObservedLogPosition;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoundTest {
    private static final String NEW_ADDRESS = "10.0.0.3";

    private final Simulation simulation = new Simulation(1);
    private final TestShard peer = new TestShard(simulation, 2, StartKind.JOINED);

    @Test
    void advancesPairWatermarksWithoutReadingDataWhenBothAdmittedSameWrites() {
        TestShard local = startLocal(StartKind.FOUNDED);
        Mutation write = peer.createWrite(1);
        local.admitWrite(write);
        peer.admitWrite(write);

        closeAndCompare(local, peer);

        assertThat(local.table.getReplicas()).noneMatch(RangeReplica::hasPendingWork);
        assertThat(local.getLink(1).getSyncedHlcTime())
                .isBetween(
                        write.computeTimes().maxHlcTime(), peer.closedTimestampPublisher.getDurableClosedTimestamp());
        assertThat(peer.context.transfer().counters().getScannedBytes()).isZero();
    }

    @Test
    void requiresPullOnlyForRangeWhoseTotalsDiffer() {
        TestShard local = startLocal(StartKind.FOUNDED);
        peer.admitWrite(peer.createWrite(1));

        closeAndCompare(local, peer);

        assertThat(local.table.getReplicas())
                .filteredOn(RangeReplica::hasPendingWork)
                .containsExactly(local.getReplica(1));
        assertThat(local.getLink(1).getSyncedHlcTime()).isEqualTo(Convergence.NO_WATERMARK);
        assertThat(local.getLink(2).getSyncedHlcTime()).isPositive();
    }

    @Test
    void ignoresCompleteHlcTimeOfPeerWithAnotherSchema() {
        TestShard local = startLocal(StartKind.FOUNDED);
        closeAndCompare(local, peer);
        peer.advanceWatermarks();
        local.runRound();
        assertThat(local.getLink(0).getReportedCompleteHlcTime()).isPositive();

        local.applyChangeAndEpoch(
                new SchemaChange.AlterTableOptions(TestShard.KEYSPACE, TestShard.TABLE, 1, null, null));
        local.runRound();

        assertThat(local.getLink(0).getReportedCompleteHlcTime()).isEqualTo(Convergence.NO_WATERMARK);
    }

    @Test
    void rebuildsRangeThatWatermarkOfPeerHasOvertaken() {
        TestShard local = startLocal(StartKind.FOUNDED);
        closeAndCompare(local, peer);
        long watermark = peer.closedTimestampPublisher.getDurableClosedTimestamp();
        peer.getReplica(3).raiseWatermark(watermark);
        peer.saveReplicas();

        local.runRound();
        local.runRound();

        assertThat(local.getReplica(3).getState()).isEqualTo(ReplicaState.REBUILD_DISCARDING);
        assertThat(local.getReplica(3).getDiscardBound()).isEqualTo(watermark);
        assertThat(local.getReplica(2).isReady()).isTrue();
    }

    @Test
    void acceptsClosedTimestampOfPeerAfterRestartOnlyOnceEpochIsConfirmed() {
        var local = new TestShard(simulation, 1, StartKind.RESTARTED, true);
        simulation.runFor(Duration.ofSeconds(1));
        peer.call(peer.closedTimestampPublisher::advance);
        local.runRound();
        local.runRound();
        assertThat(local.table.getReplicas()).noneMatch(RangeReplica::hasSafeClosedTimestamp);

        local.confirmEpoch();
        local.runRound();

        assertThat(local.table.getReplicas()).allMatch(RangeReplica::hasSafeClosedTimestamp);
        assertThat(local.closedTimestampPublisher.getClosedTimestamp())
                .isPositive()
                .isEqualTo(peer.closedTimestampPublisher.getClosedTimestamp());
    }

    @Test
    void admitsWritesAfterRestartOnlyOncePeerHasLoggedTheStart() {
        TestShard local = startLocal(StartKind.RESTARTED);
        simulation.runFor(Duration.ofSeconds(1));
        peer.call(peer.closedTimestampPublisher::advance);
        local.confirmEpoch();
        local.runRound();
        local.runRound();
        assertThat(local.table.getReplicas()).noneMatch(RangeReplica::hasSafeClosedTimestamp);

        peer.process.stallDisk(Duration.ofSeconds(5).toNanos());
        peer.runRound();
        local.runRound();
        assertThat(peer.getLink(0).peer.getObservedPosition()).isNotNull();
        assertThat(local.table.getReplicas()).noneMatch(RangeReplica::hasSafeClosedTimestamp);

        simulation.runFor(Duration.ofSeconds(6));
        local.runRound();
        assertThat(local.table.getReplicas()).allMatch(RangeReplica::hasSafeClosedTimestamp);
    }

    @Test
    void refusesClosedTimestampThatIsAheadOfLocalClock() {
        long closedTimestamp = peer.context.closedTimestampClock().getMicros();

        assertThat(peer.closedTimestampPublisher.acceptPeerClosedTimestamp(closedTimestamp))
                .isFalse();
        assertThat(peer.closedTimestampPublisher.getClosedTimestamp()).isLessThan(closedTimestamp);
    }

    @Test
    void recordsPeerAsUnreachableUntilItAnswersAgain() {
        TestShard local = startLocal(StartKind.FOUNDED);
        local.runRound();
        simulation.getNetwork().partition(List.of("10.0.0.1"), List.of("10.0.0.2"));

        local.runRound();
        assertThat(local.getLink(0).peer.isReachable()).isFalse();
        assertThat(local.getLink(0).peer.getLastFailure()).contains("10.0.0.2");

        simulation.getNetwork().heal();
        local.runRound();
        assertThat(local.getLink(0).peer.isReachable()).isTrue();
    }

    @Test
    void keepsObservedPositionOfPeerThatChangesItsAddress() {
        TestShard local = startLocal(StartKind.FOUNDED);
        local.runRound();
        ObservedLogPosition expected = local.getLink(0).peer.getObservedPosition();

        local.applyChangeAndEpoch(createRelocation(2));

        assertThat(local.getLink(0).peer.endpoint.address()).isEqualTo(NEW_ADDRESS);
        assertThat(local.getLink(0).peer.getObservedPosition()).isNotNull().isEqualTo(expected);
    }

    @Test
    void detectsRollbackByObservedPositionOfPeerThatHasDiskAtAnotherAddress() {
        TestShard local = startLocal(StartKind.RESTARTED);
        peer.applyChangeAndEpoch(createRelocation(1));
        peer.getLink(0).peer.replaceObservedPosition(new ObservedLogPosition(1, 7, 0, 0));

        local.runRound();

        assertThat(local.getReplica(0).getState()).isEqualTo(ReplicaState.REBUILD_DISCARDING);
    }

    @Test
    void refusesRoundForAnotherDiskAtItsAddress() {
        TestShard local = startLocal(StartKind.FOUNDED);
        local.applyChangeAndEpoch(new RingChange.Replace(2, new RingChange.Candidate("10.0.0.2", "rack2", 1, 3)));

        local.runRound();

        assertThat(local.getLink(0).peer.getObservedPosition()).isNull();
        assertThat(local.getLink(0).peer.getLastFailure()).contains("diskId=2");
    }

    private static RingChange createRelocation(int nodeId) {
        return new RingChange.Relocate(List.of(new RingChange.Candidate(NEW_ADDRESS, "rack" + nodeId, 1, nodeId)));
    }

    private TestShard startLocal(StartKind startKind) {
        return new TestShard(simulation, 1, startKind);
    }
}
