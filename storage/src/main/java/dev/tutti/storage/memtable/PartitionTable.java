package dev.tutti.storage.memtable;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeyHash;
import dev.tutti.storage.rows.KeySelection;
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
    /**
     * Two words per slot, in one cache line: a tag with the table id in the high half and the key's hash in the low
     * half, then the partition's greatest HLC time.
     */
    private final long[] slotWords;

    /** See {@link MemtablePartition#toStored}. Storing a partition publishes its tag. */
    private final AtomicReferenceArray<@Nullable Object> partitions;

    private int size;

    /** The estimated heap use of the partitions. Confined to the loop. */
    long sizeBytes;

    /** @param capacity a power of two */
    PartitionTable(int capacity) {
        slotWords = new long[2 * capacity];
        partitions = new AtomicReferenceArray<>(capacity);
    }

    private static long computeTag(PartitionKey key) {
        return (long) key.tableId() << Integer.SIZE | Integer.toUnsignedLong((int) KeyHash.compute(key));
    }

    /** Returns the partition's slot, or a negative value. */
    int findSlot(PartitionKey key) {
        long tag = computeTag(key);
        int mask = partitions.length() - 1;
        for (int slot = (int) tag & mask; ; slot = (slot + 1) & mask) {
            Object stored = partitions.getAcquire(slot);
            if (stored == null) {
                return -1;
            }
            if (slotWords[2 * slot] == tag
                    && MemtablePartition.fromStored(stored).hasKeyBytes(key.bytes())) {
                return slot;
            }
        }
    }

    int touchArrays() {
        return slotWords.length + partitions.length();
    }

    long touchHomeSlot(PartitionKey key) {
        int slot = (int) computeTag(key) & (partitions.length() - 1);
        return slotWords[2 * slot] + (partitions.getPlain(slot) instanceof byte[] inline ? inline.length : 0);
    }

    MemtablePartition getPartition(int slot) {
        return MemtablePartition.fromStored(Objects.requireNonNull(partitions.getAcquire(slot)));
    }

    void replacePartition(int slot, MemtablePartition partition, long writeHlcTime) {
        slotWords[2 * slot + 1] = Math.max(slotWords[2 * slot + 1], writeHlcTime);
        partitions.setRelease(slot, partition.toStored());
    }

    boolean isFull() {
        return 3 * size >= 2 * partitions.length();
    }

    void insertPartition(PartitionKey key, MemtablePartition partition, long maxHlcTime) {
        insertStored(computeTag(key), maxHlcTime, partition.toStored());
    }

    private void insertStored(long tag, long maxHlcTime, Object stored) {
        int mask = partitions.length() - 1;
        int slot = (int) tag & mask;
        while (partitions.getPlain(slot) != null) {
            slot = (slot + 1) & mask;
        }
        slotWords[2 * slot] = tag;
        slotWords[2 * slot + 1] = maxHlcTime;
        partitions.setRelease(slot, stored);
        size++;
    }

    PartitionTable createLargerCopy() {
        var copy = new PartitionTable(2 * partitions.length());
        copy.sizeBytes = sizeBytes;
        for (int slot = 0; slot < partitions.length(); slot++) {
            Object stored = partitions.getPlain(slot);
            if (stored != null) {
                copy.insertStored(slotWords[2 * slot], slotWords[2 * slot + 1], stored);
            }
        }
        return copy;
    }

    /** Passes the table id of every partition that may have a selected HLC time, without touching the partitions. */
    void forEachTableId(KeySelection selection, IntConsumer action) {
        for (int slot = 0; slot < partitions.length(); slot++) {
            if (isSelected(slot, selection)) {
                action.accept(getTableId(slot));
            }
        }
    }

    /** Passes the partitions of a table that may have a selected HLC time, without touching the others. */
    void forEachPartition(int tableId, KeySelection selection, Consumer<MemtablePartition> action) {
        for (int slot = 0; slot < partitions.length(); slot++) {
            if (isSelected(slot, selection) && getTableId(slot) == tableId) {
                action.accept(getPartition(slot));
            }
        }
    }

    /** The HLC time is tested first, since most scans are of recent writes and it saves loading the reference. */
    private boolean isSelected(int slot, KeySelection selection) {
        return selection.includesHlcTime(slotWords[2 * slot + 1]) && partitions.getAcquire(slot) != null;
    }

    private int getTableId(int slot) {
        return (int) (slotWords[2 * slot] >>> Integer.SIZE);
    }
}
