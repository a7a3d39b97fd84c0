package dev.tutti.bench.command;

import dev.tutti.bench.Benchmark;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import dev.tutti.bench.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs one scenario of a workload. */
abstract class ScenarioCommand extends ReportingCommand {
    @Mixin
    BenchConnectionOptions connection = new BenchConnectionOptions();

    @Mixin
    WorkloadOptions workload = new WorkloadOptions();

    @Mixin
    ShellClusterControl cluster = new ShellClusterControl();

    @Option(names = "--window", defaultValue = "10s", description = "Length of a reporting window.")
    Duration window = Duration.ZERO;

    @Option(names = "--warm-up", defaultValue = "30s", description = "Load that is checked but not judged for speed.")
    Duration warmUp = Duration.ZERO;

    abstract Scenario createScenario();

    @Override
    final Report createReport(TextReporter reporter) throws IOException, InterruptedException {
        Scenario scenario = createScenario();
        var settings = connection.createSettings(workload.generatorIndex == 0);
        return new Benchmark(settings, workload.createSettings(), cluster.getEffectiveControl(), window)
                .run(scenario, reporter);
    }
}
