package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.handover.HandoverException;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that was restored with its marker acknowledges writes, with HLC times below the watermark of its stopped peers. */
class RestoredWritesTest {
    private static final int LONG_GRACE_SECONDS = 3_600;
    private static final int COUNTER_KEY_COUNT = 20;
    private static final Duration LOST_PERIOD = Duration.ofSeconds(30);

    /** That of the handover: 300 probe intervals. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(1);

    private Scenario scenario;
    private SimulatedNode restored;
    private PartitionKey key;

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void keepsWritesAndDeletesThatOnlyRestoredDiskHas(int replicationFactor) {
        formCluster(replicationFactor, LONG_GRACE_SECONDS);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        restoreWithMarkerAfter(() -> scenario.writeToAll(key, scenario.createValue(1, 2)));
        writeAlone(scenario.createDelete(0), scenario.createValue(2, 3));

        listPeers().forEach(SimulatedNode::start);

        requireRebuildWith(2, 3);
    }

    /** The peer acknowledges no write before it has heard from a replica that can be pulled. */
    @Test
    void keepsWritesWhoseOnlyPeerHasRebooted() {
        formCluster(2, LONG_GRACE_SECONDS);
        restoreWithMarkerAfter(() -> {});
        writeAlone(scenario.createValue(0, 1));

        listPeers().forEach(peer -> peer.getMachine().losePower());
        listPeers().forEach(SimulatedNode::start);
        scenario.simulation.runFor(PROGRESS_TIMEOUT.dividedBy(2));

        assertThat(scenario.cluster.findUnsettledState(0)).isEmpty();
        requireRebuildWith(1);
    }

    @Test
    void keepsWritesOfRangeThatHasMovedSinceTheImage() {
        formCluster(3, LONG_GRACE_SECONDS);
        List<PartitionKey> keys =
                IntStream.range(0, 20).mapToObj(scenario::createKey).toList();

        restoreImageWithWrites(() -> keys.forEach(this::writeFirstValue), this::lowerReplicationFactor);
        scenario.simulation.runFor(LOST_PERIOD);

        assertThat(keys)
                .allSatisfy(written -> assertThat(scenario.readAtAll(written)).containsExactly(1));
    }

    /** The drop filter stands for peers of the former release, whose writes at QUORUM would fail. */
    @Test
    void needsNoPeerToReceiveHandoverBeforeTheUpgrade() {
        formCluster(Layouts.createFixedLayout(3, 2, LONG_GRACE_SECONDS).withMaxProtocolVersion(5));
        restoreWithMarkerAfter(() -> {});
        writeAlone(scenario.createValue(0, 1));
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("handover.write")
                        && !message.target().address().equals(restored.getAddress()));

        listPeers().forEach(SimulatedNode::start);

