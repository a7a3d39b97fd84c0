package dev.tutti.simulator.trace;

import dev.tutti.testkit.simulation.Simulation;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/** Collects the log of the simulation that runs on the current thread, with virtual times and node addresses. */
public final class Trace implements AutoCloseable {
    private static final ThreadLocal<@Nullable Trace> CURRENT = new ThreadLocal<>();
    private static final int MAX_LINE_COUNT = 200_000;

    private final Simulation simulation;
    private final Level minLevel;
    private final Deque<String> lines = new ArrayDeque<>();

    /** Starts collecting on this thread, until {@link #close}. */
    public Trace(Simulation simulation, Level minLevel) {
        this.simulation = simulation;
        this.minLevel = minLevel;
        CURRENT.set(this);
    }

    static boolean isEnabled(Level level) {
        Trace trace = CURRENT.get();
        return trace != null && level.toInt() >= trace.minLevel.toInt();
    }

    static void addLine(String message) {
        Trace trace = CURRENT.get();
        if (trace != null) {
            if (trace.lines.size() == MAX_LINE_COUNT) {
                trace.lines.removeFirst();
            }
            Simulation simulation = trace.simulation;
            trace.lines.add("%11.6f %-9s %s"
                    .formatted(simulation.getNowNanos() / 1e9, simulation.getCurrentAddress(), message));
        }
    }

    @Override
    public String toString() {
        return String.join("\n", lines);
    }

    @Override
    public void close() {
        CURRENT.remove();
    }
}
