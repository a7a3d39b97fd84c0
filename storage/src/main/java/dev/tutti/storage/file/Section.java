package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowSlice;
import dev.tutti.storage.rows.AtomFilter;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.SliceIterator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over a data block, which is a sequence of sections. A section holds all of a partition's rows in that block.
 * In a <i>plain</i> block it is {@code partition key, length (4), row list}; any other block is a {@link PackedBlock}.
 */
final class Section {
    private final ByteReader input = new ByteReader();
    private final ByteWriter decodedRows;

    private final PackedBlock packed = new PackedBlock();
    private boolean isPacked;

    /** The current section's key, once it has been needed. */
    private @Nullable PartitionKey key;

    private @Nullable AtomFilter discardFilter;
    private int tableId;
    private long token;
    private int keyOffset;
    private int keyLength;
    private int rowsOffset;
    private int rowsLength;

    /** @param decodedRows the buffer for the rows of a packed section */
    Section(ByteWriter decodedRows) {
        this.decodedRows = decodedRows;
    }

    /** Starts a plain section and returns the offset of its rows. */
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

    void reset(ByteReader block) {
        reset(block.array(), block.position(), block.remaining());
    }

    /** Releases the block. */
    void clear() {
        reset(Bytes.EMPTY, 0, 0);
        packed.clear();
    }

    void reset(ByteWriter block) {
        reset(block.array(), 0, block.length());
    }

    void reset(byte[] array, int offset, int length) {
        input.reset(array, offset, length);
        isPacked = ContentMarker.isPresent(array, offset, length);
        if (isPacked) {
            packed.reset(array, offset, length);
        }
    }

    boolean isPacked() {
        return isPacked;
    }

    boolean next() {
        key = null;
        if (isPacked) {
            return packed.nextSection();
        }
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

    boolean hasKey(PartitionKey other) {
        byte[] bytes = other.bytes();
        if (isPacked) {
            return packed.hasKey(other);
        }
        return token == other.token()
                && tableId == other.tableId()
                && Arrays.equals(input.array(), keyOffset, keyOffset + keyLength, bytes, 0, bytes.length);
    }

    boolean hasSelectedToken(KeySelection selection) {
        return !isPacked
                ? selection.includesToken(tableId, token)
                : selection.includesToken(packed.getTableId(), getKey().token());
    }

    PartitionKey getKey() {
        if (key == null) {
            key = !isPacked
                    ? new PartitionKey(
                            tableId, token, Arrays.copyOfRange(input.array(), keyOffset, keyOffset + keyLength))
                    : packed.copyKey();
        }
        return key;
    }

    /** Resets target to the rows, without the atoms at or below discardedHlcTime; see {@link LiveFile}. */
    void openRows(RowCursor target, long discardedHlcTime) {
        openRows(target, SliceIterator.WHOLE_PARTITION, Integer.MAX_VALUE, discardedHlcTime);
    }

    /**
     * Like {@link #openRows(RowCursor, long)}, but may omit the rows below slice. It may also leave to {@link
     * #openRemainingRows} those that follow maxRowCount others, or the first row above slice.
     */
    void openRows(RowCursor target, RowSlice slice, int maxRowCount, long discardedHlcTime) {
        if (!isPacked) {
            target.reset(input.array(), rowsOffset, rowsLength);
            filterRows(target, discardedHlcTime);
        } else {
            packed.beginRows();
            openRemainingRows(target, slice, maxRowCount, discardedHlcTime);
        }
    }

    /** Valid after {@link #openRows}. */
    boolean hasRemainingRows() {
        return isPacked && packed.hasRemainingRows();
    }

    void openRemainingRows(RowCursor target, RowSlice slice, int maxRowCount, long discardedHlcTime) {
        packed.decodeRows(slice, maxRowCount, decodedRows.clear());
        filterRows(target.reset(decodedRows.array(), 0, decodedRows.length()), discardedHlcTime);
    }

    private void filterRows(RowCursor target, long discardedHlcTime) {
        if (discardedHlcTime != LiveFile.NOTHING_DISCARDED) {
            if (discardFilter == null) {
                discardFilter = new AtomFilter();
            }
            discardFilter.filterRowList(target, atom -> atom.hlcTime() > discardedHlcTime);
        }
    }
}
