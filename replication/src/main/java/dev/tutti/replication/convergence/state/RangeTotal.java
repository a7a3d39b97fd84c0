package dev.tutti.replication.convergence.state;

import dev.tutti.replication.transfer.HlcIntervals;
import java.util.random.RandomGenerator;

/**
 * One copy's view of its {@link WriteSums}: the total that rounds compare, and the HLC times at which an equal total
 * proves equal data. Confined to the shard's event loop.
 */
public final class RangeTotal {
    private static final int MAX_INTERVAL_COUNT = 16;

    private final WriteSums sums;
    private final int slot;

    /** Added to the sum. */
    private long salt;

    /** The copy may have lost writes that the sum counts up to this HLC time. */
    private long minTrustedHlcTime;

    /** See {@link #getCountedTimes}. */
    private HlcIntervals countedTimes = HlcIntervals.EMPTY;

    RangeTotal(WriteSums sums, int slot) {
        this.sums = sums;
        this.slot = slot;
        // The writes of an earlier membership may have been discarded.
        distrustWrites();
    }

    public long getValue(long hlcTime) {
        return salt + sums.getTotal(slot, hlcTime);
    }

    /** Returns whether a pull up to HLC time lets rounds advance its link from there by comparing totals. */
    public boolean canCompareFrom(long hlcTime) {
        return hlcTime >= minTrustedHlcTime && sums.hasTotalAt(hlcTime);
    }

    /** Returns the part of times in which the copy has every write that the total counts. */
    HlcIntervals selectTrustedTimes(HlcIntervals times) {
        return times.intersect(HlcIntervals.of(minTrustedHlcTime, Long.MAX_VALUE));
    }

    /**
     * Returns HLC times at which the total counts every atom of the copy. A peer whose total grew equally in such an
     * interval lacks none of its atoms. Imports and the atoms of an earlier start or membership are not counted.
     */
    public HlcIntervals getCountedTimes() {
        return countedTimes;
    }

    /**
     * Counts the HLC times above all atoms so far. No import may be running.
     *
     * @param maxStoredHlcTime bounds the atoms that are visible in storage
     */
    void startCounting(long maxStoredHlcTime) {
        countedTimes = HlcIntervals.of(Math.max(maxStoredHlcTime, sums.getLastWriteHlcTime(slot)), Long.MAX_VALUE);
    }

    /** Call this before atoms become visible that the total does not count. None of them has an HLC time in absentTimes. */
    public void recordUncountedAtoms(HlcIntervals absentTimes) {
        countedTimes = countedTimes
                .intersect(absentTimes.roundInward(sums.getBucketMicros()))
                .keepLatest(MAX_INTERVAL_COUNT);
    }

    /** Makes the total differ from what every peer expects, so that they pull. */
    void replaceSalt(RandomGenerator random) {
        salt = random.nextLong();
    }

    void clearSalt() {
        salt = 0;
    }

    /**
     * Records that the writes admitted so far may be lost, although the total counts them. A peer that admits one of
     * them after a pull would have an equal total, so only pulls can advance a link past their HLC times.
     */
    void distrustWrites() {
        minTrustedHlcTime = sums.getLastWriteHlcTime(slot);
    }
}
