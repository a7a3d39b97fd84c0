package dev.tutti.server.stall;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Keeps a node's latest stalls. Thread-safe, and lock-free, since a loop must not wait for a preempted reader. */
public final class StallLog {
    static final int CAPACITY = 8192;

    private final AtomicReferenceArray<@Nullable Stall> stalls = new AtomicReferenceArray<>(CAPACITY);
    private final AtomicLong recordedCount = new AtomicLong();

    /** Returns the wall time, in microseconds since 1970, of a recent value of {@link System#nanoTime}. */
    public static long convertToMicros(long monotonicNanos) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - (System.nanoTime() - monotonicNanos) / 1000;
    }

    public void recordStall(Stall stall) {
        stalls.set((int) (recordedCount.getAndIncrement() % CAPACITY), stall);
    }

    /** Returns the retained stalls that ended after afterMicros, in the order in which they were recorded. */
    public List<Stall> listStalls(long afterMicros) {
        long endIndex = recordedCount.get();
        var result = new ArrayList<Stall>();
        for (long index = Math.max(0, endIndex - CAPACITY); index < endIndex; index++) {
            Stall stall = stalls.get((int) (index % CAPACITY));
            if (stall != null && stall.computeEndMicros() > afterMicros) {
                result.add(stall);
            }
        }
        return result;
    }
}
