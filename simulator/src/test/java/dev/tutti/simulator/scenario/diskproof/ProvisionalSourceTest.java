package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Beside an absent node, every other replica of a range rebuilds in turn, so none of them is whole. */
class ProvisionalSourceTest {
    private static final Duration REBUILD_TIMEOUT = Duration.ofSeconds(20);
    private static final int KEY_COUNT = 16;

    private Scenario scenario;
    private SimulatedCluster cluster;

    @Test
    void rebuildsEveryReplicaBesideDeadJoiner() {
        SimulatedNode joiner = startJoiner();
        int joinerId = joiner.getNodeId();
        replaceMembersWithout(joiner);
        scenario.simulation.await(
                scenario.getNode(0).call(node -> node.getCluster().propose(new RingChange.CancelMove(joinerId))));
        joiner.retire();

        requireAllRows();
    }

    @Test
    void finishesJoinOfNodeThatReturnsAfterEveryReplicaHasRebuilt() {
        SimulatedNode joiner = startJoiner();
        replaceMembersWithout(joiner);

        joiner.start();

        requireAllRows();
    }

    private SimulatedNode startJoiner() {
        startCluster(3);
        SimulatedNode joiner = cluster.addNode(scenario.getNode(0).getRack());
        joiner.start();
        scenario.simulation.runUntil(() ->
                cluster.getLatestMetadata().countRanges(ReplicaSet::hasLearners) > 0 && joiner.findMember() != null);
        return joiner;
    }

    private void replaceMembersWithout(SimulatedNode joiner) {
        joiner.getMachine().losePower();
        for (SimulatedNode member : cluster.listNodes(node -> !node.equals(joiner))) {
            replaceDisk(member);
            waitUntilVoting(member);
        }
    }

    /** The restart ends the source's own proof, which then needs the second rebuild to start. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildsBothSurvivorsBesideExcludedReplica(boolean restartsSource) {
        List<SimulatedNode> replicas = excludeFirstReplica();
        replaceDisk(replicas.get(1));
        waitUntilVoting(replicas.get(1));

        if (restartsSource) {
            scenario.pauseRepair();
        }
        replaceDisk(replicas.get(2));
        if (restartsSource) {
            scenario.restart(replicas.get(1));
            scenario.resumeRepair();
        }
        waitUntilVoting(replicas.get(2));
        replaceDisk(replicas.getFirst());

        requireAllRows();
    }

    @Test
    void takesNoSnapshotFromRebuildThatLacksQuorumWrite() {
        scenario = new Scenario(1, 3, 3);
        SimulatedNode first = scenario.getNode(0);
        SimulatedNode second = scenario.getNode(1);
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(first, second), scenario.createKey(0), scenario.createValue(0, 1));
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("hints.")
                        || (message.getRpcMethod().equals("pull.open")
                                && message.target().address().equals(second.getAddress())));
        scenario.damageAllRows(first);
        scenario.simulation.runFor(REBUILD_TIMEOUT);
        scenario.getNode(2).getMachine().losePower();

        scenario.damageAllRows(second);
        scenario.simulation.runFor(REBUILD_TIMEOUT);

        assertThat(second.getDataNode().getShard(0).convergence().listUnreadyReplicas())
                .isNotEmpty()
                .allMatch(unready -> !second.getDataNode()
                        .getShard(0)
                        .eligibility()
                        .canAdmit(unready.keyspaceId(), unready.range()));
    }

    @Test
    void rebuildsConfirmedCopyOfDirectoryBesideExcludedReplica() {
        startCluster(6);
        SimulatedNode copy = scenario.getNode(0);
        copy.getMachine().losePower();
        copy.getMachine().getDisk().restoreFiles(copy.getMachine().getDisk().createImage());
        copy.start();
        scenario.converge();
        List<SimulatedNode> absent = List.of(scenario.getNode(1), scenario.getNode(4));
        absent.forEach(node -> node.getMachine().losePower());
        cluster.waitUntilNone(() -> cluster.findUncoveredState(absent));

        scenario.damageAllRows(copy);

        waitUntilVoting(copy);
        assertThat(copy.getDataNode()
                        .getShard(0)
                        .eligibility()
                        .streamRebuildingRanges(cluster.getKeyspace().id()))
                .isNotEmpty();
    }

    private List<SimulatedNode> excludeFirstReplica() {
        startCluster(6);
        int range = Tokens.getRange(
                scenario.createKey(0).token(), cluster.getLatestMetadata().getRangeCount());
        List<SimulatedNode> replicas = cluster.listNodes(
                node -> cluster.getKeyspace().replicaSets().get(range).isMember(node.getNodeId()));
        replicas.getFirst().getMachine().losePower();
        cluster.waitUntilNone(() -> cluster.findUncoveredState(List.of(replicas.getFirst())));
        return replicas;
    }

    private void startCluster(int nodeCount) {
        scenario = new Scenario(1, nodeCount, 3);
        cluster = scenario.cluster;
        listKeys().forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        scenario.converge();
    }

    private List<PartitionKey> listKeys() {
        return IntStream.range(0, KEY_COUNT).mapToObj(scenario::createKey).toList();
    }

    private void replaceDisk(SimulatedNode node) {
        node.getMachine().losePower();
        node.getMachine().getDisk().erase();
        node.setReplacedAddress(node.getAddress());
        node.start();
        scenario.simulation.runUntil(node::isServing);
    }

    private void waitUntilVoting(SimulatedNode node) {
        scenario.simulation.runFor(REBUILD_TIMEOUT);
        assertThat(cluster.findRangeWithoutVote(node)).isEmpty();
    }

    private void requireAllRows() {
        scenario.converge();
        listKeys().forEach(key -> assertThat(scenario.readAtAll(key)).containsExactly(1));
    }
}
