package dev.tutti.replication.convergence.state;

import dev.tutti.replication.transfer.HlcIntervals;

/**
 * Follows the difference between the totals of a link that waits for a pull. Between two samples with the same difference,
 * both replicas have admitted the same writes, so the pull need not compare those. Confined to the shard's event loop.
 */
public final class TotalSamples {
    private static final int MAX_INTERVAL_COUNT = 16;

    /** Another incarnation of the peer can admit writes below the HLC time of a sample. */
    final long peerIncarnation;

    private long lastHlcTime;
    private long lastOffset;
    private HlcIntervals equalTimes = HlcIntervals.EMPTY;

    /** @param offset the peer's total at hlcTime minus the local one */
    TotalSamples(long peerIncarnation, long hlcTime, long offset) {
        this.peerIncarnation = peerIncarnation;
        lastHlcTime = hlcTime;
        lastOffset = offset;
    }

    void addSample(long hlcTime, long offset) {
        if (hlcTime <= lastHlcTime) {
            return;
        }
        if (offset == lastOffset) {
            equalTimes = equalTimes.append(lastHlcTime, hlcTime).keepLongest(MAX_INTERVAL_COUNT);
        }
        lastHlcTime = hlcTime;
        lastOffset = offset;
    }

    public long getLastOffset() {
        return lastOffset;
    }

    /** Returns the HLC times at which the totals of both replicas count the same writes. */
    HlcIntervals getEqualTimes() {
        return equalTimes;
    }
}
