package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PullFairnessTest {
    /** Longer than the interval of rounds, and shorter than the timeout of transfers. */
    private static final Duration PULL_DURATION = Duration.ofMillis(300);

    private static final int WRITE_COUNT = 500;

    private final Scenario scenario = new Scenario(1, 4, 4);
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode receiver = scenario.getNode(0);
    private final SimulatedNode returning = scenario.getNode(3);
    private final PartitionKey key = scenario.createKey(0);

    @Test
    void pullsBacklogWhileOtherPeersKeepDiffering() {
        network.setDropFilter(this::intercept);
        returning.getMachine().killProcess();
        writeToEachSurvivorAlone(WRITE_COUNT / 5);
        long returnMicros = scenario.getTimestamp();
        returning.start();

        writeToEachSurvivorAlone(WRITE_COUNT);

        int range = Tokens.getRange(key.token(), receiver.getMetadata().getRangeCount());
        assertThat(receiver.getDataNode()
                        .getShard(0)
                        .convergence()
                        .getRangeWatermark(scenario.cluster.getKeyspace().id(), range))
                .isGreaterThan(returnMicros);
    }

    private void writeToEachSurvivorAlone(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            var _ = scenario.write(scenario.getNode(index % 3), ConsistencyLevel.ONE, key, scenario.createValue(0, 0));
            scenario.simulation.runFor(Duration.ofMillis(30));
        }
    }

    /** Keeps each write at its coordinator, and slows all pulls. */
    private boolean intercept(Message message) {
        if (message.getRpcMethod().equals("pull.open")) {
            scenario.simulation.schedule(PULL_DURATION.toNanos(), () -> network.deliver(message));
            return true;
        }
        return message.getRpcMethod().startsWith("hints.") || message.type() == MessageType.WRITE_REQUEST;
    }
}
