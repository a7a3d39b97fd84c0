package dev.tutti.storage.memtable;

import dev.tutti.core.data.PartitionKey;
import java.lang.invoke.VarHandle;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A fixed-size, insert-only hash table with linear probing. The loop inserts; another thread sees at least the entries
 * inserted before its task was submitted.
 */
final class PartitionTable {
    private final int[] hashes;
    private final @Nullable MemtablePartition[] partitions;
    private int size;

    /** @param capacity a power of two */
    PartitionTable(int capacity) {
        hashes = new int[capacity];
        partitions = new MemtablePartition[capacity];
    }

    @Nullable
    MemtablePartition find(PartitionKey key, int hash) {
        int mask = hashes.length - 1;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            MemtablePartition partition = partitions[slot];
            if (partition == null || (hashes[slot] == hash && partition.hasKey(key))) {
                return partition;
            }
        }
    }

    boolean isFull() {
        return 3 * size >= 2 * hashes.length;
    }

    void insert(MemtablePartition partition, int hash) {
        int mask = hashes.length - 1;
        int slot = hash & mask;
        while (partitions[slot] != null) {
            slot = (slot + 1) & mask;
        }
        hashes[slot] = hash;
        // Another thread that finds the partition early must see its initialized fields.
        VarHandle.releaseFence();
        partitions[slot] = partition;
        size++;
    }

    PartitionTable createLargerCopy() {
        var copy = new PartitionTable(2 * hashes.length);
        for (int slot = 0; slot < hashes.length; slot++) {
            MemtablePartition partition = partitions[slot];
            if (partition != null) {
                copy.insert(partition, hashes[slot]);
            }
        }
        return copy;
    }

    void forEach(Consumer<MemtablePartition> action) {
        for (MemtablePartition partition : partitions) {
            if (partition != null) {
                action.accept(partition);
            }
        }
    }
}
