package dev.tutti.cli.local;

import dev.tutti.bench.Benchmark;
import dev.tutti.bench.client.ConnectionSettings;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import dev.tutti.bench.scenario.HeadlineScenario;
import dev.tutti.bench.scenario.LiveLoad;
import dev.tutti.bench.scenario.RecoveryPhase;
import dev.tutti.bench.workload.WorkloadSettings;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Quantities;
import dev.tutti.cli.support.Subcommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main job at a size that fits two cores. Latency is reported but not judged, as all processes share the CPUs. */
@Command(
        name = "demo",
        description = {
            "Run checked traffic on six local nodes through a rack outage, in about two minutes.",
            "It kills a rack, restarts it, waits for the copies to converge, verifies them and cleans up."
        })
public final class DemoCommand extends Subcommand {
    private static final int NODE_COUNT = 6;
    private static final int RATE_PER_PROCESSOR = 250;
    private static final int MAX_DEFAULT_RATE = 10_000;
    private static final Duration WINDOW = Duration.ofSeconds(5);
    private static final Duration CONVERGENCE_DEADLINE = Duration.ofSeconds(60);

    @Option(
            names = "--rate",
            paramLabel = "COUNT",
            description = "Operations per second (default here: ${DEFAULT-VALUE}).")
    int rate =
            Math.min(MAX_DEFAULT_RATE, RATE_PER_PROCESSOR * Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--listeners",
            paramLabel = "COUNT",
            description = "Listeners to preload (default: ${DEFAULT-VALUE}).")
    int listenerCount = 1000;

    @Option(
            names = "--phase-seconds",
            paramLabel = "SECONDS",
            description = "The length of the warm-up, healthy and outage phases (default: ${DEFAULT-VALUE}).")
    int phaseSeconds = 15;

    @Option(
            names = "--subnet",
            paramLabel = "A.B.C",
            description = "Node i listens on A.B.C.i (default: ${DEFAULT-VALUE}).")
    String subnet = "127.0.42";

    @Option(
            names = "--directory",
            paramLabel = "DIRECTORY",
            description = "Where to create the temporary directory (default: ${DEFAULT-VALUE}).")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    protected void run(PrintWriter output) throws IOException, GeneralSecurityException, InterruptedException {
        Duration phase = Duration.ofSeconds(phaseSeconds);
        var scenario = new HeadlineScenario(
                new LiveLoad(new Pace.OpenLoop(rate), phase, phase, Double.POSITIVE_INFINITY),
                phase,
                new RecoveryPhase(CONVERGENCE_DEADLINE, WINDOW));
        var workload =
                WorkloadSettings.createDefault(RandomGenerator.getDefault().nextLong(), listenerCount);
        var reporter = new TextReporter(output);
        Report report;
        try (var temporary = new TemporaryCluster(
                        parentDirectory, LocalClusterLayout.create(NODE_COUNT, subnet, Map.of()), false);
                var outage = new RackOutage(temporary.getCluster(), output)) {
            output.printf("Starting %d nodes in 3 racks, in %s.%n", NODE_COUNT, temporary.getDirectory());
            temporary.getCluster().start();
            List<String> hosts = temporary.getCluster().getNodes().stream()
                    .map(LocalNode::getAddress)
                    .toList();
            output.printf(
                    "Watch them at http://%s:7080/ or with 'tutti status --host %1$s'.%n"
                            + "Sending %s operations/s of the zolt workload at QUORUM, with every answer checked.%n",
                    hosts.getFirst(), Quantities.formatCount(rate));
            report = new Benchmark(ConnectionSettings.createDefault(hosts), workload, outage, WINDOW)
                    .run(scenario, reporter);
            reporter.printReport(report);
        }
        output.println("Stopped the nodes and deleted their data.");
        if (!report.hasPassed()) {
            throw new CommandException("the demo did not pass. If requests timed out, the machine may be too busy for "
                    + Quantities.formatCount(rate) + " operations/s; try a lower --rate");
        }
    }
}
