package dev.tutti.replication.transfer;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.ScanRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the atoms that a transfer compares. Both ends scan the same scope.
 *
 * @param ranges ascending
 * @param minHlcTimes per index of ranges: only atoms with a greater HLC time are selected. There is no upper bound, or
 *     an atom that a later one has overwritten would escape.
 * @param partition if not null, the only partition that is selected
 * @param garbage if not null, what to leave out because compaction may have removed it from only one end
 * @param skippedTimes if not null, per index of ranges: the HLC times that are not selected, because the receiver has
 *     every atom of the source with those times
 */
public record TransferScope(
        Purpose purpose,
        List<Integer> tableIds,
        int[] ranges,
        @JsonProperty("minStamps") long[] minHlcTimes,
        @Nullable PartitionKey partition,
        @Nullable Garbage garbage,
        @Nullable List<HlcIntervals> skippedTimes) {
    public TransferScope(
            Purpose purpose,
            List<Integer> tableIds,
            int[] ranges,
            long[] minHlcTimes,
            @Nullable PartitionKey partition,
            @Nullable Garbage garbage) {
        this(purpose, tableIds, ranges, minHlcTimes, partition, garbage, null);
    }

    /**
     * The dead atoms whose HLC time, timestamp and expiry are at or below horizonMicros, and dropped columns.
     *
     * @param watermark the lowest watermark of the ranges, from which horizonMicros follows
     * @param maxHorizonMicros the highest horizon of any of the ranges, under this or an earlier grace period
     * @param maxExpiryMicros cells with an expiry at or below it are garbage if their HLC time is at or below
     *     watermark. The receiver may lack a later write, and must not get only its other cells.
     */
    public record Garbage(
            long watermark,
            long horizonMicros,
            long maxHorizonMicros,
            long maxExpiryMicros,
            List<Integer> droppedColumnIds) {}

    public TransferScope withMinHlcTimes(long[] newMinHlcTimes) {
        return new TransferScope(purpose, tableIds, ranges, newMinHlcTimes, partition, garbage, skippedTimes);
    }

    public TransferScope withSkippedTimes(@Nullable List<HlcIntervals> newSkippedTimes) {
        return new TransferScope(purpose, tableIds, ranges, minHlcTimes, partition, garbage, newSkippedTimes);
    }

    /** @param index an index of ranges */
    public HlcIntervals getSkippedTimes(int index) {
        return skippedTimes == null ? HlcIntervals.EMPTY : skippedTimes.get(index);
    }

    private boolean isSkipped(int range, long minHlcTime, long maxHlcTime) {
        return getSkippedTimes(Arrays.binarySearch(ranges, range)).covers(minHlcTime, maxHlcTime);
    }

    /** Returns a request that selects at least the atoms of this scope. */
    public ScanRequest toScanRequest() {
        return toScanRequestFrom(partition);
    }

    /** Like {@link #toScanRequest}, without the tokens below that of firstKey, unless that is null. */
    ScanRequest toScanRequestFrom(@Nullable PartitionKey firstKey) {
        long lowestMinHlcTime = getLowestMinHlcTime();
        PartitionKey afterKey =
                firstKey == null ? null : new PartitionKey(firstKey.tableId(), firstKey.token(), Bytes.EMPTY);
        // HLC times are positive, and without a bound storage does not parse the atoms.
        return new ScanRequest(
                tableIds,
                getRangeSet(),
                lowestMinHlcTime > 0 ? lowestMinHlcTime : ScanRequest.ALL_HLC_TIMES,
                afterKey,
                skippedTimes == null ? null : this::isSkipped);
    }

    /** Returns the index in ranges of the range of key, which must be among them. */
    int findRangeIndex(PartitionKey key, int rangeCount) {
        return Arrays.binarySearch(ranges, Tokens.getRange(key.token(), rangeCount));
    }

    long getLowestMinHlcTime() {
        return Arrays.stream(minHlcTimes).min().orElseThrow();
    }

    /** Returns whether every atom of the tables and ranges is selected. */
    boolean selectsAllAtoms() {
        return partition == null
                && garbage == null
                && skippedTimes == null
                && Arrays.stream(minHlcTimes).allMatch(hlcTime -> hlcTime <= 0);
    }

    BitSet getRangeSet() {
        var rangeSet = new BitSet();
        Arrays.stream(ranges).forEach(rangeSet::set);
        return rangeSet;
    }
}
