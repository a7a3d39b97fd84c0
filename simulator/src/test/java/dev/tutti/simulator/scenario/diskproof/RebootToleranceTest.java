package dev.tutti.simulator.scenario.diskproof;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.absence.RebootTolerance;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Performs every reboot that the status permits beside an outage. Set tutti.maxLayoutNodeCount to test all layouts up to that size. */
class RebootToleranceTest {
    private static final int MAX_NODE_COUNT = Integer.getInteger("tutti.maxLayoutNodeCount", 0);
    private static final Duration EXCLUSION_TIME = Duration.ofSeconds(8);
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(4);
    private static final String SERVES_QUORUM = "the outcome of a QUORUM write";
    private static final int KEY_COUNT = 16;

    private Scenario scenario;
    private SimulatedCluster cluster;

    /** The outage is that of a whole rack, or of one of its nodes. */
    static Stream<Arguments> streamOutages() {
        if (MAX_NODE_COUNT == 0) {
            return Stream.of(
                    Arguments.of(List.of(2, 1, 1), 1, 1),
                    Arguments.of(List.of(3, 2, 1), 1, 2),
                    Arguments.of(List.of(2, 1, 1, 1), 1, 1),
                    Arguments.of(List.of(2, 2, 1, 1), 0, 2));
        }
        return IntStream.rangeClosed(3, MAX_NODE_COUNT)
                .boxed()
                .flatMap(nodeCount -> streamLayouts(nodeCount, nodeCount))
                .flatMap(sizes -> sizes.stream()
                        .distinct()
                        .flatMap(size -> Stream.of(1, size)
                                .distinct()
                                .map(absentCount -> Arguments.of(sizes, sizes.indexOf(size), absentCount))));
    }

    /** Returns the descending lists of rack sizes that add up to nodeCount. */
    private static Stream<List<Integer>> streamLayouts(int nodeCount, int maxRackSize) {
        if (nodeCount == 0) {
            return Stream.of(List.of());
        }
        return IntStream.rangeClosed(1, Math.min(nodeCount, maxRackSize))
                .boxed()
                .flatMap(size -> streamLayouts(nodeCount - size, size)
                        .map(sizes ->
                                Stream.concat(Stream.of(size), sizes.stream()).toList()));
    }

    @ParameterizedTest
    @MethodSource("streamOutages")
    void servesQuorumAfterEveryPermittedReboot(List<Integer> rackSizes, int absentRack, int absentCount) {
        formCluster(rackSizes);
        List<SimulatedNode> absent = cluster.listNodes(node -> node.getRack().equals("rack" + absentRack))
                .subList(0, absentCount);
        absent.forEach(node -> node.getMachine().losePower());
        scenario.simulation.runFor(EXCLUSION_TIME);
        boolean promisesRackReboots = rackSizes.size() >= 4;
        boolean promisesNodeReboots = promisesRackReboots || (rackSizes.size() == 3 && Collections.min(rackSizes) >= 2);
        if (cluster.findUncoveredState(absent).isPresent()) {
            assertThat(promisesNodeReboots).as("the outage must be covered").isFalse();
            return;
        }

        List<SimulatedNode> survivors = cluster.listNodes(node -> !absent.contains(node));
        for (SimulatedNode node : survivors) {
            if (cluster.predictReboots(absent).toleratesNodeReboot(node.getNodeId())) {
                rebootAndRequireQuorum(List.of(node));
            } else {
                assertThat(promisesNodeReboots)
                        .as("%s must be able to reboot", node)
                        .isFalse();
            }
        }
        for (String rackName :
                survivors.stream().map(SimulatedNode::getRack).distinct().toList()) {
            List<SimulatedNode> rack = survivors.stream()
                    .filter(node -> node.getRack().equals(rackName))
                    .toList();
            RebootTolerance tolerance = cluster.predictReboots(absent);
            if (!rack.stream().allMatch(node -> tolerance.toleratesRackReboot(node.getNodeId()))) {
                assertThat(promisesRackReboots)
                        .as("%s must be able to reboot", rack)
                        .isFalse();
            } else if (rack.size() > 1) {
                rebootAndRequireQuorum(rack);
            }
        }
    }

