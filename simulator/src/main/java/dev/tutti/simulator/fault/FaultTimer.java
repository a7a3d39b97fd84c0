package dev.tutti.simulator.fault;

import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Ends each fault after a random time, or when the run heals. */
final class FaultTimer {
    private static final double MIN_DURATION_NANOS = 5e6;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final long maxDurationNanos;
    private final Set<Runnable> pendingActions = new LinkedHashSet<>();
    private boolean isHealed;

    FaultTimer(Simulation simulation, Duration maxDuration) {
        this.simulation = simulation;
        random = simulation.createRandom();
        maxDurationNanos = maxDuration.toNanos();
    }

    /** Runs action after a time that is uniform or log-uniform up to maxDuration, or at once after {@link #heal}. */
    void runLater(Runnable action) {
        long delayNanos = random.nextBoolean()
                ? random.nextLong(maxDurationNanos)
                : (long) (MIN_DURATION_NANOS * Math.pow(maxDurationNanos / MIN_DURATION_NANOS, random.nextDouble()));
        runAfter(delayNanos, action);
    }

    /** Runs action after delayNanos, or at once after {@link #heal}. */
    void runAfter(long delayNanos, Runnable action) {
        pendingActions.add(action);
        simulation.schedule(isHealed ? (long) MIN_DURATION_NANOS : delayNanos, () -> runIfPending(action));
    }

    void runAtHeal(Runnable action) {
        pendingActions.add(action);
    }

    void runUnlessHealed(long delayNanos, Runnable action) {
        simulation.schedule(delayNanos, () -> {
            if (!isHealed) {
                action.run();
            }
        });
    }

    void heal() {
        isHealed = true;
        List.copyOf(pendingActions).forEach(this::runIfPending);
    }

    private void runIfPending(Runnable action) {
        if (pendingActions.remove(action)) {
            action.run();
        }
    }
}
