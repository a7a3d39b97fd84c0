package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.Arrays;

/** A reusable cursor over the atoms of one row body; see {@link Atoms}. Offsets refer to {@link #array()}. */
public final class AtomCursor {
    private static final AtomKind[] KINDS = AtomKind.values();
    private static final int KIND_COUNT = KINDS.length;
    private static final int ABSENT = -1;

    /** Every expiry from 1978 to 3058 is a varint of this length. */
    private static final int USUAL_EXPIRY_BYTES = 5;

    /** Flags, column id, expiry and two bytes of a length. */
    private static final int MAX_USUAL_HEADER_BYTES = 2 + USUAL_EXPIRY_BYTES + 2;

    /** Flags, column id and length of the most common atom: a short plain cell that shares its times. */
    private static final int SHORT_HEADER_BYTES = 3;

    // The fields in the first eight bytes of an atom that shares its times: flags, column id and then perhaps an
    // expiry.
    private static final int FLAGS_SHIFT = 56;
    private static final int COLUMN_SHIFT = 48;
    private static final long EXPIRY_BITS = 0x0000_FFFF_FFFF_FF00L;
    private static final long EXPIRY_CONTINUATION_BITS = 0x0000_8080_8080_8000L;
    private static final long USUAL_EXPIRY_CONTINUATIONS = 0x0000_8080_8080_0000L;

    private static final int PLAIN_CODE = AtomKind.PLAIN.ordinal();
    private static final int EXPIRING_CODE = AtomKind.EXPIRING.ordinal();
    private static final int TOMBSTONE_CODE = AtomKind.TOMBSTONE.ordinal();

    private byte[] array = Bytes.EMPTY;
    private int bodyEndOffset;
    private int startOffset;
    private int endOffset;
    private int kindCode;
    private int columnId;
    private int timesOffset;
    private long timestamp;
    private int expiryOffset;
    private long expirySeconds;
    private int pathOffset;
    private int pathLength;
    private int valueOffset;
    private int valueLength;

    /** Positions the cursor before the first atom of a body. */
    public AtomCursor reset(byte[] newArray, int offset, int length) {
        array = newArray;
        endOffset = offset;
        bodyEndOffset = offset + length;
        timesOffset = ABSENT;
        return this;
    }

    /** Positions the cursor before the first atom of the current row. */
    public AtomCursor reset(RowCursor row) {
        return reset(row.array(), row.bodyOffset(), row.bodyLength());
    }

    /** Moves to the next atom and returns whether there is one. */
    public boolean next() {
        int offset = endOffset;
        int valueRoom = bodyEndOffset - offset - SHORT_HEADER_BYTES;
        if (valueRoom >= 0 && array[offset] == PLAIN_CODE && timesOffset != ABSENT) {
            int column = array[offset + 1];
            int length = array[offset + 2];
            if ((column | length | (valueRoom - length)) >= 0) {
                startOffset = offset;
                kindCode = PLAIN_CODE;
                columnId = column;
                expirySeconds = Atoms.NO_EXPIRY;
                pathLength = ABSENT;
                valueOffset = offset + SHORT_HEADER_BYTES;
                valueLength = length;
                endOffset = valueOffset + length;
                return true;
            }
        }
        return nextOfAnyKind();
    }

    private boolean nextOfAnyKind() {
        if (endOffset >= bodyEndOffset) {
            return false;
        }
        try {
            readAtom();
        } catch (IndexOutOfBoundsException e) {
            throw new MalformedDataException("the atom at offset " + startOffset + " exceeds its array", e);
        }
        return true;
    }

