package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves of ranges, after public bugs of Cassandra and ScyllaDB. The seeds vary the timing of the races. */
class RingChangeTest {
    private static final int KEY_COUNT = 24;

    /** ScyllaDB pull request 20788. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsDeleteWhenJoiningNodeCompactsDuringTransfer(long seed) {
        var scenario = new Scenario(seed, 3, 3);
        List<PartitionKey> keys = writeKeys(scenario);
        scenario.cluster.getNodes().forEach(scenario::compact);
        keys.forEach(key -> scenario.writeToAll(key, scenario.createDelete(0)));
        scenario.cluster.getNodes().forEach(scenario::flush);
        scenario.passGrace();
        SimulatedNode joiner = join(scenario, scenario.getNode(2));
        scenario.repeatUntilSettled(() -> scenario.compact(joiner));
        keys.forEach(key -> scenario.requireAllReplicas(key));
    }

    /** ScyllaDB 19835. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20, 100, 400})
    void givesNewOwnerWriteThatWasHintedForOldOwner(int hintDelayMillis) {
        var scenario = new Scenario(1, 3, 3);
        SimulatedNode departing = scenario.getNode(2);
        List<PartitionKey> keys = writeKeysOnlyTo(scenario, List.of(scenario.getNode(0), scenario.getNode(1)));
        SimulatedNode joiner = join(scenario, departing);
        scenario.cluster.apply(new RingChange.Decommission(departing.getNodeId()));
        scenario.resumeRepair();
        scenario.simulation.runFor(Duration.ofMillis(hintDelayMillis));
        scenario.resumeHints();
        scenario.converge();
        keys.forEach(key -> assertThat(scenario.getCopy(joiner, key)).containsExactly(1));
    }

    /** Seeds 9019438 and 9070868: the decommission left one acceptor, although three members stayed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void replacesLostDiskAfterDecommissionWhileJoinerIsAdmitted(int lostNodeIndex) {
        var scenario = new Scenario(1, 3, 2);
        List<PartitionKey> keys = writeKeys(scenario);
        SimulatedNode lost = scenario.getNode(lostNodeIndex);
        SimulatedNode departing = scenario.getNode(2);
        SimulatedNode joiner = scenario.cluster.addNode(departing.getRack());
        joiner.start();
        scenario.simulation.runUntil(joiner::isServing);
        scenario.pauseRepair();
        scenario.cluster.apply(new RingChange.Decommission(departing.getNodeId()));
        assertThat(joiner.findMember()).extracting(NodeInfo::state).isEqualTo(NodeState.ADMITTED);

        lost.getMachine().losePower();
        lost.getMachine().getDisk().erase();
        lost.setReplacedAddress(lost.getAddress());
        lost.start();

        scenario.converge();
        keys.forEach(key -> assertThat(scenario.readAtAll(key)).containsExactly(1));
    }

    /** CASSANDRA-2434. */
    @Test
    void keepsAcknowledgedWriteOnMajorityWhenOneOfItsHoldersIsDisplaced() {
        var scenario = new Scenario(1, 3, 3);
        SimulatedNode stale = scenario.getNode(1);
        SimulatedNode displaced = scenario.getNode(2);
        List<PartitionKey> keys = writeKeysOnlyTo(scenario, List.of(scenario.getNode(0), displaced));
        SimulatedNode joiner = join(scenario, displaced);
        scenario.cluster.apply(new RingChange.Decommission(displaced.getNodeId()));
        scenario.resumeRepair();
        scenario.simulation.runUntil(() -> displaced.findMember() == null);
        // No round may add to the bootstrap while the readers learn of the cutover.
        scenario.pauseRepair();
        scenario.simulation.runUntil(() -> Stream.of(stale, joiner)
                .allMatch(node -> node.getMetadata().getNodeByAddress(displaced.getAddress()) == null));
        scenario.getNode(0).getMachine().losePower();
        keys.forEach(key ->
                assertThat(scenario.readFrom(List.of(stale, joiner), key)).containsExactly(1));
    }

