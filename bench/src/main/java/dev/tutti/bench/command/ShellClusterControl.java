package dev.tutti.bench.command;

import dev.tutti.bench.scenario.ClusterControl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Controls a cluster through shell commands given as options. Their standard error is passed through. */
final class ShellClusterControl implements ClusterControl {
    private static final Pattern COUNTER_LINE =
            Pattern.compile("(?m)^(\\S+)[ \\t]+(-?\\d+(?:\\.\\d+)?(?:[eE][-+]?\\d+)?)$");

    @Option(
            names = "--server-pids",
            split = ",",
            paramLabel = "PID",
            description = "Local server processes, for CPU per operation.")
    List<Long> pids = List.of();

    @Option(
            names = "--server-pid-files",
            split = ",",
            paramLabel = "FILE",
            description = "Like --server-pids, but reread after restarts.")
    List<Path> pidFiles = List.of();

    @Option(names = "--kill-command", paramLabel = "SHELL", description = "Fault scenarios: kills one rack.")
    @Nullable
    String killCommand;

    @Option(
            names = "--restart-command",
            paramLabel = "SHELL",
            description = "Fault scenarios: restarts it and exits when its client ports are open.")
    @Nullable
    String restartCommand;

    @Option(
            names = "--converged-command",
            paramLabel = "SHELL",
            description =
                    "Fault scenarios: exits 0 once all replicas hold every write before BENCH_RESTART_MILLIS (Unix time).")
    @Nullable
    String convergedCommand;

    @Option(
            names = "--verify-command",
            paramLabel = "SHELL",
            description = "Fault scenarios: exits 0 if the replicas are identical.")
    @Nullable
    String verifyCommand;

    @Option(
            names = "--add-node-command",
            paramLabel = "SHELL",
            description =
                    "Fill scenario: starts a node, waits until it owns its ranges, and prints its data size in bytes.")
    @Nullable
    String addNodeCommand;

    @Option(
            names = "--counters-command",
            paramLabel = "SHELL",
            description = "Prints lines of NAME VALUE to record with each window.")
    @Nullable
    String countersCommand;

    /** Takes the place of the options, when the program that runs the command controls the cluster itself. */
    @Nullable
    ClusterControl providedControl;

    private record Result(int exitCode, String output) {}

    /** Fails before any load is sent if a command that fault scenarios need is missing. */
    void requireFaultCommands() {
        if (providedControl != null) {
            return;
        }
        if (killCommand == null || restartCommand == null || convergedCommand == null || verifyCommand == null) {
            throw new IllegalArgumentException(
                    "this scenario needs --kill-command, --restart-command, --converged-command and --verify-command");
        }
    }

    /** Like {@link #requireFaultCommands}, for the fill scenario. */
    void requireBootstrapCommands() {
        if (providedControl == null && (addNodeCommand == null || verifyCommand == null)) {
            throw new IllegalArgumentException("this scenario needs --add-node-command and --verify-command");
        }
    }

    ClusterControl getEffectiveControl() {
        return providedControl == null ? this : providedControl;
    }

    @Override
    public void kill() throws IOException, InterruptedException {
        runSuccessfully("--kill-command", killCommand);
    }

    @Override
    public void restart() throws IOException, InterruptedException {
        runSuccessfully("--restart-command", restartCommand);
    }

    @Override
    public BootstrapResult addNode() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        String output = runSuccessfully("--add-node-command", addNodeCommand).strip();
        if (!output.matches("\\d{1,18}")) {
            throw new IOException("--add-node-command printed '" + output + "' instead of a number of bytes");
        }
        return new BootstrapResult(Duration.ofNanos(System.nanoTime() - startNanos), Long.parseLong(output));
    }

    @Override
    public boolean isConverged(Instant time) throws IOException, InterruptedException {
        var environment = Map.of("BENCH_RESTART_MILLIS", Long.toString(time.toEpochMilli()));
        return runShell("--converged-command", convergedCommand, environment).exitCode() == 0;
    }

    @Override
    public boolean verifyReplicas() throws IOException, InterruptedException {
        return runShell("--verify-command", verifyCommand, Map.of()).exitCode() == 0;
    }

    @Override
    public List<Long> getServerPids() {
        var allPids = new ArrayList<>(pids);
        for (Path file : pidFiles) {
            try {
                allPids.add(Long.parseLong(Files.readString(file).strip()));
            } catch (IOException | NumberFormatException _) {
                // The file is missing or incomplete while its node is down or starting.
            }
        }
        return allPids;
    }

    @Override
    public Map<String, Double> readCounters() throws IOException, InterruptedException {
        var counters = new TreeMap<String, Double>();
        if (countersCommand != null) {
            COUNTER_LINE
                    .matcher(runSuccessfully("--counters-command", countersCommand))
                    .results()
                    .forEach(line -> counters.put(line.group(1), Double.parseDouble(line.group(2))));
        }
        return counters;
    }

    private static String runSuccessfully(String option, @Nullable String command)
            throws IOException, InterruptedException {
        Result result = runShell(option, command, Map.of());
        if (result.exitCode() != 0) {
            throw new IOException(option + " exited with code " + result.exitCode());
        }
        return result.output();
    }

    private static Result runShell(String option, @Nullable String command, Map<String, String> environment)
            throws IOException, InterruptedException {
        if (command == null) {
            throw new IllegalStateException(option + " is not set");
        }
        // A server started in the background would inherit a pipe and keep it open, so the output goes to a file.
        Path outputFile = Files.createTempFile("tutti-bench", ".out");
        try {
            var builder = new ProcessBuilder("sh", "-c", command)
                    .redirectOutput(outputFile.toFile())
                    .redirectError(ProcessBuilder.Redirect.INHERIT);
            builder.environment().putAll(environment);
            Process process = builder.start();
            try {
                process.getOutputStream().close();
                return new Result(process.waitFor(), Files.readString(outputFile));
            } finally {
                process.destroy();
            }
        } finally {
            Files.delete(outputFile);
        }
    }
}
