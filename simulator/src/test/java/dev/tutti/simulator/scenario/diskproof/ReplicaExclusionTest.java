package dev.tutti.simulator.scenario.diskproof;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.request.ConfirmationOutcome;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Six nodes in three racks. The replicas of one key are absent, restarted and survivor, named for their usual parts. */
class ReplicaExclusionTest {
    /** Several times what an exclusion, a proof or an inclusion takes. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(12);

    private static final Predicate<Message> ROUNDS =
            message -> message.getRpcMethod().startsWith("round");

    private final Scenario scenario = new Scenario(1, createLayout());
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final PartitionKey key = scenario.createKey(0);
    private final int range =
            Tokens.getRange(key.token(), cluster.getLatestMetadata().getRangeCount());
    private final List<SimulatedNode> replicas =
            cluster.listNodes(node -> getReplicaSet().isMember(node.getNodeId()));
    private final SimulatedNode absent = replicas.get(0);
    private final SimulatedNode restarted = replicas.get(1);
    private final SimulatedNode survivor = replicas.get(2);
    private int lastValue;

    @Test
    void servesAfterEachSurvivorAndThenBothReboot() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        stopRack();

        scenario.restart(restarted);
        waitUntilVoting(restarted);
        assertThat(scenario.write(survivor, QUORUM, key, scenario.createValue(1, 2)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        scenario.restart(survivor);
        waitUntilVoting(survivor);
        restarted.getMachine().losePower();
        scenario.restart(survivor);
        restarted.start();
        waitUntilVoting(restarted);
        waitUntilVoting(survivor);

        assertThat(readValues(survivor, QUORUM)).containsExactly(1, 2);
    }

    @Test
    void recoversWriteThatOldDiskAndExcludedReplicaAcknowledged() {
        scenario.pauseRepair();
        SimulatedDisk.Image image = restarted.getMachine().getDisk().createImage();
        scenario.writeOnlyTo(List.of(absent, restarted), key, scenario.createValue(0, 1));
        scenario.resumeRepair();
        stopRack();

        restoreImage(restarted, image);
        waitUntilVoting(restarted);

        assertThat(readValues(restarted, QUORUM)).containsExactly(1);
    }

    @Test
    void rebuildsReplacementFromSurvivorAndFinishesWithAllPeers() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(absent), key, scenario.createValue(2, 3));
        List<SimulatedNode> rack = listRack(absent);
        rack.forEach(node -> node.getMachine().losePower());
        scenario.resumeRepair();
        cluster.waitUntilNone(() -> cluster.findUncoveredState(rack));

        restarted.getMachine().losePower();
        restarted.getMachine().getDisk().erase();
        restarted.setReplacedAddress(restarted.getAddress());
        restarted.start();
        waitUntilVoting(restarted);
        assertThat(scenario.write(survivor, QUORUM, key, scenario.createValue(1, 2)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        scenario.restart(survivor);
        waitUntilVoting(survivor);
        assertThat(readValues(restarted, QUORUM)).containsExactly(1, 2);
        assertThat(getEligibility(restarted).isRebuilding(getKeyspaceId(), range))
                .isTrue();
        assertThat(scenario.simulation
                        .await(restarted.call(node -> node.trustDisk(DiskOverride.Mode.BOTH)))
                        .waits())
                .anyMatch(wait -> wait.contains("the rebuild continues"));

        rack.forEach(SimulatedNode::start);
        scenario.converge();
        replicas.forEach(node -> assertThat(scenario.getCopy(node, key)).containsExactly(1, 2, 3));
    }

    /** The status would call a transfer stalled once it has made no progress for a while. */
    @Test
    void reportsNoTransferWhileRebuildOnlyWaitsForExcludedPeer() {
        stopRack();
        restarted.getMachine().losePower();
        restarted.getMachine().getDisk().erase();
        restarted.setReplacedAddress(restarted.getAddress());
        restarted.start();
        waitUntilVoting(restarted);
        scenario.simulation.runFor(SETTLING_TIME);

        ConvergenceStatus status =
                restarted.getDataNode().getShard(0).convergence().getStatus();

        assertThat(status.moves()).isEmpty();
        assertThat(status.catchUps()).isEmpty();
        assertThat(status.unreadyRanges().toString()).contains("waiting for", absent.getAddress());
    }

