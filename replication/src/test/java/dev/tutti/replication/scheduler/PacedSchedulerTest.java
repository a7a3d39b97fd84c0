package dev.tutti.replication.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.Clock;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacedSchedulerTest {
    private static final String QUEUE_BESIDE_CATCH_UP = "the longest queue of requests beside a catch-up";
    private static final long MILLISECOND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long SLICE_NANOS = 5 * MILLISECOND_NANOS;
    private static final Duration WINDOW = Duration.ofSeconds(5);

    /** The controller tries one increment above the minimum in every second period. */
    private static final double MEAN_MIN_SHARE =
            BackgroundController.MIN_PROCESSOR_SHARE * (1 + BackgroundShare.RELATIVE_INCREMENT / 2);

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop =
            new MeteredLoop(simulation.addMachine("10.0.0.1").startProcess().getLoop(0));
    private final BackgroundController controller =
            new BackgroundController(loop.getClock().getMonotonicNanos(), 1);
    private final PacedScheduler scheduler = new PacedScheduler(loop, controller);
    private long cpuNanos;
    private long blockedNanos;

    @Test
    void pacesBackgroundRequestsOnlyUnderLiveTraffic() {
        for (int count = 0; count < 4 * LiveTraffic.MIN_REQUEST_COUNT; count++) {
            simulation.runFor(Duration.ofMillis(100));
            scheduler.recordLiveRequest();
            assertThat(scheduler.useShare()).isInfinite();
        }

        for (int count = 0; count < 2 * LiveTraffic.MIN_REQUEST_COUNT; count++) {
            scheduler.recordLiveRequest();
        }
        assertThat(new PacedScheduler(loop, controller).useShare()).isLessThanOrEqualTo(BackgroundShare.MAX_SHARE);

        simulation.runFor(WINDOW);
        assertThat(scheduler.hasLiveTraffic()).isFalse();
    }

    @Test
    void runsEachScanSliceOnceWithinItsMaximumDelay() {
        int sliceCount = 1_000;
        var runCounts = new int[sliceCount];
        for (int index = 0; index < sliceCount; index++) {
            int sliceIndex = index;
            loop.requireSuccess(scheduler.runBlocking(JobKind.SCAN, () -> {
                cpuNanos += SLICE_NANOS;
                return ++runCounts[sliceIndex];
            }));
        }

        simulation.runFor(Duration.ofNanos(PacedScheduler.MAX_SCAN_DELAY_NANOS / 2));
        assertThat(runCounts).contains(0, 1);
        simulation.runFor(Duration.ofNanos(PacedScheduler.MAX_SCAN_DELAY_NANOS));
        assertThat(runCounts).containsOnly(1);
        simulation.runFor(WINDOW);
        assertThat(runCounts).containsOnly(1);
    }

    @Test
    void usesMaximumShareWithoutLiveRequests() {
        startEndlessJob(JobKind.REPAIR);

        assertThat(measureShare()).isCloseTo(BackgroundShare.MAX_SHARE, withinPercentage(5));
    }

    @Test
    void remoteSliceDelaysOthersOnlyByItsProcessorTime() {
        loop.execute(() -> {
            var _ = scheduler.runRemote(JobKind.SNAPSHOT, () -> blockedNanos += TimeUnit.MINUTES.toNanos(1));
        });
        simulation.runFor(Duration.ofMillis(100));
        startEndlessJob(JobKind.REPAIR);

        assertThat(blockedNanos).isGreaterThanOrEqualTo(TimeUnit.MINUTES.toNanos(1));
        assertThat(measureShare()).isCloseTo(BackgroundShare.MAX_SHARE, withinPercentage(5));
    }

    @Test
    void staysNearMinimumShareIfMoreSlowsRequests() {
        startSlowRequests(() -> !controller.getProcessor().isAtMinimum());
        startEndlessJob(JobKind.AUDIT);
        startEndlessJob(JobKind.COMPACTION);

        assertThat(measureShare()).isCloseTo(MEAN_MIN_SHARE, withinPercentage(5));
    }

    @Test
    void givesTransferAndCompactionTheMinimumShareEach() {
        long transferSliceNanos = SLICE_NANOS / 10;
        var transferNanos = new AtomicLong();
        startSlowRequests(() -> !controller.getProcessor().isAtMinimum());
        startEndlessJob(JobKind.COMPACTION);
        loop.requireSuccess(Futures.repeatWhile(
                loop,
                () -> scheduler
                        .runOnLoop(JobKind.REPAIR, () -> {
                            cpuNanos += transferSliceNanos;
                            return transferNanos.addAndGet(transferSliceNanos);
                        })
                        .thenCompose(_ -> loop.delay(MILLISECOND_NANOS))
                        .thenApply(_ -> true)));

        assertThat(measureShare(transferNanos::get)).isCloseTo(MEAN_MIN_SHARE, withinPercentage(5));
        assertThat(measureShare(() -> cpuNanos - transferNanos.get())).isCloseTo(MEAN_MIN_SHARE, withinPercentage(5));
    }

    /** The flushes stand for any rate of writes, which must not raise the minimum. */
    @Test
    void keepsAllJobsWithinTheMinimumSharesOfBothLanes() {
        var flushNanos = new AtomicLong();
        startSlowRequests(() -> !controller.getProcessor().isAtMinimum());
        for (JobKind kind : EnumSet.complementOf(EnumSet.of(JobKind.FLUSH))) {
            startEndlessJob(kind);
        }
        loop.scheduleRepeatedly(
                10 * SLICE_NANOS,
                () -> loop.requireSuccess(scheduler.runBlocking(JobKind.FLUSH, () -> {
                    cpuNanos += SLICE_NANOS;
                    return flushNanos.addAndGet(SLICE_NANOS);
                })));

        assertThat(measureShare(() -> cpuNanos - flushNanos.get())).isCloseTo(2 * MEAN_MIN_SHARE, withinPercentage(5));
    }

    /** Admission keeps the latency of a saturated node constant, however many requests background work displaces. */
    @Test
    void holdsTransfersAtTheMinimumSharesWhileAnotherShardRefusesRequests() {
        startSlowRequests(() -> true);
        simulation.runFor(WINDOW);
        var isSaturated = new AtomicBoolean(true);
        var otherShard = new PacedScheduler(loop, controller);
        loop.scheduleRepeatedly(100 * MILLISECOND_NANOS, () -> {
            if (isSaturated.get()) {
                otherShard.recordRefusal();
            }
        });
        startEndlessJob(JobKind.REPAIR);

        assertThat(measureShare()).isCloseTo(BackgroundController.MIN_PROCESSOR_SHARE, withinPercentage(5));

        isSaturated.set(false);
        assertThat(measureShare()).isGreaterThan(0.8 * BackgroundShare.MAX_SHARE);
    }

    @Test
    void usesMaximumShareIfRequestsAreAsSlowWithoutBackgroundWork() {
        startSlowRequests(() -> true);
        simulation.runFor(WINDOW);
        startEndlessJob(JobKind.REPAIR);

        assertThat(measureShare()).isCloseTo(BackgroundShare.MAX_SHARE, withinPercentage(5));
    }

    @Test
    void keepsMostOfItsShareWhileItMeasuresSlowRequestsAgain() {
        startSlowRequests(() -> true);
        startEndlessJob(JobKind.REPAIR);

        double meanShare =
                DoubleStream.generate(this::measureShare).limit(12).average().orElseThrow();

        assertThat(meanShare).isGreaterThan(0.8 * BackgroundShare.MAX_SHARE);
    }

    @Test
    void forgetsSlowPeriodThatPrecededTheBackgroundWork() {
        var isCold = new AtomicBoolean(true);
        startRequests(scheduler, () -> isCold.get() ? 100 * MILLISECOND_NANOS : computeContendedLatencyNanos());
        simulation.runFor(WINDOW);
        startEndlessJob(JobKind.COMPACTION);
        simulation.runFor(WINDOW);

        isCold.set(false);
        simulation.runFor(WINDOW);

        assertThat(measureShare()).isLessThan(1);
    }

    /**
     * Requests and a catch-up share one processor, as after a partition has healed. The queue that the catch-up causes
     * outlasts it, and must not count as the latency without background work.
     */
    @ParameterizedTest
    @ValueSource(doubles = {0.45, 0.6, 0.7, 0.78})
    void keepsQueueShortIfRequestsShareTheProcessor(double requestLoad) {
        SharedProcessor queue = runCatchUpBesideRequests(requestLoad);

        assertThat(measureShare()).isGreaterThanOrEqualTo(BackgroundController.MIN_PROCESSOR_SHARE);
        assertThat(Duration.ofNanos(queue.maxQueuedNanos)).isLessThan(Duration.ofMillis(50));
    }

    /** The requests fit the processor, but leave less than the minimum share. See docs/reference/known-issues.md. */
    @Test
    @ExpectedFailure(QUEUE_BESIDE_CATCH_UP)
    void keepsQueueShortIfRequestsLeaveLessThanTheMinimumShare() {
        SharedProcessor queue = runCatchUpBesideRequests(0.9);

        assertThat(measureShare()).isPositive();
        assertThat(Duration.ofNanos(queue.maxQueuedNanos))
                .as(QUEUE_BESIDE_CATCH_UP)
                .isLessThan(Duration.ofMillis(50));
    }

    private SharedProcessor runCatchUpBesideRequests(double requestLoad) {
        var queue = new SharedProcessor(requestLoad);
        startRequests(scheduler, queue::computeLatencyNanos);
        simulation.runFor(WINDOW);

        loop.requireSuccess(Futures.repeatWhile(
                loop,
                () -> scheduler
                        .runOnLoop(JobKind.REPAIR, () -> cpuNanos += SLICE_NANOS)
                        .thenCompose(_ -> loop.delay(SLICE_NANOS))
                        .thenApply(_ -> true)));
        simulation.runFor(WINDOW.multipliedBy(6));
        return queue;
    }

    @Test
    void doesNotLearnBaselineFromBackgroundWorkOfAnotherShard() {
        startEndlessJob(JobKind.COMPACTION);
        simulation.runFor(WINDOW);
        startRequests(new PacedScheduler(loop, controller), this::computeContendedLatencyNanos);
        simulation.runFor(WINDOW.multipliedBy(20));

        assertThat(measureShare()).isLessThan(1);
    }

    @Test
    void staysNearMinimumDiskShareIfMoreSlowsTheLog() {
        startSlowLogWrites(() -> !controller.getDisk().isAtMinimum());

        double expectedShare = BackgroundController.MIN_DISK_SHARE * (1 + BackgroundShare.RELATIVE_INCREMENT / 2);
        assertThat(measureDiskShare()).isCloseTo(expectedShare, withinPercentage(5));
    }

    @Test
    void usesMaximumDiskShareIfTheLogIsAsSlowWithoutBackgroundWork() {
        startSlowLogWrites(() -> true);
        simulation.runFor(WINDOW);

        assertThat(measureDiskShare()).isCloseTo(BackgroundShare.MAX_SHARE, withinPercentage(5));
    }

    @Test
    void doesNotPaceFlushes() {
        startSlowRequests(() -> !controller.getProcessor().isAtMinimum());
        startEndlessJob(JobKind.FLUSH);

        assertThat(measureShare()).isGreaterThan(BackgroundShare.MAX_SHARE);
    }

    @Test
    void reportsFailedSlicesAndRunsLaterOnes() {
        var expected = new IOException("slice failed");
        for (int index = 0; index < 10; index++) {
            CompletableFuture<?> slice = scheduler.runBlocking(JobKind.REPAIR, () -> {
                throw expected;
            });
            Throwable actual = simulation.await(slice.handle((_, failure) -> Futures.unwrap(failure)));
            assertThat(actual).isSameAs(expected);
        }
    }

    private void startEndlessJob(JobKind kind) {
        loop.requireSuccess(Futures.repeatWhile(
                loop,
                () -> scheduler
                        .runOnLoop(kind, () -> cpuNanos += SLICE_NANOS)
                        .thenCompose(_ -> loop.delay(MILLISECOND_NANOS))
                        .thenApply(_ -> true)));
    }

    /** Starts a job that only waits for the disk, and returns that time per elapsed time. */
    private double measureDiskShare() {
        loop.requireSuccess(Futures.repeatWhile(
                loop,
                () -> scheduler
                        .runBlocking(JobKind.COMPACTION, () -> blockedNanos += SLICE_NANOS)
                        .thenApply(_ -> true)));
        return measureShare(() -> blockedNanos);
    }

    private void startSlowRequests(BooleanSupplier isSlow) {
        startOperations(scheduler::recordLatency, isSlow);
    }

    /** Returns a latency that grows with the share of background work, with a random variation of a half. */
    private long computeContendedLatencyNanos() {
        double share = controller.getProcessor().getShare();
        return (long) (4 * MILLISECOND_NANOS * share * loop.getRandom().nextDouble(1, 1.5));
    }

    /** One request in five takes latencyNanos, and the others take no time. */
    private void startRequests(PacedScheduler shardScheduler, LongSupplier latencyNanos) {
        startOperations(shardScheduler::recordLatency, latencyNanos);
    }

    /** The log has a scheduler of its own, which sees no slices. */
    private void startSlowLogWrites(BooleanSupplier isSlow) {
        startOperations(new PacedScheduler(loop, controller)::recordDiskLatency, isSlow);
    }

    /** One operation in five is slow while isSlow holds. */
    private void startOperations(BiConsumer<Long, Long> recorder, BooleanSupplier isSlow) {
        startOperations(recorder, () -> isSlow.getAsBoolean() ? 100 * MILLISECOND_NANOS : 0);
    }

    private void startOperations(BiConsumer<Long, Long> recorder, LongSupplier latencyNanos) {
        loop.scheduleRepeatedly(MILLISECOND_NANOS, () -> {
            for (int index = 0; index < 5; index++) {
                recorder.accept(loop.getClock().getMonotonicNanos(), index == 0 ? latencyNanos.getAsLong() : 0);
            }
        });
    }

    /** Returns the processor time of the slices per elapsed time, once the controller has settled. */
    private double measureShare() {
        return measureShare(() -> cpuNanos);
    }

    private double measureShare(LongSupplier usedNanos) {
        simulation.runFor(WINDOW);
        long startNanos = usedNanos.getAsLong();
        simulation.runFor(WINDOW);
        return (double) (usedNanos.getAsLong() - startNanos) / WINDOW.toNanos();
    }

    /** Queues the work of requests and of slices that exceeds the elapsed time. */
    private final class SharedProcessor {
        private final double requestLoad;
        private long updateNanos = loop.getClock().getMonotonicNanos();
        private long countedCpuNanos;
        private long queuedNanos;
        private long maxQueuedNanos;

        SharedProcessor(double requestLoad) {
            this.requestLoad = requestLoad;
        }

        long computeLatencyNanos() {
            long nowNanos = loop.getClock().getMonotonicNanos();
            long spareNanos = (long) ((1 - requestLoad) * (nowNanos - updateNanos));
            queuedNanos = Math.max(0, queuedNanos + cpuNanos - countedCpuNanos - spareNanos);
            maxQueuedNanos = Math.max(maxQueuedNanos, queuedNanos);
            countedCpuNanos = cpuNanos;
            updateNanos = nowNanos;
            return MILLISECOND_NANOS + queuedNanos;
        }
    }

    /** A simulated loop whose clock shows cpuNanos as its processor time. */
    private final class MeteredLoop implements EventLoop, Clock {
        private final EventLoop delegate;

        MeteredLoop(EventLoop delegate) {
            this.delegate = delegate;
        }

        @Override
        public MemoryAccount getMemory() {
            return delegate.getMemory();
        }

        @Override
        public long getThreadCpuNanos() {
            return cpuNanos;
        }

        @Override
        public long getThreadBlockedNanos() {
            return blockedNanos;
        }

        @Override
        public long getWallMicros() {
            return delegate.getClock().getWallMicros();
        }

        @Override
        public long getMonotonicNanos() {
            return delegate.getClock().getMonotonicNanos();
        }

        @Override
        public Clock getClock() {
            return this;
        }

        @Override
        public RandomGenerator getRandom() {
            return delegate.getRandom();
        }

        @Override
        public void execute(Runnable task) {
            delegate.execute(task);
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
            return delegate.schedule(delayNanos, task);
        }

        @Override
        public void runAfterBatch(Runnable task) {
            delegate.runAfterBatch(task);
        }

        @Override
        public <T> CompletableFuture<T> submitBlocking(WorkClass workClass, Callable<T> task) {
            return delegate.submitBlocking(workClass, task);
        }
    }
}
