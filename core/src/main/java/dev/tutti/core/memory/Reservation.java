package dev.tutti.core.memory;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The bytes that one piece of work holds in a {@link MemoryPool}. Reusable; confined to its account's loop. */
public final class Reservation {
    private final Executor loop;
    private final int maxLocalBytes;
    private final ByteSemaphore localPart;
    private final ByteSemaphore sharedPart;

    /** Guards sharedPart. */
    private final Object lock;

    private long byteCount;

    /** Whether localPart holds byteCount. A small reservation takes from sharedPart if localPart is full. */
    private boolean isLocal = true;

    /** Set from the start of a wait until its future has completed. */
    private ByteSemaphore.@Nullable Waiter waiter;

    Reservation(Executor loop, int maxLocalBytes, ByteSemaphore localPart, ByteSemaphore sharedPart, Object lock) {
        this.lock = lock;
        this.loop = loop;
        this.maxLocalBytes = maxLocalBytes;
        this.localPart = localPart;
        this.sharedPart = sharedPart;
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
        var queued = new ByteSemaphore.Waiter(newByteCount, loop, new CompletableFuture<>());
        waiter = queued;
        ByteSemaphore part = getPart(newByteCount);
        synchronized (lock) {
            part.enqueue(queued);
        }
        return queued.future().thenRun(() -> {
            waiter = null;
            isLocal = newByteCount <= maxLocalBytes;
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
        synchronized (lock) {
            part.cancel(queued);
        }
        queued.future().cancel(false);
    }

    private ByteSemaphore getPart(long size) {
        return size <= maxLocalBytes ? localPart : sharedPart;
    }

    private boolean resize(long newByteCount, boolean isForced) {
        if (waiter != null) {
            throw new IllegalStateException("newByteCount=" + newByteCount + " was requested during a wait");
        }
        return (newByteCount <= maxLocalBytes && moveTo(true, newByteCount, isForced && (isLocal || newByteCount == 0)))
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
            return localPart.resize(heldBytes, newBytes, isForced);
        }
        synchronized (lock) {
            return sharedPart.resize(heldBytes, newBytes, isForced);
        }
    }
}
