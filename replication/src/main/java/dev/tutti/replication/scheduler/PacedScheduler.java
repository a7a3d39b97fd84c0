package dev.tutti.replication.scheduler;

import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.WorkClass;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one shard's background slices within the {@link BackgroundController}'s shares. Each slice pays its processor
 * time from one {@link Credit}, and the time that it was blocked from another. Elapsed time would charge it for waiting on a busy
 * processor, and starve it just when the floor matters. {@link SliceQueue} decides which slice runs next. Confined to the
 * shard's event loop.
 */
public final class PacedScheduler implements BackgroundScheduler, RequestPacer {
    /** A coordinator suspects a replica after an eighth of the request timeout, 250 ms by default. */
    static final long MAX_SCAN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Bounds how long a job kind loses its turn after an unusually long slice. */
    private static final long MAX_CHARGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Per lane. One slice can use the processor while another waits for the disk. */
    private static final int MAX_RUNNING_COUNT = 2;

    private final EventLoop loop;
    private final Throttle processor;
    private final Throttle disk;

    /**
     * A transfer has one short slice at a time. In one lane, each would wait for the long slices of a compaction and for
     * the pause that follows them. See journal/design/background-scheduler.md.
     */
    private final Lane convergence;

    /** It does not yield to refusals, since requests get more expensive while compaction lags. */
    private final Lane maintenance;

    private final LiveTraffic traffic;
    private int liveRequestCount;
    private long liveCountStartNanos;

    public PacedScheduler(EventLoop loop, BackgroundController controller) {
        this.loop = loop;
        long nowNanos = loop.getClock().getMonotonicNanos();
        traffic = controller.getTraffic();
        liveCountStartNanos = nowNanos;
        processor = new Throttle(controller.getProcessor(), nowNanos);
        disk = new Throttle(controller.getDisk(), nowNanos);
        convergence = new Lane(controller, traffic::isSaturated, nowNanos);
        maintenance = new Lane(controller, _ -> false, nowNanos);
    }

    /** Records the latency of a live request that this shard coordinated or served. */
    public void recordLatency(long nowNanos, long latencyNanos) {
        processor.recordLatency(nowNanos, latencyNanos);
    }

    @Override
    public void recordLiveRequest() {
        if (++liveRequestCount == LiveTraffic.MIN_REQUEST_COUNT) {
            long nowNanos = loop.getClock().getMonotonicNanos();
            traffic.recordRequests(liveCountStartNanos, nowNanos);
            liveCountStartNanos = nowNanos;
            liveRequestCount = 0;
        }
    }

    @Override
    public void recordRefusal() {
        traffic.recordRefusal(loop.getClock().getMonotonicNanos());
    }

    public boolean hasLiveTraffic() {
        return traffic.isPresent(loop.getClock().getMonotonicNanos());
    }

    @Override
    public double useShare() {
        long nowNanos = loop.getClock().getMonotonicNanos();
        return traffic.isPresent(nowNanos)
                ? Math.min(processor.useShare(nowNanos), disk.useShare(nowNanos))
                : Double.POSITIVE_INFINITY;
    }

    @Override
    public void recordDiskLatency(long nowNanos, long latencyNanos) {
        disk.recordLatency(nowNanos, latencyNanos);
    }

    @Override
    public <T> CompletableFuture<T> runBlocking(JobKind kind, Callable<T> slice) {
        WorkClass workClass = kind == JobKind.SNAPSHOT ? WorkClass.BACKUP_COPY : WorkClass.BACKGROUND;
        return submit(new Slice<>(kind, slice, true, task -> loop.submitBlocking(workClass, task)));
    }

    /** An empty slice waits for the turn, so that the remote one takes none of the {@link #MAX_RUNNING_COUNT} slots. */
    @Override
    public <T> CompletableFuture<T> runRemote(JobKind kind, Callable<T> slice) {
        var remote = new Slice<>(kind, slice, false, task -> loop.submitBlocking(WorkClass.BACKUP_COPY, task));
        return runOnLoop(kind, () -> remote)
                .thenCompose(_ -> remote.starter.apply(remote::callAndMeasure))
                .whenComplete((_, _) -> remote.chargeTime());
    }

