package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk is restored from a time when its ranges had other replicas, or its node was no member. */
class OldDiskAfterRingChangeTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

    /** No new peer has observed the restored node, and their watermarks cannot advance while it is down. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsPurgedDeletesAfterAllPeersWereExchanged(boolean hasMarker) {
        var scenario = new Scenario(1, 3, 3);
        SimulatedNode restored = scenario.getNode(0);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1), scenario.createValue(1, 2));
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        scenario.writeToAll(key, scenario.createDelete(0));
        scenario.purge();

        restored.getMachine().killProcess();
        for (SimulatedNode departing : List.of(scenario.getNode(1), scenario.getNode(2))) {
            exchangeNode(scenario, departing);
        }
        if (!hasMarker) {
            restored.getMachine().losePower();
        }
        restored.getMachine().getDisk().restore(image);
        restored.start();
        scenario.converge();

        scenario.requireAllReplicas(key, 2);
    }

    /** The only running peer missed the change, and confirms nothing but the clock. */
    @Test
    void servesNoRangeAsOnlyCopyAfterFactorWasRaised() {
        var scenario = new Scenario(1, 4, 1);
        SimulatedNode restored = scenario.getNode(1);
        SimulatedNode stale = scenario.getNode(3);
        stale.getMachine().losePower();
        scenario.simulation.runFor(SETTLE_TIME);
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(3)));
        scenario.simulation.runFor(SETTLE_TIME);

        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        restored.getMachine().getDisk().restore(image);
        restored.start();
        stale.start();
        scenario.simulation.runFor(SETTLE_TIME);
        requireRefusalOfAllRanges(scenario, restored);

        scenario.getNode(0).start();
        scenario.getNode(2).start();
        scenario.converge();
    }

    @Test
    void confirmsOnlyCopiesBesideAcceptorThatCannotStoreTheEpoch() {
        var scenario = new Scenario(1, 3, 1);
        SimulatedNode rebooted = scenario.getNode(1);
        scenario.getNode(2).getMachine().getDisk().setCapacityBytes(0);
        SchemaChange change = scenario.cluster.createTableChange("later");
        scenario.simulation.await(rebooted.call(node -> node.getCluster().propose(change)));

        scenario.restart(rebooted);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(listUnreadyRanges(scenario, rebooted)).isEmpty();
    }

    @Test
    void reportsThatOnlyCopiesWaitForAcceptors() {
        var scenario = new Scenario(1, 3, 1);
        SimulatedNode rebooted = scenario.getNode(1);
        scenario.getNode(2).getMachine().losePower();

        scenario.restart(rebooted);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(listUnreadyRanges(scenario, rebooted).toString()).contains("metadata acceptors");
    }

    /** The image has the disk's id, by which the seeds admit it again. Rounds are paused, so no peer reveals its age. */
    @Test
    void servesNoRangeFromImageThatPredatesItsAdmission() {
        var image = new AtomicReference<SimulatedDisk.Image>();
        var scenario = new Scenario(1, Layouts.createFixedLayout(3, 3, (int) Scenario.GRACE.toSeconds()), cluster -> {
            SimulatedNode waiting = cluster.getNodes().get(1);
            waiting.start();
            cluster.getSimulation().runFor(Duration.ofSeconds(1));
            waiting.getMachine().losePower();
            image.set(waiting.getMachine().getDisk().createImage());
        });
        SimulatedNode restored = scenario.getNode(1);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));

        scenario.pauseRepair();
        restored.getMachine().losePower();
        restored.getMachine().getDisk().restore(image.get());
        restored.start();
        scenario.simulation.runFor(SETTLE_TIME);
        requireRefusalOfAllRanges(scenario, restored);

        scenario.converge();
        scenario.requireAllReplicas(key, 1);
    }

    /** Its answer would complete a quorum of the replicas that have missed the cutover. */
    @Test
    void servesNoRangeFromImageOfBootstrapThatHasEnded() {
        var scenario = new Scenario(1, 4, 3);
        SimulatedNode departing = scenario.getNode(0);
        SimulatedNode holder = scenario.getNode(1);
        SimulatedNode absent = scenario.getNode(2);
        SimulatedNode restored = scenario.getNode(3);
        SimulatedNetwork network = scenario.simulation.getNetwork();
        absent.getMachine().killProcess();
        scenario.cluster.apply(new RingChange.Decommission(departing.getNodeId()));
        scenario.runUntilPromotion();
        network.setDropFilter(message -> message.getRpcMethod().startsWith("pull."));
        scenario.simulation.runFor(SETTLE_TIME);
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        SimulatedDisk.Image departingImage = departing.getMachine().getDisk().createImage();
        SimulatedDisk.Image departingMarker =
                departing.getMachine().getMemoryDisk().createImage();
        network.setDropFilter(message -> message.getRpcMethod().startsWith("metadata.")
                && List.of(message.sender().address(), message.target().address())
                        .contains(departing.getAddress()));
        scenario.simulation.runUntil(() -> departing.findMember() == null);

        departing.getMachine().killProcess();
        // As if it had stopped before it observed a position that the image lacks.
        departing.getMachine().getDisk().restore(departingImage);
        departing.getMachine().getMemoryDisk().restore(departingMarker);
        holder.getMachine().losePower();
        restored.getMachine().losePower();
        restored.getMachine().getDisk().restore(image);
        network.setDropFilter(_ -> false);
        scenario.simulation.runFor(SETTLE_TIME);
        List.of(departing, absent, restored).forEach(SimulatedNode::start);
        scenario.simulation.runFor(SETTLE_TIME.multipliedBy(3));

        assertThat(restored.getMetadata().getNodeByAddress(departing.getAddress()))
                .isNotNull();
        requireRefusalOfAllRanges(scenario, restored);
    }

    /** By the stale seed's epoch, the node would discard the ranges that it has gained since. */
    @Test
    void keepsRangesWhenDamagedMetadataIsFetchedBesideStaleSeed() {
        var scenario = new Scenario(1, 4, 1);
        SimulatedNode damaged = scenario.getNode(0);
        SimulatedNode current = scenario.getNode(1);
        SimulatedNode stale = scenario.getNode(2);
        SimulatedNode departing = scenario.getNode(3);
        List<PartitionKey> keys =
                IntStream.range(0, 40).mapToObj(scenario::createKey).toList();
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        stale.getMachine().losePower();
        scenario.cluster.apply(new RingChange.Decommission(departing.getNodeId()));
        scenario.simulation.runFor(SETTLE_TIME);

        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        SimulatedDisk disk = damaged.getMachine().getDisk();
        Path file = SimulatedNode.DATA_DIRECTORY.resolve("cluster/metadata");
        disk.flipBit(file, 0);
        disk.flipBit(file, disk.readFile(file).length - 1);
        stale.start();
        damaged.start();
        scenario.simulation.runFor(SETTLE_TIME);
        current.start();
        if (departing.findMember() != null) {
            departing.start();
        }
        scenario.converge();

        keys.forEach(key -> assertThat(scenario.readAtAll(key)).containsExactly(1));
    }

    /** The restored node's seeds name the nodes that joined later. */
    @Test
    void refusesReadFromImageOfClusterWithOneNode() {
        var scenario = new Scenario(1, 1, 1);
        SimulatedNode restored = scenario.getNode(0);
        PartitionKey key = scenario.createKey(0);
        var image = restored.getMachine().getDisk().createImage();
        scenario.cluster.addNode("rack2").start();
        scenario.cluster.addNode("rack3").start();
        scenario.converge();
        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(3)));
        scenario.converge();
        scenario.writeToAll(key, scenario.createValue(0, 1));

        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        restored.getMachine().getDisk().restore(image);
        restored.start();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(scenario.simulation.await(
                        new Client(scenario.cluster, restored, 0).read(key, ConsistencyLevel.QUORUM)))
                .as("response of the restored node")
                .isNull();
    }

    /** With these seeds, only the members of the image's epoch can reveal the growth. */
    @Test
    void refusesReadFromImageOfClusterWithTwoNodes() {
        var scenario = new Scenario(1, 2, 1);
        SimulatedNode restored = scenario.getNode(0);
        SimulatedNode peer = scenario.getNode(1);
        var image = restored.getMachine().getDisk().createImage();
        peer.getMachine().losePower();
        List<SimulatedNode> joiners = List.of(scenario.cluster.addNode("rack2"), scenario.cluster.addNode("rack3"));
        joiners.forEach(SimulatedNode::start);
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(joiners).noneMatch(SimulatedNode::isServing);
        peer.start();
        scenario.converge();

        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        restored.getMachine().getDisk().restore(image);
        restored.start(List.of(restored, peer));
        scenario.simulation.runFor(SETTLE_TIME);

        requireRefusalOfAllRanges(scenario, restored);
    }

    /** The stale peer would complete the rebuild. The second start must not forget the epoch in the marker. */
    @Test
    void confirmsNoEpochBelowThatOfMarkerAsOnlyAcceptor() {
        var scenario = new Scenario(1, 2, 2);
        SimulatedNode restored = scenario.getNode(0);
        SimulatedNode stale = scenario.getNode(1);
        stale.getMachine().killProcess();
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        SchemaChange change = scenario.cluster.createTableChange("later");
        scenario.simulation.await(restored.call(node -> node.getCluster().propose(change)));
        restored.getMachine().killProcess();
        restored.getMachine().getDisk().restore(image);
        restored.start();
        stale.start();
        scenario.simulation.runFor(SETTLE_TIME);
        restored.getMachine().killProcess();
        restored.start();
        scenario.simulation.runFor(SETTLE_TIME);
        requireRefusalOfAllRanges(scenario, restored);

        scenario.simulation.await(restored.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED)));
        scenario.simulation.runFor(SETTLE_TIME);
        requireRefusalOfAllRanges(scenario, restored);

        scenario.cluster.acceptLossOfEpochsAfter(restored.getMetadata());
        scenario.simulation.await(restored.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.ACCEPT_DATA_LOSS)));
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(listUnreadyRanges(scenario, restored)).isEmpty();
    }

    private static List<?> listUnreadyRanges(Scenario scenario, SimulatedNode node) {
        return scenario.simulation.await(node.call(DataNode::getStatus)).stream()
                .flatMap(status -> status.convergence().unreadyRanges().stream())
                .toList();
    }

    private static void exchangeNode(Scenario scenario, SimulatedNode departing) {
        SimulatedNode joiner = scenario.cluster.addNode(departing.getRack());
        joiner.start();
        scenario.simulation.runUntil(
                () -> joiner.isServing() && joiner.findMember().state() == NodeState.NORMAL);
        scenario.cluster.apply(new RingChange.Decommission(departing.getNodeId()));
        scenario.simulation.runUntil(() -> departing.findMember() == null);
    }

    private static void requireRefusalOfAllRanges(Scenario scenario, SimulatedNode node) {
        int keyspaceId = scenario.cluster.getKeyspace().id();
        Convergence convergence = node.getDataNode().getShard(0).convergence();
        assertThat(IntStream.range(0, node.getMetadata().getRangeCount()))
                .allMatch(range ->
                        convergence.getEligibility().getReadReadiness(keyspaceId, range) == ReadReadiness.NOT_READY)
                .noneMatch(range -> convergence.getEligibility().canAcknowledge(keyspaceId, range));
    }
}
