package dev.tutti.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.core.simulation.SimulatedDisk;
import dev.tutti.core.simulation.SimulatedNetwork;
import dev.tutti.core.simulation.SimulatedNetwork.Message;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.transfer.TransferSettings;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A page of rows that arrives after its source has lost them and has been rebuilt. */
class StaleTransferTest {
    private final Scenario scenario = new Scenario(1, createLayout());
    private final SimulatedNode source = scenario.getNode(0);
    private final SimulatedNode receiver = scenario.getNode(1);
    private final Set<Long> pageCallIds = new HashSet<>();
    private final List<Message> heldPages = new ArrayList<>();

    @Test
    void refusesRowsThatSourceSentBeforeItsRollback() {
        PartitionKey key = scenario.createKey(0);
        SimulatedNetwork network = scenario.simulation.getNetwork();
        SimulatedDisk.Image image = source.getMachine().getDisk().createImage();
        scenario.writeOnlyTo(List.of(source), key, scenario.createValue(0, 1));
        network.setDropFilter(this::intercept);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        assertThat(heldPages).isNotEmpty();

        source.getMachine().losePower();
        source.getMachine().getDisk().restore(image);
        network.setDropFilter(_ -> false);
        source.start();
        scenario.simulation.runFor(Duration.ofSeconds(5));
        heldPages.forEach(network::deliver);
        scenario.converge();

        scenario.requireAllCopies(key);
    }

    /** Holds the pages for receiver, and keeps the write from every other replica. */
    private boolean intercept(Message message) {
        String method = message.getRpcMethod();
        if (method.equals("transfer.page") && message.sender().address().equals(receiver.getAddress())) {
            pageCallIds.add(message.getRpcCallId());
            return false;
        }
        if (message.type() == MessageType.RPC_RESPONSE
                && message.target().address().equals(receiver.getAddress())
                && pageCallIds.contains(message.getRpcCallId())) {
            heldPages.add(message);
            return true;
        }
        return method.equals("transfer.page") || method.startsWith("hints.");
    }

    private static ClusterLayout createLayout() {
        ClusterLayout layout = Layouts.createFixedLayout(3, 3, (int) Scenario.GRACE.toSeconds());
        NodeSettings settings = layout.settings();
        ConvergenceSettings tiny = settings.convergence();
        TransferSettings limits = tiny.transfer();
        var transfer = new TransferSettings(
                limits.pageBytes(),
                limits.minIngestBytes(),
                limits.maxLoggedBytes(),
                limits.maxIngestBytes(),
                limits.maxMessageBytes(),
                limits.maxRangeCount(),
                limits.maxSessionCount(),
                Duration.ofSeconds(10));
        var convergence = new ConvergenceSettings(
                true, tiny.tickInterval(), tiny.sealMargin(), tiny.maxClockOffset(), tiny.auditPeriod(), transfer);
        return new ClusterLayout(
                layout.nodeCount(),
                layout.rackCount(),
                layout.maxShardCount(),
                layout.replicationFactor(),
                layout.graceSeconds(),
                layout.maxDiskLatency(),
                new NodeSettings(settings.cluster(), settings.storageByRangeCount(), convergence, settings.request()));
    }
}