    /** CASSANDRA-8523. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void givesReplacementTheWritesMadeDuringItsRebuild(boolean isSameAddress) {
        var scenario = new Scenario(1, 3, 3);
        List<PartitionKey> keys = writeKeys(scenario);
        SimulatedNode destroyed = scenario.getNode(2);
        SimulatedNode replacement = isSameAddress ? destroyed : scenario.cluster.addNode(destroyed.getRack());
        destroyed.getMachine().losePower();
        destroyed.getMachine().getDisk().erase();
        if (!isSameAddress) {
            destroyed.retire();
        }
        replacement.setReplacedAddress(destroyed.getAddress());
        replacement.start();
        var expectedValues = new ArrayList<>(keys.stream().map(_ -> List.of(1)).toList());
        var writeCount = new int[1];
        scenario.repeatUntilSettled(() -> {
            int value = ++writeCount[0] + 1;
            boolean isDelete = value % 5 == 0;
            Atom atom = isDelete ? scenario.createDelete(0) : scenario.createValue(0, value);
            assertThat(scenario.write(scenario.getNode(0), ConsistencyLevel.QUORUM, keys.get(value % KEY_COUNT), atom))
                    .isEqualTo(Outcome.ACKNOWLEDGED);
            expectedValues.set(value % KEY_COUNT, isDelete ? List.of() : List.of(value));
        });
        scenario.converge();
        assertThat(keys.stream().map(key -> scenario.getCopy(replacement, key))).isEqualTo(expectedValues);
    }

    /** CASSANDRA-16418 and CASSANDRA-18824. Compaction is what removes the data of ranges that a node does not own. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsSoleCopyWhenReceiversCompactDuringDecommission(long seed) {
        var scenario = new Scenario(seed, 3, 1);
        List<PartitionKey> keys = writeKeys(scenario);
        var _ = scenario.cluster.propose(
                new RingChange.Decommission(scenario.getNode(2).getNodeId()));
        scenario.repeatUntilSettled(() -> {
            scenario.compact(scenario.getNode(0));
            scenario.compact(scenario.getNode(1));
        });
        assertThat(scenario.cluster.getNodes()).hasSize(2);
        scenario.purge();
        keys.forEach(key -> assertThat(scenario.readAtAll(key)).containsExactly(1));
    }

    /** ScyllaDB 16757. */
    @Test
    void doesNotReplayMovedRowsWhenRangeReturns() {
        var scenario = new Scenario(1, 3, 3);
        List<PartitionKey> keys = writeKeys(scenario);
        SimulatedNode formerOwner = scenario.getNode(2);
        SimulatedNode joiner = join(scenario, formerOwner);
        scenario.converge();
        scenario.restart(formerOwner);
        scenario.converge();
        keys.forEach(key -> scenario.writeToAll(key, scenario.createDelete(0)));
        scenario.purge();
        scenario.restart(formerOwner);
        scenario.converge();
        scenario.cluster.apply(new RingChange.Decommission(joiner.getNodeId()));
        scenario.converge();
        keys.forEach(key -> scenario.requireAllReplicas(key));
    }

    @Test
    void admitsNoWriteAtJoinerBeforeItsDiscard() {
        var scenario = new Scenario(1, 3, 3);
        scenario.pauseRepair();
        SimulatedNode joiner = join(scenario, scenario.getNode(2));
        List<PartitionKey> keys = createKeys(scenario);
        keys.forEach(
                key -> scenario.write(scenario.getNode(0), ConsistencyLevel.QUORUM, key, scenario.createValue(0, 1)));
        assertThat(keys).allMatch(key -> scenario.getCopy(joiner, key).isEmpty());
        scenario.converge();
        keys.forEach(key -> assertThat(scenario.readAtAll(key)).containsExactly(1));
    }

