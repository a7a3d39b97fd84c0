package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Tokens;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over a data block in which each row holds only what differs from its <i>template</i>. It decodes one partition
 * at a time, so a read does not pay for the rest of the block. {@link BlockPacker} writes it. Not thread-safe.
 *
 * <pre>
 * block:    marker (2), longest decoded row (varint), first times, sized prefix of the partition keys, templateCount (1), template end (2)*, template*, section*
 * section:  key length * 4 + HAS_TABLE + HAS_TOKEN (varint), [table id (varint)], [token (8)], rest of the key, sized row*
 * row:      [template index (1), unless there is only one], the data of each of the template's steps
 * template: a step for the row key, steps for the body, a step END
 * step:     literal length * 8 + kind (varint), literal, parameter
 * </pre>
 *
 * A step appends its literal to the decoded row, and then what its kind says. A section without a table id has that of the
 * preceding one, and one without a token has that of its key. Each section's {@link TimeDeltas} start at the first times.
 */
final class PackedBlock {
    /** Appends nothing, and ends the row. */
    static final int END = 0;

    /** Appends as many bytes of data as the parameter, a varint, says. */
    static final int FIXED = 1;

    /** The parameter is a sized prefix, and the data is the sized rest. Appends both as one sized field. */
    static final int VARIABLE = 2;

    /** Appends a timestamp and an HLC time. */
    static final int TIMES = 3;

    static final int EXPIRY = 4;
    static final int KIND_BITS = 3;

    static final int HAS_TOKEN = 1;
    static final int HAS_TABLE = 2;
    static final int SECTION_FLAG_BITS = 2;

    private static final int KIND_MASK = (1 << KIND_BITS) - 1;

    private final ByteReader input = new ByteReader();
    private final TimeDeltas firstTimes = new TimeDeltas();
    private final TimeDeltas times = new TimeDeltas();
    private int maxRowBytes;
    private int prefixOffset;
    private int prefixLength;
    private int templateCount;
    private int templatesOffset;
    private int tableId;
    private boolean hasToken;
    private long token;
    private int suffixOffset;
    private int suffixLength;
    private int rowsOffset;
    private int rowsEnd;

    /** Where the section's next row starts. */
    private int nextRowOffset;

    /** Positions the cursor before the first section. */
    void reset(byte[] array, int offset, int length) {
        input.reset(array, offset, length).skip(ContentMarker.BYTES);
        maxRowBytes = input.readVarInt();
        firstTimes.readFrom(input);
        prefixLength = input.readVarInt();
        prefixOffset = input.skip(prefixLength);
        templateCount = input.readUnsignedByte();
        input.skip(templateCount * Short.BYTES);
        templatesOffset = input.position();
        input.skip(findTemplate(templateCount) - templatesOffset);
    }

    /** Releases the block. */
    void clear() {
        input.reset(Bytes.EMPTY, 0, 0);
    }

    private int findTemplate(int index) {
        int endField = templatesOffset - (templateCount - index + 1) * Short.BYTES;
        return index == 0
                ? templatesOffset
                : templatesOffset + Short.toUnsignedInt(Bytes.getShort(input.array(), endField));
    }

    boolean nextSection() {
        if (!input.hasRemaining()) {
            return false;
        }
        int header = input.readVarInt();
        if ((header & HAS_TABLE) != 0) {
            tableId = input.readVarInt();
        }
        hasToken = (header & HAS_TOKEN) != 0;
        if (hasToken) {
            token = input.readLong();
        }
        suffixLength = header >>> SECTION_FLAG_BITS;
        suffixOffset = input.skip(suffixLength);
        rowsOffset = input.skip(input.readVarInt());
        rowsEnd = input.position();
        return true;
    }

    int getTableId() {
        return tableId;
    }

    boolean hasKey(PartitionKey key) {
        return hasKeyBytes(key.bytes()) && tableId == key.tableId() && getToken(key.bytes()) == key.token();
    }

    private long getToken(byte[] keyBytes) {
        return hasToken ? token : Tokens.computeToken(keyBytes);
    }

    private boolean hasKeyBytes(byte[] keyBytes) {
        byte[] array = input.array();
        int length = keyBytes.length;
        return length == prefixLength + suffixLength
                // The last byte rejects most other keys without a call.
                && (suffixLength == 0 || array[suffixOffset + suffixLength - 1] == keyBytes[length - 1])
                && Arrays.equals(array, suffixOffset, suffixOffset + suffixLength, keyBytes, prefixLength, length)
                && Arrays.equals(array, prefixOffset, prefixOffset + prefixLength, keyBytes, 0, prefixLength);
    }

