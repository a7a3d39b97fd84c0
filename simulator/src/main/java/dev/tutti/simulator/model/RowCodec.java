package dev.tutti.simulator.model;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Converts between the model's atoms and the production row format. */
public final class RowCodec {
    /** Multiples of this are encoded as large values. */
    public static final int LARGE_VALUE_PERIOD = 61;

    private static final int LARGE_PADDING_BYTES = 3_000;
    private static final int MAX_SMALL_PADDING_BYTES = 40;

    private RowCodec() {}

    public static byte[] encodeRowKey(int row) {
        return row == Cell.STATIC_ROW ? RowKeys.getStaticKey() : RowKeys.createRegularKey(new byte[] {(byte) row});
    }

    /** Returns the slice from firstRow to lastRow inclusive. */
    public static RowSlice createSlice(int firstRow, int lastRow) {
        return new RowSlice(encodeRowKey(firstRow), RowKeys.computeSuccessor(encodeRowKey(lastRow)));
    }

    public static byte[] encodeAtoms(List<Atom> atoms) {
        return new RowMerger()
                .mergeRowLists(atoms.stream().map(RowCodec::encodeAtom).toList());
    }

    private static byte[] encodeAtom(Atom atom) {
        var writer = new RowListWriter();
        if (atom.firstRow() == atom.lastRow()) {
            writer.beginRow(encodeRowKey(atom.firstRow()));
        } else if (atom.firstRow() == Cell.STATIC_ROW) {
            writer.beginRow(RowKeys.getPartitionTombstoneKey());
        } else {
            writer.beginRow(RowKeys.createRangeTombstoneKey(createSlice(atom.firstRow(), atom.lastRow())));
        }
        byte[] path = atom.path() == Cell.NO_PATH ? null : new byte[] {(byte) atom.path()};
        if (atom.isTombstone()) {
            writer.writeTombstone(atom.column(), path, atom.timestamp());
        } else {
            byte[] value = encodeValue(atom.value());
            writer.writeCell(atom.column(), path, atom.timestamp(), atom.expirySeconds(), value, 0, value.length);
        }
        writer.endRow();
        return writer.output().toByteArray();
    }

    /** Returns value in big-endian order, followed by padding whose length and content it determines. */
    private static byte[] encodeValue(int value) {
        if (value == 0) {
            return Bytes.EMPTY;
        }
        boolean isLarge = value % LARGE_VALUE_PERIOD == 0;
        int paddingLength = isLarge ? LARGE_PADDING_BYTES : Math.floorMod(value, MAX_SMALL_PADDING_BYTES);
        var encoded = new byte[Integer.BYTES + paddingLength];
        new SplittableRandom(value).nextBytes(encoded);
        Bytes.putInt(encoded, 0, value);
        return encoded;
    }

    /** Returns the atoms that a client would see in rows, in storage order. */
    public static List<Atom> decodeLiveAtoms(byte[] rows, long nowSeconds) {
        var atoms = new ArrayList<Atom>();
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                if (atom.isLive(nowSeconds)) {
                    int rowIndex = row.isRegular() ? row.array()[row.keyOffset() + 1] : Cell.STATIC_ROW;
                    int path = atom.hasPath() ? atom.array()[atom.pathOffset()] : Cell.NO_PATH;
                    var cell = new Cell(rowIndex, atom.columnId(), path);
                    atoms.add(Atom.ofValue(cell, atom.timestamp(), atom.expirySeconds(), decodeValue(atom)));
                }
            }
        }
        return atoms;
    }

    private static int decodeValue(AtomCursor atom) {
        byte[] encoded = Arrays.copyOfRange(atom.array(), atom.valueOffset(), atom.valueOffset() + atom.valueLength());
        int value = encoded.length < Integer.BYTES ? 0 : Bytes.getInt(encoded, 0);
        if (!Arrays.equals(encoded, encodeValue(value))
                || (value == 0) != (atom.columnId() == Atoms.ROW_MARKER_COLUMN)) {
            throw new AssertionError("corrupt value of " + encoded.length + " bytes in column " + atom.columnId());
        }
        return value;
    }
}
