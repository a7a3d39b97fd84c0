package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.ReplicaInspector;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Writes that reach one replica just before it closes their HLC time, so that the closed timestamp overtakes their
 * sync.
 */
class LateWriteTest {
    private static final int KEY_COUNT = 24_000;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(40);
    private static final long DISK_LATENCY_NANOS = 150_000_000;
    /** The puller must have closed an HLC time before the receiver does. */
    private static final long PULLER_CLOCK_OFFSET_MICROS = 350_000;

    private final Scenario scenario = new Scenario(1, 3, 2);
    private final SimulatedNode coordinator = scenario.getNode(0);
    private final SimulatedNode receiver = scenario.getNode(1);
    private final SimulatedNode puller = scenario.getNode(2);
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final RandomGenerator random = scenario.simulation.createRandom();
    private final ConvergenceSettings settings =
            scenario.cluster.getLayout().settings().convergence();

    @Test
    void repairsEveryWriteThatOneReplicaAdmittedJustBeforeItsClosedTimestamp() {
        List<PartitionKey> keys = IntStream.range(0, KEY_COUNT)
                .mapToObj(scenario::createKey)
                .filter(this::avoidsCoordinator)
                .toList();
        receiver.getProcess().setMaxDiskLatencyNanos(DISK_LATENCY_NANOS);
        puller.getMachine().getClock().setOffsetMicros(PULLER_CLOCK_OFFSET_MICROS);
        network.setDropFilter(this::intercept);
        var client = new Client(scenario.cluster, coordinator, 0);
        for (PartitionKey key : keys) {
            Atom atom = scenario.createValue(0, 1);
            var _ = client.write(key, ConsistencyLevel.ONE, _ -> List.of(atom));
            scenario.simulation.runFor(WRITE_INTERVAL);
        }
        scenario.converge();

        ReplicaInspector copies = scenario.inspectReplicas();
        assertThat(keys)
                .anyMatch(key -> !copies.getLiveAtoms(key, puller.getNodeId()).isEmpty());
        copies.requireIdenticalReplicas();
    }

    private boolean avoidsCoordinator(PartitionKey key) {
        int range = Tokens.getRange(key.token(), coordinator.getMetadata().getRangeCount());
        return !coordinator
                .getMetadata()
                .getReplicaSet(scenario.cluster.getKeyspace().id(), range)
                .isMember(coordinator.getNodeId());
    }

    /** Responses are dropped, or the coordinator would send a refused write again with a new HLC time. */
    private boolean intercept(Message message) {
        if (message.type() == MessageType.WRITE_REQUEST
                && message.target().address().equals(receiver.getAddress())) {
            long delayNanos = settings.sealMargin().toNanos()
                    + random.nextLong(2 * settings.tickInterval().toNanos());
            scenario.simulation.schedule(delayNanos, () -> network.deliver(message));
        }
        return message.type() == MessageType.WRITE_REQUEST
                || message.type() == MessageType.WRITE_RESPONSE
                || message.getRpcMethod().startsWith("hints.");
    }
}
