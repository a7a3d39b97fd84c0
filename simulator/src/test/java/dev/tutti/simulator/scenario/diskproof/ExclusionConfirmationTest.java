package dev.tutti.simulator.scenario.diskproof;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.simulator.Layouts;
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
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nine nodes, so that a majority of the five acceptors can decide an inclusion without the replicas of a range. */
class ExclusionConfirmationTest {
    private final Scenario scenario =
            new Scenario(1, Layouts.createFixedLayout(9, 3, (int) Scenario.GRACE.toSeconds()));
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode absent = scenario.getNode(7);

    /** The acceptor's old disk and the damaged block affect different ranges, so both are within the fault model. */
    @Test
    void ignoresFencedAcceptorThatSharesOnlyUndamagedRanges() {
        scenario.isolateNode(absent);
        cluster.waitUntilNone(() -> cluster.findUncoveredState(List.of(absent)));
        List<SimulatedNode> majority = cluster.listNodes(this::isAcceptor).subList(0, 3);
        PartitionKey key = IntStream.range(0, 1_000)
                .mapToObj(scenario::createKey)
                .filter(candidate -> listReplicas(candidate).contains(absent)
                        && listReplicas(candidate).stream().noneMatch(majority::contains))
                .findFirst()
                .orElseThrow();
        List<SimulatedNode> survivors =
                listReplicas(key).stream().filter(node -> !node.equals(absent)).toList();
        SimulatedNode damaged =
                survivors.stream().filter(node -> !isAcceptor(node)).findFirst().orElseThrow();
        SimulatedNode covered = survivors.stream()
                .filter(node -> !node.equals(damaged))
                .findFirst()
                .orElseThrow();
        SimulatedNode restored = majority.stream()
                .filter(node -> sharesRange(node, damaged))
                .findFirst()
                .orElseThrow();
        List<SimulatedNode> informed = cluster.listNodes(node -> majority.contains(node) || node.equals(absent));
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();

        Predicate<Message> epochs = matchMethods("metadata.", "paxos.", "cluster.include")
                .and(message -> Stream.of(message.sender(), message.target())
                        .anyMatch(end -> informed.stream()
                                .noneMatch(node -> node.getAddress().equals(end.address()))));
        network.setDropFilter(epochs.or(matchMethods("round", "hints."))
                .or(message -> message.type() == MessageType.WRITE_REQUEST
                        && message.target().address().equals(covered.getAddress())));
        network.heal();
        scenario.simulation.runUntil(
                () -> absent.getMetadata().getEpoch() > covered.getMetadata().getEpoch()
                        && !getReplicaSet(absent, key).hasExclusion());
        scenario.simulation.runFor(Duration.ofSeconds(3));
        assertThat(scenario.write(absent, QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        informed.forEach(node -> node.getMachine().losePower());
        restored.getMachine().getDisk().restore(image);
        restored.start();
        scenario.damageAllRows(damaged);
        network.setDropFilter(_ -> false);
        scenario.simulation.runFor(Duration.ofSeconds(20));

        assertThat(scenario.simulation.await(new Client(cluster, covered, 0).read(key, QUORUM)))
                .as("QUORUM read while only the absent replica has the write")
                .isNull();
        cluster.listNodes(node -> !node.isRunning()).forEach(SimulatedNode::start);
        scenario.converge();
        List<Atom> atoms = scenario.request(covered, client -> client.read(key, QUORUM));
        assertThat(atoms).extracting(Atom::value).containsExactly(1);
    }

    private static Predicate<Message> matchMethods(String... prefixes) {
        return message -> Stream.of(prefixes).anyMatch(message.getRpcMethod()::startsWith);
    }

    private boolean isAcceptor(SimulatedNode node) {
        return cluster.getLatestMetadata().getAcceptorIds().contains(node.getNodeId());
    }

    private boolean sharesRange(SimulatedNode first, SimulatedNode second) {
        return cluster.getKeyspace()
                .replicaSets()
                .streamValues()
                .anyMatch(replicas -> replicas.isCurrent(first.getNodeId()) && replicas.isCurrent(second.getNodeId()));
    }

    private List<SimulatedNode> listReplicas(PartitionKey key) {
        return cluster.listNodes(node -> getReplicaSet(absent, key).isMember(node.getNodeId()));
    }

    private ReplicaSet getReplicaSet(SimulatedNode observer, PartitionKey key) {
        int range = Tokens.getRange(key.token(), observer.getMetadata().getRangeCount());
        return observer.getMetadata().getReplicaSet(cluster.getKeyspace().id(), range);
    }
}
