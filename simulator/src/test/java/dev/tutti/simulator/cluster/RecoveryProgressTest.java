package dev.tutti.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.data.Tokens;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of two replicas lacks the rows of one range, and the test interrupts every pull of them before its end. */
class RecoveryProgressTest {
    private static final int ROW_COUNT = 2_000;
    private static final Duration PAGE_DELAY = Duration.ofMillis(300);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
    private static final Duration PULL_DURATION = Duration.ofSeconds(12);

    private final Scenario scenario = new Scenario(1, 3, 2);
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final PullHistory history = new PullHistory(scenario.cluster);
    private final StallTimers stalls = new StallTimers(scenario.cluster);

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
        stalls.sampleRanges(history.samplePulls());
    }

    @Test
    void countsFirstPullOfPair() {
        runInterruptedPull();

        assertThat(Duration.ofNanos(history.getNeededPullNanos()))
                .isBetween(PULL_DURATION, PULL_DURATION.multipliedBy(2));
    }

    @Test
    void doesNotCountSecondPull() {
        runInterruptedPull();
        long firstPullNanos = history.getNeededPullNanos();

        runInterruptedPull();

        assertThat(history.getNeededPullNanos()).isPositive().isEqualTo(firstPullNanos);
    }

    @Test
    void countsNothingAfterThirdLongPull() {
        runInterruptedPull();
        runInterruptedPull();
        runInterruptedPull();

        assertThat(history.getNeededPullNanos()).isZero();
    }

    @Test
    void stopsStallTimersWhileOnlyLaggingRangeIsPulled() {
        long startNanos = stalls.getMaxStallNanos();

        runInterruptedPull();

        assertThat(Duration.ofNanos(stalls.getMaxStallNanos() - startNanos)).isLessThan(PULL_DURATION.dividedBy(2));
    }

    @Test
    void runsStallTimerOfLaggingRangeWhileAnotherIsPulled() {
        long startNanos = stalls.getMaxStallNanos();
        scenario.isolateNode(scenario.getNode(2));

        runInterruptedPull();

        assertThat(Duration.ofNanos(stalls.getMaxStallNanos() - startNanos)).isGreaterThan(PULL_DURATION);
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

    private void runInterruptedPull() {
        network.setDropFilter(this::delayPages);
        sampleUntilPullingIs(true);
        for (long index = 0; index < PULL_DURATION.dividedBy(SAMPLE_INTERVAL); index++) {
            runAndSample();
        }
        assertThat(isPulling()).isTrue();
        network.setDropFilter(message -> List.of("transfer.page", "pull.open").contains(message.getRpcMethod())
                || message.getRpcMethod().startsWith("hints."));
        sampleUntilPullingIs(false);
    }

    private boolean delayPages(Message message) {
        boolean isPage = message.getRpcMethod().equals("transfer.page");
        if (isPage) {
            scenario.simulation.schedule(PAGE_DELAY.toNanos(), () -> network.deliver(message));
        }
        return isPage || message.getRpcMethod().startsWith("hints.");
    }

    private void sampleUntilPullingIs(boolean expected) {
        scenario.cluster.waitUntilNone(() -> {
            stalls.sampleRanges(history.samplePulls());
            return isPulling() == expected ? Optional.empty() : Optional.of("isPulling is not " + expected);
        });
    }

    private void runAndSample() {
        scenario.simulation.runFor(SAMPLE_INTERVAL);
        stalls.sampleRanges(history.samplePulls());
    }

    private boolean isPulling() {
        return !scenario.getNode(1)
                .getDataNode()
                .getShard(0)
                .convergence()
                .listRunningPulls()
                .isEmpty();
    }
}
