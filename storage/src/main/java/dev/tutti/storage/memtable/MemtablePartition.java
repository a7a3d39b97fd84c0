package dev.tutti.storage.memtable;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.RowChunks;
import java.util.Arrays;

/** One partition of a memtable. Written on the loop; readable from any thread. */
public final class MemtablePartition {
    // The key is flattened, which saves an object and a cache miss.
    private final int tableId;
    private final long token;
    private final byte[] keyBytes;

    /** A row list while the partition fits one leaf, as most do; then a RowTree. Immutable in both cases. */
    private volatile Object rows;

    /** Confined to the loop. */
    private int writeCount;

    MemtablePartition(PartitionKey key) {
        tableId = key.tableId();
        token = key.token();
        keyBytes = key.bytes();
        rows = Bytes.EMPTY;
    }

    boolean hasKey(PartitionKey key) {
        return token == key.token() && tableId == key.tableId() && Arrays.equals(keyBytes, key.bytes());
    }

    PartitionKey getKey() {
        return new PartitionKey(tableId, token, keyBytes);
    }

    int getWriteCount() {
        return writeCount;
    }

    void merge(byte[] update, RowTreeEditor editor) {
        writeCount++;
        Object current = rows;
        if (current instanceof byte[] leaf) {
            byte[] merged = editor.mergeLeaf(leaf, update, 0, update.length);
            rows = editor.fitsLeaf(merged) ? merged : editor.createTree(merged);
        } else {
            rows = editor.mergeTree((RowTree) current, update);
        }
    }

    /** Returns the partition as it is now, unaffected by later writes. */
    public RowChunks openSnapshot() {
        Object current = rows;
        return (current instanceof byte[] leaf ? RowTree.ofLeaf(leaf) : (RowTree) current).openChunks();
    }
}
