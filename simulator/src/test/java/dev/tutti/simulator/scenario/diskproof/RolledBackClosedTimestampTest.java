package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node resumes the cluster clock from a rolled-back closed timestamp, so its HLC times pass through a span that it
 * had closed.
 */
class RolledBackClosedTimestampTest {
    private static final int KEY_COUNT = 100;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(30);

    private Scenario scenario;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void refusesWritesUntilPeerHasSuppliedItsClosedTimestamp(long seed) {
        scenario = new Scenario(seed, 3, 3);
        SimulatedNode restored = scenario.getNode(0);
        SimulatedNode resharded = scenario.getNode(1);
        SimulatedNode stopped = scenario.getNode(2);
        rollBackAfter(restored, Duration.ofSeconds(3));
        scenario.simulation.runFor(Duration.ofSeconds(1));
        resharded.getMachine().losePower();
        stopped.getMachine().losePower();
        // Without a majority to record its new count, it confirms the wall time but starts no shard and no cluster
        // clock.
        resharded.changeShardCount(resharded.getShardCount() + 1);
        resharded.start();
        startUntilClockIsSet(restored);

        List<Outcome> outcomes = writeKeys(restored);
        // Another coordinator would send its first writes without asking.
        int refusingRangeCount = listRangesThatRefuseWrites(restored).size();
        stopped.start();
        scenario.converge();

        assertThat(scenario.countRebuiltRanges(restored)).isPositive();
        scenario.inspectReplicas().requireIdenticalReplicas();
        assertThat(outcomes).contains(Outcome.REFUSED).doesNotContain(Outcome.ACKNOWLEDGED);
        assertThat(refusingRangeCount)
                .isEqualTo(scenario.cluster.getLatestMetadata().getRangeCount());
    }

    /** The node cannot tell that its marker was not restored with its disk. */
    @Test
    void reliesOnMarkerOnlyOnceNoPeerIsStarting() {
        scenario = new Scenario(1, 3, 3);
        SimulatedNode restarted = scenario.getNode(0);
        SimulatedNode starting = scenario.getNode(1);
        scenario.getNode(2).getMachine().losePower();
        starting.getMachine().losePower();
        restarted.getMachine().killProcess();
        starting.changeShardCount(starting.getShardCount() + 1);
        starting.start();
        startUntilClockIsSet(restarted);

        assertThat(writeKeys(restarted)).doesNotContain(Outcome.ACKNOWLEDGED);
        assertThat(starting.isServing()).isFalse();

        starting.getMachine().losePower();
        scenario.simulation.runFor(Duration.ofSeconds(10));
        assertThat(writeKeys(restarted)).containsOnly(Outcome.ACKNOWLEDGED);
    }

    @Test
    void startsNoBootstrapFromClosedTimestampOfUnprovenDisk() {
        scenario = new Scenario(1, 3, 2);
        SimulatedNode copied = scenario.getNode(0);
        SimulatedNode bootstrapping = scenario.getNode(1);
        scenario.pauseRepair();
        scenario.simulation.await(scenario.cluster.propose(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(3))));
        scenario.simulation.runFor(Duration.ofSeconds(1));
        List<Integer> discardingRanges = listRangesThatRefuseWrites(bootstrapping);
        copied.getMachine().losePower();
        SimulatedDisk disk = copied.getMachine().getDisk();
        disk.restoreFiles(disk.createImage());
        scenario.isolateNode(scenario.getNode(2));
        scenario.resumeRepair();

        startUntilClockIsSet(copied);
        scenario.simulation.runFor(Duration.ofSeconds(3));

