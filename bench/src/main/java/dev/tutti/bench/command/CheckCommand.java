package dev.tutti.bench.command;

import dev.tutti.bench.history.HistoryChecker;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of {@link HistoryChecker}. */
@Command(name = "check", description = "Judges recorded histories against the store's promises.")
public final class CheckCommand extends ReportingCommand {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The histories of all recorders of one run.")
    List<Path> files = List.of();

    @Option(names = "--replication-factor", description = "Replicas in the keyspace.")
    int replicationFactor = 3;

    @Option(
            names = "--clock-uncertainty",
            defaultValue = "0ms",
            description = "Greatest clock difference between recorders, and to the clock that timed the outages.")
    Duration clockUncertainty = Duration.ZERO;

    /**
     * Avoids false violations for writes at ONE that only a lost disk had. Off, because it also hides a real loss of
     * such writes. Turn it on only if the run destroyed or rolled back a disk. See journal/design/load-generator.md.
     */
    @Option(names = "--disk-lost", description = "A disk was destroyed or rolled back, so writes at ONE may be lost.")
    boolean diskWasLost;

    @Option(
            names = "--outage",
            paramLabel = "START:END:REPLICAS",
            description =
                    "Between these Unix milliseconds at most REPLICAS replicas of any partition were reachable. Repeatable.")
    List<String> outages = List.of();

    @Override
    Report createReport(TextReporter reporter) throws IOException {
        var parsedOutages = outages.stream().map(CheckCommand::parseOutage).toList();
        return new HistoryChecker(replicationFactor, clockUncertainty.toNanos() / 1000, diskWasLost, parsedOutages)
                .checkFiles(files);
    }

    private static HistoryChecker.Outage parseOutage(String text) {
        String[] fields = text.split(":", -1);
        if (fields.length != 3) {
            throw new IllegalArgumentException("--outage must be START:END:REPLICAS: " + text);
        }
        return new HistoryChecker.Outage(
                Long.parseLong(fields[0]), Long.parseLong(fields[1]), Integer.parseInt(fields[2]));
    }
}
