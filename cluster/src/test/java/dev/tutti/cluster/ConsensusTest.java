package dev.tutti.cluster;

import static dev.tutti.cluster.TestMetadata.createKeyspace;
import static dev.tutti.cluster.TestMetadata.createTable;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConsensusTest {
    @Test
    void returnsOnceEveryLiveNodeHasTheChange() {
        TestCluster cluster = TestCluster.start(30);

        cluster.get(17).propose(createKeyspace("music", 3));

        assertThat(cluster.nodes).allMatch(node -> node.getMetadata().getKeyspace("music") != null);
    }

    @Test
    void appliesExactlyOneOfConcurrentConflictingChanges() {
        TestCluster cluster = TestCluster.start(9);

        List<Reason> reasons = cluster.simulation.await(Futures.collect(cluster.nodes.stream()
                .map(node -> node.getService()
                        .propose(createKeyspace("music", 3))
                        .handle((_, failure) ->
                                failure == null ? null : ((ChangeFailedException) Futures.unwrap(failure)).getReason()))
                .toList()));

        assertThat(reasons).filteredOn(Reason.ALREADY_EXISTS::equals).hasSize(8);
        assertThat(reasons).containsNull();
    }

    @Test
    void decidesChangesOfManySimultaneousProposers() {
        TestCluster cluster = TestCluster.start(40);
        cluster.nodes.forEach(node ->
                node.process.setMaxDiskLatencyNanos(Duration.ofMillis(20).toNanos()));
        cluster.get(0).propose(createKeyspace("music", 3));

        cluster.simulation.await(Futures.collect(cluster.nodes.stream()
                .map(node -> node.getService().propose(createTable("music", "table" + node.getId())))
                .toList()));

        assertThat(cluster.get(0).getMetadata().getTables()).hasSize(40);
    }

    @Test
    void judgesChangeAgainstLatestEpochWhenProposerIsBehind() {
        TestCluster cluster = TestCluster.start(3);
        cluster.isolate(List.of(cluster.get(2)));
        cluster.get(0).propose(createKeyspace("music", 3));
        cluster.simulation.getNetwork().heal();

        assertThat(cluster.get(2).propose(createTable("music", "likes")).getTables())
                .hasSize(1);
    }

    @Test
    void decidesWithAnyRackDown() {
        for (String rack : List.of("rack0", "rack1", "rack2")) {
            TestCluster cluster = TestCluster.start(9);
            cluster.select(node -> node.rack.equals(rack)).forEach(node -> node.machine.losePower());

            cluster.select(Node::isServing).getFirst().propose(createKeyspace("music", 3));
        }
    }

    @Test
    void decidesAfterAllNodesRestartAtOnce() {
        TestCluster cluster = TestCluster.start(6);
        cluster.get(0).propose(createKeyspace("music", 3));
        cluster.nodes.forEach(node -> node.machine.losePower());
        cluster.nodes.forEach(Node::start);

        assertThat(cluster.get(5).propose(createTable("music", "likes")).getTables())
                .hasSize(1);
    }

    @Test
    void replacesAcceptorWhoseDiskDiedInOutageOfAllNodes() {
        TestCluster cluster = TestCluster.start(3);
        Node replaced = cluster.get(2);
        cluster.nodes.forEach(node -> node.machine.losePower());
        replaced.machine.getDisk().erase();
        cluster.get(0).start();
        cluster.get(1).start();

        replaced.start(cluster.getSeeds(), replaced.getAddress());

        cluster.waitUntilFormed(Duration.ofSeconds(30));
    }

    @Test
    void completesEntryWhoseProposerDiedBeforeAnnouncingIt() {
        TestCluster cluster = TestCluster.start(3);
        Node proposer = cluster.get(2);
        cluster.runForSeconds(60);
        var _ = proposer.getService().propose(createKeyspace("music", 3));
        cluster.simulation.runUntil(() -> proposer.getMetadata().getKeyspace("music") != null);
        proposer.machine.losePower();

        cluster.waitUntil(
                Duration.ofSeconds(10), () -> cluster.get(0).getMetadata().getKeyspace("music") != null);
    }

    @Test
    void refusesChangesWithoutMajorityUntilOperatorRecovers() {
        TestCluster cluster = TestCluster.start(6);
        Node survivor = cluster.get(0);
        assertThat(cluster.waitForFailure(survivor.getService().recoverMetadata(true)))
                .hasMessageContaining("needs no recovery");
        List<Node> lost = cluster.getAcceptors(survivor).subList(1, 4);
        lost.forEach(node -> node.machine.losePower());
        assertThat(survivor.getFailureReason(createKeyspace("music", 3))).isEqualTo(Reason.UNAVAILABLE);
        cluster.runForSeconds(20);

        cluster.simulation.await(survivor.getService().recoverMetadata(true));

        lost.forEach(node -> survivor.propose(new RingChange.RemoveNode(node.getId())));
        assertThat(survivor.propose(createKeyspace("music", 3)).getNodes()).hasSize(3);
    }

    @Test
    void fencesAcceptorWhoseDiskForgotDecidedEpoch() {
        TestCluster cluster = TestCluster.start(3);
        Node rolledBack = cluster.get(0);
        Node thirdNode = cluster.get(1);
        Node uninformed = cluster.get(2);
        SimulatedDisk.Image image = rolledBack.machine.getDisk().createImage();
        cluster.isolate(List.of(uninformed));
        thirdNode.propose(createKeyspace("first", 3));
        rolledBack.machine.losePower();
        rolledBack.machine.getDisk().restore(image);
        cluster.simulation.getNetwork().heal();
        cluster.isolate(List.of(thirdNode));
        rolledBack.start();

        assertThat(uninformed.getFailureReason(createKeyspace("second", 3))).isEqualTo(Reason.UNAVAILABLE);

        cluster.simulation.getNetwork().heal();
        assertThat(uninformed.propose(createKeyspace("second", 3)).getKeyspaces())
                .hasSize(2);
    }

    @Test
    void fencesAcceptorWhileProposerMayStillCountItsForgottenVote() {
        TestCluster cluster = TestCluster.start(3);
        SimulatedNetwork network = cluster.simulation.getNetwork();
        Node rolledBack = cluster.get(0);
        Node proposer = cluster.get(1);
        SimulatedDisk.Image image = rolledBack.machine.getDisk().createImage();
        var heldAccepts = new ArrayList<SimulatedNetwork.Message>();
        network.setDropFilter(message -> message.type() == MessageType.RPC_REQUEST
                && new String(message.payload(), ISO_8859_1).contains("CreateKeyspace")
                && !message.target().address().equals(rolledBack.getAddress())
                && heldAccepts.add(message));
        CompletableFuture<?> first = proposer.getService().propose(createKeyspace("first", 3));
        cluster.simulation.runFor(Duration.ofMillis(100));
        network.setDropFilter(_ -> false);
        rolledBack.machine.losePower();
        rolledBack.machine.getDisk().restore(image);
        rolledBack.start();
        cluster.runForSeconds(1);

        cluster.isolate(List.of(proposer));
        heldAccepts.stream()
                .filter(message -> message.target().address().equals(proposer.getAddress()))
                .forEach(network::deliver);
        assertThat(cluster.waitForFailure(first)).isNull();

        assertThat(cluster.get(2).getFailureReason(createKeyspace("second", 3))).isEqualTo(Reason.UNAVAILABLE);
    }

    @Test
    void makesEpochDurableBeforePublishingItWhenProcessWasKilledAfterRename() throws IOException {
        TestCluster cluster = TestCluster.start(3);
        Node node = cluster.get(0);
        SimulatedDisk disk = node.machine.getDisk();
        Path file = TestCluster.DIRECTORY.resolve("metadata");
        byte[] oldContent = disk.readFile(file);
        node.propose(createKeyspace("music", 3));
        byte[] newContent = disk.readFile(file);
        cluster.isolate(List.of(node));

        // A power loss keeps an unsynced rename at random, so one trial would prove little.
        for (int trial = 0; trial < 20; trial++) {
            node.machine.killProcess();
            FileSystem fileSystem = disk.mount();
            fileSystem.replaceAtomically(file, oldContent);
            fileSystem.replaceAtomically(file.resolveSibling("next"), newContent);
            fileSystem.rename(file.resolveSibling("next"), file);
            assertThat(node.start().getMetadata().getKeyspace("music")).isNotNull();

            node.machine.losePower();

            assertThat(node.start().getMetadata().getKeyspace("music")).isNotNull();
        }
    }

    @Test
    void letsRunningAcceptorAttestWhenThirdStaysDown() {
        TestCluster cluster = TestCluster.start(3);
        cluster.get(2).machine.losePower();
        cluster.get(1).machine.losePower();
        cluster.get(1).trustsTimedDiskProofs = true;
        cluster.get(1).start();
        cluster.runForSeconds(60);
        assertThat(cluster.simulation
                        .await(cluster.get(1).getService().getStatus())
                        .isAcceptorFenced())
                .isTrue();

        assertThat(cluster.get(0).propose(createKeyspace("music", 3)).getKeyspaces())
                .hasSize(1);
    }

    @Test
    void keepsRebootedAcceptorFromVotingUntilThirdReturnsByDefault() {
        TestCluster cluster = TestCluster.start(3);
        cluster.get(2).machine.losePower();
        cluster.get(1).machine.losePower();
        cluster.get(1).start();
        cluster.runForSeconds(180);

        assertThatThrownBy(() -> cluster.get(0).propose(createKeyspace("refused", 3)))
                .hasMessageContaining("trust-disk");

        cluster.get(2).start();
        cluster.runForSeconds(10);
        assertThat(cluster.get(0).propose(createKeyspace("music", 3)).getKeyspaces())
                .hasSize(1);
    }

    @Test
    void replacesDeadAcceptorWithinItsRack() {
        TestCluster cluster = TestCluster.start(9);
        Node observer = cluster.get(0);
        Node dead = cluster.getAcceptors(observer).getLast();
        dead.machine.losePower();

        cluster.waitUntil(
                Duration.ofMinutes(1), () -> !cluster.getAcceptors(observer).contains(dead));

        assertThat(cluster.getAcceptors(observer)).hasSize(5).anyMatch(node -> node.rack.equals(dead.rack));
    }

    @Test
    void waitsForMajorityOfEveryRange() {
        TestCluster cluster = TestCluster.start(3);
        ClusterService service = cluster.get(0).getService();
        var metadata = cluster.get(1).propose(createKeyspace("music", 3));
        var replicaGroups = metadata.getKeyspaces().getFirst().listReplicaGroups();
        long epoch = metadata.getEpoch();
        cluster.isolate(List.of(cluster.get(0)));
        assertThat(cluster.waitForFailure(service.getSchemaChanges().waitUntilQuorumsApplyEpoch(replicaGroups, epoch)))
                .isInstanceOf(ChangeFailedException.class);

        cluster.simulation.getNetwork().heal();
        cluster.get(2).machine.losePower();
        assertThat(cluster.waitForFailure(service.getSchemaChanges().waitUntilQuorumsApplyEpoch(replicaGroups, epoch)))
                .isNull();
    }

    @Test
    void publishesEpochOnlyOnceFullDiskHasSpace() {
        TestCluster cluster = TestCluster.start(3);
        Node full = cluster.get(2);
        full.machine.getDisk().setCapacityBytes(0);
        long epoch = cluster.get(0).propose(createKeyspace("music", 3)).getEpoch();
        CompletableFuture<?> fetch =
                full.getService().fetchEpoch(epoch, cluster.get(0).getAddress());
        assertThat(cluster.waitForFailure(fetch)).hasMessageContaining("not durable");

        full.machine.getDisk().clearFaults();

        cluster.waitUntil(Duration.ofSeconds(5), () -> full.getMetadata().getEpoch() == epoch);
    }

    @Test
    void refusesSchemaChangeWhileClockIsWrong() {
        TestCluster cluster = TestCluster.start(3);
        cluster.get(0).machine.getClock().setOffsetMicros(3_600_000_000L);

        assertThat(cluster.get(0).getFailureReason(createKeyspace("music", 3))).isEqualTo(Reason.UNAVAILABLE);
    }
}
