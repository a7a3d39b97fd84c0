package dev.tutti.cluster.metadata;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The time after a removal or a replacement in which the former disk can still hand over the cells of counters, because
 * none are folded in its ranges. {@link CounterPolicy#getHandoverEndMicros} ends it.
 *
 * @param startMicros the HLC time of the removal or replacement
 * @param rangeWords the ranges that the disk had in any keyspace, as by {@link BitSet#toLongArray}
 * @param hasClearedDataLoss whether the record of an accepted data loss was cleared after startMicros
 */
public record HandoverPeriod(long diskId, long startMicros, List<Long> rangeWords, boolean hasClearedDataLoss) {
    public static HandoverPeriod of(long diskId, long startMicros, BitSet ranges) {
        return new HandoverPeriod(
                diskId, startMicros, Arrays.stream(ranges.toLongArray()).boxed().toList(), false);
    }

    HandoverPeriod withClearedDataLoss() {
        return new HandoverPeriod(diskId, startMicros, rangeWords, true);
    }

    public boolean containsRange(int range) {
        int index = range / Long.SIZE;
        return index < rangeWords.size() && (rangeWords.get(index) & (1L << range)) != 0;
    }
}
