package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which restarted disks answer while a replica is unreachable: by the marker, by a trusted attester, and no old one.
 */
class DiskProofTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(5);

    /** Twice the attester's window of ten ticks. */
    private static final Duration LONG_ABSENCE = Duration.ofSeconds(2);

    /** 60 probe intervals. */
    private static final Duration ACCEPTOR_ATTESTATION_DELAY = Duration.ofSeconds(12);

    private Scenario scenario;
    private PartitionKey key;
    private SimulatedNode restored;
    private SimulatedNode attester;
    private SimulatedNode holder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersAndChangesSchemaWhenTwoOfThreeProcessesReturnWithoutReboot(boolean trustsTimedProofs) {
        formCluster(3, trustsTimedProofs);
        stopAllAndStartTwo(SimulatedMachine::killProcess);

        assertThat(scenario.readFrom(List.of(restored, attester), key)).containsExactly(1);
        scenario.cluster.apply(scenario.cluster.createTableChange("albums"));
    }

    @Test
    void answersWhenTwoOfThreeReturnFromPowerLossButVotesOnlyWhenTrusted() {
        formCluster(3, true);
        stopAllAndStartTwo(SimulatedMachine::losePower);
        SchemaChange change = scenario.cluster.createTableChange("albums");

        assertThat(scenario.readFrom(List.of(restored, attester), key)).containsExactly(1);
        CompletableFuture<?> refused = scenario.cluster.propose(change);
        scenario.simulation.runUntil(refused::isDone);
        assertThat(refused).isCompletedExceptionally();

        List.of(restored, attester)
                .forEach(node -> scenario.simulation.await(
                        node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED))));
        scenario.cluster.apply(change);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverVotesWithOldImagesOfTwoAcceptors(boolean trustsTimedProofs) {
        formCluster(3, trustsTimedProofs);
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        scenario.simulation.runFor(LONG_ABSENCE);
        SimulatedDisk.Image attesterImage = attester.getMachine().getDisk().createImage();
        scenario.cluster.apply(scenario.cluster.createTableChange("forgotten"));
        holder.getMachine().losePower();
        restoreAcrossReboot(image);
        attester.getMachine().losePower();
        attester.getMachine().getDisk().restore(attesterImage);
        restored.start();
        attester.start();
        scenario.simulation.runFor(ACCEPTOR_ATTESTATION_DELAY.plus(SETTLE_TIME));

        requireSchemaChangeRefusal();
    }

    @Test
    void answersAfterEachOfRepeatedRestartsWhileReplicaIsDown() {
        formCluster(3, true);
        stopAllAndStartTwo(SimulatedMachine::losePower);
        stopAllAndStartTwo(SimulatedMachine::killProcess);
        stopAllAndStartTwo(SimulatedMachine::losePower);

        assertThat(scenario.readFrom(List.of(restored, attester), key)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersByMarkerAlone(boolean trustsTimedProofs) {
        formCluster(3, trustsTimedProofs);
        isolate(restored);
        scenario.simulation.runFor(LONG_ABSENCE);
        restored.getMachine().killProcess();
        startRestoredWith(restored);

        assertThat(getReadiness(restored)).isEqualTo(ReadReadiness.PROVISIONAL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildsWhenMarkerHasLaterPosition(boolean trustsTimedProofs) {
        formCluster(3, trustsTimedProofs);
        SimulatedDisk.Image image = copyDiskAndWrite(Duration.ZERO);
        restored.getMachine().killProcess();
        restored.getMachine().getDisk().restore(image);
        startRestoredWith(restored, attester);

        assertThat(getUnreadyReason()).contains("the marker");
        requireRefusalUntilHealed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesImageFromLongAfterAttestersLastContact(boolean trustsTimedProofs) {
        formCluster(3, trustsTimedProofs);
        restoreAcrossReboot(copyDiskAndWrite(LONG_ABSENCE));
        startRestoredWith(restored, attester);

        assertThat(getUnreadyReason()).contains("trust-disk");
        requireRefusalUntilHealed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesUnprovenImageAtItsLaterStartsToo(boolean trustsTimedProofs) {
        formCluster(3, trustsTimedProofs);
        restoreAcrossReboot(copyDiskAndWrite(LONG_ABSENCE));
        startRestoredWith(restored, attester);
        restored.getMachine().killProcess();
        startRestoredWith(restored, attester);
        assertThat(getReadiness(restored)).isEqualTo(ReadReadiness.NOT_READY);
        restored.getMachine().losePower();
        startRestoredWith(restored, attester);

        requireRefusalUntilHealed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesCopiedFilesFromJustAfterAttestersLastContact(boolean trustsTimedProofs) {
        formCluster(3, trustsTimedProofs);
        SimulatedDisk.Image image = copyDiskAndWrite(Duration.ZERO);
        restored.getMachine().losePower();
        restored.getMachine().getDisk().restoreFiles(image);
        startRestoredWith(restored, attester);

        requireRefusalUntilHealed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildsWhenNodeOfOwnRackHasLaterPosition(boolean trustsTimedProofs) {
        formCluster(6, trustsTimedProofs);
        SimulatedNode rackMate = scenario.cluster
                .listNodes(node -> !node.equals(restored) && node.getRack().equals(restored.getRack()))
                .getFirst();
        restoreAcrossReboot(copyDiskAndWrite(Duration.ZERO));
        startRestoredWith(restored, attester, rackMate);

        assertThat(getUnreadyReason()).contains(rackMate.getAddress() + " witnessed");
        requireRefusalUntilHealed();
    }

    /** What trust_timed_disk_proofs costs. */
    @Test
    void acceptsBlockLevelImageFromJustAfterAttestersLastContactAcrossRebootAndRepairsItLater() {
        formCluster(3, true);
        restoreAcrossReboot(copyDiskAndWrite(Duration.ZERO));
        startRestoredWith(restored, attester);

        assertThat(getReadiness(restored)).isEqualTo(ReadReadiness.PROVISIONAL);
        healAndRequireWrite();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsMissingQuorumWhenDiskIsReplacedWhileReplicaIsDown(boolean trustsTimedProofs) {
        formCluster(3, trustsTimedProofs);
        restored.getMachine().losePower();
        restored.getMachine().getDisk().erase();
        restored.setReplacedAddress(restored.getAddress());
        restored.start();
        scenario.simulation.runUntil(restored::isServing);
        holder.getMachine().losePower();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(getUnreadyReason()).contains("no quorum").contains(holder.getAddress());
        assertThat(getConvergence(restored).getStatus().moves())
                .extracting(ConvergenceStatus.Move::remainingSeconds)
                .containsOnly(-1L);
    }

    @Test
    void refusesBlockLevelImageFromJustAfterLastContactAcrossRebootByDefault() {
        formCluster(3, false);
        restoreAcrossReboot(copyDiskAndWrite(Duration.ZERO));
        startRestoredWith(restored, attester);

        assertThat(admitsWrites(restored)).isFalse();
        requireRefusalUntilHealed();
    }

    @Test
    void refusesImageWhoseMarkerIsErasedByPowerLossDuringItsStartByDefault() {
        formCluster(3, false);
        SimulatedDisk.Image image = copyDiskAndWrite(Duration.ZERO);
        restored.getMachine().killProcess();
        restored.getMachine().getDisk().restore(image);
        restored.start();
        scenario.simulation.runFor(Duration.ofMillis(1));
        restored.getMachine().losePower();
        startRestoredWith(restored, attester);

        requireRefusalUntilHealed();
    }

    @Test
    void waitsForOverrideWhenTwoOfThreeReturnFromPowerLossByDefault() {
        formCluster(3, false);
        stopAllAndStartTwo(SimulatedMachine::losePower);

        assertThat(List.of(restored, attester))
                .allMatch(node -> getReadiness(node) == ReadReadiness.NOT_READY && !admitsWrites(node));
        assertThat(getUnreadyReason()).contains("waiting for " + holder.getAddress(), "trust-disk");
        assertThat(getConvergence(restored)
                        .getStatus()
                        .unavailableRanges()
                        .getFirst()
                        .unwritable()
                        .get(getRange()))
                .isTrue();
        requireSchemaChangeRefusal();

        List.of(restored, attester)
                .forEach(node -> scenario.simulation.await(
                        node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED))));
        assertThat(scenario.readFrom(List.of(restored, attester), key)).containsExactly(1);
        scenario.writeOnlyTo(List.of(restored, attester), key, scenario.createValue(0, 2));
        scenario.cluster.apply(scenario.cluster.createTableChange("albums"));
    }

    @Test
    void confirmsNoDiskAsNotRestoredWhoseLogHasLostItsEnd() {
        formCluster(3, false);
        isolate(attester);
        SimulatedDisk disk = restored.getMachine().getDisk();
        SimulatedDisk.Image before = disk.createImage();
        scenario.writeOnlyTo(List.of(restored, holder), key, scenario.createValue(0, 2));
        scenario.simulation.runFor(Duration.ofMillis(150));
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        SimulatedDisk.Image after = disk.createImage();
        var files = new TreeMap<>(after.files());
        files.replaceAll((file, content) ->
                file.toString().endsWith(".wal") ? before.files().getOrDefault(file, content) : content);
        disk.restore(new SimulatedDisk.Image(after.directories(), files, after.copyId()));
        attester.start();
        startRestoredWith(restored, attester);

        List.of(restored, attester)
                .forEach(node -> scenario.simulation.await(
                        node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED))));

        assertThat(getReadiness(restored)).isEqualTo(ReadReadiness.NOT_READY);
        holder.start();
        healAndRequireWrite();
    }

    @Test
    void answersAfterRepeatedProcessRestartsButNotAfterRebootWhileReplicaIsDownByDefault() {
        formCluster(3, false);
        stopAllAndStartTwo(SimulatedMachine::killProcess);
        stopAllAndStartTwo(SimulatedMachine::killProcess);
        assertThat(scenario.readFrom(List.of(restored, attester), key)).containsExactly(1);

        stopAllAndStartTwo(SimulatedMachine::losePower);
        stopAllAndStartTwo(SimulatedMachine::killProcess);
        assertThat(getReadiness(restored)).isEqualTo(ReadReadiness.NOT_READY);

        holder.start();
        scenario.converge();
        assertThat(scenario.readFrom(List.of(restored, attester), key)).containsExactly(1);
    }

    /** Only the acceptor that is down knows the outcome of the lost vote. */
    @Test
    void neverVotesWithRebootedImageBesideRunningAcceptorByDefault() {
        formCluster(3, false);
        isolate(attester);
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        SchemaChange forgotten = scenario.cluster.createTableChange("forgotten");
        scenario.simulation.await(holder.call(node -> node.getCluster().propose(forgotten)));
        restoreAcrossReboot(image);
        holder.getMachine().losePower();
        startRestoredWith(restored, attester);
        scenario.simulation.runFor(ACCEPTOR_ATTESTATION_DELAY);

        requireSchemaChangeRefusal();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withdrawsProofOfRestoredMarkerWhenPeerBecomesReachable(boolean trustsTimedProofs) {
        formCluster(3, trustsTimedProofs);
        restoreWithMarkerAfter(() -> scenario.writeToAll(key, scenario.createValue(0, 2)));
        restored.start();
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(getReadiness(restored)).isEqualTo(ReadReadiness.PROVISIONAL);

        // Gossip then confirms the clock, while no round reveals the rollback.
        scenario.pauseRepair();
        attester.start();
        scenario.simulation.runUntil(restored.getDataNode().getCluster().getTimeService()::isClockTrusted);

        assertThat(getReadiness(restored)).isEqualTo(ReadReadiness.NOT_READY);
        assertThat(admitsWrites(restored)).isFalse();
        assertThat(getUnreadyReason()).contains("checked by " + attester.getAddress());
        holder.start();
        healAndRequireWrite();
        assertThat(scenario.countRebuiltRanges(restored)).isPositive();
    }

    /** Only the peer's requests arrive, so gossip keeps it down. */
    @Test
    void withdrawsProofOfRestoredMarkerWhenPeerSendsRound() {
        formCluster(3, false);
        restoreWithMarkerAfter(() -> scenario.writeToAll(key, scenario.createValue(0, 2)));
        restored.start();
        scenario.simulation.runFor(SETTLE_TIME);

        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> !message.isLocal()
                        && (message.target().shard() == Endpoint.CONTROL_SHARD
                                || message.sender().address().equals(restored.getAddress())));
        attester.start();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(restored.getDataNode().getCluster().getLiveness().isAlive(attester.getNodeId()))
                .isFalse();
        assertThat(getReadiness(restored)).isEqualTo(ReadReadiness.NOT_READY);
    }

    @Test
    void neverVotesWithRestoredMarkerThatPeerRefutes() {
        formCluster(3, false);
        restoreWithMarkerAfter(() -> {
            scenario.converge();
            isolate(attester);
            SchemaChange forgotten = scenario.cluster.createTableChange("forgotten");
            scenario.simulation.await(holder.call(node -> node.getCluster().propose(forgotten)));
        });
        attester.start();
        startRestoredWith(restored, attester);
        requireSchemaChangeRefusal();

        restored.getMachine().killProcess();
        startRestoredWith(restored, attester);
        requireSchemaChangeRefusal();
    }

    /** The assumption in docs/reference/guarantees.md: each running node has the state that it has after a process restart. */
    @Test
    void acceptsImageRestoredWithItsMarkerIfNoReachablePeerHasLaterPosition() {
        startImageWithMarkerBesideStalePeer();

        assertThat(getReadiness(restored)).isEqualTo(ReadReadiness.PROVISIONAL);
        holder.start();
        healAndRequireWrite();
    }

    @Test
    @ExpectedFailure("readiness of a replica that lacks an acknowledged write")
    void answersNoReadFromImageRestoredWithItsMarker() {
        startImageWithMarkerBesideStalePeer();

        assertThat(getReadiness(restored))
                .as("readiness of a replica that lacks an acknowledged write")
                .isEqualTo(ReadReadiness.NOT_READY);
    }

    @Test
    @ExpectedFailure("readiness of a replica that lacks an acknowledged write")
    void answersNoReadAfterAllReplicasAreRolledBackTogether() {
        formCluster(3, false);
        List<SimulatedNode> nodes = scenario.cluster.getNodes();
        List<SimulatedDisk.Image> images = nodes.stream()
                .map(node -> node.getMachine().getDisk().createImage())
                .toList();
        scenario.writeToAll(key, scenario.createValue(0, 2));
        for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).getMachine().losePower();
            nodes.get(index).getMachine().getDisk().restore(images.get(index));
        }
        nodes.forEach(SimulatedNode::start);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(getReadiness(restored))
                .as("readiness of a replica that lacks an acknowledged write")
                .isEqualTo(ReadReadiness.NOT_READY);
    }

    private void startImageWithMarkerBesideStalePeer() {
        formCluster(3, false);
        isolate(attester);
        restoreWithMarkerAfter(() -> scenario.writeOnlyTo(List.of(restored, holder), key, scenario.createValue(0, 2)));
        attester.start();
        startRestoredWith(restored, attester);
    }

    /** Copies the disk and the marker, runs lostStep, kills all nodes and restores both copies. */
    private void restoreWithMarkerAfter(Runnable lostStep) {
        SimulatedMachine machine = restored.getMachine();
        SimulatedDisk.Image image = machine.getDisk().createImage();
        SimulatedDisk.Image memoryImage = machine.getMemoryDisk().createImage();
        lostStep.run();
        scenario.simulation.runFor(LONG_ABSENCE);
        scenario.cluster.getNodes().forEach(node -> node.getMachine().killProcess());
        machine.getDisk().restore(image);
        machine.getMemoryDisk().restore(memoryImage);
    }

    private void requireSchemaChangeRefusal() {
        CompletableFuture<?> refused = scenario.cluster.propose(scenario.cluster.createTableChange("albums"));
        scenario.simulation.runUntil(refused::isDone);
        assertThat(refused).isCompletedExceptionally();
    }

    private boolean admitsWrites(SimulatedNode node) {
        return getConvergence(node)
                .getEligibility()
                .canAdmit(scenario.cluster.getKeyspace().id(), getRange());
    }

    private void formCluster(int nodeCount, boolean trustsTimedProofs) {
        scenario = Scenario.createWithTimedProofs(trustsTimedProofs, 1, nodeCount, 3);
        key = scenario.createKey(0);
        int[] replicaIds =
                scenario.cluster.getKeyspace().replicaSets().get(getRange()).current();
        restored = findNode(replicaIds[0]);
        attester = findNode(replicaIds[1]);
        holder = findNode(replicaIds[2]);
        scenario.writeOnlyTo(List.of(restored, holder), key, scenario.createValue(0, 1));
        scenario.converge();
    }

    private void stopAllAndStartTwo(Consumer<SimulatedMachine> stop) {
        scenario.cluster.getNodes().forEach(node -> stop.accept(node.getMachine()));
        restored.start();
        attester.start();
        scenario.simulation.runFor(SETTLE_TIME);
    }

    /** Cuts the attester off, copies the disk after imageDelay, and has a write acknowledged that the copy lacks. */
    private SimulatedDisk.Image copyDiskAndWrite(Duration imageDelay) {
        isolate(attester);
        scenario.simulation.runFor(imageDelay.plusMillis(10));
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        scenario.writeOnlyTo(List.of(restored, holder), key, scenario.createValue(0, 2));
        scenario.simulation.runFor(LONG_ABSENCE);
        return image;
    }

    private void restoreAcrossReboot(SimulatedDisk.Image image) {
        restored.getMachine().losePower();
        restored.getMachine().getDisk().restore(image);
    }

    private void startRestoredWith(SimulatedNode... reachableNodes) {
        isolate(reachableNodes);
        restored.start();
        scenario.simulation.runFor(SETTLE_TIME);
    }

    private void requireRefusalUntilHealed() {
        assertThat(getReadiness(restored)).isEqualTo(ReadReadiness.NOT_READY);
        var command = new ReadCommand(key, List.of(RowSlice.ALL), false, 1, 0);
        assertThat(scenario.<ReadResult>callDataService(
                        attester, (service, callback) -> service.read(command, ConsistencyLevel.QUORUM, callback)))
                .isInstanceOfSatisfying(
                        RequestFailure.Unavailable.class,
                        refusal -> assertThat(refusal.message()).contains("trust-disk"));
        healAndRequireWrite();
    }

    private void healAndRequireWrite() {
        scenario.simulation.getNetwork().heal();
        scenario.converge();
        assertThat(scenario.readFrom(List.of(attester, restored), key)).containsExactly(2);
    }

    private void isolate(SimulatedNode... nodes) {
        List<SimulatedNode> side = List.of(nodes);
        scenario.simulation.getNetwork().heal();
        scenario.simulation
                .getNetwork()
                .partition(
                        listAddresses(side), listAddresses(scenario.cluster.listNodes(node -> !side.contains(node))));
    }

    private static List<String> listAddresses(List<SimulatedNode> nodes) {
        return nodes.stream().map(SimulatedNode::getAddress).toList();
    }

    private SimulatedNode findNode(int nodeId) {
        return scenario.cluster.listNodes(node -> node.getNodeId() == nodeId).getFirst();
    }

    private int getRange() {
        return Tokens.getRange(key.token(), scenario.cluster.getLatestMetadata().getRangeCount());
    }

    private String getUnreadyReason() {
        return getConvergence(restored).getStatus().unreadyRanges().getFirst().reason();
    }

    private ReadReadiness getReadiness(SimulatedNode node) {
        int keyspaceId =
                scenario.cluster.getTable(SimulatedCluster.TABLES.getFirst()).keyspaceId();
        return getConvergence(node).getEligibility().getReadReadiness(keyspaceId, getRange());
    }

    private static Convergence getConvergence(SimulatedNode node) {
        return node.getDataNode().getShard(0).convergence();
    }
}
