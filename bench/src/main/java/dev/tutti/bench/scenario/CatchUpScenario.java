package dev.tutti.bench.scenario;

import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.Window;
import java.time.Duration;
import java.util.List;

/**
 * Kills nodes under live load, makes them miss a {@link Backlog}, and restarts them. Passes if they converge by the
 * deadline, no request fails after the restart, and p99 holds after the restart: below the limit, and within 1.5 times
 * or 1 ms of the healthy p99. The phase that writes the backlog saturates the cluster and is not judged for speed.
 */
public record CatchUpScenario(LiveLoad liveLoad, Backlog backlog, RecoveryPhase recovery) implements Scenario {
    @Override
    public void execute(BenchRun run, Dataset dataset) throws InterruptedException {
        Backlog.Steps steps = backlog.createSteps(run, dataset);
        run.runStep("base_writes", steps.beforeOutage());
        try (LoadGenerator load = liveLoad.startLoad(run, dataset)) {
            BenchRun.Phase healthy = liveLoad.measureHealthy(run, load);
            run.measureDuring(load, "outage", Duration.ZERO, () -> {
                run.getCluster().kill();
                steps.duringOutage().run();
            });
            List<Window> windows = recovery.restartAndMeasure(run, load);
            PassRules.requireP99Holds(run, windows, healthy, liveLoad.p99LimitMillis());
            PassRules.requireNoErrors(run, windows, List.of());
        }
        recovery.verifyReplicasIfEnabled(run);
        run.runStep("backlog_read_back", steps.readBack());
    }
}