    @Override
    public <T> CompletableFuture<T> runOnLoop(JobKind kind, Callable<T> slice) {
        return submit(new Slice<>(kind, slice, false, this::callOnLoop));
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
        if (slice.kind == JobKind.SCAN) {
            slice.timeout = loop.schedule(MAX_SCAN_DELAY_NANOS, slice::startOverdue);
        }
        slice.lane.waitingSlices.add(slice.kind, slice);
        slice.lane.startSlices();
        return slice.result;
    }

    private Lane getLane(JobKind kind) {
        return kind == JobKind.REPAIR || kind == JobKind.MOVE || kind == JobKind.HINTS ? convergence : maintenance;
    }

    /** Job kinds that share their credits and their running slices. */
    private final class Lane {
        private final Credit processorCredit;
        private final Credit diskCredit;
        private final SliceQueue waitingSlices = new SliceQueue();
        private int runningCount;
        private boolean isWakeupScheduled;

        Lane(BackgroundController controller, LongPredicate isHeldAtMinimum, long nowNanos) {
            processorCredit = new Credit(controller.getProcessor(), isHeldAtMinimum, nowNanos);
            diskCredit = new Credit(controller.getDisk(), isHeldAtMinimum, nowNanos);
        }

        void startSlices() {
            long nowNanos = loop.getClock().getMonotonicNanos();
            long delayNanos =
                    Math.max(processorCredit.computeDelayNanos(nowNanos), diskCredit.computeDelayNanos(nowNanos));
            processor.reportIfDue(nowNanos);
            disk.reportIfDue(nowNanos);
            while (!waitingSlices.isEmpty() && runningCount < MAX_RUNNING_COUNT && delayNanos == 0) {
                waitingSlices.removeNext().run();
            }
            if (!waitingSlices.isEmpty() && delayNanos > 0 && !isWakeupScheduled) {
                isWakeupScheduled = true;
                loop.schedule(delayNanos, () -> {
                    isWakeupScheduled = false;
                    startSlices();
                });
            }
        }
    }

    private final class Slice<T> implements Runnable {
        private final JobKind kind;
        private final Lane lane;
        private final Callable<T> task;
        private final boolean mayBlock;
        private final Function<Callable<T>, CompletableFuture<T>> starter;
        private final CompletableFuture<T> result = new CompletableFuture<>();

        /** Written by the thread that runs task, before the loop learns that it has ended. */
        private long cpuNanos;

        private long blockedNanos;
        private @Nullable Cancellable timeout;

        Slice(JobKind kind, Callable<T> task, boolean mayBlock, Function<Callable<T>, CompletableFuture<T>> starter) {
            this.mayBlock = mayBlock;
            this.kind = kind;
            lane = getLane(kind);
            this.task = task;
            this.starter = starter;
        }

        /** Pays nothing, or overdue slices could keep the credit negative and starve all other kinds. */
        void startOverdue() {
            lane.waitingSlices.remove(kind, this);
            var _ = loop.submitBlocking(WorkClass.READ, task).whenComplete(this::complete);
        }

        private void complete(T value, @Nullable Throwable failure) {
            if (failure == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(failure);
            }
        }

        @Override
        public void run() {
            if (timeout != null) {
                timeout.cancel();
            }
            lane.runningCount++;
            var _ = starter.apply(this::callAndMeasure).whenComplete((value, failure) -> {
                lane.runningCount--;
                chargeTime();
                complete(value, failure);
                lane.startSlices();
            });
        }

        void chargeTime() {
            long nowNanos = loop.getClock().getMonotonicNanos();
            processor.recordSlice(nowNanos, cpuNanos);
            disk.recordSlice(nowNanos, blockedNanos);
            lane.processorCredit.charge(nowNanos, cpuNanos);
            lane.diskCredit.charge(nowNanos, blockedNanos);
            lane.waitingSlices.charge(kind, Math.min(cpuNanos + blockedNanos, MAX_CHARGE_NANOS));
        }

        private T callAndMeasure() throws Exception {
            long startNanos = loop.getClock().getThreadCpuNanos();
            long startBlockedNanos = mayBlock ? loop.getClock().getThreadBlockedNanos() : 0;
            try {
                return task.call();
            } finally {
                blockedNanos = mayBlock ? Math.max(0, loop.getClock().getThreadBlockedNanos() - startBlockedNanos) : 0;
                cpuNanos = loop.getClock().getThreadCpuNanos() - startNanos;
            }
        }
    }
}
