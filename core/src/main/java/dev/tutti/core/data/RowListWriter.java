package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Appends canonical rows to a buffer. The caller supplies rows and atoms in order. Atoms that an earlier tombstone of
 * the same row shadows are dropped here, as are rows left without atoms. Reusable; not thread-safe.
 */
public final class RowListWriter {
    private static final int NO_COLUMN = -1;

    private final ByteWriter output;
    private final AtomCursor sourceAtom = new AtomCursor();
    private int rowOffset;
    private int bodyFieldOffset;
    private int timesOffset;
    private boolean isFragment;
    private long rowDeletionTimestamp;
    private int deletedColumnId;
    private long columnDeletionTimestamp;

    public RowListWriter() {
        this(new ByteWriter());
    }

    public RowListWriter(ByteWriter output) {
        this.output = output;
    }

    public ByteWriter output() {
        return output;
    }

    /** Appends the current row unchanged. */
    public void copyRow(RowCursor row) {
        output.writeBytes(row.array(), row.rowOffset(), row.rowLength());
    }

    /** Appends the current row with only the atoms that filter accepts, and returns whether any remained. */
    public boolean copyRow(RowCursor row, Predicate<AtomCursor> filter) {
        beginRow(row);
        isFragment = row.isFragment();
        for (AtomCursor atom = sourceAtom.reset(row); atom.next(); ) {
            if (filter.test(atom)) {
                copyAtom(atom);
            }
        }
        return endRow();
    }

    public void beginRow(byte[] key) {
        beginRow(key, 0, key.length);
    }

    /** Begins a row with the current row's key. */
    public void beginRow(RowCursor row) {
        beginRow(row.array(), row.keyOffset(), row.keyLength());
    }

    public void beginRow(byte[] array, int keyOffset, int keyLength) {
        beginEntry(array, keyOffset, keyLength);
        rowDeletionTimestamp = Atoms.NO_DELETION;
        deletedColumnId = NO_COLUMN;
    }

    /** Begins a further entry of the row that was ended last. The tombstones of that row still apply. */
    public void resumeRow(byte[] key) {
        beginEntry(key, 0, key.length);
    }

    private void beginEntry(byte[] array, int keyOffset, int keyLength) {
        rowOffset = output.length();
        bodyFieldOffset = output.writeSizedBytes(array, keyOffset, keyLength).beginSizedBytes();
        timesOffset = -1;
        isFragment = false;
    }

    /** Sets {@link RowCursor#isFragment} for the entry that is being written. */
    public void markFragment() {
        isFragment = true;
    }

    /** Returns the timestamp up to which the row's tombstones so far shadow further atoms of the column. */
    public long getDeletionTimestamp(int columnId) {
        return columnId == deletedColumnId ? columnDeletionTimestamp : rowDeletionTimestamp;
    }

    /** Ends the row and returns whether it has any atom; if not, nothing was appended. */
    public boolean endRow() {
        if (isFragment && output.length() > bodyFieldOffset + 1) {
            output.array()[bodyFieldOffset + 1] |= Atoms.IS_FRAGMENT;
        }
        if (output.endSizedBytes(bodyFieldOffset) > 0) {
            return true;
        }
        output.truncate(rowOffset);
        return false;
    }

    public void copyAtom(AtomCursor atom) {
        copyAtom(atom, atom.valueLength());
    }

    /** Appends the current atom with the first valueLength bytes of its value. */
    public void copyAtom(AtomCursor atom, int valueLength) {
        if (writeHeader(
                atom.kind(), atom.columnId(), atom.hasPath(), atom.timestamp(), atom.hlcTime(), atom.expirySeconds())) {
            if (atom.hasPath()) {
                output.writeSizedBytes(atom.array(), atom.pathOffset(), atom.pathLength());
            }
            if (!atom.isTombstone()) {
                output.writeSizedBytes(atom.array(), atom.valueOffset(), valueLength);
            }
        }
    }

    /** Appends the current atom, an expiring cell, without its value and with {@link Atoms#EARLIEST_EXPIRY}. */
    public void copyAsExpired(AtomCursor atom) {
        if (writeHeader(
                AtomKind.EXPIRING,
                atom.columnId(),
                atom.hasPath(),
                atom.timestamp(),
                atom.hlcTime(),
                Atoms.EARLIEST_EXPIRY)) {
            if (atom.hasPath()) {
                output.writeSizedBytes(atom.array(), atom.pathOffset(), atom.pathLength());
            }
            output.writeSizedBytes(atom.array(), atom.valueOffset(), 0);
        }
    }

    /**
     * Appends array[start, end), which in its own body follows the atom that was appended last.
     *
     * @param lastTimesOffset where in array the last of these atoms has its times
     */
    void copyEncodedAtoms(byte[] array, int start, int end, int lastTimesOffset) {
        if (lastTimesOffset >= start) {
            timesOffset = output.length() + lastTimesOffset - start;
        }
        output.writeBytes(array, start, end - start);
    }

    /**
     * Appends a cell, or a row marker with an empty value. Its HLC time is zero until {@link Mutation#assignHlcTime}.
     *
     * @param expirySeconds seconds since the Unix epoch, or {@link Atoms#NO_EXPIRY}
     */
    public void writeCell(
            int columnId,
            byte @Nullable [] path,
            long timestamp,
            long expirySeconds,
            byte[] value,
            int offset,
            int length) {
        AtomKind kind = expirySeconds == Atoms.NO_EXPIRY ? AtomKind.PLAIN : AtomKind.EXPIRING;
        if (writeHeader(kind, columnId, path != null, timestamp, 0, expirySeconds)) {
            if (path != null) {
                output.writeSizedBytes(path);
            }
            output.writeSizedBytes(value, offset, length);
        }
    }

    /**
     * Appends a tombstone, which deletes what it covers up to and including timestamp. Without a path it also covers
     * all elements of the column. Its HLC time is zero until {@link Mutation#assignHlcTime}.
     */
    public void writeTombstone(int columnId, byte @Nullable [] path, long timestamp) {
        if (writeHeader(AtomKind.TOMBSTONE, columnId, path != null, timestamp, 0, Atoms.NO_EXPIRY) && path != null) {
            output.writeSizedBytes(path);
        }
    }

    /** Returns false, having written nothing, if the atom is shadowed. */
    private boolean writeHeader(
            AtomKind kind, int columnId, boolean hasPath, long timestamp, long hlcTime, long expirySeconds) {
        if (timestamp <= getDeletionTimestamp(columnId)) {
            return false;
        }
        if (kind == AtomKind.TOMBSTONE && !hasPath) {
            if (columnId == Atoms.ROW_TOMBSTONE_COLUMN) {
                rowDeletionTimestamp = timestamp;
            }
            deletedColumnId = columnId;
            columnDeletionTimestamp = timestamp;
        }
        boolean hasTimes = timesOffset < 0
                || Bytes.getLong(output.array(), timesOffset) != timestamp
                || Bytes.getLong(output.array(), timesOffset + Long.BYTES) != hlcTime;
        output.writeByte(kind.ordinal() | (hasPath ? Atoms.HAS_PATH : 0) | (hasTimes ? Atoms.HAS_TIMES : 0));
        output.writeVarInt(columnId);
        if (hasTimes) {
            timesOffset = output.length();
            output.writeLong(timestamp).writeLong(hlcTime);
        }
        if (kind == AtomKind.EXPIRING) {
            output.writeVarLong(expirySeconds);
        }
        return true;
    }
}
