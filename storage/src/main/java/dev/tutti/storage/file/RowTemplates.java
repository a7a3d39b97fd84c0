package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.AtomKind;
import dev.tutti.core.data.RowCursor;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Derives the templates of a {@link PackedBlock} from its rows, and encodes the rows. Rows share a template if their atoms have
 * the same flags and columns. It holds what all those rows have in common: the flags and columns, and of each key, path and value
 * its common prefix and, if that is constant, its length. Reusable; not thread-safe.
 */
final class RowTemplates {
    private static final int MAX_TEMPLATE_COUNT = 255;
    private static final int MAX_TEMPLATE_BYTES = 0xFFFF;

    /** The kind of a field that is an atom's flags and column. The other kinds are those of {@link PackedBlock}'s steps. */
    private static final int HEADER = -1;

    private static final int INITIAL_FIELD_COUNT = 256;

    private final AtomCursor atom = new AtomCursor();
    private final ByteWriter literal = new ByteWriter();

    /** By template: the first field of its first row, which describes the template, and a hash of its headers. */
    private final int[] templateStarts = new int[MAX_TEMPLATE_COUNT];

    private final int[] templateFieldCounts = new int[MAX_TEMPLATE_COUNT];
    private final int[] templateHashes = new int[MAX_TEMPLATE_COUNT];
    private int templateCount;
    private final IntArrayList rowTemplateIndexes = new IntArrayList();

    // The fields of all rows, in order.
    private int[] kinds = new int[INITIAL_FIELD_COUNT];

    /** An offset in the block; for a HEADER the flags, and for an EXPIRY the expiry. */
    private long[] values = new long[INITIAL_FIELD_COUNT];

    /** A length; for a HEADER the column id. */
    private int[] lengths = new int[INITIAL_FIELD_COUNT];

    /** In a template's first row, the length of the prefix that all its rows share. */
    private int[] sharedLengths = new int[INITIAL_FIELD_COUNT];

    private int fieldCount;
    private int nextRow;
    private int nextField;

    void clear() {
        rowTemplateIndexes.clear();
        templateCount = 0;
        fieldCount = 0;
        nextRow = 0;
        nextField = 0;
    }

    int getRowCount() {
        return rowTemplateIndexes.size();
    }

    /** Returns false if the rows need too many templates. All rows must lie in one array. */
    boolean addRow(RowCursor row) {
        int start = fieldCount;
        int hash = addFields(row);
        int count = fieldCount - start;
        for (int index = 0; index < templateCount; index++) {
            if (templateHashes[index] == hash
                    && templateFieldCounts[index] == count
                    && tryMatch(row.array(), templateStarts[index], start, count)) {
                rowTemplateIndexes.addInt(index);
                return true;
            }
        }
        if (templateCount == MAX_TEMPLATE_COUNT) {
            return false;
        }
        System.arraycopy(lengths, start, sharedLengths, start, count);
        templateStarts[templateCount] = start;
        templateFieldCounts[templateCount] = count;
        templateHashes[templateCount] = hash;
        rowTemplateIndexes.addInt(templateCount++);
        return true;
    }

    /** Returns a hash of the row's headers. */
    private int addFields(RowCursor row) {
        int hash = 0;
        addField(PackedBlock.FIXED, row.keyOffset(), row.keyLength());
        for (atom.reset(row); atom.next(); ) {
            int flags = atom.flags();
            hash = 31 * hash + (atom.columnId() << Byte.SIZE | flags);
            addField(HEADER, flags, atom.columnId());
            if (atom.hasOwnTimes()) {
                addField(PackedBlock.TIMES, atom.timesOffset(), 0);
            }
            if (atom.kind() == AtomKind.EXPIRING) {
                addField(PackedBlock.EXPIRY, atom.expirySeconds(), 0);
            }
            if (atom.hasPath()) {
                addField(PackedBlock.FIXED, atom.pathOffset(), atom.pathLength());
            }
            if (!atom.isTombstone()) {
                addField(PackedBlock.FIXED, atom.valueOffset(), atom.valueLength());
            }
        }
        return hash;
    }

    private void addField(int kind, long value, int length) {
        if (fieldCount == kinds.length) {
            kinds = Arrays.copyOf(kinds, 2 * fieldCount);
            values = Arrays.copyOf(values, 2 * fieldCount);
            lengths = Arrays.copyOf(lengths, 2 * fieldCount);
            sharedLengths = Arrays.copyOf(sharedLengths, 2 * fieldCount);
        }
        kinds[fieldCount] = kind;
        values[fieldCount] = value;
        lengths[fieldCount++] = length;
    }

