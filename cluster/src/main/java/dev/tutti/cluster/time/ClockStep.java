package dev.tutti.cluster.time;

/**
 * A step of the wall clock that the peers have not confirmed yet. Until they do, requests run by the time before the step,
 * and either time may be the right one. See journal/design/clock-steps.md.
 *
 * @param micros the wall time minus the time before the step
 * @param isTolerated whether it is small enough to be ignored, like the offset between two trusted clocks
 * @param isShared whether at least half of the measured peers have reported a step to the same time
 */
public record ClockStep(long micros, boolean isTolerated, boolean isShared) {
    public static final ClockStep NONE = new ClockStep(0, true, false);

    /** Returns micros if the peers may soon confirm the new time, and else 0. */
    public long getSharedMicros() {
        return isShared ? micros : 0;
    }
}
