package dev.tutti.replication;

import dev.tutti.core.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides whether this node's disk hangs. Such a node still answers every probe, so it must itself refuse the work that
 * would wait for its disk and that another node can do. A refusal has no effect. Thread-safe.
 */
public final class DiskHealth {
    private static final Duration MIN_SYNC_TIMEOUT = Duration.ofSeconds(3);

    /** Another node may have to repeat much of an abandoned operation, so one outlasts this many sync timeouts. */
    private static final int OPERATION_TIMEOUT_FACTOR = 4;

    /** While the disk counts as hung, the age of its syncs is sampled this often per sync timeout. */
    private static final int SAMPLES_PER_TIMEOUT = 8;

    /** Spans two sync timeouts, so that it cannot fall between the ends of two syncs that exceed the timeout. */
    private static final int RECOVERY_SAMPLE_COUNT = 2 * SAMPLES_PER_TIMEOUT;

    private final AtomicBoolean isHung = new AtomicBoolean();
    private final EventLoop controlLoop;
    private final LongSupplier pendingSyncNanos;
    private final long syncTimeoutNanos;

    /** @param pendingSyncNanos see {@link NodeEnvironment#pendingSyncNanos} */
    DiskHealth(EventLoop controlLoop, LongSupplier pendingSyncNanos, Duration requestTimeout) {
        this.controlLoop = controlLoop;
        this.pendingSyncNanos = pendingSyncNanos;
        syncTimeoutNanos = Math.max(MIN_SYNC_TIMEOUT.toNanos(), requestTimeout.toNanos());
    }

    /** Is at least the request timeout, so that a disk that can still serve requests never counts as hung. */
    public Duration getSyncTimeout() {
        return Duration.ofNanos(syncTimeoutNanos);
    }

    /** Returns whether a sync has exceeded {@link #getSyncTimeout}, and the syncs have neither become fast nor stayed below it since. */
    public boolean isHung() {
        if (pendingSyncNanos.getAsLong() > syncTimeoutNanos && isHung.compareAndSet(false, true)) {
            controlLoop.execute(() -> watchRecovery(false, 0));
        }
        return isHung.get();
    }

    /**
     * Ends the hang after two samples of a fast disk, since one may fall on the start of the next slow sync. A disk that is
     * always busy has no such samples, and recovers once its syncs have stayed below the timeout for a while.
     *
     * @param timelyCount the consecutive samples whose sync could not reach the timeout before the next sample
     */
    private void watchRecovery(boolean wasFast, int timelyCount) {
        long periodNanos = syncTimeoutNanos / SAMPLES_PER_TIMEOUT;
        long pendingNanos = pendingSyncNanos.getAsLong();
        boolean isFast = pendingNanos < periodNanos;
        int newTimelyCount = pendingNanos + periodNanos < syncTimeoutNanos ? timelyCount + 1 : 0;
        if ((wasFast && isFast) || newTimelyCount >= RECOVERY_SAMPLE_COUNT) {
            isHung.set(false);
        } else {
            controlLoop.schedule(periodNanos, () -> watchRecovery(isFast, newTimelyCount));
        }
    }

    /**
     * Returns the result of a long operation, or fails with {@link IOException} once the disk has hung for several sync
     * timeouts. An operation that has begun by then goes on, as after its caller's timeout.
     */
    public <T> CompletableFuture<T> callUnlessHung(Supplier<CompletableFuture<T>> operation) {
        var result = new CompletableFuture<T>();
        if (!failIfHung(result)) {
            var _ = operation
                    .get()
                    .handle((value, failure) ->
                            failure == null ? result.complete(value) : result.completeExceptionally(failure));
            controlLoop.execute(() -> watchOperation(result));
        }
        return result;
    }

    private void watchOperation(CompletableFuture<?> result) {
        if (!result.isDone() && !failIfHung(result)) {
            controlLoop.schedule(syncTimeoutNanos / 2, () -> watchOperation(result));
        }
    }

    private boolean failIfHung(CompletableFuture<?> result) {
        long pendingNanos = pendingSyncNanos.getAsLong();
        return pendingNanos > OPERATION_TIMEOUT_FACTOR * syncTimeoutNanos
                && result.completeExceptionally(new IOException("the node's disk hangs: a sync has waited for "
                        + Duration.ofNanos(pendingNanos).toSeconds() + " s"));
    }
}
