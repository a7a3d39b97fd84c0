package dev.tutti.replication.convergence.recovery;

import dev.tutti.replication.convergence.state.ConvergenceContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Holds requests while the marker's proof is withdrawn for an observer that has just become reachable, whose check
 * normally takes a tick. After a timeout, requests are refused at once until the proof counts again. Confined to the
 * shard's event loop.
 */
final class DiskCheckWait {
    private static final int TIMEOUT_TICKS = 3;
    private static final int POLLS_PER_TICK = 50;

    private final ConvergenceContext context;
    private final BooleanSupplier isProofValid;
    private final List<CompletableFuture<Void>> waiters = new ArrayList<>();

    /** Whether a request has found the proof withdrawn, and no poll has found it valid since. */
    private boolean isWithdrawn;

    private long deadlineNanos;

    DiskCheckWait(ConvergenceContext context, BooleanSupplier isProofValid) {
        this.context = context;
        this.isProofValid = isProofValid;
    }

    /** Returns whether a request should wait. The first call that finds the proof withdrawn starts the timeout. */
    boolean isPending() {
        if (isProofValid.getAsBoolean()) {
            return false;
        }
        if (!isWithdrawn) {
            isWithdrawn = true;
            deadlineNanos =
                    context.getNowNanos() + TIMEOUT_TICKS * context.settings().getTickNanos();
            schedulePoll();
        }
        return !hasTimedOut();
    }

    /** Call this only while {@link #isPending}. Waiters complete in their order. */
    CompletableFuture<Void> addWaiter() {
        var waiter = new CompletableFuture<Void>();
        waiters.add(waiter);
        return waiter;
    }

    private boolean hasTimedOut() {
        return context.getNowNanos() - deadlineNanos >= 0;
    }

    /** The proof depends on all shards and on gossip, none of which notifies this loop. */
    private void schedulePoll() {
        long tickNanos = context.settings().getTickNanos();
        context.loop().schedule(hasTimedOut() ? tickNanos : tickNanos / POLLS_PER_TICK, this::pollProof);
    }

    private void pollProof() {
        isWithdrawn = !isProofValid.getAsBoolean();
        boolean hasEnded = !isWithdrawn || hasTimedOut();
        if (isWithdrawn) {
            schedulePoll();
        }
        if (hasEnded) {
            List<CompletableFuture<Void>> released = List.copyOf(waiters);
            waiters.clear();
            released.forEach(waiter -> waiter.complete(null));
        }
    }
}