    /** Only the path and the value are checked against the end of the body, since every other field precedes them. */
    private void readAtom() {
        byte[] bytes = array;
        int offset = endOffset;
        startOffset = offset;
        int flags = bytes[offset];
        kindCode = flags & Atoms.KIND_MASK;
        long field = ByteReader.decodeVarInt(bytes, offset + 1);
        columnId = (int) field;
        offset = ByteReader.getFieldEnd(field);
        if ((flags & Atoms.HAS_TIMES) != 0) {
            timesOffset = offset;
            timestamp = Bytes.getLong(bytes, offset);
            offset += 2 * Long.BYTES;
        }
        if (timesOffset == ABSENT || kindCode >= KIND_COUNT) {
            throw new MalformedDataException("invalid atom flags " + flags);
        }
        expirySeconds = Atoms.NO_EXPIRY;
        if (kindCode == EXPIRING_CODE) {
            offset = readExpiry(bytes, offset);
        }
        pathLength = ABSENT;
        if ((flags & Atoms.HAS_PATH) != 0) {
            field = ByteReader.decodeVarInt(bytes, offset);
            pathLength = (int) field;
            pathOffset = ByteReader.getFieldEnd(field);
            offset = ByteReader.checkFieldEnd(pathOffset, pathLength, bodyEndOffset);
        }
        valueLength = 0;
        if (kindCode != TOMBSTONE_CODE) {
            field = ByteReader.decodeVarInt(bytes, offset);
            valueLength = (int) field;
            offset = ByteReader.getFieldEnd(field);
        }
        valueOffset = offset;
        endOffset = ByteReader.checkFieldEnd(offset, valueLength, bodyEndOffset);
    }

    /** Returns where the expiry ends. */
    private int readExpiry(byte[] bytes, int offset) {
        expiryOffset = offset;
        if (!isUsualExpiry(bytes, offset)) {
            var input = new ByteReader(bytes, offset, bodyEndOffset - offset);
            expirySeconds = input.readVarLong();
            return input.position();
        }
        expirySeconds = (bytes[offset] & 0x7F)
                | (bytes[offset + 1] & 0x7F) << 7
                | (bytes[offset + 2] & 0x7F) << 14
                | (bytes[offset + 3] & 0x7F) << 21
                | (long) bytes[offset + 4] << 28;
        return offset + USUAL_EXPIRY_BYTES;
    }

    private static boolean isUsualExpiry(byte[] bytes, int offset) {
        return offset <= bytes.length - USUAL_EXPIRY_BYTES
                && (bytes[offset] & bytes[offset + 1] & bytes[offset + 2] & bytes[offset + 3] & ~bytes[offset + 4]) < 0;
    }

    /**
     * Like {@link #next}, but may pass over atoms with the kind, times and expiry of the current one, at a fraction of
     * the cost, if they are shorter than {@link ReadCommand#MIN_OMITTED_VALUE_BYTES}. Most atoms of a row are such, since they stem from one write.
     */
    public boolean nextDistinct() {
        return nextDistinct(Integer.MAX_VALUE);
    }

    /** Like {@link #nextDistinct()}, but passes over no atom whose column is above maxColumnId. */
    boolean nextDistinct(int maxColumnId) {
        byte[] bytes = array;
        int end = bodyEndOffset;
        int offset = endOffset;
        if (!isTombstone() && end - offset >= MAX_USUAL_HEADER_BYTES) {
            // The expiry is loaded for either kind, because the compiler never inlines a call that was unused so far.
            boolean isExpiring = kindCode == EXPIRING_CODE;
            long expiryBits = Bytes.getLong(bytes, isExpiring ? expiryOffset - 2 : offset) & EXPIRY_BITS;
            long similarHeader = (long) kindCode << FLAGS_SHIFT | expiryBits;
            long comparedBits = (long) Atoms.KIND_MASK << FLAGS_SHIFT | (isExpiring ? EXPIRY_BITS : 0);
            do {
                long header = Bytes.getLong(bytes, offset);
                if (((header ^ similarHeader) & comparedBits) != 0 || (byte) (header >>> COLUMN_SHIFT) > maxColumnId) {
                    break;
                }
                int next = findUsualEnd(bytes, offset, end, header);
                if (next == ABSENT || next - offset >= ReadCommand.MIN_OMITTED_VALUE_BYTES) {
                    break;
                }
                offset = next;
            } while (end - offset >= MAX_USUAL_HEADER_BYTES);
            endOffset = offset;
        }
        return next();
    }

