package dev.tutti.simulator.scenario.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.replication.DataNode;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's loops outlive its storage, which closes under running background work. */
class ClosingTest {
    private final Scenario scenario = new Scenario(1, createLayoutWithFrequentAudit());
    private final SimulatedNode node = scenario.getNode(0);

    @Test
    void keepsRunningWhenStorageClosesDuringAuditStep() {
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open"));
        scenario.simulation.runFor(Duration.ofMillis(300));

        scenario.simulation.await(node.call(DataNode::close));
        scenario.simulation.runFor(Duration.ofSeconds(5));

        assertThat(node.isRunning()).isTrue();
    }

    @Test
    void keepsRunningWhenScannerFindsDamageAfterStorageHasClosed() {
        for (int tableIndex = 0; tableIndex < 2; tableIndex++) {
            scenario.writeToAll(scenario.createKey(tableIndex, 0), scenario.createValue(0, 1));
            scenario.flush(node);
        }
        var ranges = new BitSet();
        ranges.set(0, node.getMetadata().getRangeCount());
        var request =
                new ScanRequest(List.of(scenario.createKey(0).tableId()), ranges, ScanRequest.ALL_HLC_TIMES, null);
        SimulatedDisk disk = node.getMachine().getDisk();

        try (PartitionScanner scanner =
                node.getDataNode().getShard(0).transferStore().openScanner(request)) {
            scenario.simulation.await(node.call(DataNode::close));
            disk.listFiles().stream()
                    .filter(file -> file.toString().endsWith(".sst"))
                    .forEach(file -> disk.flipBit(file, 0));
            assertThatThrownBy(scanner::nextPartition).hasMessageContaining("checksum");
        }
        scenario.simulation.runFor(Duration.ofSeconds(1));

        assertThat(node.isRunning()).isTrue();
    }

    private static ClusterLayout createLayoutWithFrequentAudit() {
        ClusterLayout layout = Layouts.createFixedLayout(3, 3, (int) Scenario.GRACE.toSeconds());
        ConvergenceSettings tiny = layout.settings().convergence();
        var convergence = new ConvergenceSettings(
                true,
                tiny.tickInterval(),
                tiny.sealMargin(),
                tiny.maxClockOffset(),
                tiny.tickInterval(),
                tiny.transfer());
        return layout.withConvergence(convergence);
    }
}
