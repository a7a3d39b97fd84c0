package dev.tutti.replication.handover;

import dev.tutti.core.data.HlcTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Finds the timestamps at which a partition's atoms can be divided, so that those above form whole writes. An atom is only
 * ever superseded by one with at least its timestamp, so it suffices that no write has atoms on both sides. The atoms of a
 * write share its HLC time.
 */
final class WriteIntervals {
    /** The result that leaves no atom below it. */
    static final long NO_CUT = Long.MIN_VALUE;

    /** The timestamps of one or more writes. */
    private static final class Interval {
        long minTimestamp = Long.MAX_VALUE;
        long maxTimestamp = Long.MIN_VALUE;
        long byteCount;

        void extend(long otherMinTimestamp, long otherMaxTimestamp, long otherByteCount) {
            minTimestamp = Math.min(minTimestamp, otherMinTimestamp);
            maxTimestamp = Math.max(maxTimestamp, otherMaxTimestamp);
            byteCount += otherByteCount;
        }
    }

    private final int maxWriteCount;
    private final long unmarkedHlcTime;
    private final Long2ObjectHashMap<Interval> intervalsByHlcTime = new Long2ObjectHashMap<>();

    /** The highest timestamp of the writes that were discarded to keep maxWriteCount. */
    private long discardedTimestamp = NO_CUT;

    private long minTimestamp = Long.MAX_VALUE;
    private long maxMixedTimestamp = NO_CUT;

    /** @param unmarkedHlcTime see {@link UnrepairedPartition} */
    WriteIntervals(int maxWriteCount, long unmarkedHlcTime) {
        this.unmarkedHlcTime = unmarkedHlcTime;
        this.maxWriteCount = maxWriteCount;
    }

    void addAtom(long hlcTime, long timestamp, long byteCount) {
        minTimestamp = Math.min(minTimestamp, timestamp);
        if (hlcTime <= unmarkedHlcTime || HlcTimes.isMixedWrite(hlcTime)) {
            maxMixedTimestamp = Math.max(maxMixedTimestamp, timestamp);
        }
        Interval interval = intervalsByHlcTime.get(hlcTime);
        if (interval == null) {
            if (timestamp <= discardedTimestamp) {
                return;
            }
            interval = new Interval();
            intervalsByHlcTime.put(hlcTime, interval);
        }
        interval.extend(timestamp, timestamp, byteCount);
        if (intervalsByHlcTime.size() > maxWriteCount) {
            discardedTimestamp = sortIntervals().get(maxWriteCount / 2).maxTimestamp;
            intervalsByHlcTime.values().removeIf(kept -> kept.maxTimestamp <= discardedTimestamp);
        }
    }

    long getMinTimestamp() {
        return minTimestamp;
    }

    /**
     * Returns the highest timestamp of a write with mixed timestamps, or {@link #NO_CUT}. Any older write may have superseded
     * one of its atoms, so a lower cut can divide it.
     */
    long getMaxMixedTimestamp() {
        return maxMixedTimestamp;
    }

    /**
     * Returns the lowest cut with no timestamp up to minCut above it, and with at most maxByteCount unless those bytes
     * cannot be divided. Returns {@link Long#MAX_VALUE} if no atom can be above it.
     */
    long findCut(long minCut, long maxByteCount) {
        // The replacement of a collection has a tombstone just below its cells, which may have been discarded.
        long floor = Math.max(minCut, discardedTimestamp == NO_CUT ? NO_CUT : discardedTimestamp + 1);
        long cut = Long.MAX_VALUE;
        long byteCount = 0;
        for (Interval interval : mergeIntervals()) {
            byteCount += interval.byteCount;
            if ((floor != NO_CUT && interval.minTimestamp <= floor)
                    || (byteCount > maxByteCount && cut != Long.MAX_VALUE)) {
                return cut;
            }
            cut = interval.minTimestamp - 1;
        }
        return discardedTimestamp == NO_CUT ? NO_CUT : cut;
    }

    /** Returns disjoint intervals, in descending order. */
    private List<Interval> mergeIntervals() {
        var merged = new ArrayList<Interval>();
        for (Interval interval : sortIntervals()) {
            if (merged.isEmpty() || interval.maxTimestamp < merged.getLast().minTimestamp) {
                merged.add(new Interval());
            }
            merged.getLast().extend(interval.minTimestamp, interval.maxTimestamp, interval.byteCount);
        }
        return merged;
    }

    private List<Interval> sortIntervals() {
        var intervals = new ArrayList<Interval>(intervalsByHlcTime.size());
        intervalsByHlcTime.values().forEach(intervals::add);
        intervals.sort(Comparator.comparingLong((Interval interval) -> interval.maxTimestamp)
                .reversed());
        return intervals;
    }
}
