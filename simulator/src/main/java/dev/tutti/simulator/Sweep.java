package dev.tutti.simulator;

import dev.tutti.simulator.SeededRun.Result;
import dev.tutti.simulator.fault.FaultProfile;
import dev.tutti.simulator.model.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.slf4j.event.Level;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The simulator's command line. Exits with 1 if any seed fails. SIGINT and SIGTERM also print the summary. */
@Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs the production storage, cluster and replication code under seeded faults.",
        subcommands = ScaleRun.class)
public final class Sweep implements Callable<Integer> {
    private static final int MAX_LISTED_SEED_COUNT = 12;
    private static final int MAX_KIND_LENGTH = 160;
    private static final int SEEDS_PER_PROGRESS_LINE = 100;

    @Option(names = "--first-seed", description = "The first seed of the sweep.")
    private long firstSeed;

    @Option(names = "--seed-count", description = "The number of consecutive seeds.")
    private long seedCount = 1_000;

    @Option(names = "--profile", description = "The faults to favour: ${COMPLETION-CANDIDATES}.")
    private FaultProfile profile = FaultProfile.MIXED;

    @Option(names = "--threads", description = "The number of seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--fail-fast", description = "Start no further seed after a failure.")
    private boolean isFailFast;

    @Option(names = "--replay", paramLabel = "SEED", description = "Run only these seeds, and print their full traces.")
    private List<Long> replayedSeeds = new ArrayList<>();

    private final SortedMap<String, List<Long>> seedsByFailureKind = new TreeMap<>();
    private History.Counts counts = History.Counts.ZERO;
    private long completedCount;
    private long eventCount;
    private volatile boolean hasFailure;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Sweep()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        // A signal ends the JVM without a return from this method.
        Runtime.getRuntime().addShutdownHook(new Thread(this::printSummary));
        if (replayedSeeds.isEmpty()) {
            sweepSeeds();
        } else {
            replayedSeeds.forEach(this::replaySeed);
        }
        return hasFailure ? 1 : 0;
    }

    private void sweepSeeds() throws InterruptedException, ExecutionException {
        var nextSeed = new AtomicLong(firstSeed);
        Runnable worker = () -> {
            for (long seed = nextSeed.getAndIncrement();
                    seed < firstSeed + seedCount && !(isFailFast && hasFailure);
                    seed = nextSeed.getAndIncrement()) {
                Thread.currentThread().setName("seed " + seed);
                record(SeededRun.run(seed, profile, Level.ERROR));
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<Callable<Object>> workers = IntStream.range(0, threadCount)
                    .mapToObj(_ -> Executors.callable(worker))
                    .toList();
            for (Future<Object> outcome : executor.invokeAll(workers)) {
                outcome.get();
            }
        }
    }

    private void replaySeed(long seed) {
        Result result = SeededRun.run(seed, profile, Level.DEBUG);
        System.out.println(result.trace());
        if (result.failure() != null) {
            result.failure().printStackTrace(System.out);
        }
        System.out.printf("seed %d: trace hash %016x%n", seed, result.traceHash());
        record(result);
    }

    private synchronized void record(Result result) {
        completedCount++;
        eventCount += result.eventCount();
        counts = counts.add(result.counts());
        Throwable failure = result.failure();
        if (failure != null) {
            hasFailure = true;
            System.err.printf("seed %d failed: %s%n", result.seed(), describeKind(failure));
            seedsByFailureKind
                    .computeIfAbsent(describeKind(failure), _ -> new ArrayList<>())
                    .add(result.seed());
        }
        if (completedCount % SEEDS_PER_PROGRESS_LINE == 0) {
            System.err.printf("finished %d of %d seeds, %d failed%n", completedCount, seedCount, countFailedSeeds());
        }
    }

    /** Returns the start of the root cause's message without its numbers, so that equal failures group together. */
    private static String describeKind(Throwable failure) {
        if (failure.getCause() != null) {
            return describeKind(failure.getCause());
        }
        String message = Objects.requireNonNullElse(failure.getMessage(), "");
        String kind = failure instanceof AssertionError
                ? message.replaceAll("(?s)^((no progress: )?[^:]*).*", "$1")
                : failure.toString();
        kind = kind.replaceAll("-?\\d+([.#]\\d+)*", "N").replace('\n', ' ');
        return kind.substring(0, Math.min(kind.length(), MAX_KIND_LENGTH));
    }

    private synchronized void printSummary() {
        seedsByFailureKind.forEach((kind, seeds) -> System.out.printf(
                "FAILED %d seeds %s: %s%n",
                seeds.size(),
                seeds.stream().sorted().limit(MAX_LISTED_SEED_COUNT).toList(),
                kind));
        System.out.printf(
                "%d seeds, %d failed, %d events, %s%n", completedCount, countFailedSeeds(), eventCount, counts);
    }

    private int countFailedSeeds() {
        return seedsByFailureKind.values().stream().mapToInt(List::size).sum();
    }
}
