package dev.tutti.bench.command;

import com.datastax.oss.driver.api.core.DriverException;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.ReportFiles;
import dev.tutti.bench.report.TextReporter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * A command that produces a {@link Report}. Exits 0 if it passed, 1 if it failed or could not run, 2 on invalid
 * options.
 */
@Command(sortOptions = false, showDefaultValues = true, abbreviateSynopsis = true, usageHelpWidth = 120)
abstract class ReportingCommand implements Callable<Integer> {
    @Spec
    @Nullable
    CommandSpec spec;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--json", paramLabel = "FILE", description = "Write the whole report as JSON.")
    @Nullable
    Path jsonFile;

    @Option(names = "--csv", paramLabel = "FILE", description = "Write one CSV line per window.")
    @Nullable
    Path csvFile;

    /** @throws IllegalArgumentException if an option has an invalid value */
    abstract Report createReport(TextReporter reporter) throws IOException, InterruptedException;

    void printReport(TextReporter reporter, Report report) {
        reporter.printReport(report);
    }

    @Override
    public final Integer call() throws InterruptedException {
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        var reporter = new TextReporter(commandLine.getOut());
        try {
            Report report = createReport(reporter);
            printReport(reporter, report);
            if (jsonFile != null) {
                ReportFiles.writeJson(report, jsonFile);
            }
            if (csvFile != null) {
                ReportFiles.writeCsv(report, csvFile);
            }
            return report.hasPassed() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
        } catch (IllegalArgumentException e) {
            commandLine.getErr().println("error: " + e.getMessage());
            return CommandLine.ExitCode.USAGE;
        } catch (IOException | IllegalStateException | DriverException e) {
            commandLine.getErr().println("error: " + (e instanceof IOException ? e : e.getMessage()));
            return CommandLine.ExitCode.SOFTWARE;
        }
    }
}
