package dev.tutti.cluster.time;

/**
 * Bounds what the monotonic clock may have gained on the true time: a tenth of the elapsed time, and all of a gap
 * between ticks, since a jump of that clock looks like a pause. Times are those of {@link ClockMonitor#getElapsedMicros}.
 *
 * @param startDriftMicros the bound at startMicros
 * @param gapStartMicros the time from which the next tick is overdue
 */
record DriftBound(long startMicros, long startDriftMicros, long gapStartMicros) {
    static final DriftBound INITIAL = new DriftBound(0, 0, Long.MAX_VALUE);

    private static final int MAX_RATE_ERROR_DIVISOR = 10;

    /** Returns the bound, which never falls. Subtract two values to get the drift between their times. */
    long getDriftMicros(long nowMicros) {
        long gapMicros = nowMicros > gapStartMicros ? nowMicros - gapStartMicros : 0;
        return startDriftMicros + (nowMicros - gapMicros - startMicros) / MAX_RATE_ERROR_DIVISOR + gapMicros;
    }

    /** Returns the continuation from nowMicros, in which a gap starts after timeoutMicros. */
    DriftBound continueAt(long nowMicros, long timeoutMicros) {
        return new DriftBound(nowMicros, getDriftMicros(nowMicros), nowMicros + timeoutMicros);
    }
}
