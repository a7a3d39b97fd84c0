package dev.tutti.bench.command;

import dev.tutti.bench.hostile.HostileSuite;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import java.io.IOException;
import java.time.Duration;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@link HostileSuite}. */
@Command(name = "hostile", description = "Sends legal load that needs much memory, and checks that others are served.")
public final class HostileCommand extends ReportingCommand {
    @Mixin
    BenchConnectionOptions connection = new BenchConnectionOptions();

    @Option(names = "--cases", paramLabel = "REGEX", description = "Runs the cases whose name contains a match.")
    Pattern caseFilter = Pattern.compile(".*");

    @Option(
            names = "--duration",
            defaultValue = "60s",
            description = "Time for random combinations, after each case has run at its largest sizes.")
    Duration duration = Duration.ZERO;

    @Option(names = "--seed", description = "Selects the combinations and their sizes.")
    long seed = 1;

    public HostileCommand() {
        connection.keyspace = "hostile";
        connection.sessionCount = 1;
    }

    @Override
    Report createReport(TextReporter reporter) throws IOException {
        return new HostileSuite(connection.createSettings(true), caseFilter, seed, reporter).execute(duration);
    }
}
