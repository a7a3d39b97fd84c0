package dev.tutti.bench.scenario;

import dev.tutti.bench.check.Violations;
import dev.tutti.bench.load.CpuMeter;
import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.load.Sample;
import dev.tutti.bench.load.Window;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import dev.tutti.bench.tail.TailAnalyzer;
import dev.tutti.bench.tail.TailSecond;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;

/**
 * Measures phases of load and collects the report of one run. Windows of one generator are contiguous, so every
 * completed request falls in exactly one. Confined to the scenario's thread.
 */
public final class BenchRun {
    private final ClusterControl cluster;
    private final Duration windowDuration;
    private final Duration requestTimeout;
    private final TextReporter reporter;
    private final Violations violations = new Violations();
    private final List<Window> windows = new ArrayList<>();
    private final List<Window> phases = new ArrayList<>();
    private final Map<String, Double> results = new LinkedHashMap<>();
    private final List<String> unmetConditions = new ArrayList<>();
    private double elapsedSeconds;

    /** Completes when the windows so far have been explained, which happens beside the following ones. */
    private CompletableFuture<List<TailSecond>> seconds = CompletableFuture.completedFuture(new ArrayList<>());

    /** The total of a phase and its windows. */
    public record Phase(Window total, List<Window> windows) {}

    /** Blocking work that runs beside the load. */
    public interface Action {
        void run() throws Exception;
    }

    public BenchRun(ClusterControl cluster, Duration windowDuration, Duration requestTimeout, TextReporter reporter) {
        if (!windowDuration.isPositive()) {
            throw new IllegalArgumentException("windowDuration must be positive: " + windowDuration);
        }
        this.cluster = cluster;
        this.windowDuration = windowDuration;
        this.requestTimeout = requestTimeout;
        this.reporter = reporter;
    }

    public ClusterControl getCluster() {
        return cluster;
    }

    public Violations getViolations() {
        return violations;
    }

    public LoadGenerator startLoad(List<OperationSource> sources, Pace pace) {
        var tail = new TailAnalyzer(sources.size(), System.nanoTime(), elapsedSeconds);
        return new LoadGenerator(sources, tail, pace, requestTimeout, new CpuMeter(cluster::getServerPids));
    }

    /** Measures for {@code duration}, in equal windows that are shortened to fit it. */
    public Phase measure(LoadGenerator load, String name, Duration duration) throws InterruptedException {
        return measure(load, name, duration, windowDuration);
    }

    /** Like {@link #measure(LoadGenerator, String, Duration)}, with windows of {@code window}. */
    public Phase measure(LoadGenerator load, String name, Duration duration, Duration window)
            throws InterruptedException {
        long windowCount = Math.ceilDiv(duration.toNanos(), window.toNanos());
        return measureWindows(load, name, duration.dividedBy(Math.max(1, windowCount)), windowCount, () -> true);
    }

    /**
     * Runs {@code action} on another thread, and measures whole windows until it has ended and {@code minimum} has
     * passed.
     */
    public Phase measureDuring(LoadGenerator load, String name, Duration minimum, Action action)
            throws InterruptedException {
        Future<?> task = startTask(() -> {
            action.run();
            return name;
        });
        try {
            long windowCount = Math.max(1, Math.ceilDiv(minimum.toNanos(), windowDuration.toNanos()));
            Phase phase = measureWindows(load, name, windowDuration, windowCount, task::isDone);
            task.get();
            return phase;
        } catch (ExecutionException e) {
            throw new IllegalStateException("phase " + name + " failed: " + e.getCause(), e);
        } finally {
            task.cancel(true);
        }
    }

    /** Runs {@code action} on this thread and records its duration as the result {@code <name>_seconds}. */
    public void runStep(String name, Action action) throws InterruptedException {
        reporter.printStep(name);
        long startNanos = System.nanoTime();
        try {
            action.run();
        } catch (InterruptedException e) {
            throw e;
        } catch (Exception e) {
            throw new IllegalStateException("step " + name + " failed: " + e.getMessage(), e);
        }
        addResult(name + "_seconds", (System.nanoTime() - startNanos) / 1e9);
    }

    public void addResult(String name, double value) {
        results.put(name, value);
    }

    /** Fails the run with {@code description} unless {@code condition} holds. */
    public void require(boolean condition, String description) {
        if (!condition) {
            unmetConditions.add(description);
        }
    }

    public Report createReport() {
        return new Report(
                List.copyOf(windows),
                List.copyOf(phases),
                List.copyOf(seconds.join()),
                new LinkedHashMap<>(results),
                violations.summarize(),
                List.copyOf(unmetConditions));
    }

    private Phase measureWindows(
            LoadGenerator load, String name, Duration window, long minWindowCount, BooleanSupplier isFinished)
            throws InterruptedException {
        var total = new Sample();
        var phaseWindows = new ArrayList<Window>();
        double startSeconds = elapsedSeconds;
        while (phaseWindows.size() < minWindowCount || !isFinished.getAsBoolean()) {
            // Reading counters must not delay the window, so a slow or failed read leaves them out.
            Future<Map<String, Double>> counters = startTask(cluster::readCounters);
            Sample sample = load.takeSample(window);
            counters.cancel(true);
            explainSeconds(load.getTail());
            Window summary = sample.summarize(
                    name, elapsedSeconds, counters.state() == Future.State.SUCCESS ? counters.resultNow() : Map.of());
            elapsedSeconds += summary.durationSeconds();
            total.add(sample);
            phaseWindows.add(summary);
            reporter.printProgress(summary);
        }
        var phase = new Phase(total.summarize(name, startSeconds, Map.of()), List.copyOf(phaseWindows));
        if (!phaseWindows.isEmpty()) {
            windows.addAll(phaseWindows);
            phases.add(phase.total());
        }
        return phase;
    }

    private void explainSeconds(TailAnalyzer tail) {
        seconds = seconds.thenApplyAsync(
                explained -> {
                    long nowNanos = System.nanoTime();
                    explained.addAll(tail.explainSeconds(nowNanos, cluster.readStalls()));
                    return explained;
                },
                Thread.ofPlatform().daemon().name("bench-tail")::start);
    }

    private static <T> Future<T> startTask(Callable<T> callable) {
        var task = new FutureTask<>(callable);
        Thread.ofPlatform().daemon().name("bench-action").start(task);
        return task;
    }
}
