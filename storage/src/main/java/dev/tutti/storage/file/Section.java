package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.rows.AtomFilter;
import dev.tutti.storage.rows.KeySelection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over a data block, which is a sequence of sections: {@code partition key, length (4), row list}. A
 * section holds all of a partition's rows in that block.
 */
final class Section {
    private final ByteReader input = new ByteReader();
    private @Nullable AtomFilter discardFilter;
    private int tableId;
    private long token;
    private int keyOffset;
    private int keyLength;
    private int rowsOffset;
    private int rowsLength;

    /** Starts a section and returns the offset of its rows. */
    static int writeStart(ByteWriter block, PartitionKey key) {
        key.writeTo(block);
        return block.writeInt(0).length();
    }

    static void writeEnd(ByteWriter block, int rowsOffset) {
        writeLength(block, rowsOffset, block.length() - rowsOffset);
    }

    static void writeLength(ByteWriter block, int rowsOffset, int rowsLength) {
        Bytes.putInt(block.array(), rowsOffset - Integer.BYTES, rowsLength);
    }

    void reset(ByteWriter block) {
        reset(block.array(), 0, block.length());
    }

    void reset(byte[] array, int offset, int length) {
        input.reset(array, offset, length);
    }

    boolean next() {
        if (!input.hasRemaining()) {
            return false;
        }
        tableId = input.readVarInt();
        token = input.readLong();
        keyLength = input.readVarInt();
        keyOffset = input.skip(keyLength);
        rowsLength = input.readInt();
        rowsOffset = input.skip(rowsLength);
        return true;
    }

    boolean hasKey(PartitionKey key) {
        return token == key.token()
                && tableId == key.tableId()
                && Arrays.equals(input.array(), keyOffset, keyOffset + keyLength, key.bytes(), 0, key.bytes().length);
    }

    boolean hasSelectedToken(KeySelection selection) {
        return selection.includesToken(tableId, token);
    }

    PartitionKey copyKey() {
        return new PartitionKey(tableId, token, Arrays.copyOfRange(input.array(), keyOffset, keyOffset + keyLength));
    }

    /** Resets target to the rows, without the atoms at or below discardedHlcTime; see {@link LiveFile}. */
    void openRows(RowCursor target, long discardedHlcTime) {
        target.reset(input.array(), rowsOffset, rowsLength);
        if (discardedHlcTime != LiveFile.NOTHING_DISCARDED) {
            if (discardFilter == null) {
                discardFilter = new AtomFilter();
            }
            discardFilter.filterRowList(target, atom -> atom.hlcTime() > discardedHlcTime);
        }
    }
}
