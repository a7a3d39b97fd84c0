package dev.tutti.cluster.schema;

import dev.tutti.cluster.metadata.GracePolicy;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The highest timestamp of the writes that one shard has received from each coordinator. A {@link WriteSurvey} reads it in
 * place of the {@link WriteGate}s of a member that does not answer. Only the shard's loop may call {@link #recordWrite}.
 */
public final class CoordinatorTimestamps {
    private final Map<String, AtomicLong> maxMicrosByAddress = new ConcurrentHashMap<>();

    /** Call it before the write is stored. */
    public void recordWrite(String coordinatorAddress, long timestampMicros) {
        AtomicLong maxMicros = maxMicrosByAddress.get(coordinatorAddress);
        if (maxMicros == null) {
            maxMicrosByAddress.put(coordinatorAddress, new AtomicLong(timestampMicros));
        } else if (timestampMicros > maxMicros.getOpaque()) {
            maxMicros.setOpaque(timestampMicros);
        }
    }

    /** Returns {@link Long#MIN_VALUE} if coordinatorAddress has sent no write. */
    long getMaxMicros(String coordinatorAddress) {
        AtomicLong maxMicros = maxMicrosByAddress.get(coordinatorAddress);
        return maxMicros == null ? Long.MIN_VALUE : maxMicros.get();
    }

    /** Forgets the timestamps that were recorded while all clocks were ahead of wallMicros. */
    void removeFutureTimestamps(long wallMicros) {
        maxMicrosByAddress.values().removeIf(maxMicros -> GracePolicy.isInFuture(maxMicros.get(), wallMicros));
    }
}
