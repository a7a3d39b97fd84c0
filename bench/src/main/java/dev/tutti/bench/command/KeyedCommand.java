package dev.tutti.bench.command;

import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.ConnectionSettings;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.keyed.KeyedWorkload;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import dev.tutti.bench.scenario.BenchRun;
import dev.tutti.bench.scenario.SteadyScenario;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs a {@link KeyedWorkload} at a steady pace, and checks its final values. */
abstract class KeyedCommand extends ReportingCommand {
    @Mixin
    BenchConnectionOptions connection = new BenchConnectionOptions();

    @Mixin
    ShellClusterControl cluster = new ShellClusterControl();

    @Option(names = "--keys", description = "Keys; with 1, all requests contend for it.")
    int keyCount = 1_000_000;

    @Option(names = "--zipf", description = "Zipf exponent of key popularity; 0 is uniform.")
    double zipfExponent = 0.99;

    @Option(names = "--rate", description = "Offered operations per second; 0 saturates the cluster.")
    double rate;

    @Option(names = "--concurrency", description = "Requests in flight at saturation.")
    int concurrency = 512;

    @Option(names = "--warm-up", defaultValue = "30s", description = "Load that is checked but not judged for speed.")
    Duration warmUp = Duration.ZERO;

    @Option(names = "--duration", defaultValue = "60s", description = "Measured time.")
    Duration duration = Duration.ZERO;

    @Option(names = "--window", defaultValue = "10s", description = "Length of a reporting window.")
    Duration window = Duration.ZERO;

    /** Creates the workload's schema and initial rows. */
    abstract KeyedWorkload createWorkload(SessionPool pool, Violations violations);

    @Override
    final Report createReport(TextReporter reporter) throws IOException, InterruptedException {
        if (keyCount < 1 || !(zipfExponent >= 0)) {
            throw new IllegalArgumentException(
                    "--keys=" + keyCount + " must be positive, and --zipf=" + zipfExponent + " not negative");
        }
        var scenario = new SteadyScenario(
                rate == 0 ? new Pace.Saturation(concurrency) : new Pace.OpenLoop(rate), warmUp, duration);
        ConnectionSettings settings = connection.createSettings(true);
        var run = new BenchRun(cluster.getEffectiveControl(), window, settings.requestTimeout(), reporter);
        try (SessionPool pool = SessionPool.connect(settings)) {
            KeyedWorkload workload = createWorkload(pool, run.getViolations());
            scenario.execute(
                    run,
                    pool.getSessions().stream()
                            .map(session -> workload.createSource(session, createKeySampler()))
                            .toList());
            run.runStep("read_back", () -> workload.checkFinalValues(run.getViolations()));
            workload.getResults().forEach(run::addResult);
        }
        return run.createReport();
    }

    private IntSupplier createKeySampler() {
        var random = new SplittableRandom();
        var sampler = RejectionInversionZipfSampler.of(random::nextLong, keyCount, zipfExponent);
        return () -> sampler.sample() - 1;
    }
}
