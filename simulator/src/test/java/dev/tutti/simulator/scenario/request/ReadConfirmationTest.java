package dev.tutti.simulator.scenario.request;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.replication.request.ConfirmationOutcome;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestStatistics;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a replica answers a read with its summary alone, and when that must not count. */
class ReadConfirmationTest {
    /** Longer than it takes to close a timestamp, to notice a stall and to pull once. */
    private static final Duration REPAIR_TIME = Duration.ofSeconds(4);

    private static final int SAMPLE_INTERVAL = 127;

    private Scenario scenario = new Scenario(1, 3, 3);
    private PartitionKey key = scenario.createKey(0);

    @ParameterizedTest
    @CsvSource({"3, QUORUM, true", "3, QUORUM, false", "3, ALL, true", "5, QUORUM, true", "5, ALL, false"})
    void readsRepairedPartitionAtOneReplica(int factor, ConsistencyLevel consistency, boolean isCoordinatorReplica) {
        formCluster(factor + 1, factor);
        writeRepairedValue(0, 1);
        SimulatedNode coordinator = listNodes(isCoordinatorReplica).getFirst();

        assertThat(countStorageReads(coordinator, consistency, 1)).isOne();
        assertThat(countOutcome(coordinator, ConfirmationOutcome.CONFIRMED)).isOne();
    }

    @Test
    void sendsNoCommandToConfirmRepairedPartition() {
        writeRepairedValue(0, 1);
        List<Message> requests = recordReadRequests();

        assertThat(countStorageReads(scenario.getNode(0), QUORUM, 1)).isOne();
        assertThat(requests).singleElement().matches(ReadConfirmationTest::isSummaryRequest);
    }

    @Test
    void requestsRowsOfUnprovenSummaryWhileOwnReadWaitsForDisk() {
        SimulatedNode coordinator = scenario.getNode(0);
        writeRepairedValue(0, 1);
        scenario.flush(coordinator);
        scenario.pauseRepair();
        scenario.writeOnlyTo(getNodes(1, 2), key, scenario.createValue(0, 2));
        coordinator.getMachine().getDisk().setCacheMissProbability(1);
        coordinator.getProcess().stallDisk(TimeUnit.SECONDS.toNanos(10));
        List<Message> requests = recordReadRequests();

        assertThat(readValues(coordinator, QUORUM)).containsExactly(2);
        assertThat(requests.getFirst()).matches(ReadConfirmationTest::isSummaryRequest);
        assertThat(requests.get(1).target()).isEqualTo(requests.getFirst().target());
    }

    /** The replica's summary would prove equality, but it may have restarted from an old disk. */
    @Test
    void confirmsNothingBeforeDiskIsConfirmed() {
        SimulatedNode coordinator = scenario.getNode(0);
        SimulatedNode restarted = getPeer(coordinator, 0);
        writeRepairedValue(0, 1);
        scenario.converge();
        getPeer(coordinator, 1).getMachine().losePower();
        scenario.rebootWithoutPulls(List.of(restarted));
        scenario.simulation.runFor(REPAIR_TIME);
        List<Message> requests = recordReadRequests();

        var command = new ReadCommand(key, List.of(RowSlice.ALL), false, 100, 0);
        Object outcome = scenario.<ReadResult>callDataService(
                coordinator, (service, callback) -> service.read(command, QUORUM, callback));

        assertThat(requests.getFirst()).matches(ReadConfirmationTest::isSummaryRequest);
        assertThat(outcome).isInstanceOf(RequestFailure.Unavailable.class);
    }

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true"})
    void confirmsWhatWasWrittenWhileReplicaIsDown(int factor, boolean isCoordinatorReplica) {
        formCluster(factor + 1, factor);
        SimulatedNode coordinator = listNodes(isCoordinatorReplica).getFirst();
        listNodes(true).getLast().getMachine().losePower();
        scenario.simulation.runFor(REPAIR_TIME);
        scenario.write(coordinator, QUORUM, key, scenario.createValue(0, 1));
        scenario.simulation.runFor(REPAIR_TIME);

        assertThat(countStorageReads(coordinator, QUORUM, 1)).isOne();
    }

