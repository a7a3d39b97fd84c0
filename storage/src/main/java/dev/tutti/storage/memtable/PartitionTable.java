package dev.tutti.storage.memtable;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeyHash;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A fixed-size hash table with linear probing and without removal. The loop writes; another thread sees at least what
 * was written before its task was submitted.
 */
final class PartitionTable {
    /** Per slot, the table id in the high half and the key's hash in the low half. */
    private final long[] tags;

    /** See {@link MemtablePartition#toStored}. Storing a partition publishes its tag. */
    private final AtomicReferenceArray<@Nullable Object> partitions;

    private int size;

    /** @param capacity a power of two */
    PartitionTable(int capacity) {
        tags = new long[capacity];
        partitions = new AtomicReferenceArray<>(capacity);
    }

    private static long computeTag(PartitionKey key) {
        return (long) key.tableId() << Integer.SIZE | Integer.toUnsignedLong((int) KeyHash.compute(key));
    }

    /** Returns the partition's slot, or a negative value. */
    int findSlot(PartitionKey key) {
        long tag = computeTag(key);
        int mask = tags.length - 1;
        for (int slot = (int) tag & mask; ; slot = (slot + 1) & mask) {
            Object stored = partitions.getAcquire(slot);
            if (stored == null) {
                return -1;
            }
            if (tags[slot] == tag && MemtablePartition.fromStored(stored).hasKeyBytes(key.bytes())) {
                return slot;
            }
        }
    }

    long touchHomeSlot(PartitionKey key) {
        int slot = (int) computeTag(key) & (tags.length - 1);
        return tags[slot] + (partitions.getPlain(slot) instanceof byte[] inline ? inline.length : 0);
    }

    MemtablePartition getPartition(int slot) {
        return MemtablePartition.fromStored(Objects.requireNonNull(partitions.getAcquire(slot)));
    }

    void replacePartition(int slot, MemtablePartition partition) {
        partitions.setRelease(slot, partition.toStored());
    }

    boolean isFull() {
        return 3 * size >= 2 * tags.length;
    }

    void insertPartition(PartitionKey key, MemtablePartition partition) {
        insertStored(computeTag(key), partition.toStored());
    }

    private void insertStored(long tag, Object stored) {
        int mask = tags.length - 1;
        int slot = (int) tag & mask;
        while (partitions.getPlain(slot) != null) {
            slot = (slot + 1) & mask;
        }
        tags[slot] = tag;
        partitions.setRelease(slot, stored);
        size++;
    }

    PartitionTable createLargerCopy() {
        var copy = new PartitionTable(2 * tags.length);
        for (int slot = 0; slot < tags.length; slot++) {
            Object stored = partitions.getPlain(slot);
            if (stored != null) {
                copy.insertStored(tags[slot], stored);
            }
        }
        return copy;
    }

    /** Passes the table id of every partition, without touching the partitions. */
    void forEachTableId(IntConsumer action) {
        for (int slot = 0; slot < tags.length; slot++) {
            if (partitions.getAcquire(slot) != null) {
                action.accept(getTableId(slot));
            }
        }
    }

    void forEachPartition(int tableId, Consumer<MemtablePartition> action) {
        for (int slot = 0; slot < tags.length; slot++) {
            if (partitions.getAcquire(slot) != null && getTableId(slot) == tableId) {
                action.accept(getPartition(slot));
            }
        }
    }

    private int getTableId(int slot) {
        return (int) (tags[slot] >>> Integer.SIZE);
    }
}
