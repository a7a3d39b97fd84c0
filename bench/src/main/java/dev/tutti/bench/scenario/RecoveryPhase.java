package dev.tutti.bench.scenario;

import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.Window;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The end of every fault scenario: restart the killed nodes under load and wait until the replicas are identical.
 *
 * @param deadline the time from the start of the restart within which the replicas must be identical
 * @param afterConvergence how long the load continues afterwards
 * @param verifiesReplicas whether a full comparison of the replicas follows the load
 */
public record RecoveryPhase(Duration deadline, Duration afterConvergence, boolean verifiesReplicas) {
    /** The result that holds the seconds from the start of the restart until convergence. */
    public static final String CONVERGENCE_SECONDS = "convergence_seconds";
    /** The result that holds the seconds from the start of the restart until the client ports were open. */
    public static final String RESTART_SECONDS = "restart_seconds";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** Polling continues past the deadline, so that a miss is reported with its size. */
    private static final int TIMEOUT_DEADLINE_MULTIPLE = 3;

    private static final class Timings {
        double restartSeconds;
        double convergenceSeconds;
        boolean converged;
        final Map<String, Double> counterIncreases = new TreeMap<>();
    }

    public RecoveryPhase(Duration deadline, Duration afterConvergence) {
        this(deadline, afterConvergence, true);
    }

    /** Returns the windows from the restart to the end. */
    List<Window> restartAndMeasure(BenchRun run, LoadGenerator load) throws InterruptedException {
        var timings = new Timings();
        var catchUp =
                run.measureDuring(load, "catch-up", Duration.ZERO, () -> restartAndPoll(run.getCluster(), timings));
        run.addResult(RESTART_SECONDS, timings.restartSeconds);
        timings.counterIncreases.forEach((name, increase) -> run.addResult("catch_up_" + name, increase));
        if (timings.converged) {
            run.addResult(CONVERGENCE_SECONDS, timings.convergenceSeconds);
        }
        run.require(
                timings.converged && timings.convergenceSeconds <= deadline.toMillis() / 1e3,
                "replicas were not identical within %d s of the restart".formatted(deadline.toSeconds()));
        var converged = run.measure(load, "converged", timings.converged ? afterConvergence : Duration.ZERO);
        return Stream.concat(catchUp.windows().stream(), converged.windows().stream())
                .toList();
    }

    void verifyReplicasIfEnabled(BenchRun run) throws InterruptedException {
        if (verifiesReplicas) {
            verifyReplicas(run);
        }
    }

    /** Compares the replicas. Must precede any read-back, whose read repair would hide differences. */
    static void verifyReplicas(BenchRun run) throws InterruptedException {
        run.runStep(
                "verify",
                () -> run.require(run.getCluster().verifyReplicas(), "the full comparison found differing replicas"));
    }

    private void restartAndPoll(ClusterControl cluster, Timings timings) throws IOException, InterruptedException {
        Map<String, Double> initialCounters = cluster.readCounters();
        Instant restartTime = Instant.now();
        long startNanos = System.nanoTime();
        cluster.restart();
        timings.restartSeconds = (System.nanoTime() - startNanos) / 1e9;
        while (!cluster.isConverged(restartTime)) {
            if (System.nanoTime() - startNanos > deadline.toNanos() * TIMEOUT_DEADLINE_MULTIPLE) {
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        timings.convergenceSeconds = (System.nanoTime() - startNanos) / 1e9;
        timings.converged = true;
        cluster.readCounters().forEach((name, value) -> {
            if (name.endsWith("_total")) {
                timings.counterIncreases.put(name, value - initialCounters.getOrDefault(name, 0.0));
            }
        });
    }
}
