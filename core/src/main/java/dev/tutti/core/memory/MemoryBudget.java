package dev.tutti.core.memory;

import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a node's work in progress may hold, divided into {@link MemoryPool}s. A third of a pool with small
 * reservations is split among the loops, so that small requests take no lock and large ones cannot starve them. The rest
 * is shared. See journal/design/memory-budget.md. Thread-safe.
 */
public final class MemoryBudget {
    private static final int LOCAL_DIVISOR = 3;

    /** An answer of up to this fraction of a shared part does not wait for larger ones. */
    private static final int MEDIUM_DIVISOR = 8;

    /** The parameters of the {@link OverdraftLimiter}, as shares of the capacity. */
    private static final double IGNORED_OVERDRAFT_SHARE = 0.125;

    private static final double TOTAL_OVERDRAFT_SHARE = 1.25;

    private final long capacityBytes;
    private final int shardCount;
    private final AtomicLong overdraftBytes = new AtomicLong();

    /** Indexed by pool; all are guarded by the monitor of this array. */
    private final ByteSemaphore[] sharedParts;

    public MemoryBudget(long capacityBytes, int shardCount) {
        this.capacityBytes = capacityBytes;
        this.shardCount = shardCount;
        var limiter = new OverdraftLimiter(
                (long) (capacityBytes * IGNORED_OVERDRAFT_SHARE), (long) (capacityBytes * TOTAL_OVERDRAFT_SHARE));
        sharedParts = Arrays.stream(MemoryPool.values())
                .map(pool -> createSharedPart(pool, pool.holdsOnlyMessages() ? null : limiter))
                .toArray(ByteSemaphore[]::new);
    }

    private ByteSemaphore createSharedPart(MemoryPool pool, @Nullable OverdraftLimiter limiter) {
        long sharedBytes = getPoolBytes(pool) - getLocalBytes(pool);
        long maxMediumBytes = pool.holdsAnswers() ? sharedBytes / MEDIUM_DIVISOR : 0;
        var part = new ByteSemaphore(sharedBytes, maxMediumBytes, overdraftBytes::addAndGet, limiter);
        if (limiter != null) {
            limiter.addSemaphore(part);
        }
        return part;
    }

    /** Returns the access of one event loop. */
    public MemoryAccount openAccount(Executor loop) {
        ByteSemaphore[] localParts = Arrays.stream(MemoryPool.values())
                .map(pool -> new ByteSemaphore(getLocalBytes(pool) / shardCount, 0, overdraftBytes::addAndGet, null))
                .toArray(ByteSemaphore[]::new);
        return new MemoryAccount(loop, localParts, sharedParts, () -> overdraftBytes.get() / shardCount);
    }

    private long getPoolBytes(MemoryPool pool) {
        return capacityBytes * pool.budgetPercent / 100;
    }

    private long getLocalBytes(MemoryPool pool) {
        return pool.maxLocalBytes == 0 ? 0 : getPoolBytes(pool) / LOCAL_DIVISOR;
    }
}
