package dev.tutti.storage.compaction;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * Finds the files that a transfer leaves: each has a few ranges, and no two share one. A read opens at most one of
 * them, so merging them gains nothing but a lower file count.
 */
final class DisjointFiles {
    /** A file qualifies if all files together have at least this many times its ranges. */
    private static final int MIN_TOTAL_RANGE_RATIO = 4;

    private DisjointFiles() {}

    /** Returns such files, preferring those that come first. */
    static <T> List<T> selectFiles(List<T> files, Function<T, BitSet> getRanges) {
        var allRanges = new BitSet();
        files.forEach(file -> allRanges.or(getRanges.apply(file)));
        var selected = new ArrayList<T>();
        var selectedRanges = new BitSet();
        for (T file : files) {
            BitSet ranges = getRanges.apply(file);
            if (ranges.cardinality() * MIN_TOTAL_RANGE_RATIO <= allRanges.cardinality()
                    && !ranges.intersects(selectedRanges)) {
                selected.add(file);
                selectedRanges.or(ranges);
            }
        }
        return selected;
    }
}
