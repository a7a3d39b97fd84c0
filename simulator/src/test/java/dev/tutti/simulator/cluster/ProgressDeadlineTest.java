package dev.tutti.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The nodes have enough data on slow disks for a backlog of all of it to need more than TIMEOUT. */
class ProgressDeadlineTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration TOLERANCE = Duration.ofMillis(500);
    private static final Duration MIN_EXCESS = Duration.ofSeconds(20);
    private static final int KEY_COUNT = 600;
    private static final int PAGE_BYTES = 4;

    private final Scenario scenario = new Scenario(
            1,
            new ClusterLayout(
                            3,
                            3,
                            1,
                            3,
                            5,
                            Duration.ofMillis(20),
                            Layouts.createFixedLayout(3, 3, 5).settings())
                    .withPageBytes(PAGE_BYTES));

    @BeforeEach
    void writeRows() {
        for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
            scenario.writeToAll(scenario.createKey(keyIndex), scenario.createValue(0, keyIndex));
        }
        scenario.converge();
        scenario.cluster.getNodes().forEach(scenario::flush);
    }

    @Test
    void failsStallAtTimeoutAlthoughRoundsContinue() {
        assertThat(measureFailingStep(() -> {})).isBetween(TIMEOUT, TIMEOUT.plus(TOLERANCE));
    }

    @Test
    void failsAtTimeoutAlthoughRangesThatDoNotLagArePulled() {
        assertThat(measureFailingStep(this::writeToOneReplica)).isBetween(TIMEOUT, TIMEOUT.plus(TOLERANCE));
    }

    @Test
    void failsStallAtTimeoutAlthoughTheBacklogAllowsMore() {
        scenario.getNode(2).getMachine().killProcess();
        assertThat(estimatePullDuration()).isGreaterThan(TIMEOUT.plus(MIN_EXCESS));

        assertThat(measureFailingStep(() -> {})).isBetween(TIMEOUT, TIMEOUT.plusSeconds(2));
    }

    @Test
    void failsEndlessTransfersAtTheLimitThatWasComputedAtTheStart() {
        scenario.getNode(2).getMachine().killProcess();
        Duration limit = estimatePullDuration();
        assertThat(limit).isGreaterThan(TIMEOUT.plus(MIN_EXCESS));

        Duration duration = measureFailingStep(this::writeToOneReplica);

        assertThat(duration).isBetween(limit, limit.plus(TOLERANCE));
    }

    @Test
    void allowsOnlyTimeoutForSmallBacklogAboveConvergedRows() {
        scenario.converge();
        scenario.pauseRepair();
        writeToOneReplica();
        scenario.flush(scenario.getNode(0));

        assertThat(measureFailingStep(this::writeToOneReplica)).isBetween(TIMEOUT, TIMEOUT.plus(TOLERANCE));
    }

    private Duration estimatePullDuration() {
        return Duration.ofNanos(BacklogEstimator.estimatePullNanos(scenario.cluster));
    }

    private void writeToOneReplica() {
        scenario.writeOnlyTo(List.of(scenario.getNode(0)), scenario.createKey(0), scenario.createValue(0, 1));
        scenario.simulation.runFor(TOLERANCE.dividedBy(2));
    }

    /** Returns the virtual time after which a step fails whose obstacle never ends. */
    private Duration measureFailingStep(Runnable pollAction) {
        long startNanos = scenario.simulation.getNowNanos();
        assertThatThrownBy(() -> scenario.cluster.waitUntilPulled(() -> {
                    pollAction.run();
                    return Optional.of("a permanent obstacle");
                }))
                .hasMessage("no progress: a permanent obstacle");
        return Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos);
    }
}
