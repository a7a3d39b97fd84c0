package dev.tutti.replication.request.attempt;

import org.jspecify.annotations.Nullable;

/**
 * Holds short-lived values under consecutive ids, in a ring that spans from the oldest to the newest. Unlike in a hash
 * table, neighbouring ids share cache lines however large a burst made the table. Not thread-safe.
 */
public final class SequenceTable<T> {
    private static final int MIN_CAPACITY = 1024;

    /** The ring shrinks when it is this many times as long as needed. */
    private static final int SHRINK_FACTOR = 16;

    private @Nullable Object[] slots = new Object[MIN_CAPACITY];
    private long oldestId;
    private long nextId;
    private int size;

    public SequenceTable(long firstId) {
        oldestId = firstId;
        nextId = firstId;
    }

    /** Returns the value's id. */
    public long add(T value) {
        if (nextId - oldestId == slots.length) {
            resize(2 * slots.length);
        } else if (slots.length > MIN_CAPACITY && nextId - oldestId < slots.length / SHRINK_FACTOR) {
            resize(slots.length / 2);
        }
        slots[getIndex(nextId)] = value;
        size++;
        return nextId++;
    }

    @SuppressWarnings("unchecked")
    public @Nullable T get(long id) {
        return id >= oldestId && id < nextId ? (T) slots[getIndex(id)] : null;
    }

    public void remove(long id) {
        if (get(id) != null) {
            slots[getIndex(id)] = null;
            size--;
            while (oldestId < nextId && slots[getIndex(oldestId)] == null) {
                oldestId++;
            }
        }
    }

    public int size() {
        return size;
    }

    /** Returns {@link #getNextId} if the table is empty. */
    public long getOldestId() {
        return oldestId;
    }

    public long getNextId() {
        return nextId;
    }

    private void resize(int capacity) {
        @Nullable Object[] newSlots = new Object[capacity];
        for (long id = oldestId; id < nextId; id++) {
            newSlots[(int) id & (capacity - 1)] = slots[getIndex(id)];
        }
        slots = newSlots;
    }

    private int getIndex(long id) {
        return (int) id & (slots.length - 1);
    }
}
