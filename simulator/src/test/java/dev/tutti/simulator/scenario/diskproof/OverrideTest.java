package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.OverrideReport;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DiskOverride.Mode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What each of the operator's confirmations permits, reports and records. */
class OverrideTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(30);
    private static final String ALL_RANGES = "8 ranges of keyspace music (0-7)";

    private Scenario scenario;
    private SimulatedNode first;
    private PartitionKey key;

    @ParameterizedTest
    @EnumSource(names = {"NOT_RESTORED", "BOTH"})
    void confirmsRebootWithoutRecordOfDataLoss(Mode mode) {
        startCluster(3);
        scenario.getNode(1).getMachine().losePower();
        restartAfterPowerLoss(() -> {});
        assertThat(readAtQuorum()).isNull();

        OverrideReport report = trustDisk(mode);

        assertThat(report.changes())
                .containsExactly("confirmed the restart of " + ALL_RANGES + ", and the node's metadata and votes");
        assertThat(report.waits()).isEmpty();
        assertThat(readAtQuorum()).extracting(Atom::value).containsExactly(1);
        assertThat(listDataLosses(first)).isEmpty();
    }

    @Test
    void recordsLossOfQuorumWriteThatOldDiskLacks() {
        startCluster(3);
        SimulatedNode second = scenario.getNode(1);
        scenario.pauseRepair();
        var image = first.getMachine().getDisk().createImage();
        scenario.writeOnlyTo(List.of(first, second), key, scenario.createValue(0, 2));
        second.getMachine().losePower();
        restartAfterPowerLoss(() -> {
            first.getMachine().getDisk().restore(image);
            scenario.resumeRepair();
        });
        assertThat(readAtQuorum()).isNull();

        assertThat(trustDisk(Mode.ACCEPT_DATA_LOSS).changes())
                .singleElement()
                .asString()
                .contains("accepted the loss of data in " + ALL_RANGES);

        assertThat(readAtQuorum()).extracting(Atom::value).containsExactly(1);
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(listDataLosses(scenario.getNode(2)))
                .singleElement()
                .asString()
                .contains("trust-disk", ALL_RANGES);
    }

    @Test
    void trustsCopiedDirectoryOnlyIfDataLossIsAccepted() {
        startCluster(3);
        var image = first.getMachine().getDisk().createImage();
        scenario.getNode(1).getMachine().losePower();
        scenario.getNode(2).getMachine().losePower();
        restartAfterPowerLoss(() -> first.getMachine().getDisk().restoreFiles(image));

        OverrideReport refusal = trustDisk(Mode.NOT_RESTORED);

        assertThat(refusal.changes()).isEmpty();
        assertThat(refusal.waits()).singleElement().asString().contains(ALL_RANGES, "is a copy");
        assertThat(listDataLosses(first)).isEmpty();

        assertThat(trustDisk(Mode.BOTH).changes())
                .containsExactly("accepted the loss of data in " + ALL_RANGES + ", and the node's metadata and votes");
        assertThat(listDataLosses(first)).singleElement().asString().contains("trust-disk", ALL_RANGES);
    }

    @ParameterizedTest
    @CsvSource({"false, --not-restored, --accept-data-loss", "true, --accept-data-loss, --not-restored"})
    void suggestsOnlyTheOptionThatAppliesToTheDirectory(boolean isCopy, String expectedOption, String otherOption) {
        startCluster(3);
        var image = first.getMachine().getDisk().createImage();
        scenario.getNode(1).getMachine().losePower();
        scenario.getNode(2).getMachine().losePower();

        restartAfterPowerLoss(() -> {
            if (isCopy) {
                first.getMachine().getDisk().restoreFiles(image);
            }
        });

        assertThat(first.getDataNode()
                        .getShard(0)
                        .convergence()
                        .getStatus()
                        .unreadyRanges()
                        .toString())
                .contains("tutti trust-disk " + expectedOption)
                .doesNotContain(otherOption);
    }

    @Test
    void givesUpDamagedSoleReplicaOnlyIfDataLossIsAccepted() {
        startCluster(1);
        scenario.damageAllRows(first);
        scenario.simulation.runFor(SETTLE_TIME);

        OverrideReport refusal = trustDisk(Mode.NOT_RESTORED);

        assertThat(refusal.changes()).isEmpty();
        assertThat(refusal.waits()).singleElement().asString().contains("keyspace music", "--accept-data-loss");
        assertThat(readAtQuorum()).isNull();
        assertThat(listDataLosses(first)).isEmpty();

        assertThat(trustDisk(Mode.BOTH).waits()).isEmpty();

        assertThat(readAtQuorum()).isEmpty();
        restartAfterPowerLoss(() -> {});
        assertThat(listDataLosses(first)).singleElement().asString().contains("trust-disk", "keyspace music");
    }

    @Test
    void reportsRebuildThatWaitsForAnotherReplica() {
        startCluster(3);
        SimulatedNode absent = scenario.getNode(1);
        scenario.pauseRepair();
        restartAfterPowerLoss(() -> {
            first.getMachine().getDisk().erase();
            first.setReplacedAddress(first.getAddress());
        });
        absent.getMachine().losePower();
        scenario.resumeRepair();
        scenario.simulation.runFor(SETTLE_TIME);

        OverrideReport report = trustDisk(Mode.BOTH);

        assertThat(report.changes()).isEmpty();
        assertThat(report.waits()).singleElement().asString().contains(ALL_RANGES, "the rebuild continues");
        assertThat(listDataLosses(first)).isEmpty();
    }

    @Test
    void recoversMetadataOnlyIfDataLossIsAccepted() {
        startCluster(3);
        SimulatedNode stale = scenario.getNode(2);
        scenario.isolateNode(stale);
        scenario.simulation.await(first.call(node -> node.getCluster()
                .propose(new SchemaChange.CreateKeyspace("films", SimulatedCluster.createReplication(3)))));
        first.getMachine().losePower();
        scenario.getNode(1).getMachine().losePower();
        scenario.simulation.runFor(SETTLE_TIME);
        long epoch = stale.getMetadata().getEpoch();

        assertThatThrownBy(() -> recoverMetadata(stale, false))
                .hasMessageContainingAll("--accept-data-loss", first.getAddress(), ALL_RANGES);
        assertThat(stale.getMetadata().getEpoch()).isEqualTo(epoch);
        assertThat(listDataLosses(stale)).isEmpty();

        assertThat(recoverMetadata(stale, true).waits())
                .singleElement()
                .asString()
                .contains(ALL_RANGES);

        assertThat(stale.getMetadata().getKeyspace("films")).isNull();
        assertThat(listDataLosses(stale)).singleElement().asString().contains("recover-metadata", "epoch " + epoch);
    }

    private void startCluster(int nodeCount) {
        scenario = new Scenario(1, nodeCount, nodeCount);
        first = scenario.getNode(0);
        key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));
    }

    private void restartAfterPowerLoss(Runnable diskChange) {
        first.getMachine().losePower();
        diskChange.run();
        first.start();
        scenario.simulation.runFor(SETTLE_TIME);
    }

    private OverrideReport trustDisk(Mode mode) {
        return scenario.simulation.await(first.call(node -> node.trustDisk(mode)));
    }

    private OverrideReport recoverMetadata(SimulatedNode node, boolean acceptsDataLoss) {
        return scenario.simulation.await(
                node.call(dataNode -> dataNode.getCluster().recoverMetadata(acceptsDataLoss)));
    }

    /** Returns null if the read is refused. */
    private List<Atom> readAtQuorum() {
        return scenario.simulation.await(new Client(scenario.cluster, first, 0).read(key, ConsistencyLevel.QUORUM));
    }

    private List<String> listDataLosses(SimulatedNode node) {
        List<AcceptedDataLoss> pending = scenario.simulation
                .await(node.getDataNode().getCluster().getStatus())
                .pendingDataLosses();
        return Stream.concat(pending.stream(), MemberHistory.of(node.getMetadata()).dataLosses().stream())
                .map(AcceptedDataLoss::formatWarning)
                .toList();
    }
}