        requireRebuildWith(1);
    }

    @Test
    void keepsWritesOfNodeThatIsDecommissionedBeforeItsHandover() {
        decommissionWithPendingHandover();

        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.simulation.runUntil(() -> !restored.isServing());

        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @Test
    void keepsWritesOfDecommissionedNodeThatRestartsBeforeItsHandover() {
        decommissionWithPendingHandover();
        scenario.cluster.setFailureHandler((_, failure) -> assertThat(failure).isInstanceOf(HandoverException.class));

        restored.getMachine().killProcess();
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        restored.start();
        scenario.simulation.runFor(LOST_PERIOD);

        assertThat(scenario.readAtAll(key)).as("the acknowledged write").containsExactly(1);
    }

    private void decommissionWithPendingHandover() {
        formCluster(2, LONG_GRACE_SECONDS);
        int restoredId = restored.getNodeId();
        restoreImageWithWrites(() -> writeFirstValue(key), () -> {});
        dropHandoverWrites();
        scenario.simulation.runFor(Duration.ofSeconds(10));
        scenario.cluster.apply(new RingChange.Decommission(restoredId));
        scenario.simulation.runUntil(() -> scenario.cluster.getLatestMetadata().getNode(restoredId) == null);
        scenario.simulation.runFor(PROGRESS_TIMEOUT.plusSeconds(10));
    }

    @Test
    void keepsPartitionThatExceedsLargestWriteBeforeTheUpgrade() {
        int rowCount = 34;
        formCluster(Layouts.createFixedLayout(3, 3, LONG_GRACE_SECONDS).withMaxProtocolVersion(5));
        var frontEnds = new FrontEnds(scenario.cluster);
        scenario.executeStatement(
                frontEnds.connect(restored, 0, FrontEnds.ADMINISTRATOR),
                "CREATE TABLE music.large (k int, c int, v text, PRIMARY KEY (k, c))");
        scenario.converge();
        restoreWithMarkerAfter(() -> {});
        CqlClient client = frontEnds.connect(restored, 0, FrontEnds.ADMINISTRATOR);
        for (int row = 0; row < rowCount; row++) {
            String insert =
                    "INSERT INTO music.large (k, c, v) VALUES (1, %d, '%s')".formatted(row, "x".repeat(1 << 20));
            scenario.cluster.waitUntilNone(() -> Optional.of(scenario.simulation
                            .await(client.execute(ConsistencyLevel.ONE, insert, scenario.getTimestamp()))
                            .message())
                    .filter(message -> !message.isEmpty()));
        }

        listPeers().forEach(SimulatedNode::start);
        scenario.converge();

        assertThat(scenario.executeStatement(client, "SELECT c FROM music.large WHERE k = 1"))
                .hasSize(rowCount);
    }

    @Test
    void resumesHandoverAfterPowerLoss() {
        formCluster(3, LONG_GRACE_SECONDS);
        restoreWithMarkerAfter(() -> {});
        writeAlone(scenario.createValue(0, 1));
        dropHandoverWrites();
        listPeers().forEach(SimulatedNode::start);
        scenario.simulation.runFor(Duration.ofSeconds(10));

        restored.getMachine().losePower();
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        restored.start();

        requireRebuildWith(1);
    }

    /** The second value returns the absent peer just before the second timeout. */
    @ParameterizedTest
    @ValueSource(ints = {0, 48})
    void keepsWritesBesideRebootedPeerUntilAbsentPeerReturns(int secondsAfterTimeout) {
        SimulatedNode absent = timeOutHandoverBesideRebootedPeer();
        scenario.simulation.runFor(Duration.ofSeconds(secondsAfterTimeout));

        absent.start();
        scenario.converge();

        assertThat(scenario.countRebuiltRanges(restored)).isPositive();
        scenario.requireAllReplicas(key, 1);
    }

    @Test
    void delaysOnlyRangeWithPendingWrite() {
        blockHandoverBesideRebootedPeer(Duration.ofSeconds(10));

        assertThat(restored.getDataNode().getShard(0).convergence().getStatus().moves())
                .singleElement()
                .satisfies(move -> assertThat(move.completedRangeCount()).isEqualTo(move.totalRangeCount() - 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"started", "replaced", "removed"})
    void keepsWritesAndRebuildsOnceAbsentPeerIs(String action) {
        SimulatedNode absent = timeOutHandoverBesideRebootedPeer();

        if (action.equals("started")) {
            absent.start();
        } else if (action.equals("replaced")) {
            trustVotes();
            absent.getMachine().getDisk().erase();
            absent.setReplacedAddress(absent.getAddress());
            absent.start();
        } else {
            trustVotes();
            int absentId = absent.getNodeId();
            absent.markRetired();
            lowerReplicationFactor();
            scenario.cluster.apply(new RingChange.RemoveNode(absentId, true));
        }
        scenario.simulation.runFor(PROGRESS_TIMEOUT.multipliedBy(2).plusSeconds(20));

        assertThat(scenario.cluster.findUnsettledState(0)).isEmpty();
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsWritesWhenHandoverTimesOutWithAllPeersReachable(boolean changesShardCount) {
        formCluster(3, LONG_GRACE_SECONDS);
        restoreWithMarkerAfter(() -> {});
        writeAlone(scenario.createValue(0, 1));
        dropHandoverWrites();
        listPeers().forEach(SimulatedNode::start);
        scenario.simulation.runFor(PROGRESS_TIMEOUT.multipliedBy(2).plusSeconds(20));
        assertThat(restored.getDataNode().getShard(0).convergence().getStatus().unreadyRanges())
                .singleElement()
                .asString()
                .contains("must first store this disk's latest writes");
        assertThat(scenario.write(listPeers().getFirst(), ConsistencyLevel.QUORUM, key, scenario.createValue(1, 2)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        assertThat(scenario.readFrom(listPeers(), key)).contains(2);

        if (changesShardCount) {
            restored.getMachine().killProcess();
            restored.changeShardCount(restored.getShardCount() + 1);
            restored.start();
        }
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.converge();

        scenario.requireAllReplicas(key, 1, 2);
    }

    /** As after a resumed snapshot of its memory, the disk has no start that the marker has proven. */
    @Test
    void keepsWritesOfMachineThatRebootsBeforeTheRollbackIsDetected() {
        formCluster(3, LONG_GRACE_SECONDS);

        restoreImageWithWrites(() -> writeFirstValue(key), () -> {});

        requireRebuildWith(1);
    }

    /** The peers know another history of the disk, which has lostStep, and in which their watermark passes the writes. */
    private void restoreImageWithWrites(Runnable writeStep, Runnable lostStep) {
        SimulatedDisk disk = restored.getMachine().getDisk();
        SimulatedDisk.Image earlierImage = disk.createImage();
        scenario.isolateNode(restored);
        writeStep.run();
        SimulatedDisk.Image image = disk.createImage();
        restartFromImage(earlierImage);
        scenario.simulation.getNetwork().heal();
        scenario.converge();
        lostStep.run();
        scenario.converge();
        scenario.simulation.runFor(LOST_PERIOD);
        restartFromImage(image);
    }

    private void writeFirstValue(PartitionKey written) {
        assertThat(scenario.write(restored, ConsistencyLevel.ONE, written, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
    }

    private void lowerReplicationFactor() {
        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(2)));
    }

    private void restartFromImage(SimulatedDisk.Image image) {
        restored.getMachine().losePower();
        restored.getMachine().getDisk().restore(image);
        restored.start();
    }

    /** The image has the first row above its watermark. */
    @Test
    void revivesNoRowWhoseDeleteIsPurged() {
        formCluster(3, 15);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        restoreWithMarkerAfter(() -> {
            scenario.writeToAll(key, scenario.createDelete(0));
            scenario.simulation.runFor(Duration.ofSeconds(15));
            scenario.purge();
        });
        writeAlone(scenario.createValue(1, 2));

        listPeers().forEach(SimulatedNode::start);

        requireRebuildWith(2);
    }

    /** The second value exceeds the write window of counters. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void keepsIncrementsThatOnlyRestoredDiskHas(int secondsAlone) {
        FrontEnds frontEnds = formClusterWithCounters(LONG_GRACE_SECONDS);
        restoreWithMarkerAfter(() -> {});
        CqlClient client = frontEnds.connect(restored, 0, FrontEnds.ADMINISTRATOR);
        String increment = "UPDATE music.plays SET n += 1 WHERE k = 1";
        assertThat(scenario.simulation
                        .await(client.execute(ConsistencyLevel.ONE, increment, scenario.getTimestamp()))
                        .message())
                .isEmpty();
        scenario.simulation.runFor(Duration.ofSeconds(secondsAlone));

        listPeers().forEach(SimulatedNode::start);
        scenario.converge();

        assertThat(scenario.executeStatement(client, "SELECT n FROM music.plays WHERE k = 1"))
                .as("the acknowledged increment")
                .containsExactly(1);
    }

    @Test
    void keepsOldIncrementsOfRangeThatHasMovedSinceTheImage() {
        assertThat(restoreImageWithIncrementsOfMovedRanges("n += 1")).containsExactly(COUNTER_KEY_COUNT);
    }

    @Test
    @ExpectedFailure("the acknowledged increments")
    void keepsOldIncrementsOfSeveralCountersInRangeThatHasMovedSinceTheImage() {
        assertThat(restoreImageWithIncrementsOfMovedRanges("n += 1, m += 1"))
                .as("the acknowledged increments")
                .containsExactly(COUNTER_KEY_COUNT);
    }

    /** Returns the total of the counters n. The increments are older than the write window when they are handed over. */
    private List<Integer> restoreImageWithIncrementsOfMovedRanges(String assignments) {
        FrontEnds frontEnds = formClusterWithCounters(LONG_GRACE_SECONDS);
        restoreImageWithWrites(
                () -> {
                    scenario.simulation.runFor(Duration.ofSeconds(3));
                    incrementAllKeys(frontEnds, ConsistencyLevel.ONE, assignments);
                },
                this::lowerReplicationFactor);
        scenario.simulation.runFor(LOST_PERIOD);
        return sumCounters(frontEnds);
    }

    /** The image has cells of the same counters above its watermark. */
    @Test
    void keepsRecentIncrementsBesideCellsFromBeforeTheGracePeriod() {
        FrontEnds frontEnds = formClusterWithCounters(15);
        incrementAllKeys(frontEnds, ConsistencyLevel.ALL, "n += 100, m += 100");
        restoreWithMarkerAfter(() -> {});
        incrementAllKeys(frontEnds, ConsistencyLevel.ONE, "n += 1, m += 1");

        listPeers().forEach(SimulatedNode::start);
        scenario.simulation.runFor(LOST_PERIOD);

        assertThat(sumCounters(frontEnds)).containsExactly(101 * COUNTER_KEY_COUNT);
    }

    private FrontEnds formClusterWithCounters(int graceSeconds) {
        formCluster(3, graceSeconds);
        var frontEnds = new FrontEnds(scenario.cluster);
        scenario.executeStatement(
                frontEnds.connect(restored, 0, FrontEnds.ADMINISTRATOR),
                "CREATE TABLE music.plays (k int PRIMARY KEY, n counter, m counter)");
        scenario.converge();
        return frontEnds;
    }

    private void incrementAllKeys(FrontEnds frontEnds, ConsistencyLevel consistency, String assignments) {
        CqlClient client = frontEnds.connect(restored, 0, FrontEnds.ADMINISTRATOR);
        IntStream.range(0, COUNTER_KEY_COUNT)
                .mapToObj(index -> client.execute(
                        consistency,
                        "UPDATE music.plays SET " + assignments + " WHERE k = " + index,
                        scenario.getTimestamp()))
                .toList()
                .forEach(response -> assertThat(
                                scenario.simulation.await(response).message())
                        .isEmpty());
    }

    private List<Integer> sumCounters(FrontEnds frontEnds) {
        scenario.converge();
        return scenario.executeStatement(
                frontEnds.connect(restored, 0, FrontEnds.ADMINISTRATOR), "SELECT sum(n) FROM music.plays");
    }

    private void formCluster(int replicationFactor, int graceSeconds) {
        formCluster(Layouts.createFixedLayout(3, replicationFactor, graceSeconds));
    }

    private void formCluster(ClusterLayout layout) {
        scenario = new Scenario(1, layout.withAcceptedDataLoss());
        key = scenario.createKey(0);
        int range = Tokens.getRange(
                key.token(), scenario.cluster.getLatestMetadata().getRangeCount());
        ReplicaSet replicas = scenario.cluster.getKeyspace().replicaSets().get(range);
        restored = scenario.cluster
                .listNodes(node -> replicas.isCurrent(node.getNodeId()))
                .getFirst();
        scenario.converge();
    }

    private List<SimulatedNode> listPeers() {
        return scenario.cluster.listNodes(node -> !node.equals(restored));
    }

    /** A peer confirms the restored node's wall clock, but starts no shard without a majority to record its new count. */
    private void restoreWithMarkerAfter(Runnable lostStep) {
        SimulatedMachine machine = restored.getMachine();
        SimulatedDisk.Image image = machine.getDisk().createImage();
        SimulatedDisk.Image memoryImage = machine.getMemoryDisk().createImage();
        lostStep.run();
        scenario.simulation.runFor(LOST_PERIOD);
        scenario.cluster.getNodes().forEach(node -> node.getMachine().killProcess());
        machine.getDisk().restore(image);
        machine.getMemoryDisk().restore(memoryImage);

        SimulatedNode peer = listPeers().getFirst();
        peer.getMachine().losePower();
        peer.changeShardCount(peer.getShardCount() + 1);
        peer.start();
        restored.start();
        scenario.simulation.runUntil(restored::isServing);
        scenario.simulation.runUntil(
                restored.getDataNode().getCluster().getTimeService().getClusterClock()::isSet);
        peer.getMachine().losePower();
        scenario.simulation.runFor(Duration.ofSeconds(10));
    }

    /** Returns the peer that is still down. */
    private SimulatedNode timeOutHandoverBesideRebootedPeer() {
        return blockHandoverBesideRebootedPeer(PROGRESS_TIMEOUT.plusSeconds(10));
    }

    private SimulatedNode blockHandoverBesideRebootedPeer(Duration duration) {
        formCluster(3, LONG_GRACE_SECONDS);
        restoreWithMarkerAfter(() -> {});
        writeAlone(scenario.createValue(0, 1));
        SimulatedNode rebooted = listPeers().getFirst();
        rebooted.changeShardCount(rebooted.getShardCount() - 1);
        rebooted.start();
        scenario.simulation.runFor(duration);
        return listPeers().getLast();
    }

    /** Restores the metadata quorum, which a ring change needs. */
    private void trustVotes() {
        for (SimulatedNode node : List.of(restored, listPeers().getFirst())) {
            scenario.simulation.await(node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.ACCEPT_DATA_LOSS)));
        }
    }

    private void dropHandoverWrites() {
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("handover.write"));
    }

    private void writeAlone(Atom... atoms) {
        assertThat(scenario.write(restored, ConsistencyLevel.ONE, key, atoms)).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    private void requireRebuildWith(Integer... expectedValues) {
        scenario.converge();
        assertThat(scenario.countRebuiltRanges(restored)).isPositive();
        assertThat(scenario.readAtAll(key)).containsExactly(expectedValues);
        scenario.inspectReplicas().requireIdenticalReplicas();
    }
}
