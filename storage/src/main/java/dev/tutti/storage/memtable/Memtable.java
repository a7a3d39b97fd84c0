package dev.tutti.storage.memtable;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.rows.KeyHash;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.PartitionIterator;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Recent writes, merged, in one hash table per range: a resize is short, and a scan sorts only the ranges it needs.
 * Written on the loop; {@link #find} and {@link #scan} may be called from any thread.
 */
public final class Memtable {
    private static final int INITIAL_TABLE_CAPACITY = 16;
    private static final int PARTITION_OVERHEAD_BYTES = 112;
    private static final int LEAVES_PER_BLOCK = 4;

    private final AtomicReferenceArray<@Nullable PartitionTable> tablesByRange;
    private final RowTreeEditor editor;
    private long keyBytes;

    public Memtable(StorageSettings settings) {
        tablesByRange = new AtomicReferenceArray<>(settings.rangeCount());
        editor = new RowTreeEditor(settings.blockBytes() / LEAVES_PER_BLOCK);
    }

    public void apply(Mutation mutation) {
        if (mutation.rows().length == 0) {
            return;
        }
        PartitionKey key = mutation.key();
        int hash = (int) KeyHash.compute(key);
        int range = Tokens.getRange(key.token(), tablesByRange.length());
        PartitionTable table = tablesByRange.get(range);
        MemtablePartition partition = table == null ? null : table.find(key, hash);
        if (partition != null) {
            partition.merge(mutation.rows(), editor);
            return;
        }
        if (table == null || table.isFull()) {
            table = table == null ? new PartitionTable(INITIAL_TABLE_CAPACITY) : table.createLargerCopy();
            tablesByRange.set(range, table);
        }
        partition = new MemtablePartition(key);
        partition.merge(mutation.rows(), editor);
        table.insert(partition, hash);
        keyBytes += PARTITION_OVERHEAD_BYTES + key.bytes().length;
    }

    public @Nullable MemtablePartition find(PartitionKey key) {
        PartitionTable table = tablesByRange.get(Tokens.getRange(key.token(), tablesByRange.length()));
        return table == null ? null : table.find(key, (int) KeyHash.compute(key));
    }

    /** Returns a value that every write to the partition changes. */
    public int getVersion(PartitionKey key) {
        MemtablePartition partition = find(key);
        return partition == null ? 0 : partition.getWriteCount();
    }

    /** Returns the estimated heap use. */
    public long getSizeBytes() {
        return keyBytes + editor.getGrownBytes();
    }

    public boolean isEmpty() {
        return keyBytes == 0;
    }

    /** Returns the selected partitions, with atoms of any stamp. Does no work until the first one is requested. */
    public PartitionIterator scan(KeySelection selection) {
        return new MemtableScan(this, selection);
    }

    void forEachInRange(int range, Consumer<MemtablePartition> action) {
        PartitionTable table = tablesByRange.get(range);
        if (table != null) {
            table.forEach(action);
        }
    }
}