    /**
     * Passes over the following atoms of both cursors while they are cells of equal columns, without paths, that share
     * the times of the current atoms. Only {@link #endOffset}, {@link #timesOffset} and {@link #next} are valid then.
     */
    void skipEqualColumns(AtomCursor other) {
        byte[] bytes = array;
        byte[] otherBytes = other.array;
        int offset = endOffset;
        int otherOffset = other.endOffset;
        int end = bodyEndOffset;
        int otherEnd = other.bodyEndOffset;
        while (true) {
            int next = findUsualEnd(bytes, offset, end);
            int otherNext = findUsualEnd(otherBytes, otherOffset, otherEnd);
            if (next == ABSENT
                    || otherNext == ABSENT
                    || bytes[offset + 1] != otherBytes[otherOffset + 1]
                    || ((bytes[offset] | otherBytes[otherOffset]) & Atoms.HAS_PATH) != 0) {
                break;
            }
            offset = next;
            otherOffset = otherNext;
        }
        endOffset = offset;
        other.endOffset = otherOffset;
    }

    /** Like {@link #next}, but may pass over atoms with the column and times of the current one. */
    boolean nextColumnOrTimes() {
        return nextFromColumn(columnId + 1);
    }

    /** Like {@link #next}, but may pass over atoms with the times of the current one and a column below minColumnId. */
    public boolean nextFromColumn(int minColumnId) {
        byte[] bytes = array;
        int end = bodyEndOffset;
        int offset = endOffset;
        for (int next;
                end - offset > 1
                        && bytes[offset + 1] < minColumnId
                        && (next = findUsualEnd(bytes, offset, end)) != ABSENT; ) {
            offset = next;
        }
        endOffset = offset;
        return next();
    }

    /**
     * Returns where the atom at offset ends if it is <i>usual</i>: a cell that shares the times of its predecessor, and
     * whose varints have their usual lengths. Otherwise, or if it may be malformed, returns {@link #ABSENT}.
     */
    private static int findUsualEnd(byte[] bytes, int offset, int end) {
        return end - offset < MAX_USUAL_HEADER_BYTES
                ? ABSENT
                : findUsualEnd(bytes, offset, end, Bytes.getLong(bytes, offset));
    }

    /** @param header the first eight bytes of the atom, which has at least {@link #MAX_USUAL_HEADER_BYTES} before end */
    private static int findUsualEnd(byte[] bytes, int offset, int end, long header) {
        int flags = (int) (header >>> FLAGS_SHIFT);
        if ((flags & ~(EXPIRING_CODE | Atoms.HAS_PATH)) != 0 || (byte) (header >>> COLUMN_SHIFT) < 0) {
            return ABSENT;
        }
        int position = offset + 2;
        if ((flags & EXPIRING_CODE) != 0) {
            if ((header & EXPIRY_CONTINUATION_BITS) != USUAL_EXPIRY_CONTINUATIONS) {
                return ABSENT;
            }
            position += USUAL_EXPIRY_BYTES;
        }
        if ((flags & Atoms.HAS_PATH) != 0) {
            int pathBytes = bytes[position];
            position += 1 + pathBytes;
            if (pathBytes < 0 || end - position < 2) {
                return ABSENT;
            }
        }
        int length = bytes[position++];
        if (length < 0) {
            length = (length & 0x7F) | bytes[position++] << 7;
        }
        return length < 0 || length > end - position ? ABSENT : position + length;
    }

    public byte[] array() {
        return array;
    }

    public AtomKind kind() {
        return KINDS[kindCode];
    }

    public boolean isTombstone() {
        return kindCode == TOMBSTONE_CODE;
    }

    /** Returns whether the atom is a tombstone that may shadow later atoms of its row. */
    boolean isColumnTombstone() {
        return isTombstone() && !hasPath();
    }

    int startOffset() {
        return startOffset;
    }

    /** Returns where the atom ends. */
    int endOffset() {
        return endOffset;
    }

    /** Returns where the atom's times are, which is in an earlier atom if it shares them. */
    public int timesOffset() {
        return timesOffset;
    }

    /** Returns whether the atom stores its times, rather than sharing those of its predecessor. */
    public boolean hasOwnTimes() {
        return (flags() & Atoms.HAS_TIMES) != 0;
    }