    /**
     * Generalizes the template so that it covers the row, and returns false if their headers differ. A template that a
     * failed match has generalized in part is still valid.
     */
    private boolean tryMatch(byte[] block, int templateStart, int rowStart, int count) {
        for (int index = 0; index < count; index++) {
            int own = templateStart + index;
            int other = rowStart + index;
            int kind = kinds[own];
            if (kind == HEADER) {
                if (values[own] != values[other] || lengths[own] != lengths[other]) {
                    return false;
                }
            } else if (kind == PackedBlock.FIXED || kind == PackedBlock.VARIABLE) {
                if (lengths[own] != lengths[other]) {
                    kinds[own] = PackedBlock.VARIABLE;
                }
                sharedLengths[own] = countSharedBytes(
                        block, (int) values[own], (int) values[other], Math.min(sharedLengths[own], lengths[other]));
            }
        }
        return true;
    }

    /** @param otherOffset above offset */
    private static int countSharedBytes(byte[] block, int offset, int otherOffset, int maxCount) {
        int count = 0;
        for (; count < maxCount && otherOffset + count <= block.length - Long.BYTES; count += Long.BYTES) {
            long difference = Bytes.getLong(block, offset + count) ^ Bytes.getLong(block, otherOffset + count);
            if (difference != 0) {
                return Math.min(maxCount, count + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
            }
        }
        while (count < maxCount && block[offset + count] == block[otherOffset + count]) {
            count++;
        }
        return Math.min(maxCount, count);
    }

    /** Sets times to the last ones of the first row, which are a good guess for the other rows. */
    void findFirstTimes(byte[] block, TimeDeltas times) {
        times.clear();
        for (int field = 0; field < templateFieldCounts[0]; field++) {
            writeTimeField(block, field, times, literal.clear());
        }
    }

    /** Appends the count, the ends and the templates. Returns false if they are too long. */
    boolean writeTemplates(byte[] block, ByteWriter output) {
        int endsOffset = output.writeByte(templateCount).reserve(templateCount * Short.BYTES);
        int start = output.length();
        for (int index = 0; index < templateCount; index++) {
            writeTemplate(block, templateStarts[index], templateFieldCounts[index], output);
            Bytes.putShort(output.array(), endsOffset + index * Short.BYTES, output.length() - start);
        }
        return output.length() - start <= MAX_TEMPLATE_BYTES;
    }

    private void writeTemplate(byte[] block, int start, int count, ByteWriter output) {
        literal.clear();
        for (int field = start; field < start + count; field++) {
            int sharedLength = sharedLengths[field];
            switch (kinds[field]) {
                case HEADER -> literal.writeByte((int) values[field]).writeVarInt(lengths[field]);
                case PackedBlock.FIXED -> {
                    literal.writeVarInt(lengths[field]).writeBytes(block, (int) values[field], sharedLength);
                    // The row key has a step even if it is constant, since the body's length follows it.
                    if (sharedLength < lengths[field] || field == start) {
                        writeStep(PackedBlock.FIXED, output).writeVarInt(lengths[field] - sharedLength);
                    }
                }
                case PackedBlock.VARIABLE ->
                    writeStep(PackedBlock.VARIABLE, output).writeSizedBytes(block, (int) values[field], sharedLength);
                default -> writeStep(kinds[field], output);
            }
        }
        writeStep(PackedBlock.END, output);
    }

    private ByteWriter writeStep(int kind, ByteWriter output) {
        output.writeVarInt(literal.length() << PackedBlock.KIND_BITS | kind)
                .writeBytes(literal.array(), 0, literal.length());
        literal.clear();
        return output;
    }

    /** Appends the rows from the first unwritten one up to endRow, exclusive. */
    void writeRows(byte[] block, int endRow, TimeDeltas times, ByteWriter output) {
        for (; nextRow < endRow; nextRow++) {
            int templateIndex = rowTemplateIndexes.getInt(nextRow);
            if (templateCount > 1) {
                output.writeByte(templateIndex);
            }
            int start = templateStarts[templateIndex];
            for (int own = start; own < start + templateFieldCounts[templateIndex]; own++, nextField++) {
                int kind = kinds[own];
                if (kind == PackedBlock.FIXED || kind == PackedBlock.VARIABLE) {
                    int restLength = lengths[nextField] - sharedLengths[own];
                    if (kind == PackedBlock.VARIABLE) {
                        output.writeVarInt(restLength);
                    }
                    if (restLength > 0) {
                        output.writeShortBytes(block, (int) values[nextField] + sharedLengths[own], restLength);
                    }
                } else if (kind != HEADER) {
                    writeTimeField(block, nextField, times, output);
                }
            }
        }
    }

    /** Ignores a field of another kind. */
    private void writeTimeField(byte[] block, int field, TimeDeltas times, ByteWriter output) {
        if (kinds[field] == PackedBlock.TIMES) {
            int offset = (int) values[field];
            times.writeTimes(Bytes.getLong(block, offset), Bytes.getLong(block, offset + Long.BYTES), output);
        } else if (kinds[field] == PackedBlock.EXPIRY) {
            times.writeExpiry(values[field], output);
        }
    }
}
