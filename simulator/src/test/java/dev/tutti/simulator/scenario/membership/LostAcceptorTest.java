package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DiskOverride;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a power loss, no epoch is decided until the lost acceptor is replaced, and no node starts without an epoch. */
class LostAcceptorTest {
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(60);

    @Test
    void replacesLostAcceptorWhileOthersWaitToRecordTheirShardCounts() {
        var scenario = new Scenario(1, 4, 3);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        int lostNodeId = scenario.cluster.getLatestMetadata().getAcceptorIds().getFirst();
        SimulatedNode lost = scenario.cluster
                .listNodes(node -> node.getNodeId() == lostNodeId)
                .getFirst();
        lost.retire();
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.changeShardCount(node.getShardCount() + 1);
            node.start();
        }
        scenario.simulation.runFor(OUTAGE_DURATION);
        assertThat(scenario.cluster.getNodes()).hasSize(3).allMatch(SimulatedNode::isRelocating);

        CompletableFuture<?> removal = scenario.cluster.propose(new RingChange.RemoveNode(lostNodeId));
        scenario.simulation.runUntil(removal::isDone);
        assertThat(removal.exceptionNow()).hasMessageContaining("unconfirmed");
        SimulatedNode replacement = scenario.cluster.addNode(lost.getRack());
        replacement.setReplacedAddress(lost.getAddress());
        replacement.start();

        scenario.converge();
        assertThat(replacement.getNodeId()).isEqualTo(lostNodeId);
        assertThat(scenario.cluster.listNodes(
                        node -> scenario.getCopy(node, key).equals(List.of(1))))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesLostAcceptorAfterTrustDiskOnNodesThatWaitToRecordTheirShardCounts(boolean trustsTimedProofs) {
        Scenario scenario = Scenario.createWithTimedProofs(trustsTimedProofs, 1, 4, 3);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        int lostNodeId = scenario.cluster.getLatestMetadata().getAcceptorIds().getFirst();
        scenario.cluster.listNodes(node -> node.getNodeId() == lostNodeId).forEach(SimulatedNode::retire);
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.changeShardCount(node.getShardCount() + 1);
            node.start();
        }
        scenario.simulation.runFor(OUTAGE_DURATION);
        assertThat(scenario.cluster.getNodes()).hasSize(3).allMatch(SimulatedNode::isRelocating);

        // A waiting node cannot tell whether it holds its ranges, so the removal needs the operator's word for that.
        scenario.cluster.getNodes().forEach(node -> scenario.simulation.await(node.trustVotesWhileRelocating()));
        scenario.simulation.runFor(OUTAGE_DURATION);
        scenario.cluster
                .getNodes()
                .forEach(node -> scenario.simulation.await(
                        node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED))));
        scenario.cluster.apply(new RingChange.RemoveNode(lostNodeId));

        scenario.converge();
        assertThat(scenario.cluster.getLatestMetadata().getNode(lostNodeId)).isNull();
        scenario.requireAllReplicas(key, 1);
    }
}
