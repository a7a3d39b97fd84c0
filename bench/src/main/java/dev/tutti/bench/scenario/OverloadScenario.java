package dev.tutti.bench.scenario;

import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.load.Window;
import java.time.Duration;
import java.util.List;

/**
 * Measures the capacity at saturation, then offers the live rate, {@code factor} times the capacity, and the live rate
 * again. Passes if goodput stays above 85% of the capacity, the server and not the client sheds the excess, and p99 is
 * below the limit again within 5 seconds.
 */
public record OverloadScenario(LiveLoad liveLoad, Pace.Saturation saturation, double factor, Duration duration)
        implements Scenario {
    private static final double MIN_GOODPUT_SHARE = 0.85;
    private static final int MAX_RECOVERY_SECONDS = 5;
    private static final Duration RECOVERY_DURATION = Duration.ofSeconds(15);

    @Override
    public void execute(BenchRun run, Dataset dataset) throws InterruptedException {
        try (LoadGenerator load = liveLoad.startLoad(run, dataset)) {
            liveLoad.measureHealthy(run, load);
            load.setPace(saturation);
            double capacity = run.measure(load, "saturation", duration).total().operationsPerSecond();
            load.setPace(new Pace.OpenLoop(capacity * factor));
            Window overload = run.measure(load, "overload", duration).total();
            load.setPace(liveLoad.pace());
            List<Window> recovery = run.measure(load, "recovery", RECOVERY_DURATION, Duration.ofSeconds(1))
                    .windows();

            int recoverySeconds = recovery.size();
            while (recoverySeconds > 0
                    && recovery.get(recoverySeconds - 1).computeWorstP99Millis() < liveLoad.p99LimitMillis()) {
                recoverySeconds--;
            }
            double goodputShare = overload.operationsPerSecond() / capacity;
            run.addResult("capacity_operations_per_second", capacity);
            run.addResult("goodput_share", goodputShare);
            run.addResult("error_p99_millis", overload.errorP99Millis());
            run.addResult("recovery_seconds", recoverySeconds);
            run.require(
                    !overload.errorCounts().containsKey(DriverErrors.CLIENT_OVERFLOW),
                    "requests queued instead of being refused, until the client had to drop them");
            run.require(goodputShare > MIN_GOODPUT_SHARE, "goodput fell to 85% of the capacity or less");
            run.require(
                    recoverySeconds <= MAX_RECOVERY_SECONDS,
                    "p99 did not recover within " + MAX_RECOVERY_SECONDS + " s");
        }
    }
}
