package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import java.util.Arrays;

/**
 * The cells of one multi-cell column whose paths are at or above first, and at or below last or begin with it. An empty bound is
 * therefore open, and a truncated one only selects more.
 */
public record ElementSlice(int columnId, byte[] first, byte[] last) {
    /** Every read of a statement carries the bounds, without a reservation. */
    private static final int MAX_BOUND_BYTES = 1_024;

    public ElementSlice {
        first = first.length > MAX_BOUND_BYTES ? Arrays.copyOf(first, MAX_BOUND_BYTES) : first;
        last = last.length > MAX_BOUND_BYTES ? Arrays.copyOf(last, MAX_BOUND_BYTES) : last;
    }

    /** Returns the least slice that contains this one and other, which has the same columnId. */
    public ElementSlice span(ElementSlice other) {
        int length = Math.min(last.length, other.last.length);
        int order = Arrays.compareUnsigned(last, 0, length, other.last, 0, length);
        return new ElementSlice(
                columnId,
                Arrays.compareUnsigned(first, other.first) <= 0 ? first : other.first,
                order > 0 || (order == 0 && last.length == length) ? last : other.last);
    }

    /** Returns whether the current atom is a cell of the column that lies outside this slice. */
    boolean excludesAtom(AtomCursor atom) {
        return endsBefore(atom)
                || (atom.columnId() == columnId
                        && atom.hasPath()
                        && Bytes.compareKeys(atom.array(), atom.pathOffset(), atom.pathLength(), first, 0, first.length)
                                < 0);
    }

    /** Returns whether the current atom is a cell of the column that follows this slice. */
    boolean endsBefore(AtomCursor atom) {
        return atom.columnId() == columnId
                && atom.hasPath()
                && Bytes.compareKeys(
                                atom.array(),
                                atom.pathOffset(),
                                Math.min(atom.pathLength(), last.length),
                                last,
                                0,
                                last.length)
                        > 0;
    }

    void writeTo(ByteWriter output) {
        output.writeVarInt(columnId).writeSizedBytes(first).writeSizedBytes(last);
    }

    static ElementSlice readFrom(ByteReader input) {
        return new ElementSlice(input.readVarInt(), input.readSizedBytes(), input.readSizedBytes());
    }
}
