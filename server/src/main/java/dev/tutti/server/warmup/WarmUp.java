package dev.tutti.server.warmup;

import dev.tutti.server.config.Configuration;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compiler compile the request path before clients arrive, by running a {@link SyntheticLoad} on a {@link
 * ScratchCluster}. One of its nodes then fails, so that a real failure does not load and link that code on the loop.
 * See journal/warm-up.md.
 */
public final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

    /** The load ends early after a period of this length in which the compiler was mostly idle. */
    private static final long CHECK_PERIOD_MILLIS = 1_000;

    private static final long MAX_IDLE_COMPILATION_MILLIS = CHECK_PERIOD_MILLIS / 5;

    /** Below this count, an idle compiler means that the load is slow, not that the code is compiled. */
    private static final long MIN_REQUEST_COUNT = 50_000;

    /** Enough for the first compiler tier to compile the request path. */
    private static final long MIN_JOIN_REQUEST_COUNT = 2_000;

    /** Below this rate of client requests, a node that restarts keeps up cold. */
    private static final double MIN_REQUESTS_PER_SECOND = 200;

    /** The rate of client requests from which a warm-up may take all of its timeout. */
    private static final double FULL_LOAD_REQUESTS_PER_SECOND = 10_000;

    /** Even a light load gains from loaded classes and the first compiler tier. */
    private static final double MIN_TIMEOUT_SHARE = 0.2;

    /** Long enough for the retries of hints and probes. */
    private static final long OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** What runs on the scratch cluster before its outage. */
    private interface Exercise {
        /** Returns the number of requests that succeeded. */
        long run(ScratchCluster cluster, SyntheticLoad load)
                throws IOException, InterruptedException, ExecutionException, TimeoutException;
    }

    private WarmUp() {}

    /** On one processor, the compiler and the real replica leave the scratch cluster too little time to start. */
    public static boolean isEnabled(Configuration configuration) {
        return configuration.node().warmUpTimeoutNanos() > 0
                && Runtime.getRuntime().availableProcessors() > 1;
    }

    /**
     * Blocks for about {@code warm_up_timeout} at most. A failure is logged, since the node works without this.
     *
     * @param requestsPerSecond the client load that the node expects. A lighter load needs less compiled code, and so
     *     less time
     * @param isJoining whether the node is about to get its first ranges. Requests wait for it from then on, so under
     *     any load it first takes a scratch node through a join, at a low priority and for up to the whole timeout
     * @return the number of synthetic requests that succeeded
     */
    public static long run(
            Configuration configuration,
            double requestsPerSecond,
            boolean isJoining,
            Path scratchDirectory,
            BooleanSupplier isCancelled) {
        boolean runsJoin = isJoining && requestsPerSecond > 0;
        double timeoutShare = requestsPerSecond < MIN_REQUESTS_PER_SECOND
                ? 0
                : Math.clamp(requestsPerSecond / FULL_LOAD_REQUESTS_PER_SECOND, MIN_TIMEOUT_SHARE, 1);
        if (timeoutShare == 0 && !runsJoin) {
            return 0;
        }
        long startNanos = System.nanoTime();
        long timeoutNanos = configuration.node().warmUpTimeoutNanos();
        long loadDeadlineNanos = startNanos + (long) (timeoutNanos * timeoutShare);
        long deadlineNanos = runsJoin ? startNanos + timeoutNanos : loadDeadlineNanos;
        LOGGER.info("Warming up on a scratch cluster before opening the client port");
        long totalCount = runOnScratchCluster(
                configuration, scratchDirectory, runsJoin, deadlineNanos, isCancelled, (cluster, load) -> {
                    long requestCount = 0;
                    if (runsJoin) {
                        cluster.addNode(deadlineNanos);
                        requestCount = runLoadDuringJoin(
                                cluster, load, () -> isCancelled.getAsBoolean() || hasPassed(deadlineNanos));
                    }
                    return requestCount
                            + runUntilCompiled(load, () -> isCancelled.getAsBoolean() || hasPassed(loadDeadlineNanos));
                });
        LOGGER.info("Warmed up with {} requests", totalCount);
        return totalCount;
    }

    /**
     * For a node that needed no warm-up and serves already. Blocks for a second or two, and returns like {@link #run}.
     */
    public static long rehearseOutage(Configuration configuration, Path scratchDirectory, BooleanSupplier isCancelled) {
        long deadlineNanos = System.nanoTime() + configuration.node().warmUpTimeoutNanos();
        return runOnScratchCluster(
                configuration, scratchDirectory, true, deadlineNanos, isCancelled, (_, load) -> load.runBatches());
    }

    private static long runOnScratchCluster(
            Configuration configuration,
            Path directory,
            boolean isLowPriority,
            long deadlineNanos,
            BooleanSupplier isCancelled,
            Exercise exercise) {
        try (var cluster = new ScratchCluster(directory, configuration, isLowPriority)) {
            var load = new SyntheticLoad(cluster.start(deadlineNanos));
            long requestCount = exercise.run(cluster, load);
            load.removeClient(cluster.failNode());
            return requestCount + runLoad(load, OUTAGE_NANOS, isCancelled);
        } catch (IOException | GeneralSecurityException | ExecutionException | TimeoutException | RuntimeException e) {
            LOGGER.warn("The warm-up failed, so the first requests will be slow: {}", e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return 0;
    }

    private static boolean hasPassed(long deadlineNanos) {
        return System.nanoTime() - deadlineNanos >= 0;
    }

    private static long runLoadDuringJoin(ScratchCluster cluster, SyntheticLoad load, BooleanSupplier isOver)
            throws IOException {
        long requestCount = 0;
        while ((requestCount < MIN_JOIN_REQUEST_COUNT || !cluster.hasCompletedJoin()) && !isOver.getAsBoolean()) {
            requestCount += load.runBatches();
        }
        return requestCount;
    }

    private static long runUntilCompiled(SyntheticLoad load, BooleanSupplier isOver) throws IOException {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        long requestCount = 0;
        while (compiler != null && !isOver.getAsBoolean()) {
            long previousCompilationMillis = compiler.getTotalCompilationTime();
            requestCount += runLoad(load, TimeUnit.MILLISECONDS.toNanos(CHECK_PERIOD_MILLIS), isOver);
            if (requestCount >= MIN_REQUEST_COUNT
                    && compiler.getTotalCompilationTime() - previousCompilationMillis < MAX_IDLE_COMPILATION_MILLIS) {
                break;
            }
        }
        return requestCount;
    }

    private static long runLoad(SyntheticLoad load, long durationNanos, BooleanSupplier isOver) throws IOException {
        long endNanos = System.nanoTime() + durationNanos;
        long requestCount = 0;
        while (!hasPassed(endNanos) && !isOver.getAsBoolean()) {
            requestCount += load.runBatches();
        }
        return requestCount;
    }
}
