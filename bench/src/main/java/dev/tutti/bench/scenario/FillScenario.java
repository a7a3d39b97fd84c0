package dev.tutti.bench.scenario;

import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.Window;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Adds a node under live load. Passes if no request fails and p99 stays below the limit until {@code afterFill} after
 * the node owns its ranges, and the replicas are then identical.
 */
public record FillScenario(LiveLoad liveLoad, Duration afterFill) implements Scenario {
    @Override
    public void execute(BenchRun run, Dataset dataset) throws InterruptedException {
        List<Window> windows = new ArrayList<>();
        try (LoadGenerator load = liveLoad.startLoad(run, dataset)) {
            liveLoad.measureHealthy(run, load);
            var fill = new CompletableFuture<ClusterControl.Fill>();
            windows.addAll(run.measureDuring(
                            load,
                            "fill",
                            Duration.ZERO,
                            () -> fill.complete(run.getCluster().addNode()))
                    .windows());
            recordFill(run, fill.resultNow());
            windows.addAll(run.measure(load, "filled", afterFill).windows());
        }
        PassRules.requireP99(run, windows, liveLoad.p99LimitMillis());
        PassRules.requireNoErrors(run, windows, List.of());
        Recovery.verifyReplicas(run);
    }

    private static void recordFill(BenchRun run, ClusterControl.Fill fill) {
        double seconds = fill.duration().toNanos() / 1e9;
        run.addResult("fill_seconds", seconds);
        run.addResult("filled_megabytes", fill.dataBytes() / 1e6);
        run.addResult("fill_megabytes_per_second", fill.dataBytes() / 1e6 / seconds);
    }
}
