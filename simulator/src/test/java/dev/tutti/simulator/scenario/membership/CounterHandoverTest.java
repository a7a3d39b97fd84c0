package dev.tutti.simulator.scenario.membership;

import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.handover.HandoverException;
import dev.tutti.replication.handover.HandoverException.Result;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The increments of a node that is removed or replaced count once after its handover, or are reported. */
class CounterHandoverTest extends HandoverScenario {
    private FrontEnds frontEnds;
    private CounterPolicy policy;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsIncrementsThatArriveAfterSeveralWriteWindows(boolean isReplaced) {
        createCounter(Layouts.createFixedLayout(4, 3, LONG_GRACE_SECONDS));
        listReplicas().forEach(replica -> increment(replica, QUORUM, 1));
        cutOffNode();
        scenario.simulation.runFor(DETECTION_TIME);
        increment(node, ONE, 1_000);
        excludeNode(isReplaced);
        int memberSum = incrementOverWindows(listReplicas().getFirst(), QUORUM, 10);

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);

        assertThat(readCounter()).containsExactly(1_003 + memberSum);
    }

    @Test
    void reportsIncrementsThatArriveAfterFoldingHasResumed() {
        createCounter(Layouts.createFixedLayout(4, 3, LONG_GRACE_SECONDS));
        listReplicas().forEach(replica -> increment(replica, QUORUM, 1));
        cutOffNode();
        scenario.simulation.runFor(DETECTION_TIME);
        increment(node, ONE, 1_000);
        excludeNode(false);
        node.getMachine().killProcess();
        scenario.cluster.waitUntilSettled(scenario.getTimestamp());
        long endMicros = policy.getHandoverEndMicros(MemberHistory.of(scenario.cluster.getLatestMetadata())
                .handoverPeriods()
                .getLast());
        scenario.simulation.runFor(Duration.ofNanos(1_000 * (endMicros - scenario.getTimestamp())));
        SimulatedNode member = listReplicas().getFirst();
        int memberSum = incrementOverWindows(member, QUORUM, 10);
        assertThat(scenario.simulation.await(member.call(DataNode::getStatus)))
                .anyMatch(status -> status.counters().foldedCellCount() > 0);
        node.start();

        HandoverException exit = healAndAwaitExit();

        assertThat(exit.getResult()).isEqualTo(Result.PARTIAL);
        assertThat(exit).hasMessageContaining("could NOT hand over 1 partitions of music.plays");
        assertThat(readCounter()).containsExactly(3 + memberSum);
    }

    @Test
    void keepsIncrementsOfBothOwnersWhenOnlyReplicaKeepsRunning() {
        createCounter(Layouts.createFixedLayout(4, 1, LONG_GRACE_SECONDS).withAcceptedDataLoss());
        int sum = incrementOverWindows(node, QUORUM, 1);
        cutOffNode();
        SimulatedNode replacement = startReplacement();
        acceptDataLoss(replacement);
        increment(replacement, QUORUM, 1_000);
        sum += incrementOverWindows(node, ONE, 10);

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);

        assertThat(readCounter()).containsExactly(1_000 + sum);
    }

    @Test
    void reportsDeleteThatOnlyReplicaAcknowledgedAfterItsReplacement() {
        createCounter(Layouts.createFixedLayout(4, 1, LONG_GRACE_SECONDS).withAcceptedDataLoss());
        cutOffNode();
        SimulatedNode replacement = startReplacement();
        acceptDataLoss(replacement);
        execute(node, QUORUM, "DELETE FROM music.plays WHERE k = 1");
        increment(replacement, QUORUM, 1_000);

        HandoverException exit = healAndAwaitExit();

        assertThat(readCounter()).containsExactly(1_000);
        assertThat(exit).hasMessageContaining("could NOT hand over 1 partitions of music.plays");
    }

    @Test
    void reportsDeleteOfReplacedQuorumAfterTheDataLossIsCleared() {
        createCounter(Layouts.createFixedLayout(5, 3, LONG_GRACE_SECONDS).withAcceptedDataLoss());
        scenario.converge();
        SimulatedNode survivor = listReplicas().getFirst();
        List<SimulatedNode> formerNodes = listReplicas().subList(1, 3);
        var replacements = new ArrayList<SimulatedNode>();
        for (SimulatedNode former : formerNodes) {
            former.markRetired();
            replacements.add(scenario.cluster.addNode(former.getRack()));
            replacements.getLast().setReplacedAddress(former.getAddress());
        }
        scenario.simulation
                .getNetwork()
                .partition(
                        formerNodes.stream().map(SimulatedNode::getAddress).toList(),
                        scenario.cluster.listNodes(other -> !formerNodes.contains(other)).stream()
                                .map(SimulatedNode::getAddress)
                                .toList());
        replacements.forEach(SimulatedNode::start);
        scenario.simulation.runUntil(() -> replacements.stream().allMatch(SimulatedNode::isServing));
        acceptDataLoss(replacements.toArray(SimulatedNode[]::new));
        scenario.simulation.runFor(DETECTION_TIME);
        execute(node, QUORUM, "DELETE FROM music.plays WHERE k = 1");
        increment(survivor, QUORUM, 1_000);
        scenario.simulation.await(
                survivor.call(dataNode -> dataNode.getCluster().propose(new RingChange.ClearDataLosses())));

        var _ = healAndAwaitExit();
        var _ = awaitExit();

        assertThat(readCounter()).containsExactly(1_000);
    }

    private void createCounter(ClusterLayout layout) {
        formCluster(layout);
        frontEnds = new FrontEnds(scenario.cluster);
        policy = CounterPolicy.of(node.getMetadata().getIdentity());
        execute(node, QUORUM, "CREATE TABLE music.plays (k int PRIMARY KEY, n counter)");
        selectReplica(PartitionKey.of(scenario.cluster.getTable("plays").id(), new byte[] {0, 0, 0, 1}));
    }

    /** Returns the sum of the increments, which are far enough apart for each to fold the earlier ones. */
    private int incrementOverWindows(SimulatedNode writer, ConsistencyLevel consistency, int delta) {
        int count = 4;
        for (int index = 0; index < count; index++) {
            scenario.simulation.runFor(Duration.ofNanos(2_000 * policy.writeWindowMicros()));
            increment(writer, consistency, delta);
        }
        return count * delta;
    }

    private List<Integer> readCounter() {
        return execute(listReplicas().getFirst(), QUORUM, "SELECT n FROM music.plays WHERE k = 1");
    }

    private void increment(SimulatedNode writer, ConsistencyLevel consistency, int delta) {
        execute(writer, consistency, "UPDATE music.plays SET n += " + delta + " WHERE k = 1");
    }

    private List<Integer> execute(SimulatedNode coordinator, ConsistencyLevel consistency, String text) {
        CqlResponse response = scenario.simulation.await(frontEnds
                .connect(coordinator, 0, FrontEnds.ADMINISTRATOR)
                .execute(consistency, text, scenario.getTimestamp()));
        assertThat(response.message()).as(text).isEmpty();
        return response.values();
    }
}
