package dev.tutti.replication.transfer;

import java.util.Arrays;

/**
 * An immutable set of HLC times, as disjoint intervals that exclude their start and include their end.
 *
 * @param bounds the start and the end of each interval, strictly ascending. The caller must not modify the array
 */
public record HlcIntervals(long[] bounds) {
    public static final HlcIntervals EMPTY = new HlcIntervals(new long[0]);
    public static final HlcIntervals ALL = of(0, Long.MAX_VALUE);

    public HlcIntervals {
        for (int index = 0; index < bounds.length; index++) {
            if (bounds.length % 2 != 0 || bounds[index] <= (index == 0 ? -1 : bounds[index - 1])) {
                throw new IllegalArgumentException(
                        "bounds=" + Arrays.toString(bounds) + " are not ascending pairs of HLC times");
            }
        }
    }

    /** Returns the HLC times above start, up to end. */
    public static HlcIntervals of(long start, long end) {
        return Math.max(0, start) < end ? new HlcIntervals(new long[] {Math.max(0, start), end}) : EMPTY;
    }

    public boolean isEmpty() {
        return bounds.length == 0;
    }

    public boolean contains(long hlcTime) {
        return countBoundsBelow(hlcTime) % 2 != 0;
    }

    /** Returns whether the set has every HLC time from minHlcTime to maxHlcTime, both included. */
    public boolean covers(long minHlcTime, long maxHlcTime) {
        int endIndex = countBoundsBelow(minHlcTime);
        return endIndex % 2 != 0 && maxHlcTime <= bounds[endIndex];
    }

    public boolean containsAll(HlcIntervals other) {
        for (int index = 0; index < other.bounds.length; index += 2) {
            if (!covers(other.bounds[index] + 1, other.bounds[index + 1])) {
                return false;
            }
        }
        return true;
    }

    private int countBoundsBelow(long hlcTime) {
        int index = Arrays.binarySearch(bounds, hlcTime);
        return index >= 0 ? index : -index - 1;
    }

    /** Adds the HLC times above start, up to end. No interval may end above start. */
    public HlcIntervals append(long start, long end) {
        boolean extendsLast = !isEmpty() && bounds[bounds.length - 1] == start;
        long[] result = Arrays.copyOf(bounds, bounds.length + (extendsLast ? 0 : 2));
        if (!extendsLast) {
            result[result.length - 2] = start;
        }
        result[result.length - 1] = end;
        return new HlcIntervals(result);
    }

    /** Removes the HLC times from minHlcTime to maxHlcTime, both included. */
    public HlcIntervals remove(long minHlcTime, long maxHlcTime) {
        HlcIntervals below = of(0, minHlcTime - 1);
        return intersect(maxHlcTime == Long.MAX_VALUE ? below : below.append(Math.max(0, maxHlcTime), Long.MAX_VALUE));
    }

    public HlcIntervals intersect(HlcIntervals other) {
        var result = new long[bounds.length + other.bounds.length];
        int length = 0;
        int otherIndex = 0;
        for (int index = 0; index < bounds.length && otherIndex < other.bounds.length; ) {
            long start = Math.max(bounds[index], other.bounds[otherIndex]);
            long end = Math.min(bounds[index + 1], other.bounds[otherIndex + 1]);
            if (start < end) {
                result[length++] = start;
                result[length++] = end;
            }
            if (end == bounds[index + 1]) {
                index += 2;
            } else {
                otherIndex += 2;
            }
        }
        return length == 0 ? EMPTY : new HlcIntervals(Arrays.copyOf(result, length));
    }

    /** Shrinks each interval to multiples of unitMicros. One without an end keeps none. */
    public HlcIntervals roundInward(long unitMicros) {
        HlcIntervals result = EMPTY;
        for (int index = 0; index < bounds.length; index += 2) {
            long start = Math.ceilDiv(bounds[index], unitMicros) * unitMicros;
            long end = bounds[index + 1];
            end -= end == Long.MAX_VALUE ? 0 : end % unitMicros;
            result = start >= 0 && start < end ? result.append(start, end) : result;
        }
        return result;
    }

    /** Drops the shortest intervals beyond maxCount. */
    public HlcIntervals keepLongest(int maxCount) {
        if (bounds.length <= 2 * maxCount) {
            return this;
        }
        int shortest = 0;
        for (int index = 2; index < bounds.length; index += 2) {
            shortest = bounds[index + 1] - bounds[index] < bounds[shortest + 1] - bounds[shortest] ? index : shortest;
        }
        long[] result = Arrays.copyOf(bounds, bounds.length - 2);
        System.arraycopy(bounds, shortest + 2, result, shortest, result.length - shortest);
        return new HlcIntervals(result).keepLongest(maxCount);
    }

    /** Drops the earliest intervals beyond maxCount. */
    public HlcIntervals keepLatest(int maxCount) {
        return bounds.length <= 2 * maxCount
                ? this
                : new HlcIntervals(Arrays.copyOfRange(bounds, bounds.length - 2 * maxCount, bounds.length));
    }
}
