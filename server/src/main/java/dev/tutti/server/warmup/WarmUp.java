package dev.tutti.server.warmup;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.tutti.server.config.Configuration;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compiler compile the request path before clients arrive, by running a {@link SyntheticLoad} on a {@link
 * ScratchCluster}. In most {@link WarmUpPlan plans}, one of its nodes meanwhile fails and returns, and another joins, so that the real events neither
 * link nor interpret that code on the loop.
 * See journal/design/warm-up.md.
 */
public final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

    /** The load ends early after a period of this length in which the compiler was mostly idle. */
    private static final long CHECK_PERIOD_MILLIS = 500;

    /** The share of the period for which the compiler's threads may have worked, on average. */
    private static final double MAX_IDLE_COMPILER_SHARE = 0.15;

    /** Below this count, an idle compiler means that the load is slow, not that the code is compiled. */
    private static final long MIN_REQUEST_COUNT = 50_000;

    /** Below this rate of client requests, a node that restarts keeps up cold. */
    private static final double MIN_REQUESTS_PER_SECOND = 200;

    /** Drivers that connect and prepare their statements stay below this rate. */
    private static final long MAX_IDLE_REQUESTS_PER_SECOND = 1_000;

    /** The rate of client requests from which a warm-up may take all of its timeout. */
    private static final double FULL_LOAD_REQUESTS_PER_SECOND = 10_000;

    /** The share of the timeout for a node without clients, which needs only the rehearsals. */
    private static final double IDLE_TIMEOUT_SHARE = 0.4;

    /** With fewer, a node that catches up has no time for both the rehearsals and the compilation of the request path. */
    private static final int MIN_FULL_PLAN_PROCESSOR_COUNT = 6;

    /** Storage reserves up to 1.25 GiB. With less than this, the scratch files could make it refuse the clients' writes. */
    private static final long MIN_USABLE_BYTES = 2L << 30;

    /** Long enough for the scratch nodes to take the missed writes for a backlog. */
    private static final long OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /**
     * What a starting node can expect.
     *
     * @param requestsPerSecond of clients. A lighter load needs less compiled code, and so less time
     * @param isJoining whether the node is about to get its first ranges. Requests wait for it from then on, so under
     *     any load it may take the whole timeout, at a low priority
     */
    public record Demand(double requestsPerSecond, boolean isJoining) {
        public boolean needsCompiledCode() {
            return requestsPerSecond >= MIN_REQUESTS_PER_SECOND || (isJoining && requestsPerSecond > 0);
        }

        WarmUpPlan choosePlan(int processorCount) {
            if (!needsCompiledCode()) {
                return WarmUpPlan.REHEARSALS;
            } else if (isJoining) {
                return WarmUpPlan.LOW_PRIORITY;
            }
            return processorCount >= ClassPreloader.MIN_LINKING_PROCESSOR_COUNT
                            && processorCount < MIN_FULL_PLAN_PROCESSOR_COUNT
                    ? WarmUpPlan.REQUESTS
                    : WarmUpPlan.FULL;
        }
    }

    private WarmUp() {}

    /**
     * On one processor, the compiler and the real replica leave the scratch cluster too little time to start.
     *
     * @param usableBytes the free space of the disk that holds the scratch directory
     */
    public static boolean isEnabled(Configuration configuration, long usableBytes) {
        return configuration.node().warmUpTimeoutNanos() > 0
                && usableBytes >= MIN_USABLE_BYTES
                && Runtime.getRuntime().availableProcessors() > 1;
    }

    /** Deletes the files of a warm-up during which the node was killed. */
    public static void deleteScratchFiles(Path scratchDirectory) throws IOException {
        ScratchCluster.deleteDirectory(scratchDirectory);
    }

    /**
     * Returns the monotonic time at which a node that started at startNanos must stop preparing for clients. A share of
     * the timeout counts from nowNanos, so that the wait for the cluster does not cut the rehearsals short.
     */
    public static long computeDeadlineNanos(
            Configuration configuration, Demand demand, long startNanos, long nowNanos) {
        double timeoutShare = demand.isJoining() && demand.needsCompiledCode()
                ? 1
                : Math.clamp(demand.requestsPerSecond() / FULL_LOAD_REQUESTS_PER_SECOND, IDLE_TIMEOUT_SHARE, 1);
        long timeoutNanos = configuration.node().warmUpTimeoutNanos();
        return startNanos + Math.min(timeoutNanos, nowNanos - startNanos + (long) (timeoutNanos * timeoutShare));
    }

    /**
     * Blocks until about deadlineNanos at most. A failure is logged, since the node works without this.
     *
     * @return the number of synthetic requests that succeeded, or 0 after a failure
     */
    public static long run(
            Configuration configuration,
            Demand demand,
            long deadlineNanos,
            Path scratchDirectory,
            BooleanSupplier isCancelled) {
        LOGGER.info("Warming up on a scratch cluster before opening the client port");
        return runScratchCluster(
                configuration,
                demand.choosePlan(Runtime.getRuntime().availableProcessors()),
                deadlineNanos,
                scratchDirectory,
                isCancelled);
    }

    /**
     * Warms up a node whose client port is open, at a low priority, for at most warm_up_timeout. It ends once the
     * clients' requests are frequent enough to have the code compiled.
     *
     * @param usableBytes the free space of the disk that holds scratchDirectory
     */
    public static void runWhileIdle(
            Configuration configuration,
            Path scratchDirectory,
            long usableBytes,
            LongSupplier requestsPerSecond,
            BooleanSupplier isCancelled) {
        BooleanSupplier isUnneeded =
                () -> isCancelled.getAsBoolean() || requestsPerSecond.getAsLong() > MAX_IDLE_REQUESTS_PER_SECOND;
        if (usableBytes >= MIN_USABLE_BYTES && !isUnneeded.getAsBoolean()) {
            LOGGER.info("Warming up on a scratch cluster until the clients' load arrives");
            long deadlineNanos = System.nanoTime() + configuration.node().warmUpTimeoutNanos();
            var _ = runScratchCluster(
                    configuration, WarmUpPlan.LOW_PRIORITY, deadlineNanos, scratchDirectory, isUnneeded);
        }
    }

    private static long runScratchCluster(
            Configuration configuration,
            WarmUpPlan plan,
            long deadlineNanos,
            Path scratchDirectory,
            BooleanSupplier isCancelled) {
        BooleanSupplier isOver = () -> isCancelled.getAsBoolean() || hasPassed(deadlineNanos);
        try (var cluster = new ScratchCluster(scratchDirectory, configuration, plan)) {
            var load = new SyntheticLoad(cluster.start(isOver));
            long requestCount = load.runBatches();
            requestCount += plan.hasRehearsals() ? rehearseEvents(cluster, load, isOver) : 0;
            requestCount += plan.waitsForCompiler() ? runUntilCompiled(load, requestCount, isOver) : 0;
            LOGGER.info("Warmed up with {} requests", requestCount);
            return requestCount;
        } catch (TimeoutException _) {
            LOGGER.info(
                    isCancelled.getAsBoolean()
                            ? "The warm-up was cancelled"
                            : "The scratch cluster did not start within warm_up_timeout");
        } catch (IOException | GeneralSecurityException | ExecutionException | RuntimeException e) {
            LOGGER.warn("The warm-up failed, so the first requests will be slow: {}", e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return 0;
    }

    private static long rehearseEvents(ScratchCluster cluster, SyntheticLoad load, BooleanSupplier isOver)
            throws IOException, InterruptedException, ExecutionException {
        load.removeClient(cluster.failNode());
        cluster.requestStatusRepeatedly();
        long requestCount = runLoad(load, OUTAGE_NANOS, isOver);
        requestCount += isOver.getAsBoolean() ? 0 : runLoadUntil(load, cluster.restartNode(), isOver);
        return requestCount + (isOver.getAsBoolean() ? 0 : runLoadUntil(load, cluster.addNode(), isOver));
    }

    private static boolean hasPassed(long deadlineNanos) {
        return System.nanoTime() - deadlineNanos >= 0;
    }

    private static long runLoadUntil(SyntheticLoad load, Future<?> completion, BooleanSupplier isOver)
            throws IOException, InterruptedException, ExecutionException {
        long requestCount = 0;
        while (!completion.isDone() && !isOver.getAsBoolean()) {
            requestCount += load.runBatches();
        }
        if (completion.isDone()) {
            var _ = completion.get();
        }
        return requestCount;
    }

    private static long runUntilCompiled(SyntheticLoad load, long earlierCount, BooleanSupplier isOver)
            throws IOException {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        int threadCount = Integer.parseInt(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("CICompilerCount")
                .getValue());
        double maxIdleMillis = MAX_IDLE_COMPILER_SHARE * threadCount * CHECK_PERIOD_MILLIS;
        long requestCount = 0;
        while (compiler != null && !isOver.getAsBoolean()) {
            long previousCompilationMillis = compiler.getTotalCompilationTime();
            requestCount += runLoad(load, TimeUnit.MILLISECONDS.toNanos(CHECK_PERIOD_MILLIS), isOver);
            if (earlierCount + requestCount >= MIN_REQUEST_COUNT
                    && compiler.getTotalCompilationTime() - previousCompilationMillis < maxIdleMillis) {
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
