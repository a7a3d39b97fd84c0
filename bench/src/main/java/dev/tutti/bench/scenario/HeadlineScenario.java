package dev.tutti.bench.scenario;

import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.Window;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A fixed rate through the phases {@code warm-up}, {@code healthy}, {@code outage}, {@code catch-up} and
 * {@code converged}. Passes if every window after the warm-up has read and write p99 below the limit, the replicas are
 * identical by the deadline, and the only errors are requests in flight at a killed coordinator.
 */
public record HeadlineScenario(LiveLoad liveLoad, Duration outage, RecoveryPhase recovery) implements Scenario {
    @Override
    public void execute(BenchRun run, Dataset dataset) throws InterruptedException {
        var windows = new ArrayList<Window>();
        List<Window> outageWindows;
        try (LoadGenerator load = liveLoad.startLoad(run, dataset)) {
            windows.addAll(liveLoad.measureHealthy(run, load).windows());
            outageWindows = run.measureDuring(load, "outage", outage, run.getCluster()::kill)
                    .windows();
            windows.addAll(outageWindows);
            windows.addAll(recovery.restartAndMeasure(run, load));
        }
        PassRules.requireP99(run, windows, liveLoad.p99LimitMillis());
        PassRules.requireNoErrors(run, windows, outageWindows.subList(0, 1));
        recovery.verifyReplicasIfEnabled(run);
    }
}
