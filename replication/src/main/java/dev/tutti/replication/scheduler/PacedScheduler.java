package dev.tutti.replication.scheduler;

import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.WorkClass;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Runs one shard's background slices within the {@link BackgroundController}'s share. Credit accrues at that share
 * and each slice pays its processor time. Elapsed time would charge it for waiting on a busy processor, and starve it
 * just when the floor matters. {@link SliceQueue} decides which slice runs next. Confined to the shard's event loop.
 */
public final class PacedScheduler implements BackgroundScheduler {
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Bounds the pause after an unusually long slice. */
    private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** One slice can use the processor while another waits for the disk. */
    private static final int MAX_RUNNING_COUNT = 2;

    /** A period with no more background work than this counts as having none. */
    private static final long MAX_IDLE_CPU_NANOS = BackgroundController.PERIOD_NANOS / 10;

    private final EventLoop loop;
    private final BackgroundController controller;
    private final SliceQueue waitingSlices = new SliceQueue();
    private int runningCount;
    private boolean isWakeupScheduled;
    private long creditNanos;
    private long creditUpdateNanos;

    private final LatencyBaseline baseline = new LatencyBaseline();
    private long previousPeriodCpuNanos;

    private long periodCpuNanos;
    private long reportNanos;
    private long requestCount;
    private long slowCount;

    public PacedScheduler(EventLoop loop, BackgroundController controller) {
        this.loop = loop;
        this.controller = controller;
        creditUpdateNanos = loop.getClock().getMonotonicNanos();
        reportNanos = creditUpdateNanos;
    }

    /** Records the latency of a live request that this shard coordinated or served. */
    public void recordLatency(long nowNanos, long latencyNanos) {
        if (controller.getShare() <= BackgroundController.MIN_SHARE
                || Math.max(previousPeriodCpuNanos, periodCpuNanos) <= MAX_IDLE_CPU_NANOS) {
            baseline.addSample(latencyNanos);
        }
        requestCount++;
        if (baseline.isSlow(latencyNanos)) {
            slowCount++;
        }
        reportIfDue(nowNanos);
    }

    private void reportIfDue(long nowNanos) {
        if (nowNanos - reportNanos >= BackgroundController.PERIOD_NANOS) {
            controller.report(nowNanos, requestCount, slowCount);
            previousPeriodCpuNanos = periodCpuNanos;
            periodCpuNanos = 0;
            reportNanos = nowNanos;
            requestCount = 0;
            slowCount = 0;
        }
    }

    @Override
    public <T> CompletableFuture<T> runBlocking(JobKind kind, Callable<T> slice) {
        WorkClass workClass = kind == JobKind.SNAPSHOT ? WorkClass.BACKUP_COPY : WorkClass.BACKGROUND;
        return submit(new Slice<>(kind, slice, task -> loop.submitBlocking(workClass, task)));
    }

    @Override
    public <T> CompletableFuture<T> runOnLoop(JobKind kind, Callable<T> slice) {
        return submit(new Slice<>(kind, slice, this::callOnLoop));
    }

    private <T> CompletableFuture<T> callOnLoop(Callable<T> task) {
        var result = new CompletableFuture<T>();
        // A timer, unlike a task, lets the sockets have their turn between two slices.
        loop.schedule(0, () -> {
            try {
                result.complete(task.call());
            } catch (Exception e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private <T> CompletableFuture<T> submit(Slice<T> slice) {
        if (slice.kind == JobKind.FLUSH) {
            return slice.starter.apply(slice.task);
        }
        waitingSlices.add(slice.kind, slice::start);
        startSlices();
        return slice.result;
    }

    private long accrueCredit() {
        long nowNanos = loop.getClock().getMonotonicNanos();
        creditNanos += (long) ((nowNanos - creditUpdateNanos) * controller.getShare());
        creditUpdateNanos = nowNanos;
        return nowNanos;
    }

    private void startSlices() {
        reportIfDue(accrueCredit());
        creditNanos = Math.min(creditNanos, MAX_CREDIT_NANOS);
        double share = controller.getShare();
        while (!waitingSlices.isEmpty() && runningCount < MAX_RUNNING_COUNT && creditNanos >= 0) {
            waitingSlices.removeNext().run();
        }
        if (!waitingSlices.isEmpty() && creditNanos < 0 && !isWakeupScheduled) {
            isWakeupScheduled = true;
            loop.schedule((long) (-creditNanos / share) + MAX_CREDIT_NANOS / 10, () -> {
                isWakeupScheduled = false;
                startSlices();
            });
        }
    }

    private final class Slice<T> {
        private final JobKind kind;
        private final Callable<T> task;
        private final Function<Callable<T>, CompletableFuture<T>> starter;
        private final CompletableFuture<T> result = new CompletableFuture<>();

        /** Written by the thread that runs task, before the loop learns that it has ended. */
        private long cpuNanos;

        Slice(JobKind kind, Callable<T> task, Function<Callable<T>, CompletableFuture<T>> starter) {
            this.kind = kind;
            this.task = task;
            this.starter = starter;
        }

        void start() {
            runningCount++;
            var _ = starter.apply(this::callAndMeasure).whenComplete((value, failure) -> {
                runningCount--;
                periodCpuNanos += cpuNanos;
                accrueCredit();
                waitingSlices.charge(kind, Math.min(cpuNanos, MAX_DEBT_NANOS));
                creditNanos = Math.max(-MAX_DEBT_NANOS, creditNanos - cpuNanos);
                if (failure == null) {
                    result.complete(value);
                } else {
                    result.completeExceptionally(failure);
                }
                startSlices();
            });
        }

        private T callAndMeasure() throws Exception {
            long startNanos = loop.getClock().getThreadCpuNanos();
            try {
                return task.call();
            } finally {
                cpuNanos = loop.getClock().getThreadCpuNanos() - startNanos;
            }
        }
    }
}
