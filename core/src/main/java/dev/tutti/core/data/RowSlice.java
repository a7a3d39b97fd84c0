package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The regular rows whose keys are at or above start and below end. */
public record RowSlice(byte[] start, byte[] end) {
    public static final RowSlice ALL = new RowSlice(RowKeys.REGULAR_START, RowKeys.END);

    /** Returns the slice of exactly one row. */
    public static RowSlice ofRow(byte[] rowKey) {
        return new RowSlice(rowKey, RowKeys.computeSuccessor(rowKey));
    }

    public static RowSlice ofPrefix(byte[] keyPrefix) {
        return new RowSlice(keyPrefix, RowKeys.computePrefixEnd(keyPrefix));
    }

    /** Returns ascending, disjoint slices with the same rows as slices, which it sorts. */
    public static List<RowSlice> mergeOverlapping(List<RowSlice> slices) {
        slices.sort(Comparator.comparing(RowSlice::start, Bytes::compareKeys));
        var merged = new ArrayList<RowSlice>();
        for (RowSlice slice : slices) {
            if (merged.isEmpty() || Bytes.compareKeys(merged.getLast().end, slice.start) < 0) {
                merged.add(slice);
            } else if (!merged.getLast().contains(slice)) {
                merged.add(new RowSlice(merged.removeLast().start, slice.end));
            }
        }
        return merged;
    }

    public boolean isSingleRow() {
        return end.length == start.length + 1
                && end[start.length] == 0
                && Arrays.equals(start, 0, start.length, end, 0, start.length);
    }

    public boolean isEmpty() {
        return Bytes.compareKeys(start, end) >= 0;
    }

    public boolean contains(RowSlice other) {
        return Bytes.compareKeys(start, other.start) <= 0 && Bytes.compareKeys(end, other.end) >= 0;
    }

    /** Returns the rows in both slices; the result may be empty. */
    public RowSlice intersect(RowSlice other) {
        return new RowSlice(
                Bytes.compareKeys(start, other.start) >= 0 ? start : other.start,
                Bytes.compareKeys(end, other.end) <= 0 ? end : other.end);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RowSlice slice && Arrays.equals(start, slice.start) && Arrays.equals(end, slice.end);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(start);
    }

    public void writeTo(ByteWriter output) {
        output.writeSizedBytes(start).writeSizedBytes(end);
    }

    public static RowSlice readFrom(ByteReader input) {
        return new RowSlice(input.readSizedBytes(), input.readSizedBytes());
    }
}
