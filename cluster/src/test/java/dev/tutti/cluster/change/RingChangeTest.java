package dev.tutti.cluster.change;

import static dev.tutti.cluster.TestMetadata.apply;
import static dev.tutti.cluster.TestMetadata.applyWithDownNodes;
import static dev.tutti.cluster.TestMetadata.completeMoves;
import static dev.tutti.cluster.TestMetadata.createCandidate;
import static dev.tutti.cluster.TestMetadata.createCluster;
import static dev.tutti.cluster.TestMetadata.createKeyspace;
import static dev.tutti.cluster.TestMetadata.createReplication;
import static dev.tutti.cluster.TestMetadata.join;
import static dev.tutti.cluster.TestMetadata.promoteLearners;
import static dev.tutti.cluster.TestMetadata.reportAllBootstraps;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.TestMetadata;
import dev.tutti.cluster.metadata.BootstrapTask;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.MetadataCheckpoint;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.bytes.Cbor;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RingChangeTest {
    private static final int JOINER_ID = 7;
    private static final RingChange JOIN = new RingChange.Join(createCandidate(JOINER_ID, 0));

    private final ClusterMetadata stable = apply(createCluster(16, 2, 2, 2), createKeyspace("music", 3));
    private final ClusterMetadata joining = join(stable, createCandidate(JOINER_ID, 0));

    @Test
    void buildsTheSameEpochFromARingThatAnotherNodePlanned() {
        var entry = new LogEntry(0, stable.getEpoch() + 1, 0, List.of(), List.of(new RingChange.Decommission(1)));
        MetadataCheckpoint planned = MetadataEditor.apply(stable, entry).getCheckpoint();

        MetadataCheckpoint replayed = MetadataEditor.apply(
                        stable, entry, planned.topology().targetRing())
                .getCheckpoint();

        assertThat(replayed.topology().targetRing()).isSameAs(planned.topology().targetRing());
        assertThat(Cbor.encode(replayed)).isEqualTo(Cbor.encode(planned));
    }

    @Test
    void spreadsTheCopiesOverTheRacksAfterTheyAreCorrected() {
        ClusterMetadata metadata = apply(createCluster(16, 6), createKeyspace("music", 3));

        for (int nodeId = 1; nodeId <= 6; nodeId++) {
            metadata = apply(metadata, new RingChange.SetRack(nodeId, "zone" + nodeId % 3));
        }
        metadata = TestMetadata.completeMoves(metadata);

        assertThat(metadata.getKeyspaces().getFirst().replicaSets().streamValues())
                .allSatisfy(
                        replicas -> assertThat(Arrays.stream(replicas.current()).map(nodeId -> nodeId % 3))
                                .containsExactlyInAnyOrder(0, 1, 2));
    }

    @Test
    void refusesARackThatDiffersOnlyInCase() {
        var join = new RingChange.Join(new RingChange.Candidate("other", "Rack0", 1, JOINER_ID));

        assertThatThrownBy(() -> apply(stable, join)).hasMessageContaining("only in case from the existing rack=rack0");
        assertThatThrownBy(() -> apply(stable, new RingChange.SetRack(1, "RACK1")))
                .hasMessageContaining("only in case");
    }

    @Test
    void admitsAtOnceWhileNoKeyspaceExists() {
        ClusterMetadata metadata = apply(createCluster(16, 2, 2, 2), JOIN, JOIN);

        assertThat(metadata.getNodes()).hasSize(7).allMatch(node -> node.state() == NodeState.NORMAL);
    }

    @Test
    void cutsOverAllRangesOfJoinerWithItsLastReport() {
        BootstrapTask task = TestMetadata.listBootstrapTasks(joining, JOINER_ID).getFirst();
        assertThat(task.sources())
                .isEqualTo(stable.getReplicaSet(1, task.range()).current());
        assertThat(task.departingSources()).hasSize(1);
        assertThat(task.requiredSourceCount()).isEqualTo(2);
        assertThat(joining.computeAdvertisedTokens().get(JOINER_ID)).isEmpty();

        ClusterMetadata learning = reportFirstRange(joining, JOINER_ID);
        ClusterMetadata partial = reportFirstRange(promoteLearners(learning), JOINER_ID);
        ClusterMetadata joined = completeMoves(partial);

        assertThat(learning.countRanges(ReplicaSet::isJoint)).isZero();
        assertThat(partial.countRanges(ReplicaSet::isJoint)).isEqualTo(joining.countRanges(ReplicaSet::isMoving));
        ReplicaSet replicas = joined.getReplicaSet(1, task.range());
        assertThat(replicas.current()).isEqualTo(replicas.target()).contains(JOINER_ID);
        assertThat(replicas.version()).isEqualTo(task.version() + 2);
        assertThat(replicas.getAdmissionEpoch(JOINER_ID)).isEqualTo(joining.getEpoch());
        assertThat(partial.requireNode(JOINER_ID).state()).isEqualTo(NodeState.JOINING);
        assertThat(joined.requireNode(JOINER_ID).state()).isEqualTo(NodeState.NORMAL);
    }

    @Test
    void demotesJoinerThatIsDownAndIgnoresItsEarlierReport() {
        ClusterMetadata promoted = promoteLearners(joining);

        ClusterMetadata demoted = applyWithDownNodes(promoted, List.of(JOINER_ID));
        ClusterMetadata reported = apply(demoted, reportAllBootstraps(promoted, JOINER_ID));

        assertThat(reported.countRanges(ReplicaSet::hasLearners)).isEqualTo(joining.countRanges(ReplicaSet::isMoving));
        assertThatThrownBy(() -> apply(reported, new RingChange.DemoteNodes(List.of(JOINER_ID))))
                .hasMessageContaining("is promoted");
    }

    @Test
    void cancellationEndsJoinDuringWhichKeyspaceWasCreated() {
        ClusterMetadata created = apply(promoteLearners(joining), createKeyspace("other", 3));

        ClusterMetadata cancelled =
                applyWithDownNodes(created, List.of(JOINER_ID), new RingChange.CancelMove(JOINER_ID));

        assertThat(cancelled.getNodes()).isEqualTo(stable.getNodes());
        assertThat(completeMoves(created).requireNode(JOINER_ID).state()).isEqualTo(NodeState.NORMAL);
    }

    @ParameterizedTest
    @CsvSource({"LEAVING, 1", "LEAVING, 3", "REMOVING, 3", "NORMAL, 5"})
    void makesJoinersLearnersOfKeyspaceCreatedBesideDepartureOrWithHigherFactor(NodeState state, int factor) {
        List<Integer> joinerIds = List.of(7, 8, 9);
        ClusterMetadata base = join(stable, createCandidate(7, 0), createCandidate(8, 1), createCandidate(9, 2));
        if (state == NodeState.LEAVING) {
            base = apply(base, new RingChange.Decommission(1));
        } else if (state == NodeState.REMOVING) {
            base = applyWithDownNodes(base, List.of(1), new RingChange.RemoveNode(1));
        }

        ClusterMetadata created = applyWithDownNodes(base, joinerIds, createKeyspace("other", factor));

        assertThat(created.getKeyspaces().stream()
                        .flatMap(keyspace -> keyspace.replicaSets().streamValues()))
                .allSatisfy(replicas -> assertThat(replicas.streamGroups())
                        .allSatisfy(group -> assertThat(group).doesNotContain(7, 8, 9)));
        assertThat(created.getKeyspace("other").replicaSets().streamValues()).allSatisfy(replicas -> {
            assertThat(replicas.current()).hasSize(factor).doesNotHaveDuplicates();
            assertThat(Arrays.stream(replicas.current())
                            .map(nodeId -> nodeId % 3)
                            .distinct())
                    .hasSize(Math.min(3, factor));
        });
        assertThat(completeMoves(created).getNodes()).allMatch(node -> node.state() == NodeState.NORMAL);
        MetadataChange[] cancellations =
                joinerIds.stream().map(RingChange.CancelMove::new).toArray(MetadataChange[]::new);
        assertThat(applyWithDownNodes(created, joinerIds, cancellations).getNodes())
                .noneMatch(node -> joinerIds.contains(node.id()));
    }

    @Test
    void promotesLearnerOnlyOnceItIsUp() {
        ClusterMetadata reported =
                applyWithDownNodes(joining, List.of(JOINER_ID), reportAllBootstraps(joining, JOINER_ID));

        assertThat(reported.countRanges(ReplicaSet::isJoint)).isZero();
        assertThat(MetadataEditor.changesMovePhase(reported, List.of(JOINER_ID)))
                .isFalse();
        assertThat(MetadataEditor.changesMovePhase(reported, List.of())).isTrue();
    }

    @Test
    void keepsQuorumOfFactorWhileClusterHasFewerNodes() {
        ClusterMetadata small = apply(createCluster(16, 1), createKeyspace("music", 3));

        assertThat(join(small, createCandidate(2, 1)).countRanges(ReplicaSet::isJoint))
                .isEqualTo(16);
        assertThat(apply(stable, new SchemaChange.AlterKeyspace("music", createReplication(7)))
                        .countRanges(ReplicaSet::isJoint))
                .isEqualTo(16);
    }

    @Test
    void storesQuorumWritesTwiceOnceFactorIsRaisedFromOne() {
        ClusterMetadata learning =
                join(apply(createCluster(16, 1, 1, 1), createKeyspace("music", 1)), createCandidate(4, 0));
        assertThat(learning.countRanges(ReplicaSet::hasLearners)).isPositive();

        ClusterMetadata raised = apply(learning, new SchemaChange.AlterKeyspace("music", createReplication(3)));

        assertThat(raised.countRanges(ReplicaSet::isJoint)).isEqualTo(16);
    }

    private static ClusterMetadata reportFirstRange(ClusterMetadata metadata, int nodeId) {
        return apply(
                metadata,
                new RingChange.ReportBootstrapped(
                        nodeId, reportAllBootstraps(metadata, nodeId).ranges().subList(0, 1)));
    }

    @Test
    void ignoresBootstrapOfReplacedDisk() {
        var replacement = new RingChange.Candidate("node7", "rack0", 4, 99);

        ClusterMetadata metadata =
                apply(joining, new RingChange.Replace(JOINER_ID, replacement), reportAllBootstraps(joining, JOINER_ID));

        assertThat(TestMetadata.listBootstrapTasks(metadata, JOINER_ID))
                .hasSameSizeAs(TestMetadata.listBootstrapTasks(joining, JOINER_ID));
        assertThat(metadata.getEndpoint(JOINER_ID, 7).shard()).isEqualTo(3);
    }

    @Test
    void cancellingRestoresThePlacement() {
        ClusterMetadata leaving = apply(stable, new RingChange.Decommission(1));

        for (ClusterMetadata cancelled : List.of(
                apply(joining, new RingChange.CancelMove(JOINER_ID)), apply(leaving, new RingChange.CancelMove(1)))) {
            assertThat(cancelled.countRanges(ReplicaSet::isMoving)).isZero();
            assertThat(cancelled.getNodes()).isEqualTo(stable.getNodes());
            assertThat(cancelled.computeAdvertisedTokens()).isEqualTo(stable.computeAdvertisedTokens());
        }
    }

    @Test
    void mergesRangesThatCompletedTheirMoveInDifferentEpochs() {
        ClusterMetadata moving =
                apply(apply(createCluster(256, 2, 2, 2), createKeyspace("music", 3)), new RingChange.Decommission(1));
        int successorId = 4;
        ClusterMetadata metadata = moving;

        while (metadata.countRanges(ReplicaSet::isMoving) > 0) {
            var bootstrap = reportAllBootstraps(metadata, successorId).ranges().getFirst();
            metadata = reportFirstRange(metadata, successorId);
            assertThat(metadata.getReplicaSet(bootstrap.keyspaceId(), bootstrap.range())
                            .version())
                    .isGreaterThan(bootstrap.version())
                    .isLessThanOrEqualTo(metadata.getEpoch());
        }

        assertThat(metadata.getKeyspace("music").replicaSets().getRuns())
                .hasSameSizeAs(
                        completeMoves(moving).getKeyspace("music").replicaSets().getRuns());
    }

    @Test
    void needsFewBytesPerRangeWhileEveryOtherRangeHasMoved() {
        ClusterMetadata moving =
                join(apply(createCluster(4096, 1, 1, 1), createKeyspace("music", 3)), createCandidate(4, 0));
        List<RingChange.BootstrappedRange> bootstraps =
                reportAllBootstraps(moving, 4).ranges();
        var evenBootstraps = bootstraps.stream()
                .filter(bootstrap -> bootstrap.range() % 2 == 0)
                .toList();

        ClusterMetadata interleaved = apply(moving, new RingChange.ReportBootstrapped(4, evenBootstraps));

        assertThat(Cbor.encode(interleaved.getKeyspace("music")).length).isLessThan(8 * bootstraps.size());
    }

    @Test
    void repeatedCancellationHasNoEffectAfterReplacement() {
        // A factor that rises from 1 has no learners, so its ranges cut over one by one.
        ClusterMetadata raised = apply(
                apply(stable, createKeyspace("other", 1)),
                new SchemaChange.AlterKeyspace("other", createReplication(3)));
        ClusterMetadata raisedAndJoining = join(raised, createCandidate(JOINER_ID, 0));
        ClusterMetadata moved = TestMetadata.applyAllReports(raisedAndJoining);
        ClusterMetadata cancelled = apply(moved, new RingChange.CancelMove(JOINER_ID));
        NodeInfo joiner = cancelled.requireNode(JOINER_ID);
        var candidate = new RingChange.Candidate(joiner.address(), joiner.rack(), 8, 100);
        ClusterMetadata replaced = apply(cancelled, new RingChange.Replace(joiner.diskId(), candidate));

        ClusterMetadata repeated = apply(replaced, new RingChange.CancelMove(JOINER_ID));

        assertThat(repeated.requireNode(JOINER_ID).state()).isEqualTo(NodeState.LEAVING);
    }

    @Test
    void repeatedCancellationHasNoEffect() {
        ClusterMetadata leaving = apply(stable, new RingChange.Decommission(1));
        int successorId = leaving.getNodes().stream()
                .map(NodeInfo::id)
                .filter(nodeId ->
                        !TestMetadata.listBootstrapTasks(leaving, nodeId).isEmpty())
                .findFirst()
                .orElseThrow();
        ClusterMetadata moved = reportFirstRange(reportFirstRange(leaving, successorId), successorId);
        ClusterMetadata cancelled = apply(moved, new RingChange.CancelMove(1));

        ClusterMetadata repeated = apply(cancelled, new RingChange.CancelMove(1));

        assertThat(repeated.requireNode(1).state()).isEqualTo(NodeState.JOINING);
        ClusterMetadata leavingAgain = apply(repeated, new RingChange.Decommission(1));
        assertThat(apply(leavingAgain, new RingChange.CancelMove(1))
                        .requireNode(1)
                        .state())
                .isEqualTo(NodeState.JOINING);
    }

    @Test
    void laterDecommissionKeepsBootstrapsOfStayingNodes() {
        ClusterMetadata metadata = apply(createCluster(256, 4, 4, 4), createKeyspace("music", 3));
        var startedBootstraps = new HashSet<List<Integer>>();
        for (int leavingId = 7; leavingId <= 12; leavingId++) {
            metadata = apply(metadata, new RingChange.Decommission(leavingId));
            for (int nodeId = 1; nodeId <= 6; nodeId++) {
                for (BootstrapTask task : TestMetadata.listBootstrapTasks(metadata, nodeId)) {
                    startedBootstraps.add(List.of(nodeId, task.range()));
                }
            }
        }

        assertThat(startedBootstraps).hasSize(256 * 3 / 2);
    }

    @Test
    void removedNodeIsNoSourceAndItsIdIsNeverReused() {
        ClusterMetadata removing = applyWithDownNodes(stable, List.of(6), new RingChange.RemoveNode(6));

        assertThat(TestMetadata.listBootstrapTasks(removing, 3)).isNotEmpty().allSatisfy(task -> {
            assertThat(task.sources()).hasSize(2).doesNotContain(6);
            assertThat(task.departingSources()).isEmpty();
        });
        ClusterMetadata rejoined = apply(completeMoves(removing), new RingChange.Join(createCandidate(6, 2)));
        assertThat(rejoined.getNodeByAddress("node6").id()).isEqualTo(7);
        assertThat(rejoined.isNodeRemoved(6)).isTrue();
    }

    @Test
    void retainedReplicasBootstrapWhenFactorShrinks() {
        ClusterMetadata shrinking = apply(stable, new SchemaChange.AlterKeyspace("music", createReplication(1)));

        assertThat(shrinking.countRanges(ReplicaSet::isMoving)).isEqualTo(16);
        assertThat(TestMetadata.listBootstrapTasks(shrinking, 1)).isNotEmpty().allMatch(BootstrapTask::isRetained);
        assertThat(completeMoves(shrinking).getReplicaSet(1, 0).members()).hasSize(1);
    }

    @Test
    void cutsOverOnlyAfterEveryPendingReplicaReports() {
        ClusterMetadata growing =
                promoteLearners(apply(stable, new SchemaChange.AlterKeyspace("music", createReplication(5))));
        int[] pendingIds = growing.getReplicaSet(1, 0).pendingBootstrap();

        ClusterMetadata partial = apply(growing, reportAllBootstraps(growing, pendingIds[0]));

        assertThat(partial.getReplicaSet(1, 0).current()).hasSize(3);
        assertThat(apply(partial, reportAllBootstraps(growing, pendingIds[1]))
                        .getReplicaSet(1, 0)
                        .current())
                .hasSize(5);
    }

    @Test
    void keepsThreeAcceptorsWhenThirdStayingMemberIsAdmitted() {
        ClusterMetadata admitted = apply(apply(createCluster(16, 1, 1, 1), createKeyspace("music", 2)), JOIN);

        ClusterMetadata leaving = apply(admitted, new RingChange.Decommission(3));

        assertThat(leaving.requireNode(4).state()).isEqualTo(NodeState.ADMITTED);
        assertThat(leaving.getAcceptorIds()).containsExactly(1, 2, 4);
        assertThat(completeMoves(leaving).getAcceptorIds()).containsExactly(1, 2, 4);
    }

    @Test
    void keepsLeavingAcceptorWhileAdmittedOneAndAnotherAreDown() {
        ClusterMetadata admitted = apply(apply(createCluster(16, 1, 1, 1), createKeyspace("music", 2)), JOIN);

        ClusterMetadata leaving = applyWithDownNodes(admitted, List.of(2, 4), new RingChange.Decommission(3));

        assertThat(leaving.getAcceptorIds()).hasSize(3).contains(1, 3);
    }

    @Test
    void keepsSingleAcceptorUntilJoinersAreActivated() {
        ClusterMetadata single = apply(createCluster(16, 1), createKeyspace("music", 1));

        ClusterMetadata admitted = apply(single, JOIN, new RingChange.Join(createCandidate(JOINER_ID + 1, 0)));

        assertThat(admitted.getAcceptorIds()).containsExactly(1);
    }

    @Test
    void refusesToLeaveTooFewCopies() {
        ClusterMetadata three = apply(createCluster(16, 1, 1, 1), createKeyspace("music", 3));

        assertThatThrownBy(() -> apply(three, new RingChange.Decommission(1)))
                .hasMessageContaining("nodeCount=2 is below replication factor 3");
        assertThatThrownBy(() -> apply(createCluster(16, 1), new RingChange.Decommission(1)))
                .hasMessageContaining("last node");
    }

    @Test
    void refusesRemovalThatCouldLoseAcknowledgedWrites() {
        ClusterMetadata single = apply(stable, createKeyspace("single", 1));

        assertThatThrownBy(() -> applyWithDownNodes(single, List.of(1), new RingChange.RemoveNode(1)))
                .hasMessageContaining("could lose acknowledged writes of keyspace single");
        assertThatThrownBy(() -> applyWithDownNodes(stable, List.of(1, 2, 5), new RingChange.RemoveNode(1)))
                .hasMessageContaining("liveCount=1 is below requiredCount=2");
    }
}
