package dev.tutti.storage.memtable;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeyHash;
import dev.tutti.storage.rows.KeySelection;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * A fixed-size hash table of addresses in a {@link PartitionArena}, with linear probing and without removal. The loop
 * writes; another thread sees at least what was written before its task was submitted.
 */
final class PartitionTable {
    // The words of a slot. A tag has the table id in the high half and the key's hash in the low half.
    private static final int TAG = 0;
    private static final int MAX_HLC_TIME = 1;

    /** Storing it publishes the slot and its partition. */
    private static final int ADDRESS = 2;

    private static final int SLOT_WORD_COUNT = 3;
    private static final long NO_ADDRESS = 0;
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private final PartitionArena arena;
    private final long[] words;
    private final int capacity;
    private int size;

    /** The estimated heap use of the partitions. Confined to the loop. */
    long sizeBytes;

    /** @param capacity a power of two */
    PartitionTable(PartitionArena arena, int capacity) {
        this.arena = arena;
        this.capacity = capacity;
        words = new long[SLOT_WORD_COUNT * capacity];
    }

    private static long computeTag(PartitionKey key) {
        return (long) key.tableId() << Integer.SIZE | Integer.toUnsignedLong((int) KeyHash.compute(key));
    }

    /** Returns the partition's slot, or a negative value. */
    int findSlot(PartitionKey key) {
        long tag = computeTag(key);
        for (int slot = getHomeSlot(tag); getAddress(slot) != NO_ADDRESS; slot = getNextSlot(slot)) {
            if (getWord(slot, TAG) == tag && getPartition(slot).hasKeyBytes(key.bytes())) {
                return slot;
            }
        }
        return -1;
    }

    /** The two touch methods load a level of {@link #findSlot} into the processor's cache, and return a value that depends on it. */
    long touchHomeSlot(PartitionKey key) {
        int slot = getHomeSlot(computeTag(key));
        return getWord(slot, TAG) + getWord(slot, ADDRESS);
    }

    int touchHomePartition(PartitionKey key) {
        long tag = computeTag(key);
        long address = getWord(getHomeSlot(tag), ADDRESS);
        return address != NO_ADDRESS && getWord(getHomeSlot(tag), TAG) == tag ? arena.touchPartition(address) : 0;
    }

    MemtablePartition getPartition(int slot) {
        return arena.getPartition(getAddress(slot));
    }

    void mergeRows(int slot, byte[] rows, long writeHlcTime, RowTreeEditor editor) {
        long maxHlcTime = Math.max(getWord(slot, MAX_HLC_TIME), writeHlcTime);
        setSlot(slot, getWord(slot, TAG), maxHlcTime, arena.mergeRows(getAddress(slot), rows, editor));
    }

    boolean isFull() {
        return 3 * size >= 2 * capacity;
    }

    void insertPartition(PartitionKey key, byte[] rows, long maxHlcTime, RowTreeEditor editor) {
        insertAddress(computeTag(key), maxHlcTime, arena.addPartition(key, rows, editor));
    }

    private void insertAddress(long tag, long maxHlcTime, long address) {
        int slot = getHomeSlot(tag);
        while (getWord(slot, ADDRESS) != NO_ADDRESS) {
            slot = getNextSlot(slot);
        }
        setSlot(slot, tag, maxHlcTime, address);
        size++;
    }

    PartitionTable createLargerCopy() {
        var copy = new PartitionTable(arena, 2 * capacity);
        copy.sizeBytes = sizeBytes;
        for (int slot = 0; slot < capacity; slot++) {
            if (getWord(slot, ADDRESS) != NO_ADDRESS) {
                copy.insertAddress(getWord(slot, TAG), getWord(slot, MAX_HLC_TIME), getWord(slot, ADDRESS));
            }
        }
        return copy;
    }

    /** Passes the table id of every partition that may have a selected HLC time, without touching the partitions. */
    void forEachTableId(KeySelection selection, IntConsumer action) {
        for (int slot = 0; slot < capacity; slot++) {
            if (isSelected(slot, selection)) {
                action.accept(getTableId(slot));
            }
        }
    }

    /** Returns the partitions of a table that may have a selected HLC time, without touching the others. */
    List<MemtablePartition> findPartitions(int tableId, KeySelection selection) {
        var partitions = new ArrayList<MemtablePartition>();
        for (int slot = 0; slot < capacity; slot++) {
            if (isSelected(slot, selection) && getTableId(slot) == tableId) {
                partitions.add(getPartition(slot));
            }
        }
        return partitions;
    }

    private boolean isSelected(int slot, KeySelection selection) {
        return selection.includesHlcTime(getWord(slot, MAX_HLC_TIME)) && getAddress(slot) != NO_ADDRESS;
    }

    private int getTableId(int slot) {
        return (int) (getWord(slot, TAG) >>> Integer.SIZE);
    }

    private int getHomeSlot(long tag) {
        return (int) tag & (capacity - 1);
    }

    private int getNextSlot(int slot) {
        return (slot + 1) & (capacity - 1);
    }

    private long getWord(int slot, int field) {
        return words[SLOT_WORD_COUNT * slot + field];
    }

    private long getAddress(int slot) {
        return (long) WORDS.getAcquire(words, SLOT_WORD_COUNT * slot + ADDRESS);
    }

    private void setSlot(int slot, long tag, long maxHlcTime, long address) {
        words[SLOT_WORD_COUNT * slot + TAG] = tag;
        words[SLOT_WORD_COUNT * slot + MAX_HLC_TIME] = maxHlcTime;
        WORDS.setRelease(words, SLOT_WORD_COUNT * slot + ADDRESS, address);
    }
}