    /** Returns the atom's first byte. */
    public int flags() {
        return array[startOffset] & 0xFF;
    }

    /** Returns whether the atom is neither a tombstone nor expired at nowSeconds. */
    public boolean isLive(long nowSeconds) {
        return kindCode == PLAIN_CODE || nowSeconds < expirySeconds;
    }

    public int columnId() {
        return columnId;
    }

    /** Returns the timestamp that resolves conflicts, in microseconds. */
    public long timestamp() {
        return timestamp;
    }

    /** Returns the coordinator's clock when the atom entered the system, in microseconds. */
    public long hlcTime() {
        return Bytes.getLong(array, timesOffset + Long.BYTES);
    }

    /** Overwrites the HLC time of this atom and of its neighbours that share its times. */
    void overwriteHlcTime(long hlcTime) {
        Bytes.putLong(array, timesOffset + Long.BYTES, hlcTime);
    }

    public long expirySeconds() {
        return expirySeconds;
    }

    public boolean hasPath() {
        return pathLength != ABSENT;
    }

    public int pathOffset() {
        return pathOffset;
    }

    /** Returns a negative value if the atom has no path. */
    public int pathLength() {
        return pathLength;
    }

    /** Requires {@link #hasPath}. */
    public byte[] copyPath() {
        return Arrays.copyOfRange(array, pathOffset, pathOffset + pathLength);
    }

    public int valueOffset() {
        return valueOffset;
    }

    public int valueLength() {
        return valueLength;
    }

    /** Returns (columnId, path) in a form whose unsigned order is that of {@link #compareCell}. */
    public byte[] copyCell() {
        return hasPath()
                ? beginCell(columnId)
                        .writeByte(0)
                        .writeBytes(array, pathOffset, pathLength)
                        .toByteArray()
                : createColumnStart(columnId);
    }

    /** Returns the least {@link #copyCell} of a column. */
    public static byte[] createColumnStart(int columnId) {
        return beginCell(columnId).toByteArray();
    }

    private static ByteWriter beginCell(int columnId) {
        return new ByteWriter().writeInt(columnId);
    }

    long computeCellHash() {
        return Bytes.combineHashes(columnId, hasPath() ? Bytes.computeHash(array, pathOffset, pathLength) : 0);
    }

    /** Returns a hash of the whole atom and of {@link RowCursor#computeKeyHash}, which its neighbours do not affect. */
    public long computeHash(long keyHash) {
        return Bytes.combineHashes(
                computeIdentityHash(keyHash) + expirySeconds, Bytes.computeHash(array, valueOffset, valueLength));
    }

    /** Like {@link #computeHash}, without the value and the expiry time. */
    long computeIdentityHash(long keyHash) {
        return Bytes.combineHashes(
                keyHash + computeCellHash() + kindCode, Bytes.computeHash(array, timesOffset, 2 * Long.BYTES));
    }

    /** Compares (columnId, path), the order of atoms within a body. */
    public int compareCell(AtomCursor other) {
        if (columnId != other.columnId) {
            return Integer.compare(columnId, other.columnId);
        }
        if (!hasPath() || !other.hasPath()) {
            return Boolean.compare(hasPath(), other.hasPath());
        }
        return Bytes.compareKeys(array, pathOffset, pathLength, other.array, other.pathOffset, other.pathLength);
    }

    /**
     * Compares two atoms of one cell; the greater one wins. The order is timestamp; tombstone over expiring over plain;
     * expiry; unsigned value bytes; HLC time. It does not depend on the current time.
     */
    public int comparePrecedence(AtomCursor other) {
        int order = Long.compare(timestamp(), other.timestamp());
        if (order == 0) {
            order = Integer.compare(kindCode, other.kindCode);
        }
        if (order == 0) {
            order = Long.compare(expirySeconds, other.expirySeconds);
        }
        if (order == 0) {
            order = Arrays.compareUnsigned(
                    array,
                    valueOffset,
                    valueOffset + valueLength,
                    other.array,
                    other.valueOffset,
                    other.valueOffset + other.valueLength);
        }
        return order != 0 ? order : Long.compare(hlcTime(), other.hlcTime());
    }
}
