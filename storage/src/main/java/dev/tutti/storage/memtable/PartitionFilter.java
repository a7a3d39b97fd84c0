package dev.tutti.storage.memtable;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeyHash;

/**
 * A Bloom filter of a memtable's partitions, with all bits of a key in one word. Most reads are of other partitions,
 * which it excludes with one cache miss. The loop writes; another thread sees at least what was added before its task was
 * submitted.
 */
final class PartitionFilter {
    /** A full memtable of the smallest partitions then has 6 to 12 bits for each. */
    private static final int MEMTABLE_BYTES_PER_WORD = 512;

    private static final int MAX_WORD_COUNT = 1 << 22;
    private static final int BIT_INDEX_BITS = 6;

    private final long[] words;
    private final int indexMask;

    PartitionFilter(long memtableBytes) {
        words = new long[Integer.highestOneBit(Math.clamp(memtableBytes / MEMTABLE_BYTES_PER_WORD, 1, MAX_WORD_COUNT))];
        indexMask = words.length - 1;
    }

    void addKey(PartitionKey key) {
        long hash = KeyHash.compute(key);
        words[getWordIndex(hash)] |= getBits(hash);
    }

    boolean mayContain(PartitionKey key) {
        long hash = KeyHash.compute(key);
        return (~words[getWordIndex(hash)] & getBits(hash)) == 0;
    }

    private int getWordIndex(long hash) {
        return (int) (hash >>> Integer.SIZE) & indexMask;
    }

    private static long getBits(long hash) {
        return 1L << hash | 1L << (hash >>> BIT_INDEX_BITS) | 1L << (hash >>> (2 * BIT_INDEX_BITS));
    }
}
