package dev.tutti.cluster;

import static dev.tutti.cluster.TestMetadata.createKeyspace;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Acceptors whose files are old, damaged or on a full disk. */
class AcceptorDiskTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private TestCluster cluster;

    @Test
    void decidesNoEpochFromImageOfOneNodeUntilLaterSeedsAnswer() {
        cluster = TestCluster.start(1);
        Node restored = cluster.get(0);
        SimulatedDisk.Image image = restored.machine.getDisk().createImage();
        List<Node> joiners = addAcceptors();
        stopAllNodes();
        restored.machine.getDisk().restore(image);
        restored.start();

        assertThat(restored.getFailureReason(createKeyspace("music", 1))).isEqualTo(Reason.UNAVAILABLE);
        assertThat(confirmEpoch(restored)).isFalse();
        assertThat(restored.getService().isInMinority()).isTrue();

        startNodes(joiners);
        restored.propose(createKeyspace("music", 3));
    }

    @Test
    void stopsVotingWhenEpochAfterItsOwnConfirmationArrives() {
        cluster = TestCluster.start(1);
        Node restored = cluster.get(0);
        SimulatedDisk.Image image = restored.machine.getDisk().createImage();
        Node stale = addAcceptors().getFirst();
        cluster.isolate(List.of(stale));
        restored.propose(createKeyspace("music", 3));
        restored.machine.losePower();
        cluster.get(2).machine.losePower();
        restored.machine.getDisk().restore(image);
        restored.start(List.of(restored.getAddress()), null);
        cluster.runForSeconds(5);

        cluster.simulation.getNetwork().heal();
        cluster.runForSeconds(10);

        assertThat(stale.getFailureReason(createKeyspace("films", 3))).isEqualTo(Reason.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void votesOnceUnknownSeedJoinsOrDiskIsTrusted(boolean isTrusted) {
        cluster = TestCluster.start(1);
        Node founder = cluster.get(0);
        Node joiner = cluster.addNode("rack1");
        founder.machine.losePower();
        assertThat(confirmEpoch(founder.start())).isFalse();

        if (isTrusted) {
            cluster.simulation.await(((ClusterMember) founder.getService()).trustVotes(false));
        } else {
            startNodes(List.of(joiner));
        }

        founder.propose(createKeyspace("music", 1));
        cluster.waitUntil(TIMEOUT, () -> confirmEpoch(founder));
    }

    @Test
    void waitsForNoSeedThatHasLeft() {
        cluster = TestCluster.start(2);
        decommissionNode(cluster.get(1));
        stopAllNodes();

        assertThat(confirmEpoch(cluster.get(0).start())).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata", "metadata vote"})
    void takesNoStaleEpochThatNamesItTheOnlyAcceptor(String damagedFiles) {
        cluster = TestCluster.start(2);
        Node damaged = cluster.get(0);
        Node stale = cluster.get(1);
        damaged.propose(createKeyspace("films", 1));
        List<Node> joiners = List.of(cluster.addNode("rack1").start(), cluster.addNode("rack2"));
        joiners.getFirst().getService();
        stale.machine.losePower();
        assertThat(stale.getMetadata().getAcceptorIds()).containsExactly(damaged.getId());
        startNodes(List.of(joiners.getLast()));
        cluster.waitUntil(TIMEOUT, () -> damaged.getMetadata().getAcceptorIds().size() == 3);
        cluster.runForSeconds(5);
        damaged.propose(createKeyspace("music", 1));
        stopAllNodes();
        damageFiles(damaged, damagedFiles.split(" ", -1));
        stale.start();
        damaged.start();
        cluster.runForSeconds(20);
        assertThat(damaged.isServing()).isFalse();

        startNodes(joiners);

        assertThat(damaged.getMetadata().getKeyspace("music")).isNotNull();
    }

    @Test
    void recoversEpochThatOnlyItsVoteHas() {
        cluster = TestCluster.start(2);
        cluster.runForSeconds(5);
        cluster.get(1).machine.losePower();
        cluster.get(0).propose(createKeyspace("music", 1));
        stopAllNodes();
        damageFiles(cluster.get(0), "metadata");

        cluster.nodes.forEach(Node::start);

        assertThat(cluster.get(0).getMetadata().getKeyspace("music")).isNotNull();
    }

    @Test
    void startsOnlyAcceptorWithoutMetadataAndVoteAfterRecovery() {
        cluster = TestCluster.start(2);
        cluster.runForSeconds(5);
        Node damaged = cluster.get(0);
        damaged.machine.losePower();
        damageFiles(damaged, "metadata", "vote");
        damaged.start();
        cluster.runForSeconds(20);
        assertThat(damaged.isServing()).isFalse();

        cluster.simulation.await(cluster.get(1).getService().recoverMetadata(true));

        cluster.waitUntilFormed(TIMEOUT);
        damaged.propose(createKeyspace("music", 1));
    }

    @Test
    void decidesNoEpochWithDamagedVoteUntilItsPeerAnswers() {
        cluster = TestCluster.start(2);
        Node damaged = cluster.get(0);
        stopAllNodes();
        damageFiles(damaged, "vote");
        damaged.start();
        assertThat(damaged.getFailureReason(new RingChange.RefreshAcceptors())).isEqualTo(Reason.UNAVAILABLE);

        startNodes(List.of(cluster.get(1)));

        damaged.propose(createKeyspace("music", 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsTwoAcceptorsWithDamagedMetadataUnlessSeedIsStale(boolean isSeedStale) {
        cluster = TestCluster.start(3);
        cluster.runForSeconds(5);
        if (isSeedStale) {
            cluster.get(2).machine.losePower();
        }
        cluster.get(0).propose(createKeyspace("music", 3));
        stopAllNodes();
        List<Node> damagedNodes = cluster.nodes.subList(0, 2);
        damagedNodes.forEach(node -> damageFiles(node, "metadata"));

        cluster.nodes.forEach(Node::start);
        cluster.runForSeconds(30);

        assertThat(damagedNodes).allMatch(node -> node.isServing() != isSeedStale);
    }

    @Test
    void suppliesLostMetadataFromFullPeers() {
        cluster = TestCluster.start(3);
        cluster.runForSeconds(5);
        Node damaged = cluster.get(0);
        damaged.getService().addMetadataListener(_ -> fillPeerDisks());
        damaged.propose(createKeyspace("music", 3));
        assertThat(cluster.get(1).getMetadata().getKeyspace("music")).isNull();
        damaged.machine.losePower();
        damageFiles(damaged, "metadata");

        damaged.start();
        cluster.waitUntil(TIMEOUT, damaged::isServing);

        assertThat(damaged.getMetadata().getKeyspace("music")).isNotNull();
    }

    @Test
    void confirmsEpochBesideEntryThatFullAcceptorsCannotSave() {
        cluster = TestCluster.start(3);
        cluster.runForSeconds(5);
        Node proposer = cluster.get(0);
        var requestCount = new AtomicInteger();
        cluster.simulation.getNetwork().setDropFilter(message -> {
            // The first three requests are those of the prepare phase.
            if (message.getRpcMethod().equals("paxos.vote") && requestCount.incrementAndGet() > 3) {
                fillPeerDisks();
            }
            return false;
        });
        assertThat(proposer.getFailureReason(new RingChange.RefreshAcceptors())).isEqualTo(Reason.OUTCOME_UNKNOWN);

        proposer.machine.losePower();

        assertThat(confirmEpoch(proposer.start())).isTrue();
    }

    @Test
    void confirmsNoEpochBesideEntryThatMajorityHasSaved() {
        cluster = TestCluster.start(3);
        cluster.runForSeconds(5);
        Node restored = cluster.get(0);
        SimulatedDisk.Image image = restored.machine.getDisk().createImage();
        cluster.isolate(List.of(cluster.get(2)));
        restored.getService().addMetadataListener(_ -> {
            fillPeerDisks();
            cluster.isolate(List.of(restored));
        });
        restored.propose(createKeyspace("music", 3));
        restored.machine.losePower();
        restored.machine.getDisk().restore(image);
        cluster.simulation.getNetwork().heal();

        assertThat(restored.start().getMetadata().getKeyspace("music")).isNull();
        assertThat(confirmEpoch(restored)).isFalse();
    }

    @Test
    void selectsNoFullNodeAsOnlyAcceptorOfRecovery() {
        cluster = TestCluster.start(3);
        cluster.runForSeconds(5);
        Node full = cluster.get(0);
        Node rebooted = cluster.get(1);
        cluster.get(2).machine.losePower();
        rebooted.machine.losePower();
        full.machine.getDisk().setCapacityBytes(0);
        rebooted.start();
        cluster.runForSeconds(20);

        var refusedRecovery = full.getService().recoverMetadata(true);
        cluster.waitUntil(TIMEOUT, refusedRecovery::isDone);
        assertThat(cluster.waitForFailure(refusedRecovery)).hasMessageContaining("another node");
        cluster.simulation.await(rebooted.getService().recoverMetadata(true));
        assertThat(rebooted.getMetadata().getAcceptorIds()).containsExactly(rebooted.getId());
        rebooted.propose(new RingChange.RefreshAcceptors());

        // The full node and the lost one would be a majority that cannot vote.
        cluster.runForSeconds(60);
        assertThat(rebooted.getMetadata().getAcceptorIds()).containsExactly(rebooted.getId());
        rebooted.propose(new RingChange.RefreshAcceptors());
    }

    @Test
    void keepsFounderRunningWhenYoungerClusterNamesItAsSeed() {
        cluster = TestCluster.start(1);
        cluster.runForSeconds(5);
        Node younger = cluster.addNode("rack1");
        younger.start(List.of(younger.getAddress()), null).getService();
        younger.machine.losePower();

        younger.start();
        cluster.runForSeconds(5);

        assertThat(cluster.get(0).getService().getTermination()).isNotDone();
    }

    @Test
    void confirmsNoObsoleteEpochToRestoredPeer() {
        cluster = TestCluster.start(2);
        List<SimulatedDisk.Image> images = cluster.nodes.stream()
                .map(node -> node.machine.getDisk().createImage())
                .toList();
        addAcceptors();
        stopAllNodes();
        for (int index = 0; index < images.size(); index++) {
            cluster.get(index).machine.getDisk().restore(images.get(index));
            cluster.get(index).start();
        }
        cluster.runForSeconds(5);

        assertThat(confirmEpoch(cluster.get(1))).isFalse();
    }

    @Test
    void suppliesLostMetadataFromOnlyAcceptorWithDamagedVote() {
        cluster = TestCluster.start(2);
        stopAllNodes();
        damageFiles(cluster.get(0), "vote");
        damageFiles(cluster.get(1), "metadata");

        startNodes(cluster.nodes);

        cluster.get(1).propose(createKeyspace("music", 1));
    }

    private void decommissionNode(Node node) {
        cluster.runForSeconds(5);
        node.propose(new RingChange.Decommission(node.getId()));
        cluster.simulation.await(node.getService().getTermination());
    }

    /** Adds two nodes, and waits until there are three acceptors. */
    private List<Node> addAcceptors() {
        List<Node> joiners = List.of(cluster.addNode("rack1"), cluster.addNode("rack2"));
        startNodes(joiners);
        cluster.waitUntil(
                TIMEOUT, () -> cluster.get(0).getMetadata().getAcceptorIds().size() == 3);
        cluster.runForSeconds(5);
        return joiners;
    }

    private void startNodes(List<Node> nodes) {
        nodes.forEach(Node::start);
        cluster.waitUntilFormed(TIMEOUT);
    }

    private void stopAllNodes() {
        cluster.nodes.forEach(node -> node.machine.losePower());
    }

    private void fillPeerDisks() {
        cluster.nodes.stream().skip(1).forEach(node -> node.machine.getDisk().setCapacityBytes(0));
    }

    private boolean confirmEpoch(Node node) {
        return cluster.simulation.await(
                node.getService().confirmLatestEpoch(node.getMetadata().getEpoch()));
    }

    private static void damageFiles(Node node, String... names) {
        SimulatedDisk disk = node.machine.getDisk();
        for (String name : names) {
            Path file = TestCluster.DIRECTORY.resolve(name);
            disk.flipBit(file, 0);
            disk.flipBit(file, disk.readFile(file).length - 1);
        }
    }
}
