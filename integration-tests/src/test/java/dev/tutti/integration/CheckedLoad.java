package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.bench.Benchmark;
import dev.tutti.bench.client.ConnectionSettings;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import dev.tutti.bench.scenario.BenchRun;
import dev.tutti.bench.scenario.Dataset;
import dev.tutti.bench.workload.WorkloadSettings;
import dev.tutti.cli.local.RackOutage;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * Runs steps one after another under the zolt workload, whose every answer is checked, and then reads all data back.
 */
final class CheckedLoad {
    private static final int RATE = Integer.getInteger("load.rate", 200);
    private static final int LISTENER_COUNT = Integer.getInteger("load.listenerCount", 300);
    private static final long SEED = 1;

    private record Step(String name, boolean killsNode, BenchRun.Action action) {}

    private final TestCluster cluster;
    private final List<Step> steps = new ArrayList<>();

    CheckedLoad(TestCluster cluster) {
        this.cluster = cluster;
    }

    /** Adds a step during which no request may fail. */
    CheckedLoad addStep(String name, BenchRun.Action action) {
        steps.add(new Step(name, false, action));
        return this;
    }

    /** Adds a step in which only requests in flight at a killed coordinator may fail. */
    CheckedLoad addKillStep(String name, BenchRun.Action action) {
        steps.add(new Step(name, true, action));
        return this;
    }

    void runAndAssert() throws InterruptedException {
        var output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        var reporter = new TextReporter(output);
        try (var control = new RackOutage(cluster.getLocal(), output)) {
            var connection =
                    ConnectionSettings.createDefault(List.of(cluster.getNode(1).getAddress()));
            var workload = WorkloadSettings.createDefault(SEED, LISTENER_COUNT);
            Report report =
                    new Benchmark(connection, workload, control, Duration.ofSeconds(1)).run(this::runSteps, reporter);
            reporter.printReport(report);
            assertThat(report.violations().sumCounts())
                    .as("%s", report.violations())
                    .isZero();
            assertThat(report.unmetConditions()).isEmpty();
        }
    }

    private void runSteps(BenchRun run, Dataset dataset) throws InterruptedException {
        var sources = dataset.workload().createSources(dataset.settings().writeShare());
        try (LoadGenerator load = run.startLoad(sources, new Pace.OpenLoop(RATE))) {
            run.measure(load, "healthy", Duration.ofSeconds(1));
            for (Step step : steps) {
                var errors = new HashMap<>(run.measureDuring(load, step.name(), Duration.ZERO, step.action())
                        .total()
                        .errorCounts());
                if (step.killsNode()) {
                    errors.remove(DriverErrors.CLOSED_CONNECTION);
                }
                run.require(errors.isEmpty(), "client errors in step " + step.name() + ": " + errors);
            }
        }
        // The read-back's read repair would hide differences, so the comparison comes first.
        cluster.assertConvergence();
    }
}
