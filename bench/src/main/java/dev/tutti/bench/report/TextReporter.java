package dev.tutti.bench.report;

import dev.tutti.bench.load.Window;
import dev.tutti.bench.tail.TailAnalyzer;
import dev.tutti.bench.tail.TailSecond;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Prints progress and reports as text. Confined to the thread that runs the benchmark. */
public final class TextReporter {
    private static final String HEADER = "%-24s %6s %9s %23s %23s %7s %15s %7s %15s  errors"
            .formatted(
                    "phase",
                    "time s",
                    "ops/s",
                    "read p50/p99/p99.9 ms",
                    "write p50/p99/p99.9 ms",
                    "late ms",
                    "CPU us srv/cli",
                    "steal %",
                    "disk reads/MB/s");

    private static final int WORST_SECOND_COUNT = 5;
    private static final int MAX_CAUSE_COUNT = 4;

    private final PrintWriter output;
    private boolean headerPrinted;

    public TextReporter(PrintWriter output) {
        this.output = output;
    }

    /** Announces a step without measured load, such as {@code preload}, {@code verify} or {@code read_back}. */
    public void printStep(String name) {
        printLine("%s ...", name.replace('_', ' '));
    }

    /** Tells what a drawn workload consists of. */
    public void printDescription(String description) {
        printLine("%s", description);
    }

    public void printProgress(Window window) {
        if (!headerPrinted) {
            printLine("%s", HEADER);
            headerPrinted = true;
        }
        printWindow(window);
    }

    /** Prints the totals of the phases, the results, the wrong answers and the verdict. */
    public void printReport(Report report) {
        printMeasurements(report);
        printLine(
                "wrong_answers: %d %s",
                report.violations().sumCounts(),
                report.violations().counts().isEmpty()
                        ? ""
                        : report.violations().counts());
        report.violations().examples().forEach(example -> printLine("  %s", example));
        report.unmetConditions().forEach(condition -> printLine("unmet: %s", condition));
        printLine("%s", report.hasPassed() ? "PASSED" : "FAILED");
    }

    /** Prints the totals of the phases and the results, without a verdict. */
    public void printMeasurements(Report report) {
        if (!report.phases().isEmpty()
                && report.phases().size() < report.windows().size()) {
            printLine("%nTotals%n%s", HEADER);
            report.phases().forEach(this::printWindow);
        }
        printCauses(report);
        printLine("");
        report.results().forEach((name, value) -> printLine(value % 1 == 0 ? "%s: %.0f" : "%s: %.2f", name, value));
    }

    private void printCauses(Report report) {
        double warmUpEndSeconds = report.phases().stream()
                .filter(phase -> phase.phase().equals("warm-up"))
                .mapToDouble(phase -> phase.startSeconds() + phase.durationSeconds())
                .max()
                .orElse(0);
        List<TailSecond> seconds = report.seconds().stream()
                .filter(second -> second.endSeconds() - 0.5 > warmUpEndSeconds)
                .toList();
        if (seconds.isEmpty()) {
            return;
        }
        printLine("%nCauses of the slowest 1%%: %s", formatCauses(TailAnalyzer.averageCauses(seconds)));
        seconds.stream()
                .sorted(Comparator.comparingDouble(TailSecond::p99Millis).reversed())
                .limit(WORST_SECOND_COUNT)
                .sorted(Comparator.comparingDouble(TailSecond::endSeconds))
                .forEach(second -> printLine(
                        "  second %.0f, p99 %.2f ms: %s",
                        second.endSeconds(), second.p99Millis(), formatCauses(second.causePercents())));
    }

    private static String formatCauses(Map<String, Double> percents) {
        return percents.entrySet().stream()
                .limit(MAX_CAUSE_COUNT)
                .map(entry -> Math.round(entry.getValue()) + "% " + entry.getKey())
                .collect(Collectors.joining(", "));
    }

    private void printWindow(Window window) {
        printLine(
                "%-24s %6.0f %9.0f %23s %23s %7.2f %8.1f/%-6.1f %7.1f %9.2f/%-5.0f  %s",
                window.phase(),
                window.startSeconds() + window.durationSeconds(),
                window.operationsPerSecond(),
                formatLatency(window.reads()),
                formatLatency(window.writes()),
                window.sendDelayP99Millis(),
                window.serverCpuMicros(),
                window.clientCpuMicros(),
                window.stealPercent(),
                window.diskReadsPerRead(),
                window.diskWrittenMegabytesPerSecond(),
                window.errorCounts().isEmpty() ? "0" : window.errorCounts());
    }

    private static String formatLatency(Window.Latency latency) {
        return latency.count() == 0
                ? "-"
                : String.format(
                        Locale.ROOT, "%.2f/%.2f/%.2f", latency.p50Millis(), latency.p99Millis(), latency.p999Millis());
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would need a dependency on Error Prone.
    private void printLine(String format, Object... arguments) {
        output.println(String.format(Locale.ROOT, format, arguments).stripTrailing());
        output.flush();
    }
}
