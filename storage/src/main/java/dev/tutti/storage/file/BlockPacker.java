package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.Tokens;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Converts a plain data block to a {@link PackedBlock}. Reusable; not thread-safe. */
final class BlockPacker {
    private final Section section = new Section(new ByteWriter(0));
    private final RowCursor row = new RowCursor();
    private final RowTemplates templates = new RowTemplates();
    private final TimeDeltas firstTimes = new TimeDeltas();
    private final TimeDeltas times = new TimeDeltas();
    private final List<PartitionKey> keys = new ArrayList<>();
    private final IntArrayList endRows = new IntArrayList();
    private int maxRowBytes;

    /** Replaces output with the packed form of plain, or returns false if it has none. */
    boolean tryPack(ByteWriter plain, ByteWriter output) {
        if (!tryAddRows(plain)) {
            return false;
        }
        byte[] block = plain.array();
        templates.findFirstTimes(block, firstTimes);
        firstTimes.writeTo(ContentMarker.write(output.clear()).writeVarInt(maxRowBytes));
        int prefixLength = countSharedKeyBytes();
        output.writeSizedBytes(keys.getFirst().bytes(), 0, prefixLength);
        if (!templates.writeTemplates(block, output)) {
            return false;
        }
        for (int index = 0; index < keys.size(); index++) {
            writeKey(index, prefixLength, output);
            times.copyFrom(firstTimes);
            int rowsFieldOffset = output.beginSizedBytes();
            templates.writeRows(block, endRows.getInt(index), times, output);
            output.endSizedBytes(rowsFieldOffset);
        }
        return true;
    }

    private boolean tryAddRows(ByteWriter plain) {
        templates.clear();
        keys.clear();
        endRows.clear();
        maxRowBytes = 0;
        for (section.reset(plain); section.next(); ) {
            for (section.openRows(row, LiveFile.NOTHING_DISCARDED); row.next(); ) {
                maxRowBytes = Math.max(maxRowBytes, row.rowLength());
                if (!templates.addRow(row)) {
                    return false;
                }
            }
            keys.add(section.getKey());
            endRows.addInt(templates.getRowCount());
        }
        return true;
    }

    private int countSharedKeyBytes() {
        byte[] first = keys.getFirst().bytes();
        int count = first.length;
        for (PartitionKey key : keys) {
            int mismatch = Arrays.mismatch(first, 0, count, key.bytes(), 0, key.bytes().length);
            count = mismatch < 0 ? count : mismatch;
        }
        return count;
    }

    private void writeKey(int index, int prefixLength, ByteWriter output) {
        PartitionKey key = keys.get(index);
        boolean hasTable = index == 0 || key.tableId() != keys.get(index - 1).tableId();
        boolean hasToken = key.token() != Tokens.computeToken(key.bytes());
        int suffixLength = key.bytes().length - prefixLength;
        output.writeVarInt(suffixLength << PackedBlock.SECTION_FLAG_BITS
                | (hasTable ? PackedBlock.HAS_TABLE : 0)
                | (hasToken ? PackedBlock.HAS_TOKEN : 0));
        if (hasTable) {
            output.writeVarInt(key.tableId());
        }
        if (hasToken) {
            output.writeLong(key.token());
        }
        output.writeBytes(key.bytes(), prefixLength, suffixLength);
    }
}
