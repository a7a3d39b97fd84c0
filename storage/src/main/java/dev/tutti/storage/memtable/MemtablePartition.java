package dev.tutti.storage.memtable;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.rows.SingleChunk;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One version of a partition in a memtable. Immutable. While its rows fit one leaf, as most do, the memtable stores
 * only head, so that the partition costs one cache miss and one object.
 *
 * @param head {@code token (8), key length (4), key bytes}, and then the row list if tree is null
 */
record MemtablePartition(byte[] head, @Nullable RowTree tree) {
    private static final int KEY_LENGTH = 8;
    private static final int KEY = 12;

    static MemtablePartition create(PartitionKey key, byte[] rows, RowTreeEditor editor) {
        byte[] keyBytes = key.bytes();
        boolean isInline = editor.fitsLeaf(rows.length);
        var head = new byte[KEY + keyBytes.length + (isInline ? rows.length : 0)];
        Bytes.putLong(head, 0, key.token());
        Bytes.putInt(head, KEY_LENGTH, keyBytes.length);
        System.arraycopy(keyBytes, 0, head, KEY, keyBytes.length);
        System.arraycopy(rows, 0, head, KEY + keyBytes.length, isInline ? rows.length : 0);
        return new MemtablePartition(head, isInline ? null : editor.createTree(rows));
    }

    /** The inverse of {@link #toStored}. */
    static MemtablePartition fromStored(Object stored) {
        return stored instanceof byte[] inline ? new MemtablePartition(inline, null) : (MemtablePartition) stored;
    }

    Object toStored() {
        return tree == null ? head : this;
    }

    private int getRowsStart() {
        return KEY + Bytes.getInt(head, KEY_LENGTH);
    }

    boolean hasKeyBytes(byte[] keyBytes) {
        return Arrays.equals(head, KEY, getRowsStart(), keyBytes, 0, keyBytes.length);
    }

    PartitionKey copyKey(int tableId) {
        return new PartitionKey(tableId, Bytes.getLong(head, 0), Arrays.copyOfRange(head, KEY, getRowsStart()));
    }

    MemtablePartition merge(byte[] update, RowTreeEditor editor) {
        if (tree != null) {
            return new MemtablePartition(head, editor.mergeTree(tree, update));
        }
        int rowsStart = getRowsStart();
        byte[] merged = editor.mergeRows(head, rowsStart, update, 0, update.length);
        if (editor.fitsLeaf(merged.length - rowsStart)) {
            return new MemtablePartition(merged, null);
        }
        byte[] rows = Arrays.copyOfRange(merged, rowsStart, merged.length);
        return new MemtablePartition(Arrays.copyOf(head, rowsStart), editor.createTree(rows));
    }

    RowChunks openChunks() {
        return tree == null ? new SingleChunk(head, getRowsStart()) : tree.openChunks();
    }
}
