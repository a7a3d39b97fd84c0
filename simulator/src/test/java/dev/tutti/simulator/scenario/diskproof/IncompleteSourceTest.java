package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ReplicaInspector;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.storage.ReadCallback;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two replicas of a range are damaged in different rows. Each key has one row. */
class IncompleteSourceTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(15);
    private static final int SHORT_GRACE_SECONDS = (int) Scenario.GRACE.toSeconds();
    private static final int KEY_COUNT = 40;
    private static final int LONG_GRACE_SECONDS = 86_400;

    private Scenario scenario;
    private SimulatedNode first;
    private SimulatedNode second;
    private List<PartitionKey> keys;

    @Test
    void keepsRowsBesideDeadReplicaUntilSourceHasReadItsCopy() {
        startCluster(3, SHORT_GRACE_SECONDS);
        scenario.getNode(2).getMachine().losePower();
        corruptBlock(second, 0);

        startRebuild(first);

        assertThat(countLiveValues(first, 0)).isOne();
    }

    @Test
    void keepsRowsIfSoleSourceIsDamagedDuringRebuild() {
        startCluster(2, SHORT_GRACE_SECONDS);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open"));
        startRebuild(first);

        corruptBlock(second, 0);
        setMergesBlocked(false);
        scenario.simulation.runFor(SETTLE_TIME);
        trustDisk(second);
        trustDisk(first);

        requireAllRows();
    }

    @Test
    void keepsRowsIfBothSourcesAreDamagedDuringRebuild() {
        startRebuildWithoutPulls();

        damageBothSourcesAndRequireAllRows();
    }

    @Test
    void keepsRowsIfBothSourcesAreDamagedAfterOneHasRebooted() {
        startRebuildWithoutPulls();
        second.getMachine().losePower();
        second.start();
        scenario.simulation.runFor(SETTLE_TIME);

        damageBothSourcesAndRequireAllRows();
    }

    @Test
    void confirmsRebootedPeerBeforeTheDiscard() {
        startCluster(3, SHORT_GRACE_SECONDS);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open")
                        && message.sender().address().equals(first.getAddress()));
        startRebuild(first);

        second.getMachine().losePower();
        second.start();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(describeUnreadyRanges(second)).isEqualTo("[]");
        assertThat(countLiveValues(first, 0)).isOne();
    }

    /** The rows that a read sees are those that a crash at that moment would leave. */
    @Test
    void hasRowsAtEveryMomentOfTheRebuild() {
        startRebuildWithoutPulls();

        setMergesBlocked(false);

        while (scenario.countRebuiltRanges(first) == 0) {
            assertThat(countLiveValues(first, 0))
                    .as("rows that a crash would leave")
                    .isOne();
            scenario.simulation.runFor(Duration.ofNanos(200_000));
        }
    }

    @Test
    @ExpectedFailure("the rows of every replica")
    void keepsRowsOfFullDiskIfBothSourcesAreDamagedAfterTheirCheck() {
        startRebuildWithoutPulls();
        SimulatedDisk disk = first.getMachine().getDisk();
        disk.setCapacityBytes(disk.getUsedBytes());
        setMergesBlocked(false);
        long deadlineNanos = scenario.simulation.getNowNanos() + SETTLE_TIME.toNanos();
        scenario.simulation.runUntil(() -> canAdmitWrites(first) || scenario.simulation.getNowNanos() >= deadlineNanos);
        disk.clearFaults();

        damageBothSourcesAndRequireAllRows();
    }

    private boolean canAdmitWrites(SimulatedNode node) {
        return node.getDataNode()
                .getShard(0)
                .eligibility()
                .canAdmit(scenario.cluster.getKeyspace().id(), 0);
    }

    private void startRebuildWithoutPulls() {
        startCluster(3, SHORT_GRACE_SECONDS);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open"));
        startRebuild(first);
    }

    private void damageBothSourcesAndRequireAllRows() {
        corruptBlock(second, 0);
        corruptBlock(scenario.getNode(2), 0);
        setMergesBlocked(false);
        scenario.simulation.runFor(SETTLE_TIME);
        scenario.cluster.getNodes().forEach(this::trustDisk);

        requireAllRows();
    }

    @Test
    void discardsFirstIfDiskHasNoSpaceForBothCopies() {
        startCluster(2, SHORT_GRACE_SECONDS);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open"));
        startRebuild(first);
        assertThat(countLiveValues(first, 0)).isOne();

        SimulatedDisk disk = first.getMachine().getDisk();
        disk.setCapacityBytes(disk.getUsedBytes());
        setMergesBlocked(false);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(canAdmitWrites(first)).isTrue();
        disk.clearFaults();
        requireAllRows();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsRowsUntilLateOverride(boolean isRestarted) {
        damageBothReplicas(SHORT_GRACE_SECONDS);

        trustDisk(second);
        if (isRestarted) {
            scenario.restart(second);
            scenario.simulation.runFor(SETTLE_TIME);
        }
        assertThat(describeUnreadyRanges(first)).contains("trust-disk --accept-data-loss");
        trustDisk(first);

        requireAllRows();
    }

    @Test
    void mergesWithoutSecondOverrideIfNothingWasPurged() {
        damageBothReplicas(LONG_GRACE_SECONDS);

        trustDisk(second);

        requireAllRows();
    }

    /** Each damaged block hides the whole partition, and the metadata cannot record the override. */
    @Test
    void keepsIntactRowsOfDamagedPartitionBeforeTheLossIsRecorded() {
        scenario = new Scenario(1, Layouts.createFixedLayout(2, 2, LONG_GRACE_SECONDS));
        first = scenario.getNode(0);
        second = scenario.getNode(1);
        keys = List.of(scenario.createKey(0));
        int rowCount = 10;
        IntStream.range(0, rowCount)
                .forEach(row ->
                        scenario.writeToAll(keys.getFirst(), scenario.createValue(row, RowCodec.LARGE_VALUE_PERIOD)));
        scenario.converge();
        scenario.cluster.getNodes().forEach(scenario::compact);
        scenario.simulation.runFor(Scenario.GRACE);
        corruptBlock(first, 0);
        corruptBlock(second, 0.3);
        scenario.cluster.getNodes().forEach(node -> {
            CompletableFuture<?> compaction = node.call(DataNode::compact);
            scenario.simulation.runUntil(compaction::isDone);
        });
        scenario.simulation.runFor(SETTLE_TIME);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> !message.isLocal()
                        && (message.getRpcMethod().startsWith("paxos.")
                                || message.getRpcMethod().startsWith("metadata.")));

        trustDisk(second);
        scenario.compact(first);
        setMergesBlocked(false);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(scenario.readAtAll(keys.getFirst())).hasSize(rowCount);
    }

    @Test
    void keepsRowsIfMergeFindsFurtherDamage() {
        damageBothReplicas(SHORT_GRACE_SECONDS);
        setMergesBlocked(true);
        trustDisk(first);
        trustDisk(second);
        corruptBlock(first, 0.5);

        setMergesBlocked(false);
        scenario.simulation.runFor(SETTLE_TIME);

        requireAllRows();
    }

    @Test
    void revivesNoRowOfOldDiskBesideOverriddenReplica() {
        startCluster(2, SHORT_GRACE_SECONDS);
        var image = first.getMachine().getDisk().createImage();
        scenario.writeToAll(keys.getFirst(), scenario.createDelete(0));
        scenario.purge();
        first.getMachine().losePower();
        scenario.damageAllRows(second);
        first.getMachine().getDisk().restore(image);
        first.start();
        scenario.simulation.runFor(SETTLE_TIME);

        trustDisk(second);

        assertThat(describeUnreadyRanges(first)).contains("replace it");
        assertThat(scenario.getCopy(second, keys.getFirst())).isEmpty();
    }

    @Test
    void trustsNoSingleReplicaUntilItHasMerged() {
        damageBothReplicas(SHORT_GRACE_SECONDS);
        setMergesBlocked(true);
        trustDisk(first);
        trustDisk(second);
        scenario.simulation.await(first.call(node -> node.getCluster().propose(new RingChange.ClearDataLosses())));
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(countLiveValues(second, 0)).isZero();

        for (SimulatedNode node : List.of(first, second)) {
            for (PartitionKey key : keys) {
                assertThat(scenario.simulation.await(
                                new Client(scenario.cluster, node, 0).read(key, ConsistencyLevel.QUORUM)))
                        .extracting(Atom::value)
                        .containsExactly(1);
            }
        }
        var ranges = new BitSet();
        ranges.set(getRange(keys.getFirst()));
        CompletableFuture<Void> snapshotPull = Futures.callOn(
                second.getProcess().getLoop(0),
                () -> second.getDataNode()
                        .getShard(0)
                        .convergence()
                        .waitUntilMajorityIsPulled(
                                scenario.cluster.getKeyspace().id(), ranges));
        scenario.simulation.runUntil(snapshotPull::isDone);
        assertThat(snapshotPull).isCompletedExceptionally();
    }

    private void damageBothReplicas(int graceSeconds) {
        startCluster(2, graceSeconds);
        corruptBlock(second, 0);
        startRebuild(first);
    }

    private void startCluster(int nodeCount, int graceSeconds) {
        scenario = new Scenario(1, Layouts.createFixedLayout(nodeCount, nodeCount, graceSeconds));
        first = scenario.getNode(0);
        second = scenario.getNode(1);
        keys = IntStream.iterate(0, index -> index + 1)
                .mapToObj(scenario::createKey)
                .filter(key -> getRange(key) == 0)
                .limit(KEY_COUNT)
                .sorted()
                .toList();
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        scenario.passGrace();
        scenario.cluster.getNodes().forEach(scenario::compact);
        scenario.simulation.runFor(Scenario.GRACE);
    }

    /** An audit needs a page, and a round's pull without differences needs none. */
    private void setMergesBlocked(boolean isBlocked) {
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> isBlocked && message.getRpcMethod().equals("transfer.page"));
    }

    /** Corrupts the block at a fraction of the node's first file. No read finds that yet. */
    private void corruptBlock(SimulatedNode node, double fraction) {
        SimulatedDisk disk = node.getMachine().getDisk();
        Path file = disk.listFiles().stream()
                .filter(path -> path.toString().endsWith(".sst"))
                .findFirst()
                .orElseThrow();
        disk.flipBit(file, (int) (disk.readFile(file).length * fraction));
    }

    private void startRebuild(SimulatedNode node) {
        corruptBlock(node, 0.3);
        CompletableFuture<?> compaction = node.call(DataNode::compact);
        scenario.simulation.runUntil(compaction::isDone);
        scenario.simulation.runFor(SETTLE_TIME);
    }

    private void trustDisk(SimulatedNode node) {
        scenario.simulation.await(node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.BOTH)));
        scenario.simulation.runFor(SETTLE_TIME);
    }

    /** No operator starts a repair. */
    private void requireAllRows() {
        scenario.converge();
        ReplicaInspector replicas = scenario.inspectReplicas();
        for (SimulatedNode node : List.of(first, second)) {
            assertThat(keys)
                    .as("the rows of every replica")
                    .allMatch(
                            key -> replicas.getLiveAtoms(key, node.getNodeId()).size() == 1);
        }
    }

    private int countLiveValues(SimulatedNode node, int keyIndex) {
        var read = new CompletableFuture<ReadResult>();
        var command = new ReadCommand(keys.get(keyIndex), List.of(RowSlice.ALL), false, 1, 0);
        byte[] rows = scenario.simulation
                .await(Futures.callOn(node.getProcess().getLoop(0), () -> {
                    node.getDataNode().getShard(0).storage().read(command, ReadCallback.completing(read));
                    return read;
                }))
                .rows();
        return rows.length == 0 ? 0 : 1;
    }

    private int getRange(PartitionKey key) {
        return Tokens.getRange(key.token(), scenario.cluster.getLatestMetadata().getRangeCount());
    }

    private static String describeUnreadyRanges(SimulatedNode node) {
        return node.getDataNode()
                .getShard(0)
                .convergence()
                .getStatus()
                .unreadyRanges()
                .toString();
    }
}