    /** With two racks, the rebooted one has both remaining replicas of some ranges, so no peer can cover them again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void servesQuorumAfterRackRebootAsSoonAsStatusPermitsIt(int absentIndex) {
        formCluster(List.of(4, 3));
        List<SimulatedNode> absent = List.of(scenario.getNode(absentIndex));
        List<SimulatedNode> rack = cluster.listNodes(node -> node.getRack().equals("rack1"));
        // The replicas in the rack become covered last, and at nearly the same time.
        List<String> rackAddresses =
                rack.stream().map(SimulatedNode::getAddress).toList();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("round")
                        && rackAddresses.contains(message.sender().address())
                        && rackAddresses.contains(message.target().address()));
        absent.getFirst().getMachine().losePower();
        scenario.simulation.runFor(EXCLUSION_TIME);
        scenario.simulation.getNetwork().setDropFilter(_ -> false);

        scenario.simulation.runUntil(() -> cluster.findUncoveredState(absent).isEmpty());

        List<Integer> rackIds = rack.stream().map(SimulatedNode::getNodeId).toList();
        assertThat(cluster.getKeyspace().replicaSets().streamValues())
                .as("the replica sets, of which one must have two members in the rebooted rack")
                .anyMatch(replicas -> replicas.hasExclusion()
                        && rackIds.stream().filter(replicas::isCurrent).count() == 2);
        RebootTolerance tolerance = cluster.predictReboots(absent);
        assertThat(rack).allMatch(node -> tolerance.toleratesRackReboot(node.getNodeId()));
        rebootAndRequireQuorum(rack);
    }

    /** The node at index 0 is the acceptor with the lowest id, and the one at index 5 is no acceptor. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void servesQuorumAfterRebootBesideNodeInCrashLoop(int failingIndex) {
        formCluster(List.of(2, 2, 2));
        SimulatedNode failing = scenario.getNode(failingIndex);
        // Each start gossips, and ends before its shards have exchanged a message.
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> !message.isLocal()
                        && Stream.of(message.sender(), message.target())
                                .anyMatch(endpoint -> endpoint.address().equals(failing.getAddress())
                                        && endpoint.shard() != Endpoint.CONTROL_SHARD));
        for (int startIndex = 0; startIndex < 55; startIndex++) {
            failing.getMachine().killProcess();
            failing.start();
            scenario.simulation.runFor(Duration.ofMillis(300));
        }
        assertThat(scenario.getNode(3).getDataNode().getCluster().getLiveness().isAlive(failing.getNodeId()))
                .isTrue();

        assertThat(cluster.findUncoveredState(List.of(failing))).isEmpty();
        rebootAndRequireQuorum(List.of(scenario.getNode(2)));
    }

    /** Two live racks have one and two nodes. See docs/reference/known-issues.md. */
    @Test
    @ExpectedFailure(SERVES_QUORUM)
    void servesAfterRebootBesideExcludedRackThatKeepsAnAcceptor() {
        scenario = new Scenario(1, 4, 3);
        SimulatedNode excluded = scenario.getNode(1);
        excluded.getMachine().losePower();
        scenario.cluster.waitUntilNone(() -> scenario.cluster.findUncoveredState(List.of(excluded)));
        requireQuorumWrites(scenario.getNode(0), "a write before the reboot");

        scenario.getNode(2).getMachine().losePower();
        scenario.getNode(2).start();
        scenario.simulation.runFor(Duration.ofSeconds(30));

        requireQuorumWrites(scenario.getNode(0), SERVES_QUORUM);
    }

    private void formCluster(List<Integer> rackSizes) {
        scenario = new Scenario(1, Layouts.createFixedLayout(0, 3, (int) Scenario.GRACE.toSeconds()), empty -> {
            for (int rack = 0; rack < rackSizes.size(); rack++) {
                Collections.nCopies(rackSizes.get(rack), "rack" + rack).forEach(empty::addNode);
            }
        });
        cluster = scenario.cluster;
    }

    private void rebootAndRequireQuorum(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.getMachine().losePower());
        nodes.forEach(SimulatedNode::start);
        scenario.simulation.runFor(RECOVERY_TIME);
        nodes.forEach(node -> assertThat(cluster.findRangeWithoutVote(node)).isEmpty());
        requireQuorumWrites(nodes.getFirst(), "a write after the reboot of " + nodes);
    }

    private void requireQuorumWrites(SimulatedNode coordinator, String description) {
        for (int index = 0; index < KEY_COUNT; index++) {
            assertThat(scenario.write(coordinator, QUORUM, scenario.createKey(index), scenario.createValue(0, 1)))
                    .as(description)
                    .isEqualTo(Outcome.ACKNOWLEDGED);
        }
    }
}
