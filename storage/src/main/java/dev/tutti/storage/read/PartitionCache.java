package dev.tutti.storage.read;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.CacheBudget;
import dev.tutti.storage.rows.KeyHash;
import dev.tutti.storage.rows.RowSplice;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Small partitions, merged over all sources and kept current by writes. An entry is one array, which a write changes
 * in place, so a hit costs two dependent memory accesses and the collector sees one object. Eviction is CLOCK with a
 * two-bit use count. Confined to the loop.
 *
 * <pre>
 * entry: end of rows (4), range generation (4), tableId (4), key length (4), key bytes, row list, spare bytes
 * </pre>
 */
public final class PartitionCache {
    private static final int GENERATION = 4;
    private static final int TABLE_ID = 8;
    private static final int KEY_LENGTH = 12;
    private static final int KEY = 16;

    /** The end of rows in an entry that only records that its partition is too large. */
    private static final int WIDE = -1;

    /** An entry that outgrows its array gets one spare byte per this many. */
    private static final int GROWTH_DIVISOR = 16;

    private static final int USE_COUNT_MASK = 3;
    private static final int ARRAY_OVERHEAD_BYTES = 24;
    private static final int CAPACITY_BYTES_PER_SLOT = 192;
    private static final int SLOT_BYTES = 12;

    /** Leaves a free slot, at which probes end, even just before an eviction. */
    private static final int MIN_SLOT_COUNT = 16;

    /** About as many misses are remembered as the cache holds partitions of 1 KiB. */
    private static final int SLOTS_PER_RECENT_MISS = 4;

    /** A whole partition takes a block of each layer, which doubled the disk reads of a node that had just started. */
    private static final int MAX_EAGER_FILE_RATIO = 16;

    private static final int MAX_SLOT_COUNT = 1 << 28;

    /** The hand visits runs of slots in a scattered order; a linear sweep would leave the slots ahead of it dense. */
    private static final int HAND_RUN_LENGTH = 16;

    private static final int HAND_RUN_MULTIPLIER = 0x9E3779B9;

    private static final int CACHE_LINE_BYTES = 64;

    /** Beyond this, the processor's own prefetcher has recognized a sequential read. */
    private static final int MAX_PREFETCHED_BYTES = 1024;

    /** Per slot, a hash whose low bits are replaced by the use count. */
    private final int[] tags;

    private final byte[] @Nullable [] entries;
    private final int mask;
    private final int[] rangeGenerations;
    private final DeletionSummaryCache summaries;
    private final WidePartitionCache widePartitions;
    private final RecentMisses recentMisses;
    private final RowSplice splice = new RowSplice();
    private final CacheBudget budget;
    private final int maxPartitionBytes;
    private long capacityBytes;
    private long sizeBytes;
    private int entryCount;
    private int handStepCount;

    /** Never read. It keeps the compiler from removing the loads of {@link #prefetchRows}. */
    int prefetchSink;

    PartitionCache(ReadLimits limits, int rangeCount) {
        budget = limits.cacheBudget();
        capacityBytes = budget.computePartitionBytes(0);
        summaries = new DeletionSummaryCache(budget.getMaxSummaryBytes());
        widePartitions = new WidePartitionCache(limits);
        int slotCount = Integer.highestOneBit(
                Math.clamp(capacityBytes / CAPACITY_BYTES_PER_SLOT, MIN_SLOT_COUNT, MAX_SLOT_COUNT));
        tags = new int[slotCount];
        entries = new byte[slotCount][];
        mask = slotCount - 1;
        recentMisses = new RecentMisses(slotCount / SLOTS_PER_RECENT_MISS);
        rangeGenerations = new int[rangeCount];
        maxPartitionBytes = limits.maxWholePartitionBytes();
        sizeBytes = (long) slotCount * SLOT_BYTES;
    }

    static boolean isWide(byte[] entry) {
        return getRowsEnd(entry) == WIDE;
    }

    static int getRowsStart(byte[] entry) {
        return KEY + Bytes.getInt(entry, KEY_LENGTH);
    }

    static int getRowsEnd(byte[] entry) {
        return Bytes.getInt(entry, 0);
    }

    /** Returns the partition's entry, which is valid until the next call. */
    byte @Nullable [] find(PartitionKey key) {
        int slot = findSlot(key);
        if (slot < 0) {
            return null;
        }
        if ((tags[slot] & USE_COUNT_MASK) < USE_COUNT_MASK) {
            tags[slot]++;
        }
        return entries[slot];
    }

