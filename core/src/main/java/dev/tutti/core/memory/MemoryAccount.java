package dev.tutti.core.memory;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** One event loop's access to the node's {@link MemoryBudget}. Confined to that loop. */
public final class MemoryAccount {
    private final Reservation.Source[] sources;
    private final ByteSemaphore[] localParts;
    private final ByteSemaphore[] sharedParts;
    private final LongSupplier overdraftShare;

    MemoryAccount(Executor loop, ByteSemaphore[] localParts, ByteSemaphore[] sharedParts, LongSupplier overdraftShare) {
        this.overdraftShare = overdraftShare;
        sources = Arrays.stream(MemoryPool.values())
                .map(pool -> new Reservation.Source(
                        loop, pool.maxLocalBytes, localParts[pool.ordinal()], sharedParts[pool.ordinal()], sharedParts))
                .toArray(Reservation.Source[]::new);
        this.localParts = localParts;
        this.sharedParts = sharedParts;
    }

    /** Returns an empty reservation. */
    public Reservation createReservation(MemoryPool pool) {
        return new Reservation(sources[pool.ordinal()]);
    }

    /**
     * Starts work once byteCount is reserved, inline if it is free now, and releases it when work's future completes,
     * which must happen on this loop. Work must not wait for the same pool.
     */
    public <T> CompletableFuture<T> callReserved(MemoryPool pool, long byteCount, Supplier<CompletableFuture<T>> work) {
        Reservation reservation = createReservation(pool);
        return reservation
                .acquire(byteCount)
                .thenCompose(_ -> work.get())
                .whenComplete((_, _) -> reservation.release());
    }

    /** Returns one shard's share of what the node has reserved beyond its pools, which that shard's cache gives up. */
    public long getOverdraftShareBytes() {
        return overdraftShare.getAsLong();
    }

    /** Returns the size of the part of pool that all loops share. */
    public long getSharedCapacityBytes(MemoryPool pool) {
        return sharedParts[pool.ordinal()].getCapacityBytes();
    }

    /** Returns what is reserved in this loop's part of pool and in the shared part. */
    public long getReservedBytes(MemoryPool pool) {
        ByteSemaphore shared = sharedParts[pool.ordinal()];
        synchronized (sharedParts) {
            return localParts[pool.ordinal()].getUsedBytes() + shared.getUsedBytes();
        }
    }

    /** Returns whether work on any loop waits for the shared part of pool. */
    public boolean hasSharedWaiters(MemoryPool pool) {
        ByteSemaphore shared = sharedParts[pool.ordinal()];
        synchronized (sharedParts) {
            return shared.hasWaiters();
        }
    }
}
