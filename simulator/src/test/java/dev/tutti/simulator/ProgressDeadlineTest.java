package dev.tutti.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The nodes have enough data on slow disks for a step of recovery to be extended by more than the tolerance. */
class ProgressDeadlineTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration TOLERANCE = Duration.ofMillis(500);
    private static final int KEY_COUNT = 600;

    private final Scenario scenario = new Scenario(
            1,
            new ClusterLayout(
                    3,
                    3,
                    1,
                    3,
                    5,
                    Duration.ofMillis(20),
                    Layouts.createFixedLayout(3, 3, 5).settings()));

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
        Duration duration = measureFailingStep(() -> {
            scenario.writeOnlyTo(List.of(scenario.getNode(0)), scenario.createKey(0), scenario.createValue(0, 1));
            scenario.simulation.runFor(TOLERANCE.dividedBy(2));
        });

        assertThat(duration).isBetween(TIMEOUT, TIMEOUT.plus(TOLERANCE));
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
