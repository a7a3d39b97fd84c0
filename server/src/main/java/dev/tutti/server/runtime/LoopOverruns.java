package dev.tutti.server.runtime;

import dev.tutti.server.stall.StallDetector;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts, by name, the tasks that held one of a node's event loops for too long. Thread-safe. */
public final class LoopOverruns {
    static final long THRESHOLD_NANOS = StallDetector.THRESHOLD_NANOS;

    private static final Logger LOGGER = LoggerFactory.getLogger(LoopOverruns.class);

    /** @param cpuNanos the part of totalNanos in which the loop had a processor, as an upper bound */
    public record Tally(long count, long totalNanos, long cpuNanos) {
        private Tally add(Tally other) {
            return new Tally(count + other.count, totalNanos + other.totalNanos, cpuNanos + other.cpuNanos);
        }
    }

    /** Names come from the code, so their number is bounded. */
    private final Map<String, Tally> tallies = new ConcurrentHashMap<>();

    /** @param task see {@link StallDetector#getTaskName} */
    void recordOverrun(Object task, long durationNanos, long cpuNanos) {
        String name = StallDetector.getTaskName(task);
        tallies.merge(name, new Tally(1, durationNanos, cpuNanos), Tally::add);
        LOGGER.debug(
                "{} held the loop for {} µs, {} µs of them on a processor",
                name,
                durationNanos / 1000,
                cpuNanos / 1000);
    }

    public Map<String, Tally> getTallies() {
        return new TreeMap<>(tallies);
    }
}
