package dev.tutti.cluster;

import static dev.tutti.cluster.TestMetadata.createKeyspace;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Old images of a node that was the sole acceptor. Its seeds are those of that time, so they reveal nothing. */
class SoleAcceptorTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private TestCluster cluster;
    private Node founder;
    private Node peer;
    private List<String> seeds;

    @Test
    void confirmsNoEpochFromImageOfTwoNodesBesideStalePeer() {
        startCluster(1, 2);
        peer.machine.losePower();
        SimulatedDisk.Image image = founder.machine.getDisk().createImage();
        List<Node> joiners = List.of(startJoiner(), startJoiner());
        cluster.runForSeconds(60);
        assertThat(joiners)
                .allSatisfy(joiner -> assertThat(joiner.seedClient.findWaitCause())
                        .hasValueSatisfying(cause -> assertThat(cause).contains(peer.getAddress())));
        peer.start(seeds, null);
        cluster.simulation.runUntil(() -> joiners.stream().anyMatch(Node::isServing));
        peer.machine.losePower();
        cluster.runForSeconds(60);
        assertThat(founder.getMetadata().getAcceptorIds()).hasSize(3);

        long oldEpoch = restoreFounder(image);
        assertThat(confirmEpoch(oldEpoch)).isFalse();
        peer.start(seeds, null);
        cluster.runForSeconds(10);

        assertThat(confirmEpoch(oldEpoch)).isFalse();
        assertThat(confirmEpoch(founder.getMetadata().getEpoch())).isFalse();
        joiners.forEach(joiner -> joiner.start(seeds, null));
        cluster.waitUntil(TIMEOUT, () -> confirmEpoch(founder.getMetadata().getEpoch()));
    }

    static LongStream streamSeeds() {
        return LongStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void confirmsNoEpochFromImageAfterRandomGrowth(long seed) {
        startCluster(seed, 2);
        RandomGenerator random = cluster.simulation.createRandom();
        if (random.nextBoolean()) {
            founder.propose(createKeyspace("music", 1));
        }
        SimulatedDisk.Image image = founder.machine.getDisk().createImage();
        for (int step = 0; step < 12; step++) {
            switch (random.nextInt(5)) {
                case 0 -> startJoiner();
                case 1 -> cluster.isolate(cluster.select(_ -> random.nextInt(3) == 0));
                case 2 -> cluster.simulation.getNetwork().heal();
                case 3 -> peer.machine.losePower();
                default -> {
                    peer.machine.losePower();
                    peer.start(seeds, null);
                }
            }
            cluster.simulation.runFor(Duration.ofMillis(random.nextLong(1L << random.nextInt(1, 15))));
        }
        boolean hasGrown = cluster.nodes.stream().skip(2).anyMatch(Node::isServing);

        restoreFounder(image);
        cluster.simulation.getNetwork().heal();
        peer.start(seeds, null);
        cluster.runForSeconds(10);

        // The joiners are down, and one that has started may hold a later epoch.
        boolean isConfirmed = confirmEpoch(founder.getMetadata().getEpoch());
        if (hasGrown) {
            assertThat(isConfirmed).as("confirmation without the joiners").isFalse();
        } else if (founder.getMetadata().getNodes().size() == 2) {
            assertThat(isConfirmed).as("confirmation by all members").isTrue();
        }
    }

    @Test
    void waitsForEveryMemberAfterRebootUnlessDiskIsTrusted() {
        startCluster(1, 2);
        long epoch = restoreFounder(founder.machine.getDisk().createImage());
        assertThat(founder.getFailureReason(new RingChange.RefreshAcceptors())).isEqualTo(Reason.UNAVAILABLE);

        peer.machine.getDisk().erase();
        peer.start(seeds, null);
        cluster.runForSeconds(20);
        assertThat(confirmEpoch(epoch)).isFalse();

        cluster.simulation.await(((ClusterMember) founder.getService()).trustVotes(false));
        founder.propose(new RingChange.RefreshAcceptors());
    }

    @Test
    void admitsReplacementsAfterLossOfAllOtherMembers() {
        startCluster(1, 3);
        List<Node> lostNodes = cluster.nodes.subList(1, 3);
        lostNodes.forEach(node -> node.machine.losePower());
        cluster.runForSeconds(20);
        cluster.simulation.await(founder.getService().recoverMetadata(true));

        for (Node node : lostNodes) {
            node.machine.getDisk().erase();
            node.start(seeds, node.getAddress()).getService();
        }

        cluster.waitUntilFormed(TIMEOUT);
    }

    @Test
    void startsNoReplacementOfJoinerWhoseAdmissionOnlyAcceptorHasStored() {
        startCluster(1, 2);
        founder.propose(createKeyspace("music", 1));
        cluster.runForSeconds(5);
        peer.machine.getDisk().setCapacityBytes(0);
        Node joiner = startJoiner();
        cluster.waitUntil(TIMEOUT, () -> founder.getMetadata().getNodes().size() == 3);
        peer.machine.losePower();
        joiner.machine.losePower();
        joiner.machine.getDisk().erase();

        joiner.start(seeds, joiner.getAddress());
        cluster.runForSeconds(60);

        assertThat(joiner.seedClient.findWaitCause())
                .hasValueSatisfying(cause -> assertThat(cause).contains("a second member", peer.getAddress()));
        peer.machine.getDisk().setCapacityBytes(Long.MAX_VALUE);
        peer.start(seeds, null);
        cluster.waitUntil(TIMEOUT, joiner::isServing);
    }

    @Test
    void learnsDepartureOfOnlyPeerAfterReboot() {
        startCluster(1, 2);
        ClusterService leaver = peer.getService();
        var _ = leaver.getTermination().thenRun(peer.machine::killProcess);
        leaver.addMetadataListener(_ -> cluster.isolate(List.of(peer)));
        var _ = leaver.propose(new RingChange.Decommission(peer.getId()));
        cluster.simulation.runUntil(() -> leaver.getMetadata().getNodes().size() == 1);
        assertThat(founder.getMetadata().getNodes()).hasSize(2);
        founder.machine.losePower();
        cluster.runForSeconds(60);

        cluster.simulation.getNetwork().heal();
        founder.start(seeds, null);
        cluster.runForSeconds(20);

        assertThat(founder.getMetadata().getNodes()).hasSize(1);
        assertThat(leaver.getTermination()).isCompleted();
        cluster.waitUntil(TIMEOUT, startJoiner()::isServing);
    }

    @Test
    void waitsForNoMemberWithTimedDiskProofs() {
        startCluster(1, 2);
        founder.trustsTimedDiskProofs = true;

        assertThat(confirmEpoch(restoreFounder(founder.machine.getDisk().createImage())))
                .isTrue();
    }

    /** The node has the same disk, settings and messages as after an ordinary reboot. */
    @Test
    @ExpectedFailure("confirmation of an obsolete epoch")
    void confirmsNoEpochFromImageOfSoleSeedThatWasAlone() {
        startCluster(1, 1);
        SimulatedDisk.Image image = founder.machine.getDisk().createImage();
        startJoiner();
        startJoiner();
        cluster.waitUntilFormed(TIMEOUT);

        assertThat(confirmEpoch(restoreFounder(image)))
                .as("confirmation of an obsolete epoch")
                .isFalse();
    }

    private void startCluster(long seed, int nodeCount) {
        cluster = new TestCluster(seed, nodeCount, 16).startAll();
        cluster.runForSeconds(5);
        founder = cluster.get(0);
        peer = cluster.nodes.getLast();
        seeds = cluster.getSeeds();
    }

    private Node startJoiner() {
        return cluster.addNode("rack" + cluster.nodes.size() % 3).start(seeds, null);
    }

    /** Stops all nodes, starts the founder from image, and returns its epoch. */
    private long restoreFounder(SimulatedDisk.Image image) {
        cluster.nodes.forEach(node -> node.machine.losePower());
        founder.machine.getDisk().restore(image);
        return founder.start(seeds, null).getMetadata().getEpoch();
    }

    private boolean confirmEpoch(long epoch) {
        return cluster.simulation.await(founder.getService().confirmLatestEpoch(epoch));
    }
}