    PartitionKey copyKey() {
        var keyBytes = new byte[prefixLength + suffixLength];
        System.arraycopy(input.array(), prefixOffset, keyBytes, 0, prefixLength);
        System.arraycopy(input.array(), suffixOffset, keyBytes, prefixLength, suffixLength);
        return new PartitionKey(tableId, getToken(keyBytes), keyBytes);
    }

    /** Positions the cursor before the section's first row. */
    void beginRows() {
        times.copyFrom(firstTimes);
        nextRowOffset = rowsOffset;
    }

    boolean hasRemainingRows() {
        return nextRowOffset < rowsEnd;
    }

    /**
     * Appends the next rows as a row list. It omits those below slice, and stops after maxRowCount others or after the first
     * one above slice.
     */
    void decodeRows(RowSlice slice, int maxRowCount, ByteWriter output) {
        byte[] array = input.array();
        boolean isStarted = slice.start().length == 0;
        boolean isBounded = !Arrays.equals(slice.end(), BlockIndex.PARTITION_END);
        for (int rowCount = 0; rowCount < maxRowCount && hasRemainingRows(); ) {
            int rowOffset = output.reserve(maxRowBytes + Bytes.SHORT_COPY_BYTES);
            byte[] target = output.array();
            int rowEnd = decodeRow(array, target, rowOffset, isStarted ? null : slice.start());
            output.truncate(rowEnd);
            if (rowEnd > rowOffset) {
                if (isBounded && compareKey(target, rowOffset, slice.end()) >= 0) {
                    return;
                }
                isStarted = true;
                rowCount++;
            }
        }
    }

    /** Returns where the row ends in target, which is rowOffset if its key is below startKey. */
    private int decodeRow(byte[] array, byte[] target, int rowOffset, byte @Nullable [] startKey) {
        // The positions are local variables, since this loop is most of the cost of a scan.
        int data = nextRowOffset;
        int step = templateCount == 1 ? templatesOffset : findTemplate(array[data++] & 0xFF);
        int end = rowOffset;
        int bodyField = -1;
        while (true) {
            long field = ByteReader.decodeVarInt(array, step);
            int kind = (int) field & KIND_MASK;
            int length = (int) field >>> KIND_BITS;
            step = ByteReader.getFieldEnd(field);
            Bytes.copyShort(array, step, target, end, length);
            step += length;
            end += length;
            if (kind == FIXED || kind == VARIABLE) {
                field = ByteReader.decodeVarInt(array, step);
                step = ByteReader.getFieldEnd(field);
                length = (int) field;
                if (kind == VARIABLE) {
                    field = ByteReader.decodeVarInt(array, data);
                    data = ByteReader.getFieldEnd(field);
                    end = Bytes.putVarLong(target, end, length + (int) field);
                    Bytes.copyShort(array, step, target, end, length);
                    step += length;
                    end += length;
                    length = (int) field;
                }
                Bytes.copyShort(array, data, target, end, length);
                data += length;
                end += length;
                if (bodyField < 0) {
                    if (startKey != null && compareKey(target, rowOffset, startKey) < 0) {
                        nextRowOffset = skipBody(array, step, data);
                        return rowOffset;
                    }
                    bodyField = end++;
                }
            } else if (kind == TIMES) {
                data = times.readTimes(array, data);
                Bytes.putLong(target, end, times.getTimestamp());
                Bytes.putLong(target, end + Long.BYTES, times.getHlcTime());
                end += 2 * Long.BYTES;
            } else if (kind == EXPIRY) {
                data = times.readExpiry(array, data);
                end = Bytes.putVarLong(target, end, times.getExpirySeconds());
            } else {
                nextRowOffset = data;
                return Bytes.prefixLength(target, bodyField, end);
            }
        }
    }

    /** Returns where the row's data ends. */
    private int skipBody(byte[] array, int stepOffset, int dataOffset) {
        int step = stepOffset;
        int data = dataOffset;
        while (true) {
            long field = ByteReader.decodeVarInt(array, step);
            int kind = (int) field & KIND_MASK;
            step = ByteReader.getFieldEnd(field) + ((int) field >>> KIND_BITS);
            if (kind == FIXED || kind == VARIABLE) {
                field = ByteReader.decodeVarInt(array, step);
                step = ByteReader.getFieldEnd(field);
                if (kind == VARIABLE) {
                    step += (int) field;
                    field = ByteReader.decodeVarInt(array, data);
                    data = ByteReader.getFieldEnd(field);
                }
                data += (int) field;
            } else if (kind == TIMES) {
                data = times.readTimes(array, data);
            } else if (kind == EXPIRY) {
                data = times.readExpiry(array, data);
            } else {
                return data;
            }
        }
    }

    private static int compareKey(byte[] rows, int rowOffset, byte[] key) {
        long field = ByteReader.decodeVarInt(rows, rowOffset);
        return Bytes.compareKeys(rows, ByteReader.getFieldEnd(field), (int) field, key, 0, key.length);
    }
}
