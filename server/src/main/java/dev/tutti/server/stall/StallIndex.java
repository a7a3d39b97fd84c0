package dev.tutti.server.stall;

import dev.tutti.server.stall.Stall.Cause;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Explains a request's latency by the stalls of its coordinator. Immutable. */
public final class StallIndex {
    /** The cause of a request that no stall explains: it waited for another node, for a disk read, or for memory. */
    public static final String OTHER_CAUSE = "PEER_OR_DISK_READ";

    /** Stalls explain a request if they cover this share of its latency. */
    private static final double MIN_COVERED_SHARE = 0.25;

    private final NavigableMap<Long, List<Stall>> stallsByStart = new TreeMap<>();
    private final long maxDurationMicros;

    public StallIndex(List<Stall> stalls) {
        stalls.forEach(stall -> stallsByStart
                .computeIfAbsent(stall.startMicros(), _ -> new ArrayList<>())
                .add(stall));
        maxDurationMicros =
                stalls.stream().mapToLong(Stall::durationMicros).max().orElse(0);
    }

    /** Returns the name of the {@link Cause} that covers the most of a request's time, or {@link #OTHER_CAUSE}. */
    public String findCause(long startMicros, long endMicros, boolean isWrite) {
        var overlaps = new EnumMap<Cause, Long>(Cause.class);
        for (List<Stall> stalls :
                stallsByStart.subMap(startMicros - maxDurationMicros, endMicros).values()) {
            for (Stall stall : stalls) {
                long overlapMicros =
                        Math.min(endMicros, stall.computeEndMicros()) - Math.max(startMicros, stall.startMicros());
                if (overlapMicros > 0 && (isWrite || !stall.isOfLog())) {
                    overlaps.merge(stall.cause(), overlapMicros, Long::sum);
                }
            }
        }
        return overlaps.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_COVERED_SHARE * (endMicros - startMicros))
                .max(Map.Entry.comparingByValue())
                .map(entry -> entry.getKey().name())
                .orElse(OTHER_CAUSE);
    }
}