    /** With one replica down, a write needs the displaced one, which may lose the range while it syncs the write. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void retriesWriteThatADisplacedReplicaSyncsDuringTheCutover(long seed) {
        var scenario = new Scenario(seed, 3, 3);
        SimulatedNode coordinator = scenario.getNode(0);
        SimulatedNode displaced = scenario.getNode(2);
        List<PartitionKey> keys = createKeys(scenario);
        scenario.pauseRepair();
        join(scenario, displaced);
        scenario.getNode(1).getMachine().losePower();
        displaced.getProcess().setMaxDiskLatencyNanos(Duration.ofMillis(20).toNanos());
        scenario.resumeRepair();

        var outcomes = new ArrayList<CompletableFuture<Outcome>>();
        while (coordinator.getMetadata().countRanges(ReplicaSet::isMoving) > 0) {
            outcomes.add(new Client(scenario.cluster, coordinator, 0)
                    .write(
                            keys.get(outcomes.size() % KEY_COUNT),
                            ConsistencyLevel.QUORUM,
                            _ -> List.of(scenario.createValue(0, 1))));
            scenario.simulation.runFor(Duration.ofMillis(1));
        }

        assertThat(scenario.simulation.await(Futures.collect(outcomes))).containsOnly(Outcome.ACKNOWLEDGED);
    }

    @Test
    void refusesRemovedNodeThatReturnsWithItsDisk() {
        var scenario = new Scenario(1, 4, 3);
        SimulatedNode removed = scenario.getNode(3);
        int nodeId = removed.getNodeId();
        removed.retire();
        scenario.simulation.runFor(Duration.ofSeconds(30));
        scenario.cluster.apply(new RingChange.RemoveNode(nodeId));
        scenario.converge();
        requireRefusal(scenario, removed);
    }

    @Test
    void refusesRemovedNodeThatKnowsNoRemainingMember() {
        var scenario = new Scenario(1, 3, 2);
        List<SimulatedNode> founders = scenario.cluster.getNodes();
        SimulatedNode removed = founders.getLast();
        int nodeId = removed.getNodeId();
        removed.retire();
        scenario.simulation.runFor(Duration.ofSeconds(30));
        scenario.cluster.apply(new RingChange.RemoveNode(nodeId));
        for (SimulatedNode founder : founders.subList(0, 2)) {
            scenario.converge();
            join(scenario, founder);
            scenario.cluster.apply(new RingChange.Decommission(founder.getNodeId()));
        }
        scenario.converge();
        requireRefusal(scenario, removed);
    }

    private static void requireRefusal(Scenario scenario, SimulatedNode node) {
        var refusal = new CompletableFuture<Throwable>();
        scenario.cluster.setFailureHandler((_, failure) -> refusal.complete(failure));
        node.start();
        assertThat(scenario.simulation.await(refusal)).isInstanceOf(MembershipException.class);
    }

    private static List<PartitionKey> createKeys(Scenario scenario) {
        return IntStream.range(0, KEY_COUNT).mapToObj(scenario::createKey).toList();
    }

    private static List<PartitionKey> writeKeys(Scenario scenario) {
        List<PartitionKey> keys = createKeys(scenario);
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        return keys;
    }

    /** Leaves repair paused. */
    private static List<PartitionKey> writeKeysOnlyTo(Scenario scenario, List<SimulatedNode> replicas) {
        scenario.pauseRepair();
        List<PartitionKey> keys = createKeys(scenario);
        keys.forEach(key -> scenario.writeOnlyTo(replicas, key, scenario.createValue(0, 1)));
        return keys;
    }

    /** Starts a node in the rack that neighbor has had to itself, and waits until its ranges begin to move. */
    private static SimulatedNode join(Scenario scenario, SimulatedNode neighbor) {
        SimulatedNode joiner = scenario.cluster.addNode(neighbor.getRack());
        joiner.start();
        scenario.simulation.runUntil(() -> joiner.isServing()
                && scenario.cluster
                        .getLatestMetadata()
                        .requireNode(joiner.getNodeId())
                        .state()
                        .isPlaceable());
        return joiner;
    }
}
