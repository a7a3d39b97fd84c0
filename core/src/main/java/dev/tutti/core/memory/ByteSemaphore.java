package dev.tutti.core.memory;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Grants bytes in the order of the requests, except that the smallest ones pass the oldest by up to half of its size in
 * total. A request that exceeds the capacity is granted once the others hold little,
 * so that no legal size is refused for ever and only one such request runs at a time. Medium requests neither wait for larger
 * ones nor delay them while they hold at most a quarter of the capacity together. Not thread-safe.
 */
final class ByteSemaphore {
    private static final int OVERSIZE_COMPANION_DIVISOR = 4;
    private static final int BYPASS_DIVISOR = 2;

    /** A queued request; future completes on executor. */
    record Waiter(long byteCount, Executor executor, CompletableFuture<Void> future) {}

    private final long capacityBytes;
    private final long maxMediumBytes;

    /** The sequence number of each waiter, oldest first. */
    private final SequencedMap<Waiter, Long> waiters = new LinkedHashMap<>();

    private final NavigableSet<Waiter> waitersBySize =
            new TreeSet<>(Comparator.comparingLong(Waiter::byteCount).thenComparing(waiters::get));
    private final LongConsumer overdraftListener;
    private final @Nullable OverdraftLimiter limiter;
    private long usedBytes;

    /** The part of usedBytes that holders of at most maxMediumBytes have. */
    private long usedMediumBytes;

    /** The size of waiters, so that a resize without waiters reads no other object. */
    private int waiterCount;

    private long nextSequence;

    /** The bytes that were granted ahead of the oldest waiter since it became the oldest. */
    private long bypassBytes;

    /**
     * @param maxMediumBytes the size of the largest medium request; 0 if there are none
     * @param overdraftListener receives each change of the bytes that are in use beyond capacityBytes
     * @param limiter if not null, must also admit each grant
     */
    ByteSemaphore(
            long capacityBytes,
            long maxMediumBytes,
            LongConsumer overdraftListener,
            @Nullable OverdraftLimiter limiter) {
        this.limiter = limiter;
        this.overdraftListener = overdraftListener;
        this.capacityBytes = capacityBytes;
        this.maxMediumBytes = maxMediumBytes;
    }

    /** Returns whether the size was changed. A holder may grow ahead of the waiters, since they wait for it to finish. */
    boolean resize(long heldBytes, long newBytes, boolean isForced) {
        if (!isForced && !fitsAsMedium(heldBytes, newBytes) && !mayGrow(heldBytes, newBytes)) {
            return false;
        }
        recordResize(heldBytes, newBytes);
        grantWaiters();
        return true;
    }

    private boolean mayGrow(long heldBytes, long newBytes) {
        return (heldBytes > 0 || !hasWaiters())
                && fits(heldBytes, newBytes)
                && (limiter == null || limiter.admitsGrowth(this, newBytes - heldBytes));
    }

    /** A medium waiter, which is the smallest, goes before a new holder. */
    private boolean fitsAsMedium(long heldBytes, long newBytes) {
        boolean hasMediumWaiter = hasWaiters() && waitersBySize.first().byteCount() <= maxMediumBytes;
        return (heldBytes > 0 || !hasMediumWaiter) && hasMediumRoom(heldBytes, newBytes);
    }

    private boolean hasMediumRoom(long heldBytes, long newBytes) {
        return newBytes <= maxMediumBytes
                && usedMediumBytes - heldBytes + newBytes <= capacityBytes / OVERSIZE_COMPANION_DIVISOR;
    }

    void enqueue(Waiter waiter) {
        waiters.put(waiter, nextSequence++);
        waitersBySize.add(waiter);
        waiterCount++;
        grantWaiters();
    }

    /** Withdraws the request, or returns its bytes if it has been granted. */
    void cancel(Waiter waiter) {
        if (waiters.containsKey(waiter)) {
            removeWaiter(waiter);
        } else {
            recordResize(waiter.byteCount(), 0);
        }
        grantWaiters();
    }

    private void grantWaiters() {
        while (hasWaiters() && hasMediumRoom(0, waitersBySize.first().byteCount())) {
            completeWaiter(waitersBySize.first());
        }
        if (limiter != null) {
            limiter.grantWaiters(this);
            return;
        }
        for (Waiter waiter = findFittingWaiter(); waiter != null; waiter = findFittingWaiter()) {
            grantWaiter(waiter);
        }
    }

    /** Returns the waiter whose turn it is, or null if there is none or it does not fit. */
    @Nullable
    Waiter findFittingWaiter() {
        if (!hasWaiters()) {
            return null;
        }
        Waiter oldest = waiters.firstEntry().getKey();
        Waiter smallest = waitersBySize.first();
        Waiter waiter = bypassBytes + smallest.byteCount() <= oldest.byteCount() / BYPASS_DIVISOR ? smallest : oldest;
        return fits(0, waiter.byteCount()) ? waiter : null;
    }

    void grantWaiter(Waiter waiter) {
        bypassBytes += waiter.byteCount();
        completeWaiter(waiter);
    }

    private void completeWaiter(Waiter waiter) {
        removeWaiter(waiter);
        recordResize(0, waiter.byteCount());
        waiter.executor().execute(() -> waiter.future().complete(null));
    }

    private void removeWaiter(Waiter waiter) {
        if (waiter.equals(waiters.firstEntry().getKey())) {
            bypassBytes = 0;
        }
        // The comparator of waitersBySize reads waiters.
        waitersBySize.remove(waiter);
        waiters.remove(waiter);
        waiterCount--;
    }

    private void recordResize(long heldBytes, long newBytes) {
        usedMediumBytes += (newBytes <= maxMediumBytes ? newBytes : 0) - (heldBytes <= maxMediumBytes ? heldBytes : 0);
        long previousBytes = Math.max(capacityBytes, usedBytes);
        usedBytes += newBytes - heldBytes;
        long overdraftChange = Math.max(capacityBytes, usedBytes) - previousBytes;
        if (overdraftChange != 0) {
            overdraftListener.accept(overdraftChange);
        }
    }

    private boolean fits(long heldBytes, long newBytes) {
        long otherBytes = usedBytes - heldBytes;
        return otherBytes + newBytes <= capacityBytes || otherBytes <= capacityBytes / OVERSIZE_COMPANION_DIVISOR;
    }

    long getCapacityBytes() {
        return capacityBytes;
    }

    /** Returns the bytes in use less the capacity, which may be negative. */
    long getExcessBytes() {
        return usedBytes - capacityBytes;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    boolean hasWaiters() {
        return waiterCount > 0;
    }
}
