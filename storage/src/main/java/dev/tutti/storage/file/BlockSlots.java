package dev.tutti.storage.file;

/**
 * The hash table of a {@link BlockLog}: from a block's hash to its address and use count. A bucket is one cache line,
 * and forgets its least used block when it is full. Not thread-safe.
 *
 * <pre>
 * slot: tag (22 bits, never zero), use count (2 bits), address (40 bits)
 * </pre>
 */
final class BlockSlots {
    static final int NONE = -1;
    static final int BUCKET_SLOT_COUNT = 8;

    private static final int ADDRESS_BITS = 40;
    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
    private static final int MAX_USE_COUNT = 3;
    private static final int TAG_SHIFT = ADDRESS_BITS + 2;

    private final long[] slots;

    BlockSlots(int bucketCount) {
        slots = new long[bucketCount * BUCKET_SLOT_COUNT];
    }

    /** Returns the slot with the tag of hash, which may belong to another block, or {@link #NONE}. */
    int findSlot(long hash) {
        int start = getBucketStart(hash);
        long tag = computeTag(hash);
        for (int slot = start; slot < start + BUCKET_SLOT_COUNT; slot++) {
            if (slots[slot] >>> TAG_SHIFT == tag) {
                return slot;
            }
        }
        return NONE;
    }

    /** Points the slot of hash to address, with a use count of zero. */
    void putAddress(long hash, long address) {
        int slot = findSlot(hash);
        slots[slot == NONE ? chooseVictim(hash) : slot] = computeTag(hash) << TAG_SHIFT | address;
    }

    private int chooseVictim(long hash) {
        int start = getBucketStart(hash);
        int victim = start;
        for (int slot = start; slot < start + BUCKET_SLOT_COUNT; slot++) {
            if (slots[slot] == 0) {
                return slot;
            }
            victim = getUseCount(slot) < getUseCount(victim) ? slot : victim;
        }
        return victim;
    }

    long getAddress(int slot) {
        return slots[slot] & ADDRESS_MASK;
    }

    int getUseCount(int slot) {
        return (int) (slots[slot] >>> ADDRESS_BITS) & MAX_USE_COUNT;
    }

    void recordUse(int slot) {
        if (getUseCount(slot) < MAX_USE_COUNT) {
            slots[slot] += 1L << ADDRESS_BITS;
        }
    }

    /** Lowers the slot's use count, which must be positive, and changes its address. */
    void ageSlot(int slot, long newAddress) {
        slots[slot] = ((slots[slot] - (1L << ADDRESS_BITS)) & ~ADDRESS_MASK) | newAddress;
    }

    void clearSlot(int slot) {
        slots[slot] = 0;
    }

    private int getBucketStart(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, slots.length / BUCKET_SLOT_COUNT) * BUCKET_SLOT_COUNT;
    }

    private static long computeTag(long hash) {
        return (hash << TAG_SHIFT >>> TAG_SHIFT) | 1;
    }
}
