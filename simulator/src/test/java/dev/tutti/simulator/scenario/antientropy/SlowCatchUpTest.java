package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.DataNode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a restarted node whose catch-up is slow may open its client port. */
class SlowCatchUpTest {
    private static final Duration PAGE_DELAY = Duration.ofMillis(300);

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode returning = scenario.getNode(2);

    @BeforeEach
    void createBacklog() {
        returning.getMachine().killProcess();
        for (int index = 0; index < 300; index++) {
            var _ = scenario.write(
                    scenario.getNode(0),
                    ConsistencyLevel.QUORUM,
                    scenario.createKey(index),
                    scenario.createValue(0, 0));
        }
        scenario.simulation.runFor(Duration.ofSeconds(15));
    }

    @Test
    void waitsUntilTheBacklogIsPulled() {
        network.setDropFilter(message -> {
            boolean isPage = message.getRpcMethod().equals("transfer.page");
            if (isPage) {
                scenario.simulation.schedule(PAGE_DELAY.toNanos(), () -> network.deliver(message));
            }
            return isPage || message.getRpcMethod().startsWith("hints.");
        });

        assertThat(measureWait()).isGreaterThan(getConfirmationTimeout().multipliedBy(2));
        assertThat(countUnreadyRanges()).isZero();
    }

    @Test
    void stopsWaitingForPullsThatNeverEnd() {
        network.setDropFilter(message -> message.getRpcMethod().equals("transfer.page")
                || message.getRpcMethod().startsWith("hints."));

        assertThat(measureWait()).isLessThan(getConfirmationTimeout().multipliedBy(21));
        assertThat(countUnreadyRanges()).isPositive();
    }

    private Duration measureWait() {
        returning.start();
        scenario.simulation.runUntil(returning::isServing);
        long startMicros = scenario.getTimestamp();
        scenario.simulation.await(returning.call(DataNode::waitUntilReadable));
        return Duration.ofNanos(1_000 * (scenario.getTimestamp() - startMicros));
    }

    private int countUnreadyRanges() {
        return returning
                .getDataNode()
                .getShard(0)
                .convergence()
                .getStatus()
                .unreadyRanges()
                .size();
    }

    private Duration getConfirmationTimeout() {
        return Duration.ofNanos(
                scenario.cluster.getLayout().settings().convergence().getConfirmationTimeoutNanos());
    }
}
