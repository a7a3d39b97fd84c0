package dev.tutti.server.runtime;

/**
 * Decides how long a thread that is neither idle nor full pauses between iterations, so that each has a batch. The pause
 * is a share of the thread's own work: requests that arrive alone are answered at once, and a client with few requests
 * in flight loses at most that share. See journal/design/shard-threads.md. Confined to the thread.
 */
final class Pacer {
    /** An iteration of this length has a full batch already. */
    private static final long PERIOD_NANOS = 250_000;

    private static final double PAUSE_SHARE = 0.5;

    /** The kernel's timer slack, which every pause gets in addition. */
    private static final long SLACK_NANOS = 50_000;

    private static final int MEAN_ITERATION_COUNT = 16;

    private double meanCpuNanos;

    /** Returns zero or less for no pause. */
    long computePauseNanos(Iteration iteration) {
        meanCpuNanos += (iteration.cpuNanos() - meanCpuNanos) / MEAN_ITERATION_COUNT;
        // A full thread alternates between long and short iterations, and must not pause after the short ones.
        double remainingNanos = PERIOD_NANOS - Math.max(meanCpuNanos, (double) iteration.cpuNanos());
        long pauseNanos = (long) Math.min(remainingNanos, PAUSE_SHARE * meanCpuNanos);
        return iteration.hasTasksLeft() ? 0 : pauseNanos - SLACK_NANOS;
    }
}
