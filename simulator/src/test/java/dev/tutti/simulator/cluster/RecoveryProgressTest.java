package dev.tutti.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.data.Tokens;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of two replicas lacks the rows of one range, and the test interrupts every pull of them before its end. */
class RecoveryProgressTest {
    private static final int ROW_COUNT = 2_000;
    private static final Duration PAGE_DELAY = Duration.ofMillis(300);

    private static final Duration PULL_DURATION = Duration.ofSeconds(12);

    private final Scenario scenario = new Scenario(1, 3, 2);
    private final SimulatedNetwork network = scenario.simulation.getNetwork();

    @BeforeEach
    void createBacklog() {
        scenario.pauseRepair();
        int rangeCount = scenario.cluster.getLatestMetadata().getRangeCount();
        int range = IntStream.range(0, rangeCount)
                .filter(index -> !scenario.cluster
                        .getKeyspace()
                        .replicaSets()
                        .get(index)
                        .isMember(scenario.getNode(2).getNodeId()))
                .findFirst()
                .orElseThrow();
        Stream.iterate(0, index -> index + 1)
                .map(scenario::createKey)
                .filter(key -> Tokens.getRange(key.token(), rangeCount) == range)
                .limit(ROW_COUNT)
                .forEach(key -> scenario.writeOnlyTo(List.of(scenario.getNode(0)), key, scenario.createValue(0, 0)));
    }

    @Test
    void failsEndlessRepetitionOfLaggingRange() {
        long startNanos = scenario.simulation.getNowNanos();
        network.setDropFilter(message -> {
            boolean isInterrupted = scenario.simulation.getNowNanos() % PULL_DURATION.toNanos()
                    < PAGE_DELAY.multipliedBy(2).toNanos();
            return (isInterrupted && message.getRpcMethod().equals("transfer.page")) || delayPages(message);
        });

        assertThatThrownBy(scenario::converge).hasMessageStartingWith("no progress: convergence lags");

        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .isBetween(ProgressDeadline.TIMEOUT, ProgressDeadline.TIMEOUT.plus(PULL_DURATION));
    }

    private boolean delayPages(Message message) {
        boolean isPage = message.getRpcMethod().equals("transfer.page");
        if (isPage) {
            scenario.simulation.schedule(PAGE_DELAY.toNanos(), () -> network.deliver(message));
        }
        return isPage || message.getRpcMethod().startsWith("hints.");
    }
}
