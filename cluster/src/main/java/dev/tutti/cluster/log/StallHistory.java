package dev.tutti.cluster.log;

import java.util.ArrayDeque;
import java.util.List;

/** The periods in which this node did not run, or read the requests that had arrived meanwhile. Any thread may read, and one may record. */
final class StallHistory {
    /** Beyond this count, the two oldest stalls count as one that includes the time between them. */
    private static final int MAX_STALL_COUNT = 16;

    private record Stall(long startNanos, long endNanos) {}

    /** Disjoint, and the oldest first. */
    private volatile List<Stall> stalls = List.of();

    /** @param endNanos at least that of the previous call */
    void recordStall(long startNanos, long endNanos) {
        long mergedStartNanos = extendToStallStart(startNanos);
        var updated = new ArrayDeque<>(stalls);
        updated.removeIf(stall -> stall.startNanos() - mergedStartNanos >= 0);
        updated.addLast(new Stall(mergedStartNanos, endNanos));
        if (updated.size() > MAX_STALL_COUNT) {
            Stall oldest = updated.removeFirst();
            updated.addFirst(
                    new Stall(oldest.startNanos(), updated.removeFirst().endNanos()));
        }
        stalls = List.copyOf(updated);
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
