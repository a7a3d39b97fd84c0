package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.convergence.pull.RangePull;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every replica has a backlog for every other one. A pull takes long enough to leave its link with a new backlog. */
class BacklogOrderTest {
    private static final int NODE_COUNT = 5;
    private static final int KEY_COUNT = 1_200;
    private static final Duration PAGE_DELAY = Duration.ofMillis(400);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
    private static final Duration OUTAGE = Duration.ofSeconds(5);

    private final Scenario scenario = new Scenario(1, NODE_COUNT, NODE_COUNT);
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode receiver = scenario.getNode(0);

    /** The pulls of each range, by their start. */
    private final Map<Long, Map<Long, RangePull>> pullsByReplicaId = new HashMap<>();

    @BeforeEach
    void createBacklogs() {
        allowPullsBy(List.of());
        for (int index = 0; index < KEY_COUNT; index++) {
            writeToCoordinatorAlone(index);
        }
        scenario.simulation.runFor(OUTAGE);
    }

    @AfterEach
    void requireConvergence() {
        network.setDropFilter(_ -> false);
        scenario.converge();
        scenario.inspectReplicas().requireIdenticalReplicas();
    }

    /** The peer becomes complete during the first pull of receiver. */
    @Test
    void pullsCompletePeerNext() {
        SimulatedNode completePeer = scenario.getNode(2);
        allowPullsBy(List.of(completePeer, receiver));
        for (int index = 0; index < 400; index++) {
            samplePulls();
        }

        assertThat(pullsByReplicaId.values())
                .hasSize(receiver.getMetadata().getRangeCount())
                .allSatisfy(pulls -> assertThat(pulls.values().stream()
                                .limit(2)
                                .map(pull -> pull.source().address()))
                        .contains(completePeer.getAddress()));
    }

    @Test
    void pullsEachPeerOnceBeforeAnyPeerTwice() {
        allowPullsBy(List.of(receiver));

        for (int index = 0; index < 500; index++) {
            writeToCoordinatorAlone(index);
            samplePulls();
        }

        assertThat(pullsByReplicaId.values())
                .hasSize(receiver.getMetadata().getRangeCount())
                .allSatisfy(pulls -> assertThat(
                                pulls.values().stream().limit(NODE_COUNT - 1).map(RangePull::source))
                        .hasSize(NODE_COUNT - 1)
                        .doesNotHaveDuplicates());
    }

    private void writeToCoordinatorAlone(int index) {
        var _ = scenario.write(
                scenario.getNode(index % NODE_COUNT),
                ConsistencyLevel.ONE,
                scenario.createKey(index),
                scenario.createValue(0, index + 1));
    }

    private void samplePulls() {
        scenario.simulation.runFor(SAMPLE_INTERVAL);
        for (RangePull pull : receiver.getDataNode().getShard(0).convergence().listRunningPulls()) {
            pullsByReplicaId
                    .computeIfAbsent(pull.replicaId(), _ -> new LinkedHashMap<>())
                    .put(pull.startNanos(), pull);
        }
    }

    /** Drops the rounds of the other nodes. Also keeps each write at its coordinator, and delays the pages of receiver. */
    private void allowPullsBy(List<SimulatedNode> nodes) {
        network.setDropFilter(message -> switch (message.getRpcMethod()) {
            case "round" -> nodes.stream().noneMatch(node -> isSentBy(message, node));
            case "transfer.page" -> isSentBy(message, receiver) && delayMessage(message);
            default -> message.getRpcMethod().startsWith("hints.") || message.type() == MessageType.WRITE_REQUEST;
        });
    }

    private boolean delayMessage(Message message) {
        scenario.simulation.schedule(PAGE_DELAY.toNanos(), () -> network.deliver(message));
        return true;
    }

    private static boolean isSentBy(Message message, SimulatedNode node) {
        return message.sender().address().equals(node.getAddress());
    }
}
