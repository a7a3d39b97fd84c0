package dev.tutti.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.StartKind;
import dev.tutti.replication.convergence.TestShard;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskHealthTest {
    private static final Duration STALL_DURATION = Duration.ofMillis(4_500);

    /** After the stall, each sync begins as the previous one ends. */
    @ParameterizedTest
    @CsvSource({"10, 1, false", "850, 7, false", "1500, 7, false", "2500, 7, false", "3100, 1, true", "3500, 1, true"})
    void endsHangUnlessSyncsStillExceedTimeout(long syncMillis, long delaySeconds, boolean expected) {
        var simulation = new Simulation(1);
        var loop = new TestShard(simulation, 1, StartKind.FOUNDED).context.loop();
        long startNanos = simulation.getNowNanos();
        var health = new DiskHealth(
                loop,
                () -> {
                    long elapsedNanos = simulation.getNowNanos() - startNanos;
                    return elapsedNanos <= STALL_DURATION.toNanos()
                            ? elapsedNanos
                            : (elapsedNanos - STALL_DURATION.toNanos())
                                    % Duration.ofMillis(syncMillis).toNanos();
                },
                Duration.ofSeconds(2));
        simulation.runFor(STALL_DURATION);
        assertThat(health.isHung()).isTrue();

        simulation.runFor(Duration.ofSeconds(delaySeconds));

        for (int index = 0; index < 300; index++) {
            assertThat(health.isHung()).as("sample %d", index).isEqualTo(expected);
            simulation.runFor(Duration.ofMillis(100));
        }
    }
}
