package dev.tutti.bench.scenario;

import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.Window;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Adds a node under live load. Passes if no request fails and p99 stays below the limit until {@code afterBootstrap}
 * after the node owns its ranges, and the replicas are then identical.
 */
public record BootstrapScenario(LiveLoad liveLoad, Duration afterBootstrap) implements Scenario {
    @Override
    public void execute(BenchRun run, Dataset dataset) throws InterruptedException {
        List<Window> windows = new ArrayList<>();
        try (LoadGenerator load = liveLoad.startLoad(run, dataset)) {
            liveLoad.measureHealthy(run, load);
            var bootstrap = new CompletableFuture<ClusterControl.BootstrapResult>();
            windows.addAll(run.measureDuring(
                            load,
                            "fill",
                            Duration.ZERO,
                            () -> bootstrap.complete(run.getCluster().addNode()))
                    .windows());
            recordBootstrap(run, bootstrap.resultNow());
            windows.addAll(run.measure(load, "filled", afterBootstrap).windows());
        }
        PassRules.requireP99(run, windows, liveLoad.p99LimitMillis());
        PassRules.requireNoErrors(run, windows, List.of());
        RecoveryPhase.verifyReplicas(run);
    }

    private static void recordBootstrap(BenchRun run, ClusterControl.BootstrapResult bootstrap) {
        double seconds = bootstrap.duration().toNanos() / 1e9;
        run.addResult("fill_seconds", seconds);
        run.addResult("filled_megabytes", bootstrap.dataBytes() / 1e6);
        run.addResult("fill_megabytes_per_second", bootstrap.dataBytes() / 1e6 / seconds);
    }
}
