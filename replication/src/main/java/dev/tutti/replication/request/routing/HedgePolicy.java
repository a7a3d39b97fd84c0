package dev.tutti.replication.request.routing;

/**
 * Decides when a slow read is also sent to a further replica. Hedges are paid for by completed reads, so they cannot
 * feed an overload. Confined to the shard's event loop.
 */
public final class HedgePolicy {
    private static final int READS_PER_HEDGE = 10;
    private static final int MAX_CREDIT = 500 * READS_PER_HEDGE;
    private static final int DELAY_MEDIAN_MULTIPLE = 3;
    private static final long MEDIAN_STEP_NANOS = 500;

    private final long minDelayNanos;
    private final RunningMedian medianLatency = new RunningMedian(MEDIAN_STEP_NANOS);
    private int credit = MAX_CREDIT;

    public HedgePolicy(long minDelayNanos) {
        this.minDelayNanos = minDelayNanos;
    }

    public long getDelayNanos() {
        return Math.max(minDelayNanos, DELAY_MEDIAN_MULTIPLE * medianLatency.getNanos());
    }

    public void recordRead(long latencyNanos) {
        medianLatency.add(latencyNanos);
        credit = Math.min(credit + 1, MAX_CREDIT);
    }

    public boolean tryAcquireHedge() {
        if (credit < READS_PER_HEDGE) {
            return false;
        }
        credit -= READS_PER_HEDGE;
        return true;
    }
}
