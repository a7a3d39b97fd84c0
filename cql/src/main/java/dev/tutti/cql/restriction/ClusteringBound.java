package dev.tutti.cql.restriction;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.RowSlice;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.schema.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * An evaluated inequality on one or more clustering columns. It compares values, whatever the columns' clustering
 * order, so on columns of mixed order it selects several slices.
 *
 * @param values by clustering position
 */
record ClusteringBound(Restriction restriction, byte[][] values) {
    static ClusteringBound evaluate(Restriction restriction, StatementAttempt attempt) {
        var values = new byte[restriction.columns().getLast().position() + 1][];
        restriction.evaluateInto(attempt, values);
        return new ClusteringBound(restriction, values);
    }

    /** Returns the parts of ascending slices, which lie within prefix, that satisfy the bound. */
    List<RowSlice> restrict(byte[] prefix, List<RowSlice> slices) {
        List<RowSlice> satisfying = computeSlices(prefix);
        var intersection = new ArrayList<RowSlice>();
        for (RowSlice slice : slices) {
            for (RowSlice other : satisfying) {
                appendCoalescing(intersection, slice.intersect(other));
            }
        }
        return intersection;
    }

    /** Yields, per column, the rows that equal the bound in all earlier columns and pass it strictly in this one. */
    private List<RowSlice> computeSlices(byte[] prefix) {
        var slices = new ArrayList<RowSlice>();
        var key = new ByteWriter().writeBytes(prefix);
        RowSlice outer = RowSlice.ofPrefix(prefix);
        for (Column column : restriction.columns()) {
            column.appendToRowKey(values[column.position()], key);
            RowSlice equal = RowSlice.ofPrefix(key.toByteArray());
            boolean selectsGreaterKeys = restriction.operator().isLowerBound() != column.isDescending();
            slices.add(
                    selectsGreaterKeys
                            ? new RowSlice(equal.end(), outer.end())
                            : new RowSlice(outer.start(), equal.start()));
            outer = equal;
        }
        if (restriction.operator().isInclusive()) {
            slices.add(outer);
        }
        slices.sort(Comparator.comparing(RowSlice::start, Arrays::compareUnsigned));
        return slices;
    }

    private static void appendCoalescing(List<RowSlice> slices, RowSlice slice) {
        if (slice.isEmpty()) {
            return;
        }
        boolean isAdjacent = !slices.isEmpty() && Arrays.equals(slices.getLast().end(), slice.start());
        slices.add(isAdjacent ? new RowSlice(slices.removeLast().start(), slice.end()) : slice);
    }
}
