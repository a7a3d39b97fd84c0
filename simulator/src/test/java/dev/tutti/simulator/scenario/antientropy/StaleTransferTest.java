package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Transfers of a write that their source then loses, or that is deleted meanwhile. */
class StaleTransferTest {
    private static final Duration REBUILD_DURATION = Duration.ofSeconds(5);

    private final Scenario scenario = new Scenario(1, createLayout());
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode source = scenario.getNode(0);
    private final SimulatedNode receiver = scenario.getNode(1);
    private final PartitionKey key = scenario.createKey(0);
    private final SimulatedDisk.Image image = source.getMachine().getDisk().createImage();
    private final Set<Long> pageCallIds = new HashSet<>();
    private final List<Message> heldPages = new ArrayList<>();
    private final List<Message> roundRequests = new ArrayList<>();

    @Test
    void refusesRowsThatSourceSentBeforeItsRollback() {
        holdPagesOfSingleCopy();

        rollBackSource();
        heldPages.forEach(network::deliver);
        scenario.converge();

        scenario.requireAllReplicas(key);
    }

    @Test
    void refusesRowsAfterDelayedRoundRequestOfEarlierStart() {
        holdPagesOfSingleCopy();
        assertThat(roundRequests).isNotEmpty();

        rollBackSource();
        network.setDropFilter(message -> message.getRpcMethod().equals("round"));
        scenario.simulation.runFor(Duration.ofMillis(10));
        network.deliver(roundRequests.getLast());
        heldPages.forEach(network::deliver);
        scenario.simulation.runFor(Duration.ofMillis(100));
        network.setDropFilter(_ -> false);
        scenario.converge();

        scenario.requireAllReplicas(key);
    }

    @Test
    void refusesRowsThatSourceSentBeforeItsRebuildWithoutRestart() {
        holdPagesOfSingleCopy();

        scenario.damageAllRows(source);
        network.setDropFilter(_ -> false);
        scenario.simulation.runFor(REBUILD_DURATION);
        assertThat(scenario.countRebuiltRanges(source)).isPositive();
        heldPages.forEach(network::deliver);
        scenario.converge();

        scenario.requireAllReplicas(key);
    }

    @Test
    void detectsRollbackThatOnlyReadRepairObserved() {
        scenario.pauseRepair();
        SimulatedDisk.Image unwitnessedImage = source.getMachine().getDisk().createImage();
        scenario.writeOnlyTo(List.of(source), key, scenario.createValue(0, 1));
        assertThat(scenario.readFrom(List.of(source, receiver), key)).containsExactly(1);

        source.getMachine().losePower();
        source.getMachine().getDisk().restore(unwitnessedImage);
        scenario.resumeRepair();
        scenario.simulation.runFor(REBUILD_DURATION);
        source.start();
        scenario.simulation.runUntil(source::isServing);
        scenario.converge();

        scenario.requireAllReplicas(key, 1);
    }

    @Test
    void keepsTombstoneUntilPageThatWasReadBeforeTheDeleteHasArrived() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.converge();
        var ranges = new BitSet();
        ranges.set(Tokens.getRange(key.token(), receiver.getMetadata().getRangeCount()));
        scenario.simulation.await(Futures.callOn(
                receiver.getProcess().getLoop(0),
                () -> receiver.getDataNode().getShard(0).storageMaintenance().discard(null, ranges, Long.MAX_VALUE)));
        network.setDropFilter(this::intercept);
        CompletableFuture<?> audit = receiver.call(node -> node.repair(true));
        scenario.simulation.runUntil(() -> !heldPages.isEmpty());
        network.setDropFilter(_ -> false);

        scenario.writeToAll(key, scenario.createDelete(0));
        scenario.passGrace();
        scenario.compact(receiver);
        heldPages.forEach(network::deliver);
        scenario.simulation.await(audit);

        scenario.requireAllReplicas(key);
    }

    /**
     * The pull is for the second row. Its lower HLC time bound omits the first, and its pin keeps that row's tombstone.
     */
    @Test
    void restoresNoDeletedRowFromDelayedReadRepair() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.converge();
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(source), key, scenario.createValue(1, 2));
        network.setDropFilter(message -> message.getRpcMethod().startsWith("round") || intercept(message, "pull.open"));
        var _ = new Client(scenario.cluster, source, 0).read(key, ConsistencyLevel.ALL);
        scenario.simulation.runUntil(() -> !heldPages.isEmpty());
        network.setDropFilter(_ -> false);

        scenario.writeToAll(key, scenario.createDelete(0));
        scenario.passGrace();
        scenario.compact(receiver);
        heldPages.forEach(network::deliver);
        scenario.converge();

        scenario.requireAllReplicas(key, 2);
    }

    private void holdPagesOfSingleCopy() {
        scenario.writeOnlyTo(List.of(source), key, scenario.createValue(0, 1));
        network.setDropFilter(this::intercept);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        assertThat(heldPages).isNotEmpty();
    }

    private void rollBackSource() {
        source.getMachine().losePower();
        source.getMachine().getDisk().restore(image);
        network.setDropFilter(_ -> false);
        source.start();
        scenario.simulation.runFor(REBUILD_DURATION);
    }

    private boolean intercept(Message message) {
        return intercept(message, "transfer.page");
    }

    /** Holds the responses to receiver's calls of pageMethod, and keeps the write from every other replica. */
    private boolean intercept(Message message, String pageMethod) {
        String method = message.getRpcMethod();
        if (method.equals("round")
                && message.sender().address().equals(source.getAddress())
                && message.target().address().equals(receiver.getAddress())) {
            roundRequests.add(message);
        }
        if (method.equals(pageMethod) && message.sender().address().equals(receiver.getAddress())) {
            pageCallIds.add(message.getRpcCallId());
            return false;
        }
        if (message.type() == MessageType.RPC_RESPONSE
                && message.target().address().equals(receiver.getAddress())
                && pageCallIds.contains(message.getRpcCallId())) {
            heldPages.add(message);
            return true;
        }
        return method.equals(pageMethod) || method.startsWith("hints.");
    }

    /** A held page must outlast the grace period, and the release of its tombstone for purging. */
    private static ClusterLayout createLayout() {
        return Layouts.createFixedLayout(3, 3, (int) Scenario.GRACE.toSeconds())
                .withTransferTimeout(Duration.ofSeconds(20));
    }
}
