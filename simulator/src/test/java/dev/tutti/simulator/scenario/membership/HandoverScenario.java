package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.handover.HandoverException;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The steps that cut off a replica of one key, remove or replace it, and await its handover. */
abstract class HandoverScenario {
    static final int LONG_GRACE_SECONDS = 3_600;
    static final Duration DETECTION_TIME = Duration.ofSeconds(6);

    final List<HandoverException> exits = new ArrayList<>();
    Scenario scenario;
    SimulatedNode node;
    PartitionKey key;
    int nodeId;

    SimulatedNode startReplacement() {
        node.markRetired();
        SimulatedNode replacement = scenario.cluster.addNode(node.getRack());
        replacement.setReplacedAddress(node.getAddress());
        scenario.isolateNode(node);
        replacement.start();
        return replacement;
    }

    void acceptDataLoss(SimulatedNode... replacements) {
        scenario.simulation.runUntil(replacements[0]::isServing);
        scenario.simulation.runFor(DETECTION_TIME);
        for (SimulatedNode replacement : replacements) {
            scenario.simulation.await(
                    replacement.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.ACCEPT_DATA_LOSS)));
        }
    }

    List<SimulatedNode> listReplicas() {
        int range = Tokens.getRange(
                key.token(), scenario.cluster.getLatestMetadata().getRangeCount());
        return scenario.cluster.listNodes(replica ->
                scenario.cluster.getKeyspace().replicaSets().get(range).isCurrent(replica.getNodeId()));
    }

    void formCluster(ClusterLayout layout) {
        scenario = new Scenario(1, layout);
        selectReplica(scenario.createKey(0));
        scenario.cluster.setFailureHandler((_, failure) -> exits.add((HandoverException) failure));
    }

    void selectReplica(PartitionKey newKey) {
        key = newKey;
        node = listReplicas().getLast();
        nodeId = node.getNodeId();
    }

    void cutOffNode() {
        scenario.converge();
        scenario.isolateNode(node);
    }

    void writeThroughNode(Atom... atoms) {
        assertThat(scenario.write(node, ConsistencyLevel.ONE, key, atoms)).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    void excludeNode(boolean isReplaced) {
        scenario.cluster.getHistory().recordReplicaLoss();
        node.markRetired();
        scenario.simulation.runFor(DETECTION_TIME);
        if (isReplaced) {
            startReplacement();
        } else {
            scenario.cluster.apply(new RingChange.RemoveNode(nodeId));
        }
        scenario.converge();
    }

    HandoverException healAndAwaitExit() {
        scenario.simulation.getNetwork().heal();
        return awaitExit();
    }

    HandoverException awaitExit() {
        scenario.simulation.runUntil(() -> !exits.isEmpty());
        return exits.removeFirst();
    }
}
