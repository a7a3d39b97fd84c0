package dev.tutti.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members whose disks start on machines with other addresses. */
class RelocationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "3, 2", "3, 3", "12, 4", "12, 12", "60, 60"})
    void recordsNewAddressesAndKeepsIdentitiesAndRanges(int nodeCount, int movedCount) {
        TestCluster cluster = TestCluster.start(nodeCount);
        var replication = new Replication(Replication.Strategy.NETWORK_TOPOLOGY, 3);
        ClusterMetadata before = cluster.get(0).propose(new SchemaChange.CreateKeyspace("k", replication));
        List<Node> sources = List.copyOf(cluster.nodes.subList(0, movedCount));
        List<Integer> expectedIds = sources.stream().map(Node::getId).toList();
        List<Node> targets =
                sources.stream().map(node -> cluster.addNode(node.rack)).toList();

        moveDisks(sources, targets);
        targets.forEach(node -> node.start(List.of(targets.getLast().getAddress()), null));
        cluster.waitUntilFormed(TIMEOUT);

        assertThat(targets).map(Node::getId).isEqualTo(expectedIds);
        ClusterMetadata after = targets.getFirst().propose(new RingChange.RefreshAcceptors());
        assertThat(after.getNodes())
                .map(NodeInfo::address)
                .containsExactlyInAnyOrderElementsOf(TestCluster.getAddresses(cluster.select(Node::isServing)));
        int keyspaceId = before.getKeyspaces().getFirst().id();
        for (int range = 0; range < before.getRangeCount(); range++) {
            ReplicaSet expected = before.getReplicaSet(keyspaceId, range);
            ReplicaSet actual = after.getReplicaSet(keyspaceId, range);
            assertThat(actual.current()).isEqualTo(expected.current());
            assertThat(actual.admissionEpochs()).isEqualTo(expected.admissionEpochs());
            assertThat(actual.version() > expected.version())
                    .isEqualTo(expectedIds.stream().anyMatch(expected::isMember));
        }
    }

    @Test
    void letsMembersSwapAddressesOnceBothRun() {
        TestCluster cluster = TestCluster.start(6);
        Node first = cluster.get(0);
        Node second = cluster.get(3);
        int firstId = first.getId();
        int secondId = second.getId();

        moveDisks(List.of(first, second), List.of(second, first));
        first.start();
        cluster.runForSeconds(30);
        assertThat(first.startup).isNotDone();
        second.start();
        cluster.waitUntilFormed(TIMEOUT);

        assertThat(first.getId()).isEqualTo(secondId);
        assertThat(second.getId()).isEqualTo(firstId);
    }

    @Test
    void waitsForALostAcceptorUntilItIsReplaced() {
        TestCluster cluster = TestCluster.start(3);
        Node lost = cluster.get(2);
        List<Node> targets = moveTwoNodesWithoutTheThird(cluster);

        cluster.addNode(lost.rack).start(TestCluster.getAddresses(targets), lost.getAddress());
        cluster.waitUntilFormed(TIMEOUT);
    }

    @Test
    void waitsForAnAbsentAcceptorUntilTheOthersAreTrusted() {
        TestCluster cluster = TestCluster.start(3);
        List<Node> targets = moveTwoNodesWithoutTheThird(cluster);

        targets.forEach(node -> cluster.simulation.await(node.relocatingMember.trustVotes(false)));

        cluster.waitUntil(TIMEOUT, () -> targets.stream().allMatch(Node::isServing));
    }

    private static List<Node> moveTwoNodesWithoutTheThird(TestCluster cluster) {
        Node lost = cluster.get(2);
        List<Node> sources = List.of(cluster.get(0), cluster.get(1));
        List<Node> targets =
                sources.stream().map(node -> cluster.addNode(node.rack)).toList();
        List<String> seeds = TestCluster.getAddresses(targets);
        lost.machine.losePower();

        moveDisks(sources, targets);
        targets.forEach(node -> node.start(seeds, null));
        cluster.runForSeconds(30);
        assertThat(targets).noneMatch(Node::isServing);

        return targets;
    }

    @Test
    void stopsWaitingForItsRelocationOnceItIsBeingRemoved() {
        TestCluster cluster = TestCluster.start(6);
        var replication = new Replication(Replication.Strategy.NETWORK_TOPOLOGY, 3);
        cluster.get(0).propose(new SchemaChange.CreateKeyspace("k", replication));
        Node source = cluster.get(5);
        int nodeId = source.getId();
        Node target = cluster.addNode(source.rack);
        moveDisks(List.of(source), List.of(target));
        cluster.isolate(List.of(target));
        target.start();
        cluster.runForSeconds(30);

        cluster.get(0).propose(new RingChange.RemoveNode(nodeId));
        cluster.simulation.getNetwork().heal();

        cluster.waitUntil(TIMEOUT, target.startup::isDone);
        assertThat(cluster.waitForFailure(target.startup)).hasMessageContaining("removed");
    }

    @Test
    void refusesACopyOfARunningNode() {
        TestCluster cluster = TestCluster.start(3);
        Node original = cluster.get(1);
        Node copy = cluster.addNode(original.rack);
        copy.machine.getDisk().restore(original.machine.getDisk().createImage());

        assertThat(cluster.waitForFailure(copy.start().startup))
                .hasMessageContaining("running at address=" + original.getAddress());
        assertThat(original.getService().getTermination()).isNotDone();
    }

    @Test
    void stopsAnOriginalThatWasCutOffWhileItsCopyStarted() {
        TestCluster cluster = TestCluster.start(3);
        Node original = cluster.get(1);
        Node copy = cluster.addNode(original.rack);
        copy.machine.getDisk().restore(original.machine.getDisk().createImage());
        cluster.isolate(List.of(original));
        copy.start();
        cluster.waitUntil(TIMEOUT, copy::isServing);

        cluster.simulation.getNetwork().heal();

        assertThat(cluster.waitForFailure(original.getService().getTermination()))
                .hasMessageContaining("has started at address=" + copy.getAddress());
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void decidesNoEpochByVoteOfCopyWhileOriginalHasMajority(boolean trustsTimedProofs) {
        TestCluster cluster = TestCluster.start(3);
        Node original = cluster.get(1);
        Node copy = cluster.addNode(original.rack);
        copy.trustsTimedDiskProofs = trustsTimedProofs;
        copy.machine.getDisk().restore(original.machine.getDisk().createImage());
        cluster.isolate(List.of(original, cluster.get(2)));

        copy.start();
        cluster.runForSeconds(120);

        assertThat(copy.startup).isNotDone();
        assertThat(original.propose(new RingChange.RefreshAcceptors()).getNodeByAddress(original.getAddress()))
                .isNotNull();
    }

    @Test
    void keepsCopyFromVotingWhileOtherAcceptorsHaveMajority() {
        TestCluster cluster = TestCluster.start(3);
        Node original = cluster.get(1);
        Node copy = cluster.addNode(original.rack);
        copy.machine.getDisk().restore(original.machine.getDisk().createImage());
        cluster.simulation.getNetwork().partition(List.of(original.getAddress()), List.of(copy.getAddress()));
        // With slow disks, the other acceptors answer inquiries but grant no vote in time.
        List.of(cluster.get(0), cluster.get(2))
                .forEach(node -> node.process.stallDisk(TIMEOUT.multipliedBy(2).toNanos()));

        copy.start();
        cluster.simulation.runFor(TIMEOUT);

        assertThat(cluster.simulation.await(copy.relocatingMember.getStatus()).isAcceptorFenced())
                .isTrue();
    }

    @Test
    void keepsCopyFromVotingWhileOtherAcceptorsRecoverTheirVotes() {
        TestCluster cluster = TestCluster.start(3);
        Node original = cluster.get(1);
        Node copy = cluster.addNode(original.rack);
        copy.machine.getDisk().restore(original.machine.getDisk().createImage());
        List<Node> others = List.of(cluster.get(0), cluster.get(2));
        var network = cluster.simulation.getNetwork();
        network.partition(List.of(original.getAddress()), List.of(copy.getAddress()));
        // The restarted acceptors stay fenced, because they cannot ask each other.
        network.partition(
                List.of(others.getFirst().getAddress()),
                List.of(others.getLast().getAddress()));
        others.forEach(node -> node.machine.losePower());
        others.forEach(Node::start);

        copy.start();
        cluster.simulation.runFor(TIMEOUT);

        assertThat(cluster.simulation.await(copy.relocatingMember.getStatus()).isAcceptorFenced())
                .isTrue();
        original.machine.losePower();
        network.heal();
        cluster.waitUntilFormed(TIMEOUT);
    }

    @Test
    void refusesCopyOfOnlyAcceptorUntilOriginalIsConfirmedStopped() {
        TestCluster cluster = TestCluster.start(2);
        Node original = cluster.getAcceptors(cluster.get(0)).getFirst();
        Node copy = cluster.addNode(original.rack);
        copy.confirmations = OperatorConfirmations.NONE;
        copy.machine.getDisk().restoreFiles(original.machine.getDisk().createImage());
        cluster.isolate(List.of(original));

        assertThat(cluster.waitForFailure(copy.start().startup)).hasMessageContaining("--node-is-stopped");

        List.of(original, copy).forEach(node -> node.machine.losePower());
        copy.confirmations = new OperatorConfirmations(true, false);
        copy.start();
        cluster.waitUntilFormed(TIMEOUT);
    }

    @Test
    @ExpectedFailure("acceptors that may vote")
    void keepsBlockLevelCloneOfOnlyAcceptorFromVotingBesideOriginal() {
        TestCluster cluster = TestCluster.start(2);
        Node original = cluster.getAcceptors(cluster.get(0)).getFirst();
        Node clone = cluster.addNode(original.rack);
        clone.confirmations = OperatorConfirmations.NONE;
        clone.machine.getDisk().restore(original.machine.getDisk().createImage());
        cluster.isolate(List.of(original));

        clone.start();
        cluster.simulation.runFor(TIMEOUT);

        assertThat(List.of(original, clone))
                .filteredOn(node -> node.isServing()
                        && !cluster.simulation
                                .await(node.getService().getStatus())
                                .isAcceptorFenced())
                .as("acceptors that may vote")
                .hasSizeLessThan(2);
    }

    private static void moveDisks(List<Node> sources, List<Node> targets) {
        sources.forEach(node -> node.machine.losePower());
        List<SimulatedDisk.Image> images = sources.stream()
                .map(node -> node.machine.getDisk().createImage())
                .toList();
        IntStream.range(0, images.size())
                .forEach(index -> targets.get(index).machine.getDisk().restore(images.get(index)));
    }
}
