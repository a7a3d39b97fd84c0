package dev.tutti.replication.convergence.state;

import java.util.random.RandomGenerator;

/**
 * One copy's view of its {@link WriteSums}: the total that rounds compare, and the HLC times at which an equal total
 * proves equal data. Confined to the shard's event loop.
 */
public final class RangeTotal {
    private final WriteSums sums;
    private final int slot;

    /** Added to the sum. */
    private long salt;

    /** The copy may have lost writes that the sum counts up to this HLC time. */
    private long minTrustedHlcTime;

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
