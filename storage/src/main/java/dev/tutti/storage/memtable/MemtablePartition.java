package dev.tutti.storage.memtable;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.rows.SingleChunk;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One version of a partition in a memtable. Immutable. Its <i>head</i>, array[start, end), is {@code token (8), key length
 * (4), key bytes}, and then the row list if tree is null. While the rows fit one leaf, as most do, the {@link PartitionArena}
 * stores only the head.
 */
record MemtablePartition(
        byte[] array, int start, int end, @Nullable RowTree tree) {
    private static final int KEY_LENGTH = 8;
    private static final int KEY = 12;

    /** For a head that fills its array. */
    MemtablePartition(byte[] head, @Nullable RowTree tree) {
        this(head, 0, head.length, tree);
    }

    static MemtablePartition create(PartitionKey key, byte[] rows, RowTreeEditor editor) {
        boolean isInline = editor.fitsLeaf(rows.length);
        byte[] inlineRows = isInline ? rows : Bytes.EMPTY;
        var head = new byte[getHeadLength(key, inlineRows)];
        writeHead(key, inlineRows, head, 0);
        return new MemtablePartition(head, isInline ? null : editor.createTree(rows));
    }

    static int getHeadLength(PartitionKey key, byte[] rows) {
        return KEY + key.bytes().length + rows.length;
    }

    static void writeHead(PartitionKey key, byte[] rows, byte[] target, int offset) {
        byte[] keyBytes = key.bytes();
        Bytes.putLong(target, offset, key.token());
        Bytes.putInt(target, offset + KEY_LENGTH, keyBytes.length);
        System.arraycopy(keyBytes, 0, target, offset + KEY, keyBytes.length);
        System.arraycopy(rows, 0, target, offset + KEY + keyBytes.length, rows.length);
    }

    private int getRowsStart() {
        return start + KEY + Bytes.getInt(array, start + KEY_LENGTH);
    }

    boolean hasKeyBytes(byte[] keyBytes) {
        return Arrays.equals(array, start + KEY, getRowsStart(), keyBytes, 0, keyBytes.length);
    }

    PartitionKey copyKey(int tableId) {
        return new PartitionKey(
                tableId, Bytes.getLong(array, start), Arrays.copyOfRange(array, start + KEY, getRowsStart()));
    }

    /** Loads both ends of the head into the processor's cache, and returns a value that depends on them. */
    int touchHead() {
        return array[start] + array[end - 1];
    }

    /** Returns a partition whose head fills its array. */
    MemtablePartition merge(byte[] update, RowTreeEditor editor) {
        if (tree != null) {
            return new MemtablePartition(array, editor.mergeTree(tree, update));
        }
        byte[] head = end - start == array.length ? array : Arrays.copyOfRange(array, start, end);
        int rowsStart = getRowsStart() - start;
        byte[] merged = editor.mergeRows(head, rowsStart, update, 0, update.length);
        if (editor.fitsLeaf(merged.length - rowsStart)) {
            return new MemtablePartition(merged, null);
        }
        byte[] rows = Arrays.copyOfRange(merged, rowsStart, merged.length);
        return new MemtablePartition(Arrays.copyOf(head, rowsStart), editor.createTree(rows));
    }

    /** Returns the estimated heap use. */
    long getSizeBytes() {
        return (long) end - start + (tree == null ? 0 : tree.sizeBytes());
    }

    RowChunks openChunks() {
        return tree == null ? new SingleChunk(array, getRowsStart(), end) : tree.openChunks();
    }
}