    @Test
    void survivorsConfirmWhileReturnedReplicaCatchesUp() {
        SimulatedNode coordinator = scenario.getNode(0);
        SimulatedNode returning = scenario.getNode(1);
        returning.getMachine().losePower();
        scenario.write(coordinator, QUORUM, key, scenario.createValue(0, 1));
        scenario.simulation.runFor(REPAIR_TIME);
        scenario.rebootWithoutPulls(List.of(returning));
        scenario.write(coordinator, QUORUM, key, scenario.createValue(1, 2));
        scenario.simulation.runFor(REPAIR_TIME);

        assertThat(countStorageReads(coordinator, QUORUM, 1, 2)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsRecentWriteAtBothReplicasWithoutSecondRequest(boolean isCoordinatorReplica) {
        formCluster(4, 3);
        SimulatedNode coordinator = listNodes(isCoordinatorReplica).getFirst();
        scenario.writeToAll(key, scenario.createValue(0, 1));

        assertThat(countStorageReads(coordinator, QUORUM, 1)).isEqualTo(2);
        assertThat(countOutcome(coordinator, ConfirmationOutcome.RECENT_WRITE)).isOne();
    }

    @Test
    void returnsUnclosedWriteThatOnlyTheSecondReplicaHas() {
        writeRepairedValue(0, 1);
        scenario.writeOnlyTo(getNodes(1, 2), key, scenario.createValue(0, 2));

        assertThat(scenario.readFrom(getNodes(0, 1), key)).containsExactly(2);
    }

    /** The coordinator is no replica, so the second replica cannot know that the first has a newer write. */
    @Test
    void repairsReplicaWhoseConfirmationDoesNotCoverTheAnswer() {
        formCluster(4, 3);
        writeRepairedValue(0, 1);
        scenario.pauseRepair();
        SimulatedNode coordinator = listNodes(false).getFirst();
        SimulatedNode source = findSource(coordinator);
        scenario.writeOnlyTo(List.of(source), key, scenario.createValue(0, 2));

        assertThat(readValues(coordinator, QUORUM)).containsExactly(2);
        assertThat(countOutcome(coordinator, ConfirmationOutcome.SECOND_REQUEST))
                .isOne();
        source.getMachine().losePower();
        assertThat(readValues(coordinator, QUORUM)).containsExactly(2);
    }

    @Test
    void distrustsPairWatermarkAfterReadRepairFromThirdReplica() {
        SimulatedNode third = scenario.getNode(2);
        writeRepairedValue(0, 1);
        Predicate<Message> isRoundWithThird = isRoundWith(third);
        dropMessages(isRoundWithThird.or(message -> message.type() == MessageType.WRITE_REQUEST));
        scenario.write(third, ConsistencyLevel.ONE, key, scenario.createValue(0, 2));
        scenario.simulation.runFor(REPAIR_TIME);
        dropMessages(isRoundWithThird.or(message -> isReadAt(message, scenario.getNode(1))));
        assertThat(readValues(third, QUORUM)).containsExactly(2);

        third.getMachine().losePower();
        dropMessages(isRoundWithThird);
        assertThat(readValues(scenario.getNode(1), QUORUM)).containsExactly(2);
    }

    /** Both survivors import once, so their import tokens advance alike. */
    @Test
    void distrustsPairWatermarkAfterBothReplicasImportedFromThird() {
        List<SimulatedNode> nodes = scenario.cluster.getNodes().stream()
                .sorted(Comparator.comparingInt(SimulatedNode::getNodeId))
                .toList();
        SimulatedNode third = nodes.getLast();
        List<PartitionKey> keys = IntStream.range(0, 64)
                .mapToObj(scenario::createKey)
                .filter(candidate -> getRange(candidate) == getRange(key))
                .limit(2)
                .toList();
        Predicate<Message> isRoundWithThird = isRoundWith(third);
        dropMessages(isRoundWithThird.or(message -> message.type() == MessageType.WRITE_REQUEST));
        keys.forEach(written -> scenario.write(
                third, ConsistencyLevel.ONE, written, scenario.createValue(0, 1 + keys.indexOf(written))));
        scenario.simulation.runFor(REPAIR_TIME);
        for (int index = 0; index < keys.size(); index++) {
            SimulatedNode bypassed = nodes.get(index);
            dropMessages(isRoundWithThird.or(message -> isReadAt(message, bypassed)));
            key = keys.get(index);
            assertThat(readValues(third, QUORUM)).containsExactly(1 + index);
        }

        scenario.inspectReplicas().requireSoundSummaries();
    }

    /** The coordinator's own read is slow, and a pull meanwhile raises its bound above a write that its view lacks. */
    @Test
    void keepsSummaryOfSlowReadWhilePullAdvancesTheBound() {
        SimulatedNode coordinator = scenario.getNode(0);
        writeRepairedValue(0, 1);
        scenario.flush(coordinator);
        dropMessages(message -> (message.getRpcMethod().equals("pull.open") && isFrom(message, coordinator))
                || (message.type() == MessageType.WRITE_REQUEST && isTo(message, coordinator)));
        scenario.write(scenario.getNode(1), QUORUM, key, scenario.createValue(1, 2));
        scenario.simulation.runFor(REPAIR_TIME);

        coordinator.getMachine().getDisk().setCacheMissProbability(1);
        coordinator.getProcess().stallDisk(TimeUnit.MILLISECONDS.toNanos(1_200));
        var response = new Client(scenario.cluster, coordinator, 0).read(key, QUORUM);
        SimulatedNode spare = getPeer(coordinator, 1);
        dropMessages(message -> isReadAt(message, spare));
        scenario.simulation.runFor(Duration.ofNanos(200_000));
        coordinator.getProcess().stallDisk(0);

        assertThat(scenario.simulation.await(response)).extracting(Atom::value).containsExactly(1, 2);
    }

    /** The second replica confirms the coordinator's slow read, and the hedge goes to a replica that lacks the write. */
    @Test
    void confirmationCompletesNoQuorumOfStaleHedge() {
        SimulatedNode coordinator = scenario.getNode(0);
        SimulatedNode stale = getPeer(coordinator, 1);
        dropMessages(
                isRoundWith(stale).or(message -> message.type() == MessageType.WRITE_REQUEST && isTo(message, stale)));
        scenario.write(getPeer(coordinator, 0), QUORUM, key, scenario.createValue(0, 1));
        scenario.simulation.runFor(REPAIR_TIME);
        scenario.flush(coordinator);
        coordinator.getMachine().getDisk().setCacheMissProbability(1);
        coordinator.getProcess().stallDisk(TimeUnit.SECONDS.toNanos(10));

        assertThat(readValues(coordinator, QUORUM)).containsExactly(1);
        assertThat(countOutcome(coordinator, ConfirmationOutcome.SECOND_REQUEST))
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void takesRowsFromAnotherReplicaIfSourceIsSlowOrFails(boolean isSlow) {
        SimulatedNode coordinator = scenario.getNode(0);
        writeRepairedValue(0, 1);
        scenario.flush(coordinator);
        SimulatedDisk disk = coordinator.getMachine().getDisk();
        disk.setCacheMissProbability(1);
        if (isSlow) {
            coordinator.getProcess().stallDisk(TimeUnit.SECONDS.toNanos(10));
        } else {
            flipFirstBitOfFiles(disk);
        }

        assertThat(readValues(coordinator, QUORUM)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void boundsTheAtomsThatStartFinds(boolean isFlushed) {
        SimulatedNode restarted = scenario.getNode(1);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        if (isFlushed) {
            scenario.flush(restarted);
        }
        scenario.restart(restarted);
        scenario.converge();

        scenario.inspectReplicas().requireSoundSummaries();
        assertThat(countStorageReads(scenario.getNode(0), QUORUM, 1)).isOne();
    }

    @Test
    void confirmsNoRangeInJointMove() {
        List<PartitionKey> keys =
                IntStream.range(0, 32).mapToObj(scenario::createKey).toList();
        scenario.cluster.addNode("rack0").start();
        scenario.runUntilPromotion();
        dropMessages(message -> message.getRpcMethod().equals("pull.open"));
        scenario.simulation.runFor(REPAIR_TIME);
        key = keys.stream()
                .filter(moved -> getReplicas(moved).isMoving())
                .findFirst()
                .orElseThrow();

        assertThat(countStorageReads(scenario.getNode(1), QUORUM)).isEqualTo(2);
        assertThat(countOutcome(scenario.getNode(1), ConfirmationOutcome.INELIGIBLE))
                .isOne();
    }

    /** Both replicas are damaged, and only one has kept a row that is below the watermark. */
    @Test
    void mergesOverriddenReplicas() {
        formCluster(2, 2);
        SimulatedNode holder = scenario.getNode(1);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.flush(holder);
        flipFirstBitOfFiles(holder.getMachine().getDisk());
        scenario.writeToAll(key, scenario.createValue(1, 2));
        scenario.converge();
        scenario.damageAllRows(scenario.getNode(0));
        scenario.simulation.runFor(REPAIR_TIME);
        for (SimulatedNode node : List.of(holder, scenario.getNode(0))) {
            scenario.simulation.await(node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.ACCEPT_DATA_LOSS)));
        }
        scenario.converge();
        scenario.simulation.runFor(REPAIR_TIME);

        assertThat(scenario.getCopy(scenario.getNode(0), key)).containsExactly(2);
        assertThat(scenario.getCopy(holder, key)).containsExactly(2);
        assertThat(readUnchecked(key).rows()).isNotEmpty();
    }

    @Test
    void sampleReportsSilentLossUntilTheAudit() {
        SimulatedNode damaged = getPeer(scenario.getNode(0), 0);
        writeRepairedValue(0, 1);
        var ranges = new BitSet();
        ranges.set(getRange(key));
        scenario.simulation.await(
                damaged.call(node -> node.getShard(0).storageMaintenance().discard(null, ranges, Long.MAX_VALUE)));

        IntStream.range(0, SAMPLE_INTERVAL).forEach(_ -> readUnchecked(key));
        assertThat(getStatistics(scenario.getNode(0)).sampleMismatchCount()).isOne();

        scenario.simulation.await(damaged.call(node -> node.repair(true)));
        IntStream.range(0, SAMPLE_INTERVAL).forEach(_ -> readUnchecked(key));
        assertThat(countOutcome(scenario.getNode(0), ConfirmationOutcome.SAMPLED))
                .isEqualTo(2);
        assertThat(getStatistics(scenario.getNode(0)).sampleMismatchCount()).isOne();
    }

    /** The sample is the first read of its range, so the coordinator knows no watermark that would hide the tombstone. */
    @Test
    void sampleIgnoresTombstoneThatOneReplicaHasPurged() {
        scenario.writeToAll(key, scenario.createValue(0, 1), scenario.createDelete(1));
        scenario.passGrace();
        scenario.compact(scenario.getNode(0));
        PartitionKey otherKey = IntStream.range(1, 32)
                .mapToObj(scenario::createKey)
                .filter(candidate -> getRange(candidate) != getRange(key))
                .findFirst()
                .orElseThrow();
        IntStream.range(1, SAMPLE_INTERVAL).forEach(_ -> readUnchecked(otherKey));

        assertThat(readValues(scenario.getNode(0), QUORUM)).containsExactly(1);
        assertThat(countOutcome(scenario.getNode(0), ConfirmationOutcome.SAMPLED))
                .isOne();
        assertThat(getStatistics(scenario.getNode(0)).sampleMismatchCount()).isZero();
    }

    /** A coordinator with an uncertain clock reads at the earliest possible time, at which the value is still live. */
    @Test
    void sampleIgnoresExpiredValueThatOneReplicaHasCompacted() {
        long writeSeconds = TimeUnit.MICROSECONDS.toSeconds(scenario.getTimestamp());
        var cell = new Cell(1, Cell.FIRST_COLUMN, Cell.NO_PATH);
        scenario.writeToAll(
                key, scenario.createValue(0, 1), Atom.ofValue(cell, scenario.getTimestamp(), writeSeconds + 2, 2));
        scenario.simulation.runFor(REPAIR_TIME);
        scenario.passGrace();
        scenario.compact(scenario.getNode(0));
        IntStream.range(1, SAMPLE_INTERVAL).forEach(_ -> readUnchecked(key));

        var _ = readUnchecked(key, writeSeconds);

        assertThat(countOutcome(scenario.getNode(0), ConfirmationOutcome.SAMPLED))
                .isOne();
        assertThat(getStatistics(scenario.getNode(0)).sampleMismatchCount()).isZero();
    }

    private void formCluster(int nodeCount, int factor) {
        scenario = new Scenario(1, nodeCount, factor);
        key = scenario.createKey(0);
    }

    private void writeRepairedValue(int row, int value) {
        scenario.writeToAll(key, scenario.createValue(row, value));
        scenario.simulation.runFor(REPAIR_TIME);
    }

    private List<Integer> readValues(SimulatedNode coordinator, ConsistencyLevel consistency) {
        return scenario.request(coordinator, client -> client.read(key, consistency)).stream()
                .map(Atom::value)
                .toList();
    }

    /** Reads through the first node, past the history. */
    private ReadResult readUnchecked(PartitionKey readKey) {
        return readUnchecked(readKey, TimeUnit.MICROSECONDS.toSeconds(scenario.getTimestamp()));
    }

    private ReadResult readUnchecked(PartitionKey readKey, long nowSeconds) {
        var command = new ReadCommand(readKey, List.of(RowSlice.ALL), false, 100, nowSeconds);
        return (ReadResult) scenario.<ReadResult>callDataService(
                scenario.getNode(0), (service, callback) -> service.read(command, QUORUM, callback));
    }

    /** Reads the partition, requires expectedValues, and returns at how many replicas that reached storage. */
    private long countStorageReads(SimulatedNode coordinator, ConsistencyLevel consistency, Integer... expectedValues) {
        List<SimulatedNode> nodes = scenario.cluster.listNodes(SimulatedNode::isServing);
        long previousCount = nodes.stream()
                .mapToLong(ReadConfirmationTest::getStorageReadCount)
                .sum();
        assertThat(readValues(coordinator, consistency)).containsExactly(expectedValues);
        return nodes.stream()
                        .mapToLong(ReadConfirmationTest::getStorageReadCount)
                        .sum()
                - previousCount;
    }

    /** Returns the replica that coordinator asks for rows. */
    private SimulatedNode findSource(SimulatedNode coordinator) {
        readValues(coordinator, QUORUM);
        return scenario.cluster.listNodes(node -> getStorageReadCount(node) > 0).getFirst();
    }

    /** Returns the other nodes in the order in which coordinator asks them. */
    private SimulatedNode getPeer(SimulatedNode coordinator, int index) {
        return scenario.cluster.listNodes(node -> !node.equals(coordinator)).stream()
                .sorted(Comparator.comparingLong(
                        node -> Integer.toUnsignedLong(node.getNodeId() - coordinator.getNodeId())))
                .toList()
                .get(index);
    }

    private static long getStorageReadCount(SimulatedNode node) {
        return node.getDataNode()
                .getShard(0)
                .storageMaintenance()
                .getStatistics()
                .readCount();
    }

    private static RequestStatistics getStatistics(SimulatedNode node) {
        return node.getDataNode().getRequestStatistics(0);
    }

    private static long countOutcome(SimulatedNode coordinator, ConfirmationOutcome outcome) {
        return getStatistics(coordinator).confirmationCounts().getOrDefault(outcome, 0L);
    }

    private static void flipFirstBitOfFiles(SimulatedDisk disk) {
        disk.listFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .forEach(file -> disk.flipBit(file, 0));
    }

    private List<SimulatedNode> getNodes(int firstIndex, int secondIndex) {
        return List.of(scenario.getNode(firstIndex), scenario.getNode(secondIndex));
    }

    private List<SimulatedNode> listNodes(boolean areReplicas) {
        return scenario.cluster.listNodes(node -> getReplicas(key).isMember(node.getNodeId()) == areReplicas);
    }

    private ReplicaSet getReplicas(PartitionKey partition) {
        ClusterMetadata metadata = scenario.cluster.getLatestMetadata();
        return metadata.getReplicaSet(scenario.cluster.getKeyspace().id(), getRange(partition));
    }

    private int getRange(PartitionKey partition) {
        return Tokens.getRange(
                partition.token(), scenario.cluster.getLatestMetadata().getRangeCount());
    }

    /** Also drops hints, which would deliver the writes that filter drops. */
    private void dropMessages(Predicate<Message> filter) {
        scenario.simulation
                .getNetwork()
                .setDropFilter(filter.or(message -> message.getRpcMethod().startsWith("hints.")));
    }

    /** Stops repair, and returns a list that receives all later read requests. */
    private List<Message> recordReadRequests() {
        var requests = new ArrayList<Message>();
        dropMessages(message -> {
            if (message.type() == MessageType.READ_REQUEST) {
                requests.add(message);
            }
            return message.getRpcMethod().startsWith("round")
                    || message.getRpcMethod().equals("pull.open");
        });
        return requests;
    }

    private static boolean isSummaryRequest(Message request) {
        return (request.payload()[Long.BYTES] & ReplicaServer.SUMMARY_FLAG) != 0;
    }

    private static Predicate<Message> isRoundWith(SimulatedNode node) {
        return message -> message.getRpcMethod().startsWith("round") && (isFrom(message, node) || isTo(message, node));
    }

    private static boolean isReadAt(Message message, SimulatedNode node) {
        return message.type() == MessageType.READ_REQUEST && isTo(message, node);
    }

    private static boolean isFrom(Message message, SimulatedNode node) {
        return message.sender().address().equals(node.getAddress());
    }

    private static boolean isTo(Message message, SimulatedNode node) {
        return message.target().address().equals(node.getAddress());
    }
}
