package dev.tutti.core.data;

import java.util.BitSet;

/** Searches arrays that hold one value per range. */
public final class RangeValues {
    private RangeValues() {}

    /** Returns the least value of the ranges, or {@link Long#MAX_VALUE} if there is none. */
    public static long findMinimum(long[] values, BitSet ranges) {
        long minimum = Long.MAX_VALUE;
        long[] words = ranges.toLongArray();
        for (int index = 0; index < words.length; index++) {
            for (long word = words[index]; word != 0; word &= word - 1) {
                minimum = Math.min(minimum, values[index * Long.SIZE + Long.numberOfTrailingZeros(word)]);
            }
        }
        return minimum;
    }
}
