package dev.tutti.core.memory;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Limits what several {@link ByteSemaphore}s together grant beyond their capacities. Any two may have a large overdraft,
 * since work that holds one pool may need a second to finish. Further ones wait in order, unless the sum stays within
 * maxTotalBytes. Guarded by the same lock as its semaphores.
 */
final class OverdraftLimiter {
    private static final int GUARANTEED_OVERDRAFT_COUNT = 2;

    private final long maxIgnoredBytes;
    private final long maxTotalBytes;
    private final List<ByteSemaphore> semaphores = new ArrayList<>();

    /** The semaphores whose next waiter is delayed only by this limiter. */
    private final SequencedSet<ByteSemaphore> queue = new LinkedHashSet<>();

    /** @param maxIgnoredBytes an overdraft up to this size is neither delayed nor counted */
    OverdraftLimiter(long maxIgnoredBytes, long maxTotalBytes) {
        this.maxIgnoredBytes = maxIgnoredBytes;
        this.maxTotalBytes = maxTotalBytes;
    }

    void addSemaphore(ByteSemaphore semaphore) {
        semaphores.add(semaphore);
    }

    /** Returns whether requester may grant addedBytes more. */
    boolean admitsGrowth(ByteSemaphore requester, long addedBytes) {
        long totalBytes = requester.getExcessBytes() + addedBytes;
        if (totalBytes <= maxIgnoredBytes) {
            return true;
        }
        if (!hasLargeOverdraft(requester)
                && !queue.isEmpty()
                && !queue.getFirst().equals(requester)) {
            return false;
        }
        int overdraftCount = 1;
        for (ByteSemaphore other : semaphores) {
            if (!other.equals(requester) && hasLargeOverdraft(other)) {
                overdraftCount++;
                totalBytes += other.getExcessBytes();
            }
        }
        return overdraftCount <= GUARANTEED_OVERDRAFT_COUNT || totalBytes <= maxTotalBytes;
    }

    private boolean hasLargeOverdraft(ByteSemaphore semaphore) {
        return semaphore.getExcessBytes() > maxIgnoredBytes;
    }

    /** Grants what has become admissible through a change of the used bytes or the waiters of changed. */
    void grantWaiters(ByteSemaphore changed) {
        grantWaitersOf(changed);
        while (!queue.isEmpty() && grantWaitersOf(queue.getFirst())) {}
    }

    /** Returns whether any was granted. */
    private boolean grantWaitersOf(ByteSemaphore semaphore) {
        boolean hasGranted = false;
        for (var waiter = semaphore.findFittingWaiter(); waiter != null; waiter = semaphore.findFittingWaiter()) {
            if (!admitsGrowth(semaphore, waiter.byteCount())) {
                queue.add(semaphore);
                return hasGranted;
            }
            queue.remove(semaphore);
            semaphore.grantWaiter(waiter);
            hasGranted = true;
        }
        queue.remove(semaphore);
        return hasGranted;
    }
}
