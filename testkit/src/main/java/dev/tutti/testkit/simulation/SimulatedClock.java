package dev.tutti.testkit.simulation;

import dev.tutti.core.runtime.Clock;

/** A machine's clock: the simulation's true time, plus a drift of both clocks and an error in the wall time. */
public final class SimulatedClock implements Clock {
    /** The true wall time at which every simulation begins: 2030-01-01T00:00:00Z. */
    public static final long START_WALL_MICROS = 1_893_456_000_000_000L;

    private final Simulation simulation;
    private final long monotonicOriginNanos;
    private long offsetMicros;
    private int readingCountUntilCorrection;
    private double rate = 1;
    private boolean isSlewed;
    private long rateStartNanos;
    private long earlierDriftNanos;
    private long earlierSlewNanos;

    /** The true time until which the machine's processor is busy. A task that has worked sees that time already. */
    private long busyEndNanos;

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
        long wallMicros = START_WALL_MICROS + getNowNanos() / 1_000 + getOffsetMicros();
        if (readingCountUntilCorrection > 0 && --readingCountUntilCorrection == 0) {
            setOffsetMicros(0);
        }
        return wallMicros;
    }

    /** Steps the wall time to the true time after readingCount more readings, even within a task. */
    public void correctAfterReadings(int readingCount) {
        readingCountUntilCorrection = readingCount;
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicOriginNanos + getNowNanos() + getDriftNanos();
    }

    private long getNowNanos() {
        return Math.max(simulation.getNowNanos(), busyEndNanos);
    }

    void addBusyTime(long nanos) {
        busyEndNanos = getNowNanos() + nanos;
    }

    long getRemainingBusyNanos() {
        return getNowNanos() - simulation.getNowNanos();
    }

    @Override
    public long getSlewNanos() {
        return earlierSlewNanos + (isSlewed ? getDriftNanos() - earlierDriftNanos : 0);
    }

    /** Makes the wall and monotonic clocks run at newRate: by a time daemon if isSlew, and else by their oscillator. */
    public void setRate(double newRate, boolean isSlew) {
        earlierSlewNanos = getSlewNanos();
        earlierDriftNanos = getDriftNanos();
        rateStartNanos = simulation.getNowNanos();
        rate = newRate;
        isSlewed = isSlew;
    }

    /** Makes the wall and monotonic clocks jump ahead together. */
    public void advanceBothClocks(long jumpNanos) {
        earlierDriftNanos += jumpNanos;
    }

    /** Returns a true duration within which at most delayNanos pass at the present rate. */
    long toTrueDelayNanos(long delayNanos) {
        return rate > 1 ? (long) (delayNanos / rate) : delayNanos;
    }

    private long getDriftNanos() {
        return earlierDriftNanos + (long) ((rate - 1) * (simulation.getNowNanos() - rateStartNanos));
    }

    public long getOffsetMicros() {
        return offsetMicros + getDriftNanos() / 1_000;
    }

    /** Makes the wall time jump to offsetMicros ahead of the true time. */
    public void setOffsetMicros(long offsetMicros) {
        this.offsetMicros = offsetMicros - getDriftNanos() / 1_000;
    }
}
