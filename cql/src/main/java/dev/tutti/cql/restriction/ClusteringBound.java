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
    private static final Comparator<RowSlice> START_ORDER =
            Comparator.comparing(RowSlice::start, Arrays::compareUnsigned);
    private static final int TYPICAL_VALUE_BYTES = 20;

    static ClusteringBound evaluate(Restriction restriction, StatementAttempt attempt) {
        var values = new byte[restriction.columns().getLast().position() + 1][];
        restriction.evaluateInto(attempt, values);
        return new ClusteringBound(restriction, values);
    }

    /** Returns the parts of ascending slices, which lie within prefix, that satisfy the bound. */
    List<RowSlice> restrict(byte[] prefix, List<RowSlice> slices) {
        List<RowSlice> satisfying = computeSlices(prefix);
        var intersection = new ArrayList<RowSlice>(slices.size());
        for (int index = 0; index < slices.size(); index++) {
            for (int otherIndex = 0; otherIndex < satisfying.size(); otherIndex++) {
                appendCoalescing(intersection, slices.get(index).intersect(satisfying.get(otherIndex)));
            }
        }
        return intersection;
    }

    /** Yields, per column, the rows that equal the bound in all earlier columns and pass it in this one. Only the last may be equal. */
    private List<RowSlice> computeSlices(byte[] prefix) {
        List<Column> columns = restriction.columns();
        var slices = new ArrayList<RowSlice>(columns.size());
        var key = new ByteWriter(prefix.length + TYPICAL_VALUE_BYTES).writeBytes(prefix);
        RowSlice outer = RowSlice.ofPrefix(prefix);
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            column.appendToRowKey(values[column.position()], key);
            RowSlice equal = RowSlice.ofPrefix(key.toByteArray());
            boolean includesEqual =
                    index == columns.size() - 1 && restriction.operator().isInclusive();
            boolean selectsGreaterKeys = restriction.operator().isLowerBound() != column.isDescending();
            slices.add(
                    selectsGreaterKeys
                            ? new RowSlice(includesEqual ? equal.start() : equal.end(), outer.end())
                            : new RowSlice(outer.start(), includesEqual ? equal.end() : equal.start()));
            outer = equal;
        }
        slices.sort(START_ORDER);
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
