package dev.tutti.replication.scheduler;

import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.WorkClass;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs one shard's background slices within the {@link BackgroundController}'s share. Credit accrues at that share
 * and each slice pays its elapsed time, so disk waits count like CPU time. {@link SliceQueue} decides which
 * slice runs next. Confined to the shard's event loop.
 */
public final class PacedScheduler implements BackgroundScheduler {
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Bounds the pause after a slice that a stalled disk or a paused process made long. */
    private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MIN_SLOW_NANOS = TimeUnit.MICROSECONDS.toNanos(3000);

    /** On hardware whose median exceeds the fixed threshold, a request is slow at this multiple of the median. */
    private static final int SLOW_MEDIAN_MULTIPLE = 3;

    private static final long MEDIAN_STEP_NANOS = 50;

    private final EventLoop loop;
    private final BackgroundController controller;
    private final SliceQueue waitingSlices = new SliceQueue();
    private int runningCount;
    private boolean isWakeupScheduled;
    private long creditNanos;
    private long creditUpdateNanos;

    private final RunningMedian medianLatency = new RunningMedian(MEDIAN_STEP_NANOS);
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
        medianLatency.add(latencyNanos);
        requestCount++;
        if (latencyNanos > Math.max(MIN_SLOW_NANOS, SLOW_MEDIAN_MULTIPLE * medianLatency.getNanos())) {
            slowCount++;
        }
        reportIfDue(nowNanos);
    }

    private void reportIfDue(long nowNanos) {
        if (nowNanos - reportNanos >= BackgroundController.PERIOD_NANOS) {
            controller.report(nowNanos, requestCount, slowCount);
            reportNanos = nowNanos;
            requestCount = 0;
            slowCount = 0;
        }
    }

    @Override
    public <T> CompletableFuture<T> runBlocking(JobKind kind, Callable<T> slice) {
        return submit(kind, () -> loop.submitBlocking(WorkClass.BACKGROUND, slice));
    }

    @Override
    public <T> CompletableFuture<T> runOnLoop(JobKind kind, Callable<T> slice) {
        return submit(kind, () -> {
            var result = new CompletableFuture<T>();
            loop.execute(() -> complete(result, slice));
            return result;
        });
    }

    private static <T> void complete(CompletableFuture<T> result, Callable<T> slice) {
        try {
            result.complete(slice.call());
        } catch (Exception e) {
            result.completeExceptionally(e);
        }
    }

    private <T> CompletableFuture<T> submit(JobKind kind, Supplier<CompletableFuture<T>> starter) {
        if (kind == JobKind.FLUSH) {
            return starter.get();
        }
        var result = new CompletableFuture<T>();
        waitingSlices.add(kind, () -> runSlice(kind, starter, result));
        startSlices();
        return result;
    }

    private <T> void runSlice(JobKind kind, Supplier<CompletableFuture<T>> starter, CompletableFuture<T> result) {
        long startNanos = loop.getClock().getMonotonicNanos();
        runningCount++;
        var _ = starter.get().whenComplete((value, failure) -> {
            runningCount--;
            long nowNanos = accrueCredit();
            waitingSlices.charge(kind, Math.min(nowNanos - startNanos, MAX_DEBT_NANOS));
            creditNanos = Math.max(-MAX_DEBT_NANOS, creditNanos - (nowNanos - startNanos));
            if (failure == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(failure);
            }
            startSlices();
        });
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
        while (!waitingSlices.isEmpty() && runningCount < share && creditNanos >= 0) {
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
}
