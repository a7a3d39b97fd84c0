package dev.tutti.bench.command;

import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.history.AccessPattern;
import dev.tutti.bench.history.Event;
import dev.tutti.bench.history.HistoryFile;
import dev.tutti.bench.history.HistoryRecorder;
import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import dev.tutti.bench.scenario.BenchRun;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Records a history with {@link HistoryRecorder} while the operator injects faults. */
@Command(
        name = "record",
        description = "Records what clients send and receive during a fault test; judge it with 'check'.")
public final class RecordCommand extends ReportingCommand {
    @Mixin
    BenchConnectionOptions connection = new BenchConnectionOptions();

    @Parameters(paramLabel = "FILE", description = "The history to create: JSON lines, gzip-compressed.")
    Path file = Path.of("");

    @Option(names = "--seed", description = "Recorders with the same seed write the same cells.")
    long seed = 1;

    @Option(names = "--generator-index", description = "Must differ between recorders; 0 creates the schema.")
    int generatorIndex;

    @Option(names = "--rate", description = "Offered operations per second.")
    double rate = 2000;

    @Option(names = "--pattern", description = "One of ${COMPLETION-CANDIDATES}; the same for all recorders of a seed.")
    AccessPattern pattern = AccessPattern.MIXED;

    @Option(
            names = "--consistency",
            split = ",",
            paramLabel = "LEVEL",
            description = "Each request draws its level from this list.")
    List<Event.Level> levels =
            List.of(Event.Level.QUORUM, Event.Level.QUORUM, Event.Level.QUORUM, Event.Level.ONE, Event.Level.ALL);

    @Option(names = "--duration", defaultValue = "60s", description = "Time under load.")
    Duration duration = Duration.ZERO;

    @Option(
            names = "--final-read-delay",
            defaultValue = "60s",
            description = "Time after the load within which all nodes must be back and converged.")
    Duration finalReadDelay = Duration.ZERO;

    /** Omits the verdict: recording checks nothing. */
    @Override
    void printReport(TextReporter reporter, Report report) {
        reporter.printMeasurements(report);
    }

    @Override
    Report createReport(TextReporter reporter) throws IOException, InterruptedException {
        var run = new BenchRun(new ShellClusterControl(), Duration.ofSeconds(5), connection.requestTimeout, reporter);
        try (SessionPool pool = SessionPool.connect(connection.createSettings(generatorIndex == 0));
                var history = new HistoryFile(file)) {
            var recorder = new HistoryRecorder(pool, history, seed, generatorIndex, levels, pattern);
            try (LoadGenerator load = run.startLoad(recorder.createSources(), new Pace.OpenLoop(rate))) {
                run.measure(load, "record", duration);
            }
            long lastKey = recorder.getNewestKey();
            run.runStep("final_read_delay", () -> Thread.sleep(finalReadDelay));
            run.runStep("final_read", () -> recorder.readFinalState(lastKey));
        }
        return run.createReport();
    }
}
