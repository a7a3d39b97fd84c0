package dev.tutti.storage.file;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowSlice;
import dev.tutti.storage.rows.KeySelection;

/**
 * An index over consecutive blocks, searched in its stored form. A segment's index lists data blocks and has filters; a
 * file's root index lists segment indexes. Immutable.
 *
 * <p>An entry holds a <i>separator</i>: a key at or above the last one of its block, and below the first one of the next.
 * If the block ends with a fragment of a row, that is the row's key with the fragment's last column.
 */
abstract sealed class BlockIndex permits CompactIndex, FullKeyIndex {
    /** The row key of a separator that follows all rows of its partition. */
    static final byte[] PARTITION_END = RowSlice.ALL.end();

    /** With an empty partition key, the row key of a separator that follows all partitions of its token. */
    static final byte[] TOKEN_END = {(byte) (PARTITION_END[0] + 1)};

    /** The last column of a block that ends with a whole row. */
    static final int ROW_END = Integer.MAX_VALUE;

    private static final int SEARCH_FAN_OUT = 8;

    /** @param content may have unused bytes at its end */
    static BlockIndex decode(byte[] content) {
        return ContentMarker.isPresent(content, 0, content.length)
                ? new CompactIndex(content)
                : new FullKeyIndex(content);
    }

    /** @param partitionHash see {@link dev.tutti.storage.rows.KeyHash#compute} */
    abstract boolean mightHavePartition(long partitionHash);

    /** Starts to load this object into the processor's cache. The result has no meaning. */
    int prefetchFields() {
        return 0;
    }

    abstract boolean mightHaveHeader(long partitionHash);

    /** Valid only in a file that {@link FileSummary#filtersRows}. */
    abstract boolean mightHaveRow(long partitionHash, long rowKeyHash);

    /** Returns whether a search may block, to load a key. */
    abstract boolean hasDetachedKeys();

    abstract int getSizeBytes();

    abstract int getEntryCount();

    abstract int getTableId(int entry);

    abstract long getToken(int entry);

    /** Returns an upper bound of {@link #getToken} that does not decrease within a table, and that the entry itself holds. */
    abstract long getTokenBound(int entry);

    /** Returns an upper bound of the block's HLC times. */
    abstract long getMaxHlcTime(int entry);

    abstract long getBlockOffset(int entry);

    abstract int getBlockLength(int entry);

    abstract boolean endsWithFragment(int entry);

    /** Returns the last column of an entry that {@link #endsWithFragment}. */
    abstract int getFragmentColumnId(int entry);

    /** Compares the separator of an entry that has the table and the token of key. */
    abstract int compareKey(int entry, PartitionKey key, byte[] rowKey);

    /** Returns the first entry at or above the key, or the entry count. */
    int findCeiling(PartitionKey key, byte[] rowKey) {
        return findCeiling(key, rowKey, 0);
    }

    int findCeiling(PartitionKey key, byte[] rowKey, int columnId) {
        int low = countEntriesBelow(key.tableId(), key.token());
        int high = getEntryCount();
        // The first candidate is the ceiling, unless its separator has about the same token.
        for (int middle = low; low < high; middle = (low + high) >>> 1) {
            int order = compareEntry(middle, key, rowKey);
            if (order < 0
                    || (order == 0
                            && columnId > 0
                            && endsWithFragment(middle)
                            && getFragmentColumnId(middle) < columnId)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /**
     * Returns the number of entries whose {@link #getTokenBound} is below the token. The loads of one round are
     * independent, so 512 entries cost about two consecutive misses in the processor's cache, where a binary search has six.
     */
    private int countEntriesBelow(int tableId, long token) {
        int low = 0;
        for (int count = getEntryCount(); count > 0; ) {
            int skippedCount = countSkippedEntries(low, count, tableId, token);
            low += skippedCount;
            count = Math.min(computeStep(count) - 1, count - skippedCount);
        }
        return low;
    }

    /** Does one round of the search among count entries from low on. Its <i>pivots</i> are one step apart. */
    private int countSkippedEntries(int low, int count, int tableId, long token) {
        int step = computeStep(count);
        int skippedCount = 0;
        for (int entry = low + step - 1; entry < low + count; entry += step) {
            int entryTableId = getTableId(entry);
            skippedCount +=
                    (entryTableId == tableId ? getTokenBound(entry) < token : entryTableId < tableId) ? step : 0;
        }
        return skippedCount;
    }

    private static int computeStep(int count) {
        return (count + SEARCH_FAN_OUT - 1) / SEARCH_FAN_OUT;
    }

    /** Like {@link #prefetchFields}, for the first round of any search. */
    int prefetchPivots() {
        int count = getEntryCount();
        return prefetchEntries(0, count, computeStep(count));
    }

    /** Like {@link #prefetchFields}, for the second round of a search for key. It does the first. */
    int prefetchEntries(PartitionKey key) {
        int count = getEntryCount();
        int low = countSkippedEntries(0, count, key.tableId(), key.token());
        count = Math.min(computeStep(count) - 1, count - low);
        return prefetchEntries(low, count, computeStep(count));
    }

    /** Loads one byte of the last entry of each step among count entries from low on. */
    abstract int prefetchEntries(int low, int count, int step);

    static int sumBytes(byte[] content, int start, int end, int stride) {
        int sum = 0;
        for (int offset = start; offset < end; offset += stride) {
            sum += content[offset];
        }
        return sum;
    }

    /** Returns whether the entry's block ends with rows of the partition that the next block continues. */
    boolean isContinued(int entry, PartitionKey key) {
        return compareEntry(entry, key, PARTITION_END) < 0 && compareEntry(entry, key, Bytes.EMPTY) >= 0;
    }

    /**
     * Returns the first entry from start on whose block may hold a selected atom, or the entry count.
     *
     * @param lowerBound at or below the first key of entry 0's block
     */
    int findSelected(int start, PartitionKey lowerBound, KeySelection selection) {
        int entryCount = getEntryCount();
        int entry = start;
        while (entry < entryCount) {
            if (!selection.includesHlcTime(getMaxHlcTime(entry))) {
                entry++;
                continue;
            }
            PartitionKey blockStart = getLowerBound(entry, lowerBound);
            PartitionKey ceiling = selection.findCeiling(blockStart.tableId(), blockStart.token());
            if (ceiling == null) {
                break;
            }
            if (compareEntry(entry, ceiling, Bytes.EMPTY) >= 0) {
                return entry;
            }
            entry = findCeiling(ceiling, Bytes.EMPTY);
        }
        return entryCount;
    }

    /** Returns a table and token at or below the first key of the entry's block, given those for entry 0. */
    PartitionKey getLowerBound(int entry, PartitionKey firstLowerBound) {
        return entry == 0 ? firstLowerBound : new PartitionKey(getTableId(entry - 1), getToken(entry - 1), Bytes.EMPTY);
    }

    private int compareEntry(int entry, PartitionKey key, byte[] rowKey) {
        int order = Integer.compare(getTableId(entry), key.tableId());
        if (order == 0) {
            order = Long.compare(getToken(entry), key.token());
        }
        return order != 0 ? order : compareKey(entry, key, rowKey);
    }
}
