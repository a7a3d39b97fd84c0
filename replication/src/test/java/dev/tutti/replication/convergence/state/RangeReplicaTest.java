package dev.tutti.replication.convergence.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.convergence.Convergence;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class RangeReplicaTest {
    private static final ReplicaSet REPLICA_SET = ReplicaSet.of(new int[] {1, 2, 3}, new int[] {1, 2, 3}, 1);
    private static final int RANGE = 5;

    private final RandomGenerator random = new SplittableRandom(1);
    private final RestartTracker restarts = new RestartTracker(0);
    private final KeyspaceReplicas keyspace = createKeyspace();

    @Test
    void rebuildsThroughDiscardSnapshotAndRoundsWithoutAnswering() {
        RangeReplica replica = admit(keyspace, RANGE, ReplicaState.READY);
        syncLinks(replica, 100, 100);

        replica.startRebuild("damage", 0);
        assertThat(replica.getCompleteHlcTime()).isEqualTo(Convergence.NO_WATERMARK);
        assertThat(replica.isPullable()).isFalse();
        assertThat(keyspace.isReady(RANGE)).isFalse();

        replica.finishDiscard();
        replica.finishPull(80);
        assertThat(replica.isInReadableState()).isFalse();
        assertThat(replica.isPullable()).isTrue();

        replica.markConfirmed(random);
        assertThat(keyspace.isReady(RANGE)).isTrue();
        assertThat(replica.getCompleteHlcTime()).isEqualTo(80);
    }

    @Test
    void refusesTransitionsThatSkipStep() {
        RangeReplica bootstrapping = admit(keyspace, 1, ReplicaState.BOOTSTRAP_DISCARDING);
        RangeReplica rebuilding = admit(keyspace, 2, ReplicaState.REBUILD_DISCARDING);
        RangeReplica ready = admit(keyspace, 3, ReplicaState.READY);

        assertThatIllegalStateException()
                .isThrownBy(() -> bootstrapping.finishPull(1))
                .withMessageContaining("range=1 in BOOTSTRAP_DISCARDING");
        assertThatIllegalStateException().isThrownBy(bootstrapping::finishBootstrap);
        assertThatIllegalStateException().isThrownBy(() -> rebuilding.markConfirmed(random));
        assertThatIllegalStateException().isThrownBy(() -> rebuilding.markProvisional(() -> true));
        assertThatIllegalStateException().isThrownBy(ready::finishDiscard);
        assertThatIllegalStateException().isThrownBy(() -> ready.raiseDiscardBound(1));
    }

    @Test
    void advancesWatermarkOnlyToWhatEveryReplicaHasDurably() {
        RangeReplica replica = admit(keyspace, RANGE, ReplicaState.READY);

        syncLinks(replica, 100, 90);
        assertThat(replica.getCompleteHlcTime()).isEqualTo(100);
        assertThat(replica.getWatermark()).isEqualTo(Convergence.NO_WATERMARK);

        keyspace.captureHlcTimes().run();
        syncLinks(replica, 100, 90);
        assertThat(replica.getWatermark()).isEqualTo(90);
        assertThat(keyspace.getDurableWatermark(RANGE)).isEqualTo(Convergence.NO_WATERMARK);

        keyspace.captureHlcTimes().run();
        assertThat(keyspace.getDurableWatermark(RANGE)).isEqualTo(90);
    }

    @Test
    void combinesNoPairWatermarkFromBeforeRestartThatAnotherPeerReports() {
        RangeReplica replica = admit(keyspace, RANGE, ReplicaState.READY);
        ReplicaLink earlier = replica.getLinks().getFirst();
        ReplicaLink later = replica.getLinks().getLast();
        earlier.recordSync(100, SourceFlags.INTACT, restarts.getGeneration());

        later.peer.recordRestartToken(7);
        later.recordSync(100, SourceFlags.INTACT, restarts.getGeneration());
        replica.advanceWatermarks(Long.MAX_VALUE);
        assertThat(replica.getCompleteHlcTime()).isEqualTo(Convergence.NO_WATERMARK);

        earlier.recordSync(60, SourceFlags.INTACT, restarts.getGeneration());
        replica.advanceWatermarks(Long.MAX_VALUE);
        assertThat(replica.getCompleteHlcTime()).isEqualTo(60);
    }

    @Test
    void publishesNoCompleteHlcTimeFromBeforeRebuild() {
        RangeReplica replica = admit(keyspace, RANGE, ReplicaState.READY);
        syncLinks(replica, 100, 100);
        Runnable publication = keyspace.captureHlcTimes();

        replica.startRebuild("damage", 0);
        publication.run();

        assertThat(replica.getDurableCompleteHlcTime()).isEqualTo(Convergence.NO_WATERMARK);
    }

    @Test
    void keepsRetiredReplicaFromChangingItsSuccessor() {
        RangeReplica retired = admit(keyspace, RANGE, ReplicaState.REBUILD_DISCARDING);
        retired.retire(random);
        RangeReplica successor = admit(keyspace, RANGE, ReplicaState.BOOTSTRAP_DISCARDING);

        retired.overrideReadiness(random);
        retired.raiseWatermark(100);

        assertThat(successor.getWatermark()).isEqualTo(Convergence.NO_WATERMARK);
        assertThat(keyspace.isReady(RANGE)).isFalse();
        assertThat(keyspace.countReplicas(_ -> true)).isOne();
    }

    @Test
    void restartsUnconfirmedWithItsHlcTimesAndTreatsOtherStoredRangesAsObsolete() {
        syncLinks(admit(keyspace, RANGE, ReplicaState.READY), 100, 100);
        admit(keyspace, 7, ReplicaState.READY);
        KeyspaceReplicas restarted = createKeyspace();
        RangeReplica replica = admit(restarted, RANGE, ReplicaState.READY);

        restarted.restoreReplicas(new StateStore.KeyspaceState(keyspace.encodeReplicas(), new byte[0], null, null));

        assertThat(replica.getState()).isEqualTo(ReplicaState.UNCONFIRMED);
        assertThat(replica.getDurableCompleteHlcTime()).isEqualTo(100);
        assertThat(restarted.obsoleteRanges.stream()).containsExactly(7);
    }

    @Test
    void restoresStatesFromCodesOfDataDirectoryVersion1() {
        assertThat(ReplicaState.restore(0, 2)).isEqualTo(ReplicaState.UNCONFIRMED);
        assertThat(ReplicaState.restore(1, 0)).isEqualTo(ReplicaState.BOOTSTRAP_DISCARDING);
        assertThat(ReplicaState.restore(1, 2)).isEqualTo(ReplicaState.BOOTSTRAP_ROUNDS);
        assertThat(ReplicaState.restore(2, 1)).isEqualTo(ReplicaState.REBUILD_SNAPSHOT);
        assertThatThrownBy(() -> ReplicaState.restore(3, 0)).isInstanceOf(MalformedDataException.class);
    }

    @Test
    void queuesChangedReplicaOnceUntilItIsRemoved() {
        RangeReplica first = admit(keyspace, 1, ReplicaState.READY);
        RangeReplica second = admit(keyspace, 2, ReplicaState.READY);
        var queue = new ReplicaQueue();
        List.of(second, first, second).forEach(queue::add);

        assertThat(queue.removeOldest(1)).containsExactly(second);
        queue.add(second);
        assertThat(queue.removeOldest(5)).containsExactly(first, second);
    }

    private static KeyspaceReplicas createKeyspace() {
        return new KeyspaceReplicas(1, 8, 1, 10, 0);
    }

    private RangeReplica admit(KeyspaceReplicas owner, int range, ReplicaState state) {
        owner.setReplicas(List.of(new RangeReplica.Admission(range, REPLICA_SET, 1, state, 0)));
        RangeReplica replica = owner.getReplica(range);
        replica.resetLinks(List.of(createPeer(2), createPeer(3)), random);
        replica.getLinks().forEach(link -> link.recordPulledVersion(REPLICA_SET.version()));
        return replica;
    }

    private PeerShard createPeer(int nodeId) {
        return new PeerShard(new Endpoint("10.0.0." + nodeId, 0), nodeId, nodeId, restarts, 0);
    }

    private void syncLinks(RangeReplica replica, long syncedHlcTime, long reportedCompleteHlcTime) {
        for (ReplicaLink link : replica.getLinks()) {
            link.recordSync(syncedHlcTime, SourceFlags.INTACT, restarts.getGeneration());
            link.recordReport(SourceFlags.INTACT, reportedCompleteHlcTime, Convergence.NO_WATERMARK);
        }
        replica.advanceWatermarks(Long.MAX_VALUE);
    }
}
