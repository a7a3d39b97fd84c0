package dev.tutti.replication.replica;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Defers a replica's acknowledgements and reads in suspended ranges. Confined to the shard's event loop. */
public final class ResponseBarrier {
    private record Suspension(BitSet ranges, List<Runnable> deferredTasks) {}

    private final Map<Long, Suspension> suspensionsById = new LinkedHashMap<>();

    /** @param ranges of all keyspaces */
    public void suspendRanges(long suspensionId, BitSet ranges) {
        suspensionsById.put(suspensionId, new Suspension(ranges, new ArrayList<>()));
    }

    /** Runs the deferred tasks, and returns whether the suspension still existed. */
    public boolean resumeRanges(long suspensionId) {
        Suspension suspension = suspensionsById.remove(suspensionId);
        if (suspension == null) {
            return false;
        }
        suspension.deferredTasks().forEach(Runnable::run);
        return true;
    }

    boolean isSuspended(int range) {
        return !suspensionsById.isEmpty() && findSuspension(range).isPresent();
    }

    /** Runs task when the oldest suspension of range ends. The task must test {@link #isSuspended} again. */
    void deferTask(int range, Runnable task) {
        findSuspension(range).orElseThrow().deferredTasks().add(task);
    }

    private Optional<Suspension> findSuspension(int range) {
        return suspensionsById.values().stream()
                .filter(suspension -> suspension.ranges().get(range))
                .findFirst();
    }
}
