package dev.tutti.cluster.log;

import java.util.ArrayDeque;
import java.util.Deque;

/** The periods in which this node did not run, or read the requests that had arrived meanwhile. Not thread-safe. */
final class StallHistory {
    /** Beyond this count, the two oldest stalls count as one that includes the time between them. */
    private static final int MAX_STALL_COUNT = 16;

    private record Stall(long startNanos, long endNanos) {}

    /** Disjoint, and the oldest first. */
    private final Deque<Stall> stalls = new ArrayDeque<>();

    /** @param endNanos at least that of the previous call */
    void recordStall(long startNanos, long endNanos) {
        long mergedStartNanos = extendToStallStart(startNanos);
        stalls.removeIf(stall -> stall.startNanos() - mergedStartNanos >= 0);
        stalls.addLast(new Stall(mergedStartNanos, endNanos));
        if (stalls.size() > MAX_STALL_COUNT) {
            Stall oldest = stalls.removeFirst();
            stalls.addFirst(new Stall(oldest.startNanos(), stalls.removeFirst().endNanos()));
        }
    }

    /** Returns the start of the stall that contains timeNanos, or else timeNanos. */
    long extendToStallStart(long timeNanos) {
        return stalls.stream()
                .filter(stall -> timeNanos - stall.startNanos() > 0 && timeNanos - stall.endNanos() < 0)
                .mapToLong(Stall::startNanos)
                .findFirst()
                .orElse(timeNanos);
    }
}