    @Test
    void replacementAndSurvivorConfirmReadsOfEachOther() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        stopRack();
        restarted.getMachine().losePower();
        restarted.getMachine().getDisk().erase();
        restarted.setReplacedAddress(restarted.getAddress());
        restarted.start();
        waitUntilVoting(restarted);
        scenario.write(survivor, QUORUM, key, scenario.createValue(1, 2));
        scenario.simulation.runFor(SETTLING_TIME);

        for (SimulatedNode coordinator : List.of(restarted, survivor)) {
            assertThat(readValues(coordinator, QUORUM)).containsExactly(1, 2);
            assertThat(coordinator.getDataNode().getRequestStatistics(0).confirmationCounts())
                    .containsEntry(ConfirmationOutcome.CONFIRMED, 1L);
        }
    }

    @Test
    void includesRebootedReplicaThatOnlyCoveredPeerConfirms() {
        absent.getMachine().losePower();
        cluster.waitUntilNone(() -> cluster.findUncoveredState(List.of(absent)));
        assertThat(scenario.write(survivor, QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);

        restarted.getMachine().losePower();
        absent.start();
        cluster.waitUntilNone(() -> absent.isServing() && getEligibility(absent).canVote(getKeyspaceId(), range)
                ? Optional.empty()
                : Optional.of("the range has no quorum"));
        scenario.simulation.runFor(Duration.ofSeconds(1));

        assertThat(readValues(survivor, QUORUM)).containsExactly(1);
    }

    @Test
    void countsExcludedReplicaOnlyTowardOneAndAll() {
        excludeRunningReplica();
        Predicate<Message> inclusions = dropMethods("paxos.", absent).or(dropMethods("cluster.include", absent));
        reconnect(inclusions);

        assertThat(getEligibility(absent).canVote(getKeyspaceId(), range)).isFalse();
        assertThat(scenario.write(restarted, ALL, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        network.setDropFilter(inclusions.or(dropRequestsTo(survivor)).or(dropRequestsTo(restarted)));
        assertThat(scenario.write(absent, ONE, key, scenario.createValue(1, 2))).isEqualTo(Outcome.ACKNOWLEDGED);
        network.setDropFilter(inclusions.or(dropRequestsTo(survivor)));
        assertThat(scenario.write(restarted, QUORUM, key, scenario.createValue(2, 3)))
                .isNotEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void refusesCoordinatorThatLacksExclusion() {
        excludeRunningReplica();
        reconnect(dropMethods("metadata.", absent));

        network.setDropFilter(dropMethods("metadata.", absent).or(dropRequestsTo(survivor)));

        assertThat(scenario.write(absent, QUORUM, key, scenario.createValue(0, 1)))
                .isNotEqualTo(Outcome.ACKNOWLEDGED);
    }

    /** The old disk lacks the exclusion that survivor's coverage relies on, and applies it for a second time. */
    @Test
    void refusesCoordinatorThatLacksExclusionRightAfterRebuild() {
        SimulatedDisk.Image image = restarted.getMachine().getDisk().createImage();
        excludeRunningReplica();
        Predicate<Message> staleness = dropMethods("metadata.", absent).or(dropMethods("paxos.", absent));
        reconnect(staleness.or(dropMethods("metadata.", restarted)));
        restoreImage(restarted, image);
        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(restarted.getMetadata().getEpoch())
                .isEqualTo(absent.getMetadata().getEpoch());

        network.setDropFilter(staleness.or(dropRequestsTo(survivor)));
        scenario.simulation.runUntil(() -> getEligibility(restarted).canAcknowledge(getKeyspaceId(), range));

        assertThat(scenario.write(absent, QUORUM, key, scenario.createValue(0, 1)))
                .isNotEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void isNotCoveredByUnconfirmedReplica() {
        scenario.pauseRepair();
        SimulatedDisk.Image image = restarted.getMachine().getDisk().createImage();
        scenario.writeOnlyTo(List.of(absent, restarted), key, scenario.createValue(0, 1));
        absent.getMachine().losePower();
        scenario.simulation.runUntil(() -> getReplicaSet().hasExclusion());

        restoreImage(restarted, image);
        scenario.resumeRepair();

        requireNoQuorumUntilAbsentReturns();
    }

    @Test
    void isNoLongerCoveredAfterDamage() {
        Predicate<Message> pulls = dropMethods("pull.open", survivor);
        network.setDropFilter(pulls.or(dropRequestsTo(survivor))
                .or(message -> message.getRpcMethod().startsWith("hints.")));
        assertThat(scenario.write(absent, QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        absent.getMachine().losePower();
        network.setDropFilter(pulls);
        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(getReplicaSet().hasExclusion()).isTrue();

        scenario.damageAllRows(restarted);

        requireNoQuorumUntilAbsentReturns();
    }

    @Test
    void ignoresFencedAcceptorThatMayHaveLostInclusion() {
        excludeRunningReplica();
        SimulatedNode acceptor = listRack(restarted).stream()
                .filter(node -> !node.equals(restarted))
                .findAny()
                .orElseThrow();
        assertThat(cluster.getLatestMetadata().getAcceptorIds())
                .contains(acceptor.getNodeId())
                .doesNotContain(absent.getNodeId());
        scenario.pauseRepair();
        SimulatedDisk.Image image = restarted.getMachine().getDisk().createImage();
        SimulatedDisk.Image acceptorImage = acceptor.getMachine().getDisk().createImage();
        isolateRack(survivor);
        scenario.simulation.runUntil(() -> !getReplicaSet().hasExclusion());
        scenario.simulation.runFor(Duration.ofMillis(500));
        scenario.writeOnlyTo(List.of(absent, restarted), key, scenario.createValue(0, 1));

        restoreImage(restarted, image);
        restoreImage(acceptor, acceptorImage);
        isolateRack(absent);
        scenario.resumeRepair();

        requireNoQuorumUntilAbsentReturns();
    }

    @Test
    void confirmsExclusionAgainAfterDamage() {
        excludeRunningReplica();
        scenario.restart(restarted);
        waitUntilVoting(restarted);
        Predicate<Message> epochs = dropMethods("metadata.", restarted)
                .or(dropMethods("metadata.", survivor))
                .or(dropMethods("cluster.include", absent))
                .or(message -> message.getRpcMethod().equals("paxos.vote")
                        && (isTarget(message, restarted) || isTarget(message, survivor)));
        reconnect(epochs.or(ROUNDS));
        scenario.simulation.runUntil(() ->
                !absent.getMetadata().getReplicaSet(getKeyspaceId(), range).hasExclusion()
                        && absent.getMetadata().getEpoch()
                                > restarted.getMetadata().getEpoch());
        network.setDropFilter(epochs.or(ROUNDS)
                .or(dropRequestsTo(survivor))
                .or(message -> message.getRpcMethod().startsWith("hints.")));
        assertThat(scenario.write(absent, QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        absent.getMachine().losePower();

        scenario.damageAllRows(restarted);
        network.setDropFilter(epochs);

        requireNoQuorumUntilAbsentReturns();
    }

    @Test
    void failsReadWhoseRepairEndsAfterCoveringPull() {
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(absent), key, scenario.createValue(0, 1));
        Predicate<Message> staleness = dropMethods("metadata.", absent)
                .or(ROUNDS.and(message -> isSender(message, absent) || isTarget(message, absent)));
        Predicate<Message> lateEpoch = dropMethods("metadata.fetch", restarted).or(dropMethods("paxos.", restarted));
        scenario.isolateNode(absent);
        network.setDropFilter(staleness.or(lateEpoch));
        scenario.simulation.runUntil(() -> getReplicaSet().hasExclusion());
        reconnect(staleness.or(lateEpoch));
        var heldRepairs = new ArrayList<Message>();
        Predicate<Message> repairs =
                message -> message.getRpcMethod().equals("pull.partition") && heldRepairs.add(message);
        network.setDropFilter(staleness.or(lateEpoch).or(repairs).or(dropRequestsTo(survivor)));
        CompletableFuture<@Nullable List<Atom>> read = new Client(cluster, absent, 0).read(key, QUORUM);
        scenario.simulation.runUntil(() -> !heldRepairs.isEmpty());

        network.setDropFilter(staleness.or(dropRequestsTo(survivor)));
        cluster.waitUntilNone(() -> cluster.findUncoveredState(List.of(absent)));
        assertThat(read).isNotDone();
        heldRepairs.forEach(network::deliver);

        assertThat(scenario.simulation.await(read)).isNull();
    }

    /** The read could return a write that only absent and restarted hold, and that no covering pull has seen. */
    @Test
    void failsBoundReadAfterExclusionOfOneOfItsReplicas() {
        var binding = new ReplicaBinding();
        var command = new ReadCommand(key, List.of(RowSlice.ALL), false, 10, 0);
        Supplier<Object> read = () -> scenario.<ReadResult>callDataService(
                restarted, (service, callback) -> service.read(command, QUORUM, binding, callback));
        network.setDropFilter(dropRequestsTo(survivor));
        assertThat(read.get()).isInstanceOf(ReadResult.class);
        excludeRunningReplica();
        reconnect(dropMethods("paxos.", absent)
                .or(dropMethods("cluster.include", absent))
                .or(ROUNDS));
        assertThat(getReplicaSet().hasExclusion()).isTrue();

        assertThat(read.get()).isInstanceOf(RequestFailure.Failed.class);
    }

    @Test
    void isNotCoveredWhileDiskIsTooFullForPulledRows() {
        SimulatedDisk.Image image = restarted.getMachine().getDisk().createImage();
        Predicate<Message> pulls = dropMethods("pull.open", survivor);
        network.setDropFilter(pulls.or(dropRequestsTo(survivor))
                .or(message -> message.getRpcMethod().startsWith("hints.")));
        assertThat(scenario.write(absent, QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        absent.getMachine().losePower();
        scenario.simulation.runUntil(() ->
                survivor.getMetadata().getReplicaSet(getKeyspaceId(), range).hasExclusion());
        survivor.getMachine().getDisk().setCapacityBytes(0);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        network.setDropFilter(_ -> false);
        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(scenario.getCopy(survivor, key)).isEmpty();

        restoreImage(restarted, image);
        survivor.getMachine().getDisk().clearFaults();

        requireNoQuorumUntilAbsentReturns();
    }

    /** Survivor is covered, and cannot store the epoch that includes absent again. */
    @Test
    void isNotConfirmedByPeerWhoseFullDiskLacksInclusion() {
        excludeRunningReplica();
        SimulatedDisk.Image image = restarted.getMachine().getDisk().createImage();
        survivor.getMachine().getDisk().setCapacityBytes(0);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        reconnect(message -> message.getRpcMethod().startsWith("hints."));
        scenario.simulation.runUntil(() ->
                !absent.getMetadata().getReplicaSet(getKeyspaceId(), range).hasExclusion());
        assertThat(scenario.write(absent, QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        assertThat(survivor.getMetadata().getReplicaSet(getKeyspaceId(), range).hasExclusion())
                .isTrue();

        absent.getMachine().losePower();
        restoreImage(restarted, image);
        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(scenario.simulation.await(new Client(cluster, survivor, 0).read(key, QUORUM)))
                .isNull();
        survivor.getMachine().getDisk().clearFaults();

        requireNoQuorumUntilAbsentReturns();
    }

    @Test
    void failsAndRepeatsNoRequestDuringExclusionAndInclusion() {
        absent.getMachine().killProcess();
        scenario.simulation.runFor(Duration.ofSeconds(3));
        long version = getReplicaSet().version();
        var writeMessages = new ArrayList<Message>();
        network.setDropFilter(message -> message.type() == MessageType.WRITE_REQUEST
                && isTarget(message, survivor)
                && !writeMessages.add(message));

        requestUntil(() -> cluster.findUncoveredState(List.of(absent)).isEmpty());
        absent.start();
        requestUntil(() -> !getReplicaSet().hasExclusion());

        assertThat(getReplicaSet().version()).isEqualTo(version);
        assertThat(writeMessages).hasSize(lastValue);
    }

    @Test
    void excludesNoNodeWhileMemberCannotStoreEpoch() {
        SimulatedNode stalled =
                cluster.listNodes(node -> !replicas.contains(node)).getLast();
        absent.getMachine().losePower();
        stalled.getProcess().stallDisk(SETTLING_TIME.toNanos());

        scenario.simulation.runFor(SETTLING_TIME);

        assertThat(getReplicaSet().hasExclusion()).isFalse();
        cluster.waitUntilNone(() -> cluster.findUncoveredState(List.of(absent)));
    }

    @Test
    void excludesNoneOfThreeNodes() {
        var small = new Scenario(1, 3, 3);
        small.getNode(2).getMachine().losePower();

        small.simulation.runFor(SETTLING_TIME);

        assertThat(small.cluster.getLatestMetadata().countRanges(ReplicaSet::hasExclusion))
                .isZero();
    }

    private void requestUntil(BooleanSupplier condition) {
        long deadlineNanos = scenario.simulation.getNowNanos() + SETTLING_TIME.toNanos();
        List<SimulatedNode> coordinators = cluster.listNodes(node -> !node.equals(absent) && !node.equals(survivor));
        for (int index = 0; !condition.getAsBoolean(); index++) {
            SimulatedNode coordinator = coordinators.get(index % coordinators.size());
            int value = ++lastValue;
            assertThat(scenario.write(coordinator, QUORUM, key, scenario.createValue(0, value)))
                    .isEqualTo(Outcome.ACKNOWLEDGED);
            assertThat(readValues(coordinator, QUORUM)).containsExactly(value);
            assertThat(scenario.simulation.getNowNanos()).isLessThan(deadlineNanos);
        }
    }

    /** The write of value 1 has only survived at absent. */
    private void requireNoQuorumUntilAbsentReturns() {
        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(scenario.simulation.await(new Client(cluster, survivor, 0).read(key, QUORUM)))
                .isNull();

        network.heal();
        network.setDropFilter(_ -> false);
        cluster.listNodes(node -> !node.isRunning()).forEach(SimulatedNode::start);
        scenario.converge();
        assertThat(readValues(survivor, QUORUM)).containsExactly(1);
    }

    private void stopRack() {
        List<SimulatedNode> rack = listRack(absent);
        rack.forEach(node -> node.getMachine().losePower());
        cluster.waitUntilNone(() -> cluster.findUncoveredState(rack));
    }

    private void excludeRunningReplica() {
        scenario.isolateNode(absent);
        cluster.waitUntilNone(() -> cluster.findUncoveredState(List.of(absent)));
    }

    /** Ends the partition, and waits until gossip has noticed. */
    private void reconnect(Predicate<Message> dropFilter) {
        network.setDropFilter(dropFilter);
        network.heal();
        scenario.simulation.runFor(Duration.ofSeconds(3));
    }

    private void isolateRack(SimulatedNode member) {
        List<SimulatedNode> rack = listRack(member);
        network.heal();
        network.partition(
                rack.stream().map(SimulatedNode::getAddress).toList(),
                cluster.listNodes(node -> !rack.contains(node)).stream()
                        .map(SimulatedNode::getAddress)
                        .toList());
    }

    private static void restoreImage(SimulatedNode node, SimulatedDisk.Image image) {
        node.getMachine().losePower();
        node.getMachine().getDisk().restore(image);
        node.start();
    }

    private void waitUntilVoting(SimulatedNode node) {
        assertThat(scenario.simulation.tryRunUntil(
                        () -> cluster.findRangeWithoutVote(node).isEmpty(), SETTLING_TIME))
                .as("whether %s votes", node)
                .isTrue();
        // Coordinators probe a node that was down.
        scenario.simulation.runFor(Duration.ofSeconds(1));
    }

    private List<Integer> readValues(SimulatedNode coordinator, ConsistencyLevel consistency) {
        return scenario.request(coordinator, client -> client.read(key, consistency)).stream()
                .map(Atom::value)
                .toList();
    }

    private static Predicate<Message> dropMethods(String prefix, SimulatedNode sender) {
        return message -> message.getRpcMethod().startsWith(prefix) && isSender(message, sender);
    }

    private static Predicate<Message> dropRequestsTo(SimulatedNode node) {
        return message -> (message.type() == MessageType.WRITE_REQUEST || message.type() == MessageType.READ_REQUEST)
                && isTarget(message, node);
    }

    private static boolean isSender(Message message, SimulatedNode node) {
        return message.sender().address().equals(node.getAddress());
    }

    private static boolean isTarget(Message message, SimulatedNode node) {
        return message.target().address().equals(node.getAddress());
    }

    private List<SimulatedNode> listRack(SimulatedNode member) {
        return cluster.listNodes(node -> node.getRack().equals(member.getRack()));
    }

    private ReplicaSet getReplicaSet() {
        return cluster.getKeyspace().replicaSets().get(range);
    }

    private int getKeyspaceId() {
        return cluster.getKeyspace().id();
    }

    private static ReplicaEligibility getEligibility(SimulatedNode node) {
        return node.getDataNode().getShard(0).eligibility();
    }

    /** A read and its repair may outlast an exclusion. */
    private static ClusterLayout createLayout() {
        return Layouts.createFixedLayout(6, 3, (int) Scenario.GRACE.toSeconds())
                .withTransferTimeout(Duration.ofSeconds(10));
    }
}