    /**
     * Records a miss, and returns whether the partition is worth loading whole: while there is room, or else at its second
     * miss. Until then a read takes only its own rows, and evicts nothing.
     *
     * @param fileBytes the size of the shard's files. If they far exceed the cache, the room is kept for second misses
     */
    boolean admitMiss(PartitionKey key, long fileBytes) {
        return (sizeBytes + maxPartitionBytes <= capacityBytes
                        && entryCount < getMaxEntryCount()
                        && fileBytes / MAX_EAGER_FILE_RATIO <= budget.totalBytes())
                || recentMisses.recordMiss(key);
    }

    private int getMaxEntryCount() {
        return tags.length / 4 * 3;
    }

    /** Stores all of the partition's visible rows; or, if isWide, only that they exceed maxPartitionBytes. */
    void put(PartitionKey key, byte[] rows, int rowsLength, boolean isWide) {
        if (findSlot(key) >= 0) {
            return;
        }
        int rowsStart = KEY + key.bytes().length;
        var entry = new byte[rowsStart + (isWide ? 0 : rowsLength)];
        Bytes.putInt(entry, 0, isWide ? WIDE : entry.length);
        Bytes.putInt(entry, GENERATION, getGeneration(key));
        Bytes.putInt(entry, TABLE_ID, key.tableId());
        Bytes.putInt(entry, KEY_LENGTH, key.bytes().length);
        System.arraycopy(key.bytes(), 0, entry, KEY, key.bytes().length);
        System.arraycopy(rows, 0, entry, rowsStart, entry.length - rowsStart);
        int tag = computeTag(key);
        int slot = getHomeSlot(tag);
        while (entries[slot] != null) {
            slot = (slot + 1) & mask;
        }
        tags[slot] = tag;
        entries[slot] = entry;
        entryCount++;
        sizeBytes += entry.length + ARRAY_OVERHEAD_BYTES;
        evictExcess();
    }

    /**
     * Loads the partitions' entries into the processor's cache. Java has no prefetch instruction, but the processor
     * overlaps independent loads of a short loop. Each pass loads what the addresses of the next depend on.
     */
    public void prefetchRows(List<PartitionKey> keys) {
        prefetchRows(keys, null);
    }

    /** @param missingKeys receives the keys that have no entry, and that are about to be read */
    void prefetchRows(List<PartitionKey> keys, @Nullable List<PartitionKey> missingKeys) {
        int sum = 0;
        for (int index = 0; index < keys.size(); index++) {
            int slot = getHomeSlot(computeTag(keys.get(index)));
            sum += tags[slot] + (entries[slot] == null ? 0 : 1);
        }
        for (int index = 0; index < keys.size(); index++) {
            byte[] entry = peekEntry(keys.get(index));
            sum += entry.length;
        }
        for (int index = 0; index < keys.size(); index++) {
            byte[] entry = peekEntry(keys.get(index));
            if (entry.length == 0 && missingKeys != null) {
                missingKeys.add(keys.get(index));
                sum += recentMisses.prefetchSlot(keys.get(index));
            }
            for (int offset = Math.min(entry.length, MAX_PREFETCHED_BYTES) - 1;
                    offset >= 0;
                    offset -= CACHE_LINE_BYTES) {
                sum += entry[offset];
            }
        }
        prefetchSink += sum;
    }

    /** Returns the first entry with key's tag, without loading it; an empty array if there is none. */
    private byte[] peekEntry(PartitionKey key) {
        int tag = computeTag(key);
        for (int slot = getHomeSlot(tag); ; slot = (slot + 1) & mask) {
            byte[] entry = entries[slot];
            if (entry == null || (tags[slot] & ~USE_COUNT_MASK) == tag) {
                return entry == null ? Bytes.EMPTY : entry;
            }
        }
    }

