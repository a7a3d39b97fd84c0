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

    /** A hang has ended once no sync has run for this part of the sync timeout, in two samples that are as far apart. */
    private static final int RECOVERY_DIVISOR = 8;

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

    /** Returns whether a sync has exceeded {@link #getSyncTimeout}, and the syncs have been slow ever since. */
    public boolean isHung() {
        if (pendingSyncNanos.getAsLong() > syncTimeoutNanos && isHung.compareAndSet(false, true)) {
            controlLoop.execute(() -> watchRecovery(false));
        }
        return isHung.get();
    }

    /** One sample is not enough, since it may fall on the start of the next slow sync. */
    private void watchRecovery(boolean wasFast) {
        long maxFastNanos = syncTimeoutNanos / RECOVERY_DIVISOR;
        boolean isFast = pendingSyncNanos.getAsLong() < maxFastNanos;
        if (wasFast && isFast) {
            isHung.set(false);
        } else {
            controlLoop.schedule(maxFastNanos, () -> watchRecovery(isFast));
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
