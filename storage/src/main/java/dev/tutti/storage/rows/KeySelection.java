package dev.tutti.storage.rows;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.ScanRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The partitions and HLC times that a scan covers. Immutable. */
public final class KeySelection {
    private static final PartitionKey BEFORE_ALL = new PartitionKey(-1, Long.MIN_VALUE, Bytes.EMPTY);

    private final int @Nullable [] tableIds;
    private final BitSet ranges;
    private final int rangeCount;
    private final long minHlcTimeExclusive;
    private final PartitionKey afterKey;
    private final KeySpan span;
    private final ScanRequest.@Nullable IgnoredTimes ignoredTimes;

    public KeySelection(ScanRequest request, int rangeCount) {
        this(
                sortTableIds(request.tableIds()),
                request.ranges().get(0, rangeCount),
                rangeCount,
                request.minHlcTimeExclusive(),
                request.afterKey() == null ? BEFORE_ALL : request.afterKey(),
                KeySpan.ALL,
                request.ignoredTimes());
    }

    private KeySelection(
            int @Nullable [] tableIds,
            BitSet ranges,
            int rangeCount,
            long minHlcTimeExclusive,
            PartitionKey afterKey,
            KeySpan span,
            ScanRequest.@Nullable IgnoredTimes ignoredTimes) {
        this.ignoredTimes = ignoredTimes;
        this.tableIds = tableIds;
        this.ranges = ranges;
        this.rangeCount = rangeCount;
        this.minHlcTimeExclusive = minHlcTimeExclusive;
        this.afterKey = afterKey;
        this.span = span;
    }

    private static int @Nullable [] sortTableIds(@Nullable Collection<Integer> tableIds) {
        return tableIds == null
                ? null
                : tableIds.stream()
                        .mapToInt(Integer::intValue)
                        .sorted()
                        .distinct()
                        .toArray();
    }

    /** Selects the partitions above afterKey in its table and in ranges, which must not be modified. */
    public static KeySelection selectRangesAfter(PartitionKey afterKey, BitSet ranges, int rangeCount) {
        return new KeySelection(
                new int[] {afterKey.tableId()},
                ranges,
                rangeCount,
                ScanRequest.ALL_HLC_TIMES,
                afterKey,
                KeySpan.ALL,
                null);
    }

    /** Selects every atom of the tables, or of all tables if tableIds is null. */
    public static KeySelection selectTables(@Nullable Collection<Integer> tableIds, int rangeCount) {
        return new KeySelection(
                new ScanRequest(tableIds, createAllRanges(rangeCount), ScanRequest.ALL_HLC_TIMES, null), rangeCount);
    }

    /** Returns the part of this selection that lies in both otherSpan and otherRanges. */
    public KeySelection restrict(KeySpan otherSpan, BitSet otherRanges) {
        var commonRanges = (BitSet) ranges.clone();
        commonRanges.and(otherRanges);
        return new KeySelection(
                tableIds,
                commonRanges,
                rangeCount,
                minHlcTimeExclusive,
                afterKey,
                span.intersect(otherSpan),
                ignoredTimes);
    }

    /** Returns this selection without the ranges that ignore all HLC times from minHlcTime to maxHlcTime. */
    public KeySelection restrictToHlcTimes(long minHlcTime, long maxHlcTime) {
        if (ignoredTimes == null) {
            return this;
        }
        var neededRanges = new BitSet();
        for (int range = ranges.nextSetBit(0); range >= 0; range = ranges.nextSetBit(range + 1)) {
            neededRanges.set(range, !ignoredTimes.covers(range, minHlcTime, maxHlcTime));
        }
        return restrict(span, neededRanges);
    }

    /** Returns the part of this selection above includedKey. */
    public KeySelection selectAfter(PartitionKey includedKey) {
        return new KeySelection(tableIds, ranges, rangeCount, minHlcTimeExclusive, includedKey, span, ignoredTimes);
    }

    /** Returns whether the selection may include a partition of otherSpan. */
    public boolean overlaps(KeySpan otherSpan) {
        PartitionKey ceiling =
                findCeiling(otherSpan.start().tableId(), otherSpan.start().token());
        return ceiling != null && otherSpan.contains(ceiling.tableId(), ceiling.token());
    }

    public static BitSet createAllRanges(int rangeCount) {
        var ranges = new BitSet(rangeCount);
        ranges.set(0, rangeCount);
        return ranges;
    }

    /** The caller must not modify the result. */
    public BitSet getRanges() {
        return ranges;
    }

    /** Returns whether data whose greatest HLC time is maxHlcTime may hold a selected atom. */
    public boolean includesHlcTime(long maxHlcTime) {
        return maxHlcTime > minHlcTimeExclusive || includesAllHlcTimes();
    }

    public boolean includesAllHlcTimes() {
        return minHlcTimeExclusive == ScanRequest.ALL_HLC_TIMES;
    }

    public boolean includesTable(int tableId) {
        return tableIds == null || Arrays.binarySearch(tableIds, tableId) >= 0;
    }

    public boolean includesToken(int tableId, long token) {
        return includesTable(tableId)
                && ranges.get(Tokens.getRange(token, rangeCount))
                && span.contains(tableId, token);
    }

    public boolean includes(PartitionKey key) {
        return includesToken(key.tableId(), key.token()) && key.compareTo(afterKey) > 0;
    }

    /** Returns the least selected table and token at or above the given ones, with empty key bytes; or null. */
    public @Nullable PartitionKey findCeiling(int tableId, long token) {
        if (tableId < afterKey.tableId() || (tableId == afterKey.tableId() && token < afterKey.token())) {
            return findCeiling(afterKey.tableId(), afterKey.token());
        }
        if (!span.contains(tableId, token)) {
            return span.start().compareTo(tableId, token) > 0
                    ? findCeiling(span.start().tableId(), span.start().token())
                    : null;
        }
        int range = ranges.nextSetBit(Tokens.getRange(token, rangeCount));
        if (range >= 0 && includesTable(tableId)) {
            long ceilingToken = Math.max(token, Tokens.getFirstToken(range, rangeCount));
            return span.contains(tableId, ceilingToken) ? new PartitionKey(tableId, ceilingToken, Bytes.EMPTY) : null;
        }
        if (ranges.isEmpty() || tableId == Integer.MAX_VALUE) {
            return null;
        }
        if (tableIds == null) {
            return findCeiling(tableId + 1, Long.MIN_VALUE);
        }
        int index = Arrays.binarySearch(tableIds, tableId + 1);
        int nextIndex = index >= 0 ? index : -index - 1;
        return nextIndex == tableIds.length ? null : findCeiling(tableIds[nextIndex], Long.MIN_VALUE);
    }
}