    /** Merges a write that has just become visible. */
    public void apply(Mutation mutation) {
        summaries.apply(mutation);
        widePartitions.apply(mutation);
        int slot = findSlot(mutation.key());
        byte[] entry = slot < 0 ? null : entries[slot];
        if (entry == null || isWide(entry)) {
            return;
        }
        byte[] rows = mutation.rows();
        if (rows.length > maxPartitionBytes) {
            // The splice would copy rows, and retain both arrays.
            remove(slot);
            return;
        }
        int rowsStart = getRowsStart(entry);
        int rowsEnd = getRowsEnd(entry);
        int newRowsEnd = rowsEnd + splice.prepare(entry, rowsStart, rowsEnd, rows, 0, rows.length);
        if (newRowsEnd - rowsStart > maxPartitionBytes) {
            remove(slot);
            return;
        }
        Bytes.putInt(entry, 0, newRowsEnd);
        if (newRowsEnd <= entry.length) {
            splice.applyInPlace(entry);
        } else {
            byte[] newEntry = splice.applyToCopy(entry, newRowsEnd + newRowsEnd / GROWTH_DIVISOR);
            entries[slot] = newEntry;
            sizeBytes += newEntry.length - entry.length;
            evictExcess();
        }
    }

    /** Adapts the capacity to the size of the other caches, of which externalBytes are not reachable from here. */
    void resize(long externalBytes) {
        capacityBytes =
                budget.computePartitionBytes(externalBytes + summaries.getSizeBytes() + widePartitions.getSizeBytes());
        evictExcess();
    }

    /** Returns what is cached of wide partitions. Writes and invalidations reach it through this class. */
    DeletionSummaryCache getSummaries() {
        return summaries;
    }

    WidePartitionCache getWidePartitions() {
        return widePartitions;
    }

    void remove(PartitionKey key) {
        int slot = findSlot(key);
        if (slot >= 0) {
            remove(slot);
        }
    }

    /** Forgets the ranges' partitions, in time independent of the number of small ones. */
    public void invalidate(BitSet ranges) {
        ranges.stream().forEach(range -> rangeGenerations[range]++);
        if (!ranges.isEmpty()) {
            Predicate<PartitionKey> isInvalid =
                    key -> ranges.get(Tokens.getRange(key.token(), rangeGenerations.length));
            summaries.invalidate(isInvalid);
            widePartitions.invalidate(isInvalid);
        }
    }

    public long getSizeBytes() {
        return sizeBytes + summaries.getSizeBytes() + widePartitions.getSizeBytes();
    }

    private int getGeneration(PartitionKey key) {
        return rangeGenerations[Tokens.getRange(key.token(), rangeGenerations.length)];
    }

    private static int computeTag(PartitionKey key) {
        return (int) KeyHash.compute(key) & ~USE_COUNT_MASK;
    }

    private int getHomeSlot(int tag) {
        return (tag >>> 2) & mask;
    }

    /** Returns a negative value if there is no current entry; removes an invalidated one. */
    private int findSlot(PartitionKey key) {
        int tag = computeTag(key);
        for (int slot = getHomeSlot(tag); ; slot = (slot + 1) & mask) {
            byte[] entry = entries[slot];
            if (entry == null) {
                return -1;
            }
            if ((tags[slot] & ~USE_COUNT_MASK) == tag && hasKey(entry, key)) {
                if (Bytes.getInt(entry, GENERATION) == getGeneration(key)) {
                    return slot;
                }
                remove(slot);
                return -1;
            }
        }
    }

    private static boolean hasKey(byte[] entry, PartitionKey key) {
        return Bytes.getInt(entry, TABLE_ID) == key.tableId()
                && Arrays.equals(entry, KEY, getRowsStart(entry), key.bytes(), 0, key.bytes().length);
    }

    private void evictExcess() {
        while (entryCount > 0 && (sizeBytes > capacityBytes || entryCount > getMaxEntryCount())) {
            int step = handStepCount++;
            int run = (step >>> Integer.numberOfTrailingZeros(HAND_RUN_LENGTH)) * HAND_RUN_MULTIPLIER;
            int slot = (run * HAND_RUN_LENGTH + (step & (HAND_RUN_LENGTH - 1))) & mask;
            if ((tags[slot] & USE_COUNT_MASK) > 0) {
                tags[slot]--;
            } else if (entries[slot] != null) {
                remove(slot);
            }
        }
    }

    /** Closes the gap by moving later entries of the probe sequence back. */
    private void remove(int slot) {
        sizeBytes -= Objects.requireNonNull(entries[slot]).length + ARRAY_OVERHEAD_BYTES;
        entryCount--;
        int gap = slot;
        for (int next = (gap + 1) & mask; entries[next] != null; next = (next + 1) & mask) {
            if (((next - getHomeSlot(tags[next])) & mask) >= ((next - gap) & mask)) {
                tags[gap] = tags[next];
                entries[gap] = entries[next];
                gap = next;
            }
        }
        tags[gap] = 0;
        entries[gap] = null;
    }
}
