package dev.tutti.storage.engine;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.file.LiveFile;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Bounds the HLC times of each partition's atoms, in fixed memory. No bound ever decreases. Confined to the loop.
 *
 * <p>A bucket has the most recently written of the partitions that hash to it, and its oldest entry bounds all others.
 * The atoms of the start and of ingests are bounded by a floor per range.
 */
final class MaxHlcTimeTable {
    /** One cache line. */
    private static final int ENTRIES_PER_BUCKET = 8;

    /** An entry is a time, in units of 1,024 µs and rounded up, above a fingerprint of the key. */
    private static final int FINGERPRINT_BITS = 20;

    private static final int TIME_UNIT_BITS = 10;
    private static final long FINGERPRINT_MASK = (1L << FINGERPRINT_BITS) - 1;
    private static final long MAX_HLC_TIME = Long.MAX_VALUE >> FINGERPRINT_BITS << TIME_UNIT_BITS;
    private static final long TABLE_ID_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final long[] entries;
    private final long[] floorsByRange;
    private long maxWrittenHlcTime;

    /** Never read. It keeps the compiler from removing the loads of {@link #prefetch}. */
    long prefetchSink;

    /** @param initialFloor bounds the atoms that no call of this class reports */
    MaxHlcTimeTable(long maxBytes, int rangeCount, long initialFloor) {
        entries = new long[Integer.highestOneBit(Math.clamp(maxBytes / Long.BYTES, ENTRIES_PER_BUCKET, 1 << 30))];
        floorsByRange = new long[rangeCount];
        Arrays.fill(floorsByRange, initialFloor);
    }

    /** Call this in the task that makes the write visible. */
    void recordWrite(PartitionKey key, long maxHlcTime) {
        long hash = computeHash(key);
        maxWrittenHlcTime = Math.max(maxWrittenHlcTime, maxHlcTime);
        long time = Math.ceilDiv(Math.clamp(maxHlcTime, 0, MAX_HLC_TIME), 1L << TIME_UNIT_BITS);
        int index = findEntry(hash);
        entries[index] = Math.max(entries[index], (time << FINGERPRINT_BITS) | getFingerprint(hash));
    }

    /** Call this in the task that makes atoms of files visible in ranges. */
    void recordFiles(List<LiveFile> files, BitSet ranges) {
        for (LiveFile source : files) {
            long maxHlcTime = source.file().getSummary().maxHlcTime();
            var fileRanges = (BitSet) source.getRanges().clone();
            fileRanges.and(ranges);
            fileRanges.stream().forEach(range -> floorsByRange[range] = Math.max(floorsByRange[range], maxHlcTime));
        }
    }

    long getMaxHlcTime(PartitionKey key) {
        long writtenHlcTime = entries[findEntry(computeHash(key))] >> FINGERPRINT_BITS << TIME_UNIT_BITS;
        return Math.max(writtenHlcTime, floorsByRange[Tokens.getRange(key.token(), floorsByRange.length)]);
    }

    /** Returns a bound for all partitions of range. */
    long getMaxHlcTime(int range) {
        return Math.max(maxWrittenHlcTime, floorsByRange[range]);
    }

    /** Loads the buckets of keys in parallel. The array's header makes a bucket span two cache lines. */
    void prefetch(List<PartitionKey> keys) {
        long sum = 0;
        for (int index = 0; index < keys.size(); index++) {
            int start = getBucketStart(computeHash(keys.get(index)));
            sum += entries[start] + entries[start + ENTRIES_PER_BUCKET - 1];
        }
        prefetchSink += sum;
    }

    /** Returns the index of the entry with the hash's fingerprint, or else of the oldest one in its bucket. */
    private int findEntry(long hash) {
        int start = getBucketStart(hash);
        int oldestIndex = start;
        for (int index = start; index < start + ENTRIES_PER_BUCKET; index++) {
            if ((entries[index] & FINGERPRINT_MASK) == getFingerprint(hash)) {
                return index;
            }
            oldestIndex = entries[index] < entries[oldestIndex] ? index : oldestIndex;
        }
        return oldestIndex;
    }

    private int getBucketStart(long hash) {
        return (int) (hash >>> FINGERPRINT_BITS) * ENTRIES_PER_BUCKET & (entries.length - 1);
    }

    /** Never 0, which unused entries have. */
    private static long getFingerprint(long hash) {
        return (hash & FINGERPRINT_MASK) | 1;
    }

    private static long computeHash(PartitionKey key) {
        return key.token() + key.tableId() * TABLE_ID_MULTIPLIER;
    }
}
