package dev.tutti.replication.convergence.state;

import dev.tutti.replication.transfer.HlcIntervals;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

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

    /** By peer node ID, the counted times that its latest scan skips. Never truncated. Null before the first such scan. */
    private @Nullable Map<Integer, HlcIntervals> skippedTimesByPeer;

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
    HlcIntervals getCountedTimes() {
        return countedTimes;
    }

    /** Returns the part of equalTimes that a scan for peerNodeId may skip, and tracks it for {@link #canSkipTimes}. */
    public HlcIntervals registerSkippedTimes(int peerNodeId, HlcIntervals equalTimes) {
        HlcIntervals skippedTimes = equalTimes.intersect(countedTimes);
        if (!skippedTimes.isEmpty()) {
            if (skippedTimesByPeer == null) {
                skippedTimesByPeer = HashMap.newHashMap(2);
            }
            skippedTimesByPeer.put(peerNodeId, skippedTimes);
        }
        return skippedTimes;
    }

    /** Returns whether the total is known to count every atom at skippedTimes, which a scan for peerNodeId skips. */
    public boolean canSkipTimes(int peerNodeId, HlcIntervals skippedTimes) {
        HlcIntervals registeredTimes = skippedTimesByPeer == null ? null : skippedTimesByPeer.get(peerNodeId);
        return countedTimes.containsAll(skippedTimes)
                || (registeredTimes != null && registeredTimes.containsAll(skippedTimes));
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
        HlcIntervals unaffectedTimes = absentTimes.roundInward(sums.getBucketMicros());
        countedTimes = countedTimes.intersect(unaffectedTimes).keepLatest(MAX_INTERVAL_COUNT);
        if (skippedTimesByPeer != null) {
            skippedTimesByPeer.values().removeIf(times -> !unaffectedTimes.containsAll(times));
        }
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
