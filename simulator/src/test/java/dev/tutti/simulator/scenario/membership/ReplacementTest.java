package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Giving up both replicas that have acknowledged a QUORUM write. */
class ReplacementTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(15);
    private static final ClusterLayout LAYOUT = Layouts.createFixedLayout(7, 3, (int) Scenario.GRACE.toSeconds());

    private final List<Throwable> refusals = new ArrayList<>();
    private Scenario scenario;
    private PartitionKey key;
    private SimulatedNode first;
    private SimulatedNode second;

    @Test
    void refusesSecondReplacementAndKeepsWriteOnceThatDiskReturns() {
        loseBothHolders(1, LAYOUT);
        var image = second.getMachine().getDisk().createImage();
        replaceNode(first);
        scenario.simulation.runUntil(first::isServing);

        replaceNode(second);
        scenario.simulation.runUntil(() -> !refusals.isEmpty());

        assertThat(refusals.getFirst())
                .hasMessageContainingAll(
                        "could lose acknowledged writes",
                        "ranges of keyspace music",
                        first.getAddress(),
                        "--accept-data-loss");
        second.getMachine().getDisk().restore(image);
        second.start();
        scenario.converge();
        assertThat(scenario.readAtAll(key)).containsExactly(1, 2);
        assertThat(listDataLosses()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void admitsOnlyOneOfTwoSimultaneousReplacements(long seed) {
        loseBothHolders(seed, LAYOUT);

        replaceNode(first);
        replaceNode(second);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(Stream.of(first, second).filter(SimulatedNode::isServing)).hasSize(1);
        assertThat(refusals).hasSize(1);
    }

    @Test
    void countsNoReplacementThatStoppedBeforeTheEndOfItsRebuild() {
        loseBothHolders(1, LAYOUT);
        replaceNode(first);
        scenario.simulation.runUntil(first::isServing);
        scenario.simulation.runFor(SETTLE_TIME);
        first.getMachine().killProcess();

        replaceNode(second);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(second.isServing()).isFalse();
    }

    @Test
    void countsRebuiltReplacementThatIsDown() {
        loseBothHolders(1, LAYOUT);
        replaceNode(first);
        second.start();
        scenario.converge();
        scenario.simulation.runFor(SETTLE_TIME);
        first.getMachine().losePower();

        replaceNode(second);
        scenario.simulation.runUntil(second::isServing);

        first.start();
        scenario.converge();
        assertThat(scenario.readAtAll(key)).containsExactly(1, 2);
    }

    /** Seed 71000031: a power loss came between the end of a rebuild and its entry in the metadata. */
    @Test
    void countsRebootedReplacementThatAnswersThatItIsRebuilt() {
        formCluster(1, LAYOUT);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("paxos.vote")
                        && message.sender().address().equals(first.getAddress()));
        replaceNode(first);
        scenario.converge();
        assertThat(MemberHistory.of(scenario.cluster.getLatestMetadata()).rebuiltDiskIds())
                .isEmpty();
        second.getMachine().losePower();
        first.getMachine().losePower();
        first.start();
        scenario.simulation.runUntil(first::isServing);

        replaceNode(second);

        assertThat(scenario.simulation.tryRunUntil(second::isServing, Duration.ofSeconds(5)))
                .isTrue();
        scenario.converge();
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsRemainingRowsAndWarnsOnceLossIsAccepted(boolean isRemoval) {
        loseBothHolders(1, LAYOUT.withAcceptedDataLoss());
        for (SimulatedNode node : List.of(first, second)) {
            if (isRemoval) {
                node.retire();
                scenario.cluster.apply(new RingChange.RemoveNode(node.getNodeId(), true));
            } else {
                replaceNode(node);
                scenario.simulation.runUntil(node::isServing);
            }
        }
        scenario.converge();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(scenario.getCopy(findReplica(0), key)).containsExactly(1);
        assertThat(listDataLosses()).extracting(AcceptedDataLoss::address).contains(second.getAddress());
    }

    /** No design can keep this write, as docs/reference/guarantees.md says. */
    @Test
    void losesWriteAtOneWithItsOnlyDisk() {
        formCluster(1, LAYOUT);
        scenario.writeOnlyTo(List.of(first), key, scenario.createValue(0, 2));

        replaceNode(first);
        scenario.converge();

        assertThat(scenario.getCopy(first, key)).containsExactly(1);
    }

    private void formCluster(long seed, ClusterLayout layout) {
        scenario = new Scenario(seed, layout);
        scenario.cluster.setFailureHandler((_, failure) -> refusals.add(failure));
        key = scenario.createKey(0);
        first = findReplica(1);
        second = findReplica(2);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.pauseRepair();
    }

    private void loseBothHolders(long seed, ClusterLayout layout) {
        formCluster(seed, layout);
        scenario.writeOnlyTo(List.of(first, second), key, scenario.createValue(1, 2));
        first.getMachine().losePower();
        second.getMachine().losePower();
        scenario.resumeRepair();
        scenario.simulation.runFor(SETTLE_TIME);
    }

    private static void replaceNode(SimulatedNode node) {
        node.getMachine().losePower();
        node.getMachine().getDisk().erase();
        node.setReplacedAddress(node.getAddress());
        node.start();
    }

    private List<AcceptedDataLoss> listDataLosses() {
        return MemberHistory.of(scenario.cluster.getLatestMetadata()).dataLosses();
    }

    private SimulatedNode findReplica(int index) {
        int range = Tokens.getRange(
                key.token(), scenario.cluster.getLatestMetadata().getRangeCount());
        int nodeId = scenario.cluster.getKeyspace().replicaSets().get(range).current()[index];
        return scenario.cluster.listNodes(node -> node.getNodeId() == nodeId).getFirst();
    }
}
