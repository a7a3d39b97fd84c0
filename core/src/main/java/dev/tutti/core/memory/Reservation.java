package dev.tutti.core.memory;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The bytes that one piece of work holds in a {@link MemoryPool}. Reusable; confined to its account's loop. */
public final class Reservation {
    /**
     * What all of one loop's reservations in a pool have in common.
     *
     * @param lock guards sharedPart
     */
    record Source(Executor loop, int maxLocalBytes, ByteSemaphore localPart, ByteSemaphore sharedPart, Object lock) {}

    private final Source source;

    private long byteCount;

    /** Whether localPart holds byteCount. A small reservation takes from sharedPart if localPart is full. */
    private boolean isLocal = true;

    /** Set from the start of a wait until its future has completed. */
    private ByteSemaphore.@Nullable Waiter waiter;

    Reservation(Source source) {
        this.source = source;
    }

    /** Returns what is held, which is 0 during a wait. */
    public long getByteCount() {
        return byteCount;
    }

    /** Changes the size to newByteCount, or returns false and keeps it. Shrinking always succeeds. */
    public boolean tryResize(long newByteCount) {
        return resize(newByteCount, newByteCount <= byteCount);
    }

    /** Changes the size even beyond the pool's capacity, for memory that is allocated already. */
    public void forceResize(long newByteCount) {
        var _ = resize(newByteCount, true);
    }

    /**
     * Releases what is held, so that no waiter holds anything of its pool, and reserves newByteCount. The future is
     * complete if the bytes are free now; otherwise it completes on the loop, or is cancelled by {@link #release}.
     */
    public CompletableFuture<Void> acquire(long newByteCount) {
        release();
        if (tryResize(newByteCount)) {
            return CompletableFuture.completedFuture(null);
        }
        var queued = new ByteSemaphore.Waiter(newByteCount, source.loop, new CompletableFuture<>());
        waiter = queued;
        ByteSemaphore part = getPart(newByteCount);
        synchronized (source.lock) {
            part.enqueue(queued);
        }
        return queued.future().thenRun(() -> {
            waiter = null;
            isLocal = newByteCount <= source.maxLocalBytes;
            byteCount = newByteCount;
        });
    }

    /** Like {@link #acquire}, but a holder that can grow now keeps its turn. */
    public CompletableFuture<Void> resizeOrAcquire(long newByteCount) {
        return tryResize(newByteCount) ? CompletableFuture.completedFuture(null) : acquire(newByteCount);
    }

    /** Returns all bytes, and ends a wait. Idempotent. */
    public void release() {
        ByteSemaphore.Waiter queued = waiter;
        if (queued == null) {
            forceResize(0);
            return;
        }
        waiter = null;
        ByteSemaphore part = getPart(queued.byteCount());
        synchronized (source.lock) {
            part.cancel(queued);
        }
        queued.future().cancel(false);
    }

    private ByteSemaphore getPart(long size) {
        return size <= source.maxLocalBytes ? source.localPart : source.sharedPart;
    }

    private boolean resize(long newByteCount, boolean isForced) {
        if (waiter != null) {
            throw new IllegalStateException("newByteCount=" + newByteCount + " was requested during a wait");
        }
        return (newByteCount <= source.maxLocalBytes
                        && moveTo(true, newByteCount, isForced && (isLocal || newByteCount == 0)))
                || moveTo(false, newByteCount, isForced);
    }

    private boolean moveTo(boolean isNewPartLocal, long newByteCount, boolean isForced) {
        if (!resizePart(isNewPartLocal, isNewPartLocal == isLocal ? byteCount : 0, newByteCount, isForced)) {
            return false;
        }
        if (isNewPartLocal != isLocal) {
            var _ = resizePart(isLocal, byteCount, 0, true);
        }
        isLocal = isNewPartLocal;
        byteCount = newByteCount;
        return true;
    }

    private boolean resizePart(boolean isLocalPart, long heldBytes, long newBytes, boolean isForced) {
        if (isLocalPart) {
            return source.localPart.resize(heldBytes, newBytes, isForced);
        }
        synchronized (source.lock) {
            return source.sharedPart.resize(heldBytes, newBytes, isForced);
        }
    }
}
