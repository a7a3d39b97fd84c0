package dev.tutti.replication.request.read;

import dev.tutti.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/**
 * Limits the hedges of reads that have no rows yet. Each makes a further replica read, which helps if one replica is slow,
 * and lengthens the queues if all disks are busy. So each such hedge costs credit, and one that has proved useful earns
 * more than it cost. Reads wait for credit in order. See journal/design/read-coordination-cost.md. Confined to the
 * shard's event loop.
 */
final class SourceHedgeLimiter {
    interface Attempts {
        /** Returns whether the attempt is active and has no rows. */
        boolean needsHedge(long attemptId);

        /** Returns false if the attempt has found no replica worth asking. */
        boolean tryHedge(long attemptId);
    }

    /** Each read earns one credit, so this many reads pay for a useless hedge. */
    private static final int HEDGE_COST = 200;

    /** Hedges pay for themselves if four of five are useful. */
    private static final int USEFUL_HEDGE_CREDIT = HEDGE_COST * 5 / 4;

    private static final int MAX_CREDIT = 16 * HEDGE_COST;

    /** While reads wait, one hedge per interval is free. If it is useful, it earns the credit for the next one. */
    private static final long REFILL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final Attempts attempts;
    private final Runnable startTask = this::startHedges;
    private final Runnable refillTask = this::refillCredit;
    private final LongArrayQueue waitingIds = new LongArrayQueue(Long.MIN_VALUE);
    private int credit = MAX_CREDIT;
    private boolean isStartScheduled;
    private boolean isRefillScheduled;

    SourceHedgeLimiter(EventLoop loop, Attempts attempts) {
        this.loop = loop;
        this.attempts = attempts;
    }

    /** A slow read earns credit too, since none may complete while a disk stalls. */
    void requestHedge(long attemptId) {
        removeObsoleteRequests();
        waitingIds.addLong(attemptId);
        addCredit(1);
        scheduleRefill();
    }

    /** @param hadUsefulHedge whether a hedge has answered the read before the slow replica */
    void recordRead(boolean hadUsefulHedge) {
        addCredit(hadUsefulHedge ? USEFUL_HEDGE_CREDIT : 1);
    }

    private void scheduleRefill() {
        if (!isRefillScheduled) {
            isRefillScheduled = true;
            loop.schedule(REFILL_INTERVAL_NANOS, refillTask);
        }
    }

    private void refillCredit() {
        isRefillScheduled = false;
        removeObsoleteRequests();
        if (!waitingIds.isEmpty()) {
            addCredit(Math.max(0, HEDGE_COST - credit));
            scheduleRefill();
        }
    }

    private void removeObsoleteRequests() {
        while (!waitingIds.isEmpty() && !attempts.needsHedge(waitingIds.peekLong())) {
            waitingIds.pollLong();
        }
    }

    private void addCredit(int addedCredit) {
        credit = Math.min(credit + addedCredit, MAX_CREDIT);
        if (credit >= HEDGE_COST && !isStartScheduled && !waitingIds.isEmpty()) {
            isStartScheduled = true;
            loop.execute(startTask);
        }
    }

    private void startHedges() {
        while (credit >= HEDGE_COST && !waitingIds.isEmpty()) {
            long attemptId = waitingIds.pollLong();
            if (attempts.needsHedge(attemptId) && attempts.tryHedge(attemptId)) {
                credit -= HEDGE_COST;
            }
        }
        isStartScheduled = false;
    }
}
