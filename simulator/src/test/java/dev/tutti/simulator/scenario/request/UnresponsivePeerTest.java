package dev.tutti.simulator.scenario.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a coordinator does about replicas that it cannot reach although gossip, on other links, reports them alive. */
class UnresponsivePeerTest {
    private static final Duration TIMEOUT = RequestSettings.DEFAULT.timeout();

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode coordinator = scenario.getNode(0);
    private final PartitionKey key = scenario.createKey(0);
    private final List<String> readTargets = new ArrayList<>();

    @Test
    void refusesQuorumButServesOneUntilTheReplicasAnswerAgain() {
        dropShardMessagesTo(
                scenario.getNode(1).getAddress(), scenario.getNode(2).getAddress());
        assertThat(write(ConsistencyLevel.QUORUM, 1)).isEqualTo(Outcome.UNKNOWN);
        scenario.simulation.runFor(TIMEOUT.dividedBy(4));

        assertThat(write(ConsistencyLevel.QUORUM, 2)).isEqualTo(Outcome.REFUSED);
        assertThat(write(ConsistencyLevel.ONE, 3)).isEqualTo(Outcome.ACKNOWLEDGED);

        dropShardMessagesTo();
        scenario.simulation.runFor(TIMEOUT.plusMillis(200));
        assertThat(write(ConsistencyLevel.ALL, 4)).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void keepsRefusingWhenGossipReconnectsBeforeTheShards() {
        scenario.simulation.getNetwork().setDropFilter(message -> !message.isLocal());
        assertThat(write(ConsistencyLevel.QUORUM, 1)).isEqualTo(Outcome.UNKNOWN);
        scenario.simulation.runFor(TIMEOUT.multipliedBy(5));

        dropShardMessagesTo(
                scenario.getNode(1).getAddress(), scenario.getNode(2).getAddress());
        scenario.simulation.runUntil(() -> scenario.cluster.getNodes().stream()
                .allMatch(node ->
                        coordinator.getDataNode().getCluster().getLiveness().isAlive(node.getNodeId())));

        assertThat(write(ConsistencyLevel.QUORUM, 2)).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void sendsNoFurtherReadToUnresponsiveReplica() {
        dropShardMessagesTo();
        readAtQuorum();
        String preferredAddress = readTargets.getFirst();
        dropShardMessagesTo(preferredAddress);
        readAtQuorum();

        readTargets.clear();
        readAtQuorum();

        assertThat(readTargets).isNotEmpty().doesNotContain(preferredAddress);
    }

    @Test
    void stopsProbingTheAddressOfReplacedNode() {
        SimulatedNode destroyed = scenario.getNode(2);
        SimulatedNode replacement = scenario.cluster.addNode(destroyed.getRack());
        destroyed.getMachine().losePower();
        destroyed.retire();
        assertThat(write(ConsistencyLevel.ALL, 1)).isEqualTo(Outcome.UNKNOWN);
        replacement.setReplacedAddress(destroyed.getAddress());
        replacement.start();
        scenario.converge();
        scenario.simulation.runFor(TIMEOUT.multipliedBy(2));

        // The network carries messages only to an endpoint that is bound.
        var _ = destroyed.getMachine().startProcess().getTransport(0);
        var methods = new ArrayList<String>();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.target().address().equals(destroyed.getAddress())
                        && methods.add(message.getRpcMethod()));
        scenario.simulation.runFor(TIMEOUT.multipliedBy(2));

        assertThat(methods).isEmpty();
    }

    @Test
    void refusesFirstWriteAfterReplicasWereKilled() {
        scenario.getNode(1).getMachine().killProcess();
        scenario.getNode(2).getMachine().killProcess();
        scenario.simulation.runFor(Duration.ofMillis(300));

        assertThat(write(ConsistencyLevel.QUORUM, 1)).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void refusesWritesThatNeedAReplacedDiskWhileAnotherReplicaIsDown() {
        SimulatedNode replaced = scenario.getNode(2);
        SimulatedNode absent = scenario.getNode(1);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.pauseRepair();
        replaced.getMachine().losePower();
        replaced.getMachine().getDisk().erase();
        replaced.setReplacedAddress(replaced.getAddress());
        replaced.start();
        scenario.simulation.runUntil(replaced::isServing);
        absent.getMachine().losePower();
        scenario.resumeRepair();
        scenario.simulation.runFor(Duration.ofSeconds(10));

        for (SimulatedNode node : List.of(coordinator, replaced)) {
            assertThat(scenario.write(node, ConsistencyLevel.QUORUM, key, scenario.createValue(0, 2)))
                    .isEqualTo(Outcome.REFUSED);
            assertThat(scenario.write(node, ConsistencyLevel.ONE, key, scenario.createValue(1, 3)))
                    .isEqualTo(Outcome.ACKNOWLEDGED);
        }

        absent.start();
        scenario.converge();
        scenario.requireAllReplicas(key, 1, 3);
        assertThat(write(ConsistencyLevel.ALL, 4)).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void readsAvoidReplicaThatMissedAWriteUntilItHasCaughtUp() {
        dropShardMessagesTo();
        readAtQuorum();
        String preferredAddress = readTargets.getFirst();
        scenario.simulation.getNetwork().setDropFilter(message -> {
            recordReadTarget(message);
            return message.getRpcMethod().startsWith("round")
                    || (message.type() == MessageType.WRITE_REQUEST
                            && message.target().address().equals(preferredAddress));
        });
        assertThat(write(ConsistencyLevel.QUORUM, 1)).isEqualTo(Outcome.ACKNOWLEDGED);
        scenario.simulation.runFor(TIMEOUT.multipliedBy(2));
        readTargets.clear();
        readAtQuorum();
        assertThat(readTargets).doesNotContain(preferredAddress);

        dropShardMessagesTo();
        scenario.converge();
        readAtQuorum();
        assertThat(readTargets).contains(preferredAddress);
    }

    @Test
    void oneShardsTimeoutSparesTheOtherShardsTheirs() {
        ClusterLayout base = Layouts.createFixedLayout(3, 3, 5);
        var sharded = new Scenario(
                1, new ClusterLayout(3, 3, 4, 3, base.graceSeconds(), base.maxDiskLatency(), base.settings()));
        SimulatedNode node =
                sharded.cluster.listNodes(member -> member.getShardCount() > 1).getFirst();
        sharded.simulation
                .getNetwork()
                .setDropFilter(message -> !message.isLocal() && message.target().shard() != Endpoint.CONTROL_SHARD);
        assertThat(sharded.write(node, ConsistencyLevel.QUORUM, sharded.createKey(0), sharded.createValue(0, 1)))
                .isEqualTo(Outcome.UNKNOWN);
        sharded.simulation.runFor(TIMEOUT.dividedBy(4));

        for (int keyIndex = 1; keyIndex < 32; keyIndex++) {
            assertThat(sharded.write(
                            node, ConsistencyLevel.QUORUM, sharded.createKey(keyIndex), sharded.createValue(0, 1)))
                    .isEqualTo(Outcome.REFUSED);
        }
    }

    private void dropShardMessagesTo(String... addresses) {
        scenario.simulation.getNetwork().setDropFilter(message -> {
            Endpoint target = message.target();
            recordReadTarget(message);
            return target.shard() != Endpoint.CONTROL_SHARD && Set.of(addresses).contains(target.address());
        });
    }

    private void recordReadTarget(Message message) {
        if (message.type() == MessageType.READ_REQUEST) {
            readTargets.add(message.target().address());
        }
    }

    private Outcome write(ConsistencyLevel consistency, int value) {
        return scenario.write(coordinator, consistency, key, scenario.createValue(0, value));
    }

    private void readAtQuorum() {
        scenario.request(coordinator, client -> client.read(key, ConsistencyLevel.QUORUM));
    }
}
