package dev.tutti.cluster;

import static dev.tutti.cluster.TestMetadata.createKeyspace;
import static dev.tutti.cluster.TestMetadata.reportAllBootstraps;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.MovePhase;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Test
    void foundsClusterAloneWithoutSeeds() {
        Node node = new TestCluster(1, 1, 16).get(0).start(List.of(), null);

        assertThat(node.getService().getStartKind()).isEqualTo(StartKind.FOUNDED);
        assertThat(node.propose(createKeyspace("music", 3)).getReplicaSet(1, 0).current())
                .containsExactly(1);
    }

    @Test
    void foundsClusterOnlyAfterEverySeedReportsEmpty() {
        var cluster = new TestCluster(1, 3, 16);
        cluster.get(0).start();
        cluster.get(1).start();
        cluster.runForSeconds(60);
        assertThat(cluster.get(0).startup).isNotDone();

        cluster.get(2).start();
        cluster.waitUntilFormed(TIMEOUT);

        assertThat(cluster.nodes)
                .extracting(node -> node.getService().getStartKind())
                .containsExactly(StartKind.FOUNDED, StartKind.JOINED, StartKind.JOINED);
    }

    @Test
    void admitsManyNodesInFewEpochs() {
        assertThat(TestCluster.start(60).get(0).getMetadata().getEpoch()).isLessThan(12);
    }

    @Test
    void givesRangesToAJoinerInOneEpochEvenIfDisksAreSlow() {
        TestCluster cluster = TestCluster.start(5);
        Node observer = cluster.get(0);
        observer.propose(createKeyspace("music", 3));
        Node joiner = cluster.addNode("rack0").start();
        joiner.getService().setLocalStatus(NodeStatus.STARTING);
        cluster.runForSeconds(5);
        cluster.nodes.forEach(node ->
                node.process.setMaxDiskLatencyNanos(Duration.ofMillis(100).toNanos()));
        long admissionEpoch = observer.getMetadata().getEpoch();

        joiner.getService().setLocalStatus(NodeStatus.SERVING);
        cluster.runForSeconds(30);

        assertThat(TestMetadata.listBootstrapTasks(observer.getMetadata(), joiner.getId()))
                .isNotEmpty();
        assertThat(observer.getMetadata().getEpoch()).isEqualTo(admissionEpoch + 1);
    }

    @Test
    void givesRangesToJoinersTogetherAndOnlyOnceTheyServe() {
        TestCluster cluster = TestCluster.start(3);
        Node observer = cluster.get(0);
        observer.propose(createKeyspace("music", 3));
        Node early = cluster.addNode("rack0").start();
        Node late = cluster.addNode("rack1").start();
        late.getService().setLocalStatus(NodeStatus.STARTING);
        cluster.runForSeconds(5);
        assertThat(observer.getMetadata().requireNode(early.getId()).state()).isEqualTo(NodeState.ADMITTED);
        assertThat(observer.getMetadata().countRanges(ReplicaSet::isMoving)).isZero();

        cluster.waitUntil(
                TIMEOUT,
                () -> !TestMetadata.listBootstrapTasks(observer.getMetadata(), early.getId())
                        .isEmpty());
        assertThat(TestMetadata.listBootstrapTasks(observer.getMetadata(), late.getId()))
                .isEmpty();

        late.getService().setLocalStatus(NodeStatus.SERVING);
        cluster.waitUntil(
                Duration.ofSeconds(3),
                () -> !TestMetadata.listBootstrapTasks(observer.getMetadata(), late.getId())
                        .isEmpty());
    }

    @Test
    void keepsIdentityWhenPowerFailsWhileJoining() {
        for (int operationCount = 0; operationCount < 15; operationCount++) {
            TestCluster cluster = TestCluster.start(3);
            Node joiner = cluster.addNode("rack0");
            joiner.start().machine.losePowerAfter(operationCount);
            cluster.runForSeconds(3);
            if (!joiner.machine.isRunning()) {
                joiner.start();
            }

            assertThat(joiner.getId()).isEqualTo(4);
        }
    }

    @Test
    void refusesEmptyDiskAtMemberAddressWithoutReplace() {
        TestCluster cluster = TestCluster.start(3);
        Node wiped = wipe(cluster.get(0)).start();

        assertThat(cluster.waitForFailure(wiped.startup))
                .isInstanceOf(MembershipException.class)
                .hasMessageContaining("--replace");
    }

    @Test
    void replacesNodeAtSameAddressAndRefusesItsOldDisk() {
        TestCluster cluster = TestCluster.start(3);
        Node node = cluster.get(0);
        ReplicaSet before = node.propose(createKeyspace("music", 3)).getReplicaSet(1, 0);
        SimulatedDisk.Image oldDisk = node.machine.getDisk().createImage();

        wipe(node).start(cluster.getSeeds(), node.getAddress());

        assertThat(node.getService().getStartKind()).isEqualTo(StartKind.REPLACED);
        ReplicaSet after = node.getMetadata().getReplicaSet(1, 0);
        assertThat(after.current()).isEqualTo(before.current());
        assertThat(after.getAdmissionEpoch(1)).isEqualTo(after.version()).isGreaterThan(before.version());
        assertThat(after.getAdmissionEpoch(2)).isEqualTo(before.version());

        node.machine.losePower();
        node.machine.getDisk().restore(oldDisk);
        assertThat(cluster.waitForFailure(node.start().startup)).hasMessageContaining("or replaced");
    }

    @Test
    void replacesNodeAtNewAddressOnceItIsDownAndStopsTheOldProcess() {
        TestCluster cluster = TestCluster.start(4);
        Node old = cluster.get(3);
        Node replacement = cluster.addNode(old.rack).start(cluster.getSeeds(), old.getAddress());
        cluster.runForSeconds(30);
        assertThat(replacement.startup).isNotDone();

        cluster.isolate(List.of(old));
        assertThat(replacement.getId()).isEqualTo(old.getId());
        cluster.simulation.getNetwork().heal();

        assertThat(cluster.waitForFailure(old.getService().getTermination())).isInstanceOf(MembershipException.class);
        old.machine.killProcess();
        cluster.waitUntilFormed(TIMEOUT);
    }

    @Test
    void endsStartupOfJoinerWhoseSeedHasLeft() {
        TestCluster cluster = TestCluster.start(3);
        Node seed = cluster.get(2);
        cluster.get(0).propose(new RingChange.Decommission(seed.getId()));
        assertThat(cluster.waitForFailure(seed.getService().getTermination())).isNull();
        seed.machine.killProcess();

        Node joiner = cluster.addNode("rack2").start(List.of(seed.getAddress()), null);
        cluster.runForSeconds(290);
        assertThat(joiner.startup).as("startup of the joiner before 5 minutes").isNotDone();
        cluster.runForSeconds(310);

        assertThat(joiner.startup).as("startup of the joiner").isDone();
        assertThat(cluster.waitForFailure(joiner.startup)).hasMessageContainingAll(seed.getAddress(), "--seeds");
    }

    @Test
    void formsClusterWhoseSeedsStartTenMinutesApart() {
        var cluster = new TestCluster(1, 2, 16);
        cluster.get(0).start();
        cluster.runForSeconds(600);

        cluster.get(1).start();

        cluster.waitUntilFormed(Duration.ofSeconds(30));
    }

    @Test
    void keepsFounderOfEstablishedClusterRunningBesideLeftoverOfOlderOne() {
        TestCluster cluster = TestCluster.start(2);
        Node leftover = cluster.get(1);
        leftover.machine.losePower();
        Node founder = wipe(cluster.get(0)).start(List.of(), null);
        cluster.addNode("rack1").start(List.of(founder.getAddress()), null).getService();
        founder.propose(TestMetadata.createKeyspace("music", 2));

        leftover.start();
        cluster.runForSeconds(10);

        assertThat(founder.getService().getTermination()).isNotDone();
        assertThat(cluster.get(2).getService().getTermination()).isNotDone();
    }

    @Test
    void startsWithRackThatWasSetWhileNodeWasDown() {
        TestCluster cluster = TestCluster.start(4);
        Node moved = cluster.get(3);
        int nodeId = moved.getId();
        moved.machine.losePower();
        moved.rack = "rack9";
        assertThat(cluster.waitForFailure(moved.start().startup)).hasMessageContaining("set-rack");
        moved.machine.losePower();

        cluster.get(0).propose(new RingChange.SetRack(nodeId, moved.rack));

        assertThat(moved.start().getMetadata().requireNode(nodeId).rack()).isEqualTo("rack9");
    }

    @Test
    void recoversMetadataWhenEveryLiveNodeIsLeaving() {
        TestCluster cluster = TestCluster.start(3);
        List<Node> leavers = List.copyOf(cluster.nodes);
        Node survivor = leavers.getFirst();
        survivor.propose(createKeyspace("music", 3));
        List<Node> joiners =
                leavers.stream().map(node -> cluster.addNode(node.rack).start()).toList();
        cluster.runForSeconds(30);
        leavers.forEach(node -> survivor.propose(new RingChange.Decommission(node.getId())));
        joiners.forEach(node -> node.machine.losePower());
        leavers.subList(1, 3).forEach(node -> node.machine.losePower());
        cluster.runForSeconds(30);

        cluster.simulation.await(survivor.getService().recoverMetadata(true));
        leavers.forEach(node -> survivor.propose(new RingChange.CancelMove(node.getId())));
        joiners.forEach(node -> survivor.propose(new RingChange.RemoveNode(node.getId())));

        assertThat(survivor.getMetadata().getNodes()).hasSize(3).allMatch(node -> node.state() == NodeState.NORMAL);
    }

    @Test
    void completesDecommissionWithoutItsProposer() {
        TestCluster cluster = TestCluster.start(5);
        Node leaver = cluster.get(3);
        cluster.get(0).propose(createKeyspace("music", 3));
        cluster.get(4).propose(new RingChange.Decommission(leaver.getId()));
        cluster.get(4).machine.losePower();
        assertThat(leaver.getMetadata().requireNode(leaver.getId()).state()).isEqualTo(NodeState.LEAVING);

        Node successor = cluster.get(0);
        for (MovePhase _ : MovePhase.values()) {
            successor.propose(reportAllBootstraps(successor.getMetadata(), successor.getId()));
        }

        assertThat(cluster.waitForFailure(leaver.getService().getTermination())).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void completesDecommissionOfAcceptorThatAloneKnowsItAndRestarts(int nodeCount) {
        TestCluster cluster = TestCluster.start(nodeCount);
        Node leaver = cluster.get(0);
        int leaverId = leaver.getId();
        long epoch = leaver.getMetadata().getEpoch();
        List<Node> others = cluster.select(node -> !node.equals(leaver));
        var _ = leaver.getService().propose(new RingChange.Decommission(leaverId));
        cluster.simulation.runUntil(() -> leaver.getMetadata().getEpoch() > epoch);
        cluster.nodes.forEach(node -> node.machine.losePower());

        leaver.start();
        cluster.runForSeconds(120);
        others.forEach(Node::start);

        assertThat(cluster.waitForFailure(leaver.getService().getTermination())).isNull();
        leaver.machine.losePower();
        assertThat(cluster.get(1).propose(createKeyspace("music", 1)).isNodeRemoved(leaverId))
                .isTrue();
    }

    @Test
    void survivesLossOfOneDiskAfterDecommissionDuringOutageOfTwoNodes() {
        TestCluster cluster = TestCluster.start(4);
        Node survivor = cluster.get(0);
        survivor.propose(createKeyspace("music", 3));
        Node leaver = cluster.getAcceptors(survivor).get(1);
        List<Node> absent = cluster.select(node -> !node.equals(survivor) && !node.equals(leaver));
        absent.forEach(node -> node.machine.losePower());
        cluster.runForSeconds(15);
        survivor.propose(new RingChange.Decommission(leaver.getId()));
        absent.forEach(Node::start);
        cluster.runForSeconds(10);

        wipe(survivor).start(cluster.getSeeds(), survivor.getAddress());

        cluster.waitUntil(TIMEOUT, survivor::isServing);
    }

    /** The delays pause the seed before it gets the request, and in each step between that and the decision. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 5, 20, 50, 90})
    void doesNotReadmitDecommissionedJoinerWhoseRequestWaitedAtPausedSeed(int pauseDelayMillis) {
        TestCluster cluster = TestCluster.start(3);
        Node pausedSeed = cluster.get(0);
        Node joiner = cluster.addNode("rack0").start(List.of(pausedSeed.getAddress()), null);
        cluster.simulation.getNetwork().setDropFilter(message -> {
            if (message.getRpcMethod().equals("cluster.admit")) {
                cluster.simulation.getNetwork().setDropFilter(_ -> false);
                cluster.simulation.schedule(pauseDelayMillis * 1_000_000L, pausedSeed.process::pause);
            }
            return false;
        });
        cluster.runForSeconds(1);
        joiner.machine.killProcess();
        joiner.start(List.of(cluster.get(1).getAddress()), null);
        cluster.get(1).propose(new RingChange.Decommission(joiner.getId()));
        assertThat(cluster.waitForFailure(joiner.getService().getTermination())).isNull();
        joiner.machine.killProcess();

        pausedSeed.process.resume();
        cluster.runForSeconds(30);

        assertThat(pausedSeed.getMetadata().getNodes()).hasSize(3);
    }

    @Test
    void refusesRemovedNodeThatRestarts() {
        TestCluster cluster = TestCluster.start(4);
        Node removed = cluster.get(3);
        var removal = new RingChange.RemoveNode(removed.getId());
        cluster.get(0).propose(createKeyspace("music", 3));
        assertThat(cluster.get(0).getFailureReason(removal)).isEqualTo(Reason.INVALID);

        removed.machine.losePower();
        cluster.runForSeconds(15);
        cluster.get(0).propose(removal);

        assertThat(cluster.waitForFailure(removed.start().startup))
                .isInstanceOf(ExclusionException.class)
                .hasMessageContaining("removed");
    }

    @Test
    void stopsRemovedNodesThatSeeOnlyEachOther() {
        TestCluster cluster = TestCluster.start(5);
        List<Node> removed = List.of(cluster.get(3), cluster.get(4));
        List<Node> founders = List.copyOf(cluster.nodes.subList(0, 3));
        Node successor = cluster.addNode("rack0");
        for (Node node : removed) {
            node.machine.killProcess();
            node.start(List.of(successor.getAddress()), null);
        }
        cluster.waitUntilFormed(TIMEOUT);
        cluster.isolate(removed);
        cluster.runForSeconds(30);
        removed.forEach(node -> founders.getFirst().propose(new RingChange.RemoveNode(node.getId())));
        successor.start();
        for (Node founder : founders) {
            successor.propose(new RingChange.Decommission(founder.getId()));
            cluster.waitForFailure(founder.getService().getTermination());
            founder.machine.killProcess();
        }

        cluster.simulation.getNetwork().heal();

        cluster.waitUntil(
                TIMEOUT,
                () -> removed.stream()
                        .allMatch(node -> node.getService().getTermination().isCompletedExceptionally()));
    }

    @Test
    void restoresDamagedMetadataFromSeeds() {
        TestCluster cluster = TestCluster.start(3);
        Node node = cluster.get(0);
        node.propose(createKeyspace("music", 3));
        node.machine.losePower();
        SimulatedDisk disk = node.machine.getDisk();
        for (String name : List.of("metadata", "vote")) {
            Path file = TestCluster.DIRECTORY.resolve(name);
            disk.flipBit(file, 0);
            disk.flipBit(file, disk.readFile(file).length - 1);
        }
        disk.flipBit(TestCluster.DIRECTORY.resolve("identity"), 10);

        assertThat(node.start().getId()).isEqualTo(1);
        assertThat(node.getMetadata().getKeyspace("music")).isNotNull();
    }

    @Test
    void keepsVoteThatIsUnreadableDuringOneStart() {
        Node node = TestCluster.start(1).get(0);
        node.propose(createKeyspace("music", 1));
        node.machine.losePower();
        Path file = TestCluster.DIRECTORY.resolve("vote");
        node.machine.getDisk().failAllReads(file);
        assertThatThrownBy(() -> node.start().getService()).hasStackTraceContaining("cannot read " + file);

        node.machine.losePower();
        node.machine.getDisk().failReads(file, 0, 0);
        node.start().propose(createKeyspace("films", 1));

        assertThat(node.getMetadata().getKeyspace("music")).isNotNull();
    }

    private static Node wipe(Node node) {
        node.machine.losePower();
        node.machine.getDisk().erase();
        return node;
    }
}
