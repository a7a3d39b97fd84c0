package dev.tutti.cluster.metadata;

import java.util.concurrent.TimeUnit;

/**
 * The periods that let old counter cells be folded into one; see docs/internals/counters.md. They follow from the
 * cluster's identity, so no two nodes disagree about them.
 *
 * @param writeWindowMicros no increment or delete is sent with an HLC time more than this above its timestamp
 */
public record CounterPolicy(long writeWindowMicros) {
    private static final long MIN_WINDOW_SECONDS = 4;
    private static final long MAX_WINDOW_SECONDS = TimeUnit.HOURS.toSeconds(1);

    /** A fold is one window old when the watermark is current, and must not be refused as backdated while it lags. */
    private static final int WINDOWS_PER_GRACE_PERIOD = 4;

    /** A day by default, in which a busy counter gains about 14 KB per writer. */
    private static final int WINDOWS_PER_HANDOVER_PERIOD = 96;

    /** The square of cluster.min_grace is 15 minutes by default, and a few seconds in a cluster that tests purging. */
    public static CounterPolicy of(ClusterIdentity identity) {
        long seconds = (long) identity.minGraceSeconds() * identity.minGraceSeconds();
        return new CounterPolicy(
                TimeUnit.SECONDS.toMicros(Math.clamp(seconds, MIN_WINDOW_SECONDS, MAX_WINDOW_SECONDS)));
    }

    /** Returns how long a writer adds to a cell. The rest of the window is left for its last write. */
    public long getCellLifetimeMicros() {
        return writeWindowMicros / 2;
    }

    /** Returns how far in the past a writer opens a cell, so that a delete from a slow client covers it. */
    public long getBackdatingMicros() {
        return writeWindowMicros / 4;
    }

    /** Returns the latest HLC time of a handover in period. Folding resumes once the watermark has reached it. */
    public long getHandoverEndMicros(HandoverPeriod period) {
        return period.startMicros() + WINDOWS_PER_HANDOVER_PERIOD * writeWindowMicros;
    }

    /** Returns the least grace period of a counter table. */
    public long getMinGraceMicros() {
        return WINDOWS_PER_GRACE_PERIOD * writeWindowMicros;
    }
}
