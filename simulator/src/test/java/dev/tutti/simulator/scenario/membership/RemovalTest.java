package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.DiskOverride;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which live replicas count as holders when a node that is down is removed. */
class RemovalTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(8);

    private final Scenario scenario = new Scenario(1, 7, 3);
    private final PartitionKey key = scenario.createKey(0);
    private final SimulatedNode restarted = findReplica(0);
    private final SimulatedNode removed = findReplica(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesWhileReplacementIsRebuilding(boolean isDiskTrusted) {
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(restarted, removed), key, scenario.createValue(0, 1));
        removed.getMachine().losePower();
        restarted.getMachine().losePower();
        restarted.getMachine().getDisk().erase();
        restarted.setReplacedAddress(restarted.getAddress());
        scenario.resumeRepair();
        restarted.start();
        scenario.simulation.runUntil(restarted::isServing);
        if (isDiskTrusted) {
            scenario.simulation.runFor(SETTLE_TIME);
            scenario.simulation.await(restarted.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED)));
        }

        requireRefusal();

        removed.start();
        scenario.converge();
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @Test
    void refusesWhileDiskIsUnconfirmedUntilItIsTrusted() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        removed.getMachine().losePower();
        restarted.getMachine().losePower();
        restarted
                .getMachine()
                .getDisk()
                .restoreFiles(restarted.getMachine().getDisk().createImage());
        restarted.start();

        requireRefusal();

        scenario.simulation.await(restarted.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED)));
        requireRefusal();

        scenario.simulation.await(restarted.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.ACCEPT_DATA_LOSS)));
        requireRemoval();
    }

    @Test
    void countsDiskThatMarkerProves() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        removed.getMachine().losePower();
        restarted.getMachine().killProcess();
        restarted.start();
        scenario.simulation.runFor(SETTLE_TIME);

        requireRemoval();
    }

    private void requireRefusal() {
        scenario.simulation.runFor(SETTLE_TIME);
        CompletableFuture<?> removal = scenario.cluster.propose(new RingChange.RemoveNode(removed.getNodeId()));
        scenario.simulation.runUntil(removal::isDone);
        assertThat(removal).isCompletedExceptionally();
        assertThat(removal.exceptionNow())
                .hasMessageContainingAll("could lose acknowledged writes", restarted.getAddress());
    }

    private void requireRemoval() {
        removed.retire();
        scenario.cluster.apply(new RingChange.RemoveNode(removed.getNodeId()));
        scenario.converge();
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    private SimulatedNode findReplica(int index) {
        int range = Tokens.getRange(
                key.token(), scenario.cluster.getLatestMetadata().getRangeCount());
        int nodeId = scenario.cluster.getKeyspace().replicaSets().get(range).current()[index];
        return scenario.cluster.listNodes(node -> node.getNodeId() == nodeId).getFirst();
    }
}
