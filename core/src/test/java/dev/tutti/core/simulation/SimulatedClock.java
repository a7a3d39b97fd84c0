package dev.tutti.core.simulation;

import dev.tutti.core.runtime.Clock;

/** A machine's clock: the simulation's true time, plus an adjustable error in the wall time. */
public final class SimulatedClock implements Clock {
    /** The true wall time at which every simulation begins: 2030-01-01T00:00:00Z. */
    public static final long START_WALL_MICROS = 1_893_456_000_000_000L;

    private final Simulation simulation;
    private final long monotonicOriginNanos;
    private long offsetMicros;

    SimulatedClock(Simulation simulation) {
        this.simulation = simulation;
        monotonicOriginNanos = simulation.createRandom().nextLong();
    }

    /** Returns what a correct clock shows. */
    public static long getTrueWallMicros(Simulation simulation) {
        return START_WALL_MICROS + simulation.getNowNanos() / 1_000;
    }

    @Override
    public long getWallMicros() {
        return getTrueWallMicros(simulation) + offsetMicros;
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicOriginNanos + simulation.getNowNanos();
    }

    public long getOffsetMicros() {
        return offsetMicros;
    }

    /** Makes the wall time jump to offsetMicros ahead of the true time. */
    public void setOffsetMicros(long offsetMicros) {
        this.offsetMicros = offsetMicros;
    }
}