        assertThat(listRangesThatRefuseWrites(bootstrapping)).isNotEmpty().isEqualTo(discardingRanges);
        scenario.simulation.getNetwork().heal();
        scenario.converge();
        assertThat(listRangesThatRefuseWrites(bootstrapping)).isEmpty();
    }

    /**
     * The peer that supplies its closed timestamp was stopped early, and the third replica had pulled the lost start
     * beyond it.
     */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void convergesAfterWritesBelowPairWatermarkOfLostStart(long seed) {
        scenario = Scenario.createWithTimedProofs(true, seed, 3, 3);
        SimulatedNode restored = rollBackBesideStoppedPeer();

        scenario.pauseRepair();
        for (int index = 1; index <= KEY_COUNT; index++) {
            scenario.writeOnlyTo(List.of(restored), scenario.createKey(index), scenario.createValue(0, index));
        }
        restored.getMachine().losePower();
        scenario.simulation.getNetwork().heal();
        scenario.resumeRepair();
        scenario.simulation.runFor(Duration.ofSeconds(5));
        restored.start();
        scenario.converge();

        assertThat(scenario.countRebuiltRanges(restored)).isPositive();
        for (int index = 1; index <= KEY_COUNT; index++) {
            scenario.requireAllReplicas(scenario.createKey(index), index);
        }
    }

    /** A write that the old disk admitted could be below the watermark of a replica set that it has lost. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void admitsNoWriteBelowPairWatermarkOfLostStartByDefault(long seed) {
        scenario = new Scenario(seed, 3, 3);
        SimulatedNode restored = rollBackBesideStoppedPeer();

        assertThat(listRangesThatRefuseWrites(restored))
                .hasSize(scenario.cluster.getLatestMetadata().getRangeCount());
        writeKeys(restored);
        for (int index = 1; index <= KEY_COUNT; index++) {
            assertThat(scenario.getCopy(restored, scenario.createKey(index))).isEmpty();
        }
        scenario.simulation.getNetwork().heal();
        scenario.converge();

        assertThat(scenario.countRebuiltRanges(restored)).isPositive();
        scenario.inspectReplicas().requireIdenticalReplicas();
    }

    /**
     * The acceptors confirm the epoch and one peer supplies a closed timestamp, but the other has not recorded the
     * start.
     */
    @Test
    void admitsNoWriteWithConfirmedEpochUntilAllPeersHaveRecordedTheStart() {
        scenario = new Scenario(1, 3, 3);
        SimulatedNode restored = rollBackBesideStoppedPeer();
        String observerAddress = scenario.getNode(2).getAddress();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("round")
                        && (message.sender().address().equals(observerAddress)
                                || message.target().address().equals(observerAddress)));
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runFor(Duration.ofSeconds(5));
        long epoch = restored.getMetadata().getEpoch();
        boolean isEpochConfirmed = scenario.simulation.await(
                restored.call(node -> node.getCluster().confirmLatestEpoch(epoch)));
        assertThat(isEpochConfirmed).isTrue();

        assertThat(listRangesThatRefuseWrites(restored))
                .hasSize(scenario.cluster.getLatestMetadata().getRangeCount());

        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.converge();
        assertThat(scenario.countRebuiltRanges(restored)).isPositive();
        assertThat(listRangesThatRefuseWrites(restored)).isEmpty();
    }

    /** Returns the restored node, which reaches only a peer that has observed nothing that the image lacks. */
    private SimulatedNode rollBackBesideStoppedPeer() {
        SimulatedNode restored = scenario.getNode(0);
        SimulatedNode attester = scenario.getNode(1);
        SimulatedNode observer = scenario.getNode(2);
        attester.getMachine().losePower();
        rollBackAfter(restored, Duration.ofSeconds(8));
        scenario.isolateNode(observer);
        attester.start();
        startUntilClockIsSet(restored);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        return restored;
    }

    private void rollBackAfter(SimulatedNode node, Duration lostPeriod) {
        SimulatedDisk.Image image = node.getMachine().getDisk().createImage();
        scenario.simulation.runFor(lostPeriod);
        node.getMachine().losePower();
        node.getMachine().getDisk().restore(image);
    }

    private void startUntilClockIsSet(SimulatedNode node) {
        node.start();
        scenario.simulation.runUntil(() -> node.isServing()
                && node.getDataNode()
                        .getCluster()
                        .getTimeService()
                        .getClusterClock()
                        .isSet());
    }

    private List<Integer> listRangesThatRefuseWrites(SimulatedNode node) {
        int keyspaceId =
                scenario.cluster.getTable(SimulatedCluster.TABLES.getFirst()).keyspaceId();
        return IntStream.range(0, scenario.cluster.getLatestMetadata().getRangeCount())
                .filter(range -> !node.getDataNode().getShard(0).eligibility().canAdmit(keyspaceId, range))
                .boxed()
                .toList();
    }

    private List<Outcome> writeKeys(SimulatedNode coordinator) {
        var outcomes = new ArrayList<Outcome>();
        for (int index = 1; index <= KEY_COUNT; index++) {
            outcomes.add(scenario.write(
                    coordinator, ConsistencyLevel.ONE, scenario.createKey(index), scenario.createValue(0, index)));
            scenario.simulation.runFor(WRITE_INTERVAL);
        }
        return outcomes;
    }
}
