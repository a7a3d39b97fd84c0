package dev.tutti.replication.replica;

import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reserves the memory of the requests that a replica holds while it waits for an event, such as a sync. On a hung disk that
 * wait has no end, and coordinators keep sending. Confined to the shard's event loop.
 */
record DeferredRequests(EventLoop loop) {
    /** The decoded request, its responder and its futures. */
    private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

    /**
     * Runs request once the future of waitStarter has completed in any way, which it must do on the loop. Returns false,
     * having called neither, if there is no memory for a request that holds byteCount.
     */
    boolean tryDefer(long byteCount, Supplier<CompletableFuture<?>> waitStarter, Runnable request) {
        Reservation reservation = loop.getMemory().createReservation(MemoryPool.DEFERRED);
        if (!reservation.tryResize(byteCount + REQUEST_OVERHEAD_BYTES)) {
            return false;
        }
        loop.requireSuccess(waitStarter.get().handle((_, _) -> {
            reservation.release();
            request.run();
            return true;
        }));
        return true;
    }
}
