package dev.tutti.bench.command;

import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.breadth.BreadthSuite;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import dev.tutti.bench.scenario.BenchRun;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@link BreadthSuite}. */
@Command(name = "breadth", description = "Times every statement kind at saturation.")
public final class BreadthCommand extends ReportingCommand {
    @Mixin
    BenchConnectionOptions connection = new BenchConnectionOptions();

    @Mixin
    ShellClusterControl cluster = new ShellClusterControl();

    @Option(names = "--cases", paramLabel = "REGEX", description = "Runs the cases whose name contains a match.")
    Pattern caseFilter = Pattern.compile(".*");

    @Option(names = "--consistency", split = ",", paramLabel = "LEVEL", description = "Levels at which each case runs.")
    List<DefaultConsistencyLevel> levels =
            List.of(DefaultConsistencyLevel.ONE, DefaultConsistencyLevel.QUORUM, DefaultConsistencyLevel.ALL);

    @Option(names = "--concurrency", description = "Requests in flight.")
    int concurrency = 256;

    @Option(names = "--warm-up", defaultValue = "2s", description = "Unmeasured time per case and level.")
    Duration warmUp = Duration.ZERO;

    @Option(names = "--duration", defaultValue = "3s", description = "Measured time per case and level.")
    Duration duration = Duration.ZERO;

    @Option(
            names = "--seed",
            description =
                    "Selects the request sequence and the written keys; use a new one for each run on the same tables.")
    long seed = System.currentTimeMillis();

    /**
     * Saves the time of the preload. Off, because the cases need the tables of an earlier run. Turn it on to repeat
     * such a run. See journal/design/load-generator.md.
     */
    @Option(names = "--no-preload", description = "Reuse the tables of an earlier run of these cases.")
    boolean skipsPreload;

    @Override
    Report createReport(TextReporter reporter) throws IOException, InterruptedException {
        var suite = new BreadthSuite(
                caseFilter, levels, new Pace.Saturation(concurrency), warmUp, duration, seed, !skipsPreload);
        var run = new BenchRun(cluster.getEffectiveControl(), duration, connection.requestTimeout, reporter);
        try (SessionPool pool = SessionPool.connect(connection.createSettings(true))) {
            suite.execute(run, pool);
        }
        return run.createReport();
    }
}
