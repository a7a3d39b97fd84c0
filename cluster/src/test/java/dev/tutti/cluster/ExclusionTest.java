package dev.tutti.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.MemberHistory;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The confirmations that declaring a node dead needs, and what the cluster and that node record of it. */
class ExclusionTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** A node that is cut off cannot tell its exclusion from the death of its peers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsExcludedNodeAtItsFirstContactWithoutPublishingThatEpoch(boolean isReplaced) {
        TestCluster cluster = TestCluster.start(3);
        Node excluded = cluster.get(2);
        Node replacement = cluster.addNode(excluded.rack);
        cluster.isolate(List.of(excluded));
        cluster.runForSeconds(30);
        if (isReplaced) {
            assertThat(replacement
                            .start(cluster.getSeeds(), excluded.getAddress())
                            .getId())
                    .isEqualTo(excluded.getId());
        } else {
            cluster.get(0).propose(new RingChange.RemoveNode(excluded.getId()));
        }
        cluster.runForSeconds(60);
        assertThat(excluded.getService().getTermination()).isNotDone();

        cluster.simulation.getNetwork().heal();

        assertThat(cluster.waitForFailure(excluded.getService().getTermination()))
                .isInstanceOfSatisfying(
                        ExclusionException.class,
                        failure -> assertThat(failure.isResolvedByRestart()).isTrue());
        assertThat(excluded.getMetadata().getNodeByAddress(excluded.getAddress()))
                .isNotNull();
    }

    @Test
    void refusesReplacementAtNewAddressWithoutConfirmation() {
        TestCluster cluster = TestCluster.start(3);
        Node lost = cluster.get(2);
        lost.machine.losePower();
        Node replacement = cluster.addNode(lost.rack);
        replacement.confirmations = OperatorConfirmations.NONE;

        assertThat(cluster.waitForFailure(replacement.start(cluster.getSeeds(), lost.getAddress()).startup))
                .hasMessageContainingAll(lost.getAddress(), "--node-is-stopped");
    }

    @Test
    void needsNoConfirmationAtSameAddressOrOnceReplacementIsMember() {
        TestCluster cluster = TestCluster.start(3);
        Node node = cluster.get(2);
        node.confirmations = OperatorConfirmations.NONE;
        node.machine.losePower();
        node.machine.getDisk().erase();
        assertThat(cluster.waitForFailure(node.start(cluster.getSeeds(), node.getAddress()).startup))
                .isNull();

        node.machine.killProcess();

        assertThat(cluster.waitForFailure(node.start(cluster.getSeeds(), "10.0.0.99").startup))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"1, 3, true, true", "3, 1, true, true", "3, 2, true, false", "1, 1, false, false"})
    void needsConfirmationForCopyAtNewAddressWithoutPeer(int nodeCount, int factor, boolean isCopy, boolean isRefused) {
        TestCluster cluster = TestCluster.start(nodeCount);
        Node original = cluster.get(0);
        original.propose(TestMetadata.createKeyspace("music", factor));
        original.machine.losePower();
        Node successor = cluster.addNode(original.rack);
        var image = original.machine.getDisk().createImage();
        if (isCopy) {
            successor.machine.getDisk().restoreFiles(image);
        } else {
            successor.machine.getDisk().restore(image);
        }
        successor.confirmations = OperatorConfirmations.NONE;

        if (isRefused) {
            assertThat(cluster.waitForFailure(successor.start().startup))
                    .hasMessageContainingAll("is a copy", original.getAddress(), "--node-is-stopped");
            successor.machine.killProcess();
            successor.confirmations = new OperatorConfirmations(true, false);
        }
        assertThat(cluster.waitForFailure(successor.start(
                                List.of(cluster.get(nodeCount == 1 ? 1 : 2).getAddress()), null)
                        .startup))
                .isNull();
    }

    @Test
    void keepsAcceptedDataLossThroughRestartWithoutMajorityUntilItIsCleared() {
        TestCluster cluster = TestCluster.start(3);
        Node node = cluster.get(0);
        cluster.isolate(List.of(node));
        var ranges = BitSet.valueOf(new long[] {0b1000_1111});
        AcceptedDataLoss loss = cluster.simulation.await(((ClusterMember) node.getService())
                .recordDataLoss(
                        "tutti trust-disk",
                        node.getAddress(),
                        AcceptedDataLoss.describeRanges(Map.of("music", ranges))));
        node.machine.losePower();
        node.start();
        cluster.runForSeconds(30);
        assertThat(listPendingLosses(cluster, node)).containsExactly(loss);

        cluster.simulation.getNetwork().heal();
        cluster.waitUntil(
                TIMEOUT,
                () -> MemberHistory.of(cluster.get(1).getMetadata())
                        .dataLosses()
                        .equals(List.of(loss)));
        cluster.get(1).propose(new RingChange.ClearDataLosses());
        cluster.runForSeconds(10);

        assertThat(loss.formatWarning()).contains("5 ranges of keyspace music (0-3, 7)", "tutti clear-data-loss");
        assertThat(listPendingLosses(cluster, node)).isEmpty();
        assertThat(MemberHistory.of(node.getMetadata()).dataLosses()).isEmpty();
    }

    @Test
    void treatsCertificateAsFormerMembersOnceNoMemberUsesIt() {
        TestCluster cluster = TestCluster.start(5);
        Node removed = cluster.get(4);
        Node replaced = cluster.get(3);
        Node reinstalled = cluster.get(2);
        recordCertificate(removed, "removed");
        recordCertificate(replaced, "replaced");
        recordCertificate(reinstalled, "reinstalled");
        recordCertificate(removed, "shared");
        recordCertificate(cluster.get(0), "shared");

        reinstalled.machine.losePower();
        reinstalled.machine.getDisk().erase();
        reinstalled.start(cluster.getSeeds(), reinstalled.getAddress()).getService();
        replaced.machine.losePower();
        cluster.addNode(replaced.rack)
                .start(cluster.getSeeds(), replaced.getAddress())
                .getService();
        removed.machine.losePower();
        cluster.runForSeconds(30);
        ClusterMetadata metadata = cluster.get(0).propose(new RingChange.RemoveNode(removed.getId()));

        assertThat(List.of("removed", "replaced", "reinstalled", "shared", "new"))
                .filteredOn(fingerprint -> MemberHistory.of(metadata).isOfFormerMember(fingerprint, metadata))
                .containsExactly("removed", "replaced");
    }

    private static void recordCertificate(Node node, String fingerprint) {
        node.propose(new RingChange.RecordCertificate(
                new MemberHistory.Certificate(node.getId(), node.getAddress(), fingerprint)));
    }

    private static List<AcceptedDataLoss> listPendingLosses(TestCluster cluster, Node node) {
        return cluster.simulation.await(node.getService().getStatus()).pendingDataLosses();
    }
}
