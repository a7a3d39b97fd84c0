package dev.tutti.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.EventLoop;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressTimeoutTest {
    private static final Duration PERIOD = Duration.ofSeconds(30);

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop =
            simulation.addMachine("10.0.0.1").startProcess().getLoop(0);
    private final AtomicLong progress = new AtomicLong();
    private final AtomicLong timeoutCount = new AtomicLong();
    private final CompletableFuture<String> task = new CompletableFuture<>();
    private final CompletableFuture<String> result =
            ProgressTimeout.applyTo(task, loop, PERIOD.toNanos(), progress::get, () -> {
                timeoutCount.incrementAndGet();
                return new TimeoutException();
            });

    @Test
    void expiresOnlyOnceProgressStops() {
        for (int step = 0; step < 10; step++) {
            progress.incrementAndGet();
            simulation.runFor(PERIOD.dividedBy(2));
        }
        assertThat(result).isNotDone();

        simulation.runFor(PERIOD.multipliedBy(2));

        assertThat(result).isCompletedExceptionally();
    }

    @Test
    void reportsNoTimeoutAfterCompletion() {
        task.complete("batch");
        simulation.runFor(PERIOD.multipliedBy(2));

        assertThat(result).isCompletedWithValue("batch");
        assertThat(timeoutCount).hasValue(0);
    }
}
