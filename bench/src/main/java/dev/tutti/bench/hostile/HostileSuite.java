package dev.tutti.bench.hostile;

import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.ConnectionSettings;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Runs {@link HostileCase}s beside a {@link ProbeClient}. The hostile requests may be refused or time out; the run passes
 * if no node stops, no client is disconnected, no answer is wrong and the probe client is served. Used once.
 */
public final class HostileSuite {
    private static final int MAX_CONCURRENT_CASE_COUNT = 3;
    private static final Executor THREAD_PER_TASK =
            task -> Thread.ofPlatform().daemon().start(task);

    private final ConnectionSettings settings;
    private final List<HostileCase> cases;
    private final SplittableRandom random;
    private final TextReporter reporter;
    private final Violations violations = new Violations();
    private final Map<String, Double> results = new ConcurrentSkipListMap<>();
    private final List<String> unmetConditions = new ArrayList<>();

    public HostileSuite(ConnectionSettings settings, Pattern caseFilter, long seed, TextReporter reporter) {
        this.settings = settings;
        this.reporter = reporter;
        random = new SplittableRandom(seed);
        cases = Arrays.stream(HostileCase.values())
                .filter(candidate -> caseFilter.matcher(candidate.getName()).find())
                .collect(Collectors.toCollection(ArrayList::new));
        if (cases.isEmpty()) {
            throw new IllegalArgumentException("no case matches " + caseFilter + "; the cases are "
                    + Arrays.stream(HostileCase.values())
                            .map(HostileCase::getName)
                            .toList());
        }
    }

    /** Runs each case alone at its largest sizes, then random combinations at random sizes for randomDuration. */
    public Report execute(Duration randomDuration) {
        try (SessionPool pool = SessionPool.connect(settings)) {
            HostileCase.createTables(pool);
            var probeClient = new ProbeClient(pool, violations);
            var isStopped = new AtomicBoolean();
            var probeRun = CompletableFuture.runAsync(() -> probeClient.run(isStopped::get), THREAD_PER_TASK);
            for (int index = 0; index < cases.size() && canContinue(probeRun); index++) {
                runTogether(List.of(cases.get(index)), true);
            }
            long endNanos = System.nanoTime() + randomDuration.toNanos();
            while (System.nanoTime() - endNanos < 0 && canContinue(probeRun)) {
                Collections.shuffle(cases, random);
                runTogether(
                        cases.subList(0, 1 + random.nextInt(Math.min(cases.size(), MAX_CONCURRENT_CASE_COUNT))),
                        random.nextInt(4) == 0);
            }
            isStopped.set(true);
            probeRun.join();
            probeClient.report(results, unmetConditions);
        }
        if (results.keySet().stream().anyMatch(name -> name.endsWith(DriverErrors.CLOSED_CONNECTION))) {
            unmetConditions.add("no client is disconnected");
        }
        return new Report(List.of(), List.of(), List.of(), results, violations.summarize(), unmetConditions);
    }

    private boolean canContinue(CompletableFuture<Void> probeRun) {
        return !probeRun.isDone() && unmetConditions.isEmpty();
    }

    private void runTogether(List<HostileCase> selected, boolean usesMaximumSizes) {
        reporter.printStep(selected.stream().map(HostileCase::getName).collect(Collectors.joining(" + "))
                + (usesMaximumSizes ? ", at the largest sizes" : ""));
        var runs = new ArrayList<CompletableFuture<Void>>();
        for (HostileCase hostileCase : selected) {
            SplittableRandom caseRandom = random.split();
            runs.add(CompletableFuture.runAsync(
                    () -> runCase(hostileCase, caseRandom, usesMaximumSizes), THREAD_PER_TASK));
        }
        for (CompletableFuture<Void> run : runs) {
            Throwable failure = run.handle((_, thrown) -> thrown).join();
            if (failure != null) {
                unmetConditions.add("every case connects and writes its data: " + failure.getCause());
            }
        }
    }

    private void runCase(HostileCase hostileCase, SplittableRandom caseRandom, boolean usesMaximumSizes) {
        try (SessionPool pool = SessionPool.connect(settings)) {
            hostileCase.run(new Burst(hostileCase.getName(), pool, caseRandom, usesMaximumSizes, results, violations));
        }
    }
}
