package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowSlice;
import dev.tutti.storage.rows.KeySelection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An index over consecutive blocks, searched in its stored form. A segment's index lists data blocks and has a Bloom
 * filter; a file's root index lists segment indexes. Immutable.
 *
 * <pre>
 * entryCount (4), filterWordCount (4), entries, filter words (8 each), keys
 * entry: tableId (4), token (8), maxHlcTime (8), blockOffset (8), blockLength (4), offset within keys (4)
 * key:   sized partition key bytes, sized row key, column id (varint) if the offset has {@link #HAS_COLUMN}
 * </pre>
 *
 * An entry holds the <i>last</i> key of its block, with the row key {@link #PARTITION_END} if that partition ends
 * there. If the block ends with a fragment of a row, the entry also holds its last column.
 *
 * <p>An index from {@link LargeIndexReader} loads a long key whenever table and token do not decide a comparison. Its
 * methods then block, and throw {@link DamagedBlockException}.
 */
final class BlockIndex {
    static final byte[] PARTITION_END = RowSlice.ALL.end();

    /** The last column of a block that ends with a whole row. */
    static final int ROW_END = Integer.MAX_VALUE;

    static final int HAS_COLUMN = Integer.MIN_VALUE;

    static final int HEADER_BYTES = 8;

    private static final int DETACHED_KEY_HEAP_BYTES = 40;
    private static final @Nullable DetachedKey[] NO_DETACHED_KEYS = new DetachedKey[0];
    private static final int TOKEN = 4;
    private static final int MAX_HLC_TIME = 12;
    private static final int BLOCK_OFFSET = 20;
    private static final int BLOCK_LENGTH = 28;
    private static final int KEY_OFFSET = 32;
    private static final int ENTRY_BYTES = 36;
    private static final int FILTER_PROBE_COUNT = 5;

    private final byte[] content;
    private final int entryCount;
    private final int filterWordCount;
    private final int filterStart;
    private final int keysStart;

    /** By entry; empty if content has all keys. */
    private final @Nullable DetachedKey[] detachedKeys;

    private final @Nullable KeyLoader keyLoader;

    interface KeyLoader {
        byte[] loadKey(int entry, DetachedKey key);
    }

    BlockIndex(byte[] content) {
        this(content, NO_DETACHED_KEYS, null);
    }

    BlockIndex(byte[] content, @Nullable DetachedKey[] detachedKeys, @Nullable KeyLoader keyLoader) {
        this.detachedKeys = detachedKeys;
        this.keyLoader = keyLoader;
        this.content = content;
        entryCount = Bytes.getInt(content, 0);
        filterWordCount = Bytes.getInt(content, Integer.BYTES);
        filterStart = getEntryStart(entryCount);
        keysStart = (int) computeKeysStart(content);
    }

    static long computeKeysStart(byte[] header) {
        return HEADER_BYTES
                + Integer.toUnsignedLong(Bytes.getInt(header, 0)) * ENTRY_BYTES
                + Integer.toUnsignedLong(Bytes.getInt(header, Integer.BYTES)) * Long.BYTES;
    }

    /** Returns whether a search may block, to load a key. */
    boolean hasDetachedKeys() {
        return detachedKeys.length > 0;
    }

    static int selectFilterWord(long hash, int wordCount) {
        return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
    }

    /** All of a key's bits lie in one word, so a lookup costs one cache miss. */
    static long computeFilterBits(long hash) {
        long bits = 0;
        for (int probe = 0; probe < FILTER_PROBE_COUNT; probe++) {
            bits |= 1L << (hash >>> (6 * probe));
        }
        return bits;
    }

    boolean mightContain(long hash) {
        if (filterWordCount == 0) {
            return true;
        }
        long bits = computeFilterBits(hash);
        return (Bytes.getLong(content, filterStart + selectFilterWord(hash, filterWordCount) * Long.BYTES) & bits)
                == bits;
    }

    int getSizeBytes() {
        return content.length + detachedKeys.length * DETACHED_KEY_HEAP_BYTES;
    }

    int getEntryCount() {
        return entryCount;
    }

    int getTableId(int entry) {
        return Bytes.getInt(content, getEntryStart(entry));
    }

    long getToken(int entry) {
        return Bytes.getLong(content, getEntryStart(entry) + TOKEN);
    }

    long getMaxHlcTime(int entry) {
        return Bytes.getLong(content, getEntryStart(entry) + MAX_HLC_TIME);
    }

    long getBlockOffset(int entry) {
        return Bytes.getLong(content, getEntryStart(entry) + BLOCK_OFFSET);
    }

    int getBlockLength(int entry) {
        return Bytes.getInt(content, getEntryStart(entry) + BLOCK_LENGTH);
    }

    private static int getEntryStart(int entry) {
        return HEADER_BYTES + entry * ENTRY_BYTES;
    }

    /** Returns an index of only that entry, without a filter. */
    BlockIndex copyEntry(int entry) {
        ByteReader keys = openKey(entry);
        var key = new PartitionKey(getTableId(entry), getToken(entry), keys.readSizedBytes());
        var builder = new BlockIndexBuilder();
        builder.addEntry(
                key,
                keys.readSizedBytes(),
                ROW_END,
                getMaxHlcTime(entry),
                getBlockOffset(entry),
                getBlockLength(entry));
        return new BlockIndex(builder.build().toByteArray());
    }

    /** Returns the first entry at or above the key, or the entry count. */
    int findCeiling(PartitionKey key, byte[] rowKey) {
        return findCeiling(key, rowKey, 0);
    }

    int findCeiling(PartitionKey key, byte[] rowKey, int columnId) {
        int low = 0;
        int high = entryCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = compareEntry(middle, key, rowKey);
            if (order < 0 || (order == 0 && columnId > 0 && getLastColumnId(middle) < columnId)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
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
        if (order != 0) {
            return order;
        }
        if (findDetachedKey(entry) != null && key.bytes().length == 0 && rowKey.length == 0) {
            // A search by token alone does no I/O.
            return 1;
        }
        ByteReader keys = openKey(entry);
        order = keys.compareSizedBytes(key.bytes());
        return order != 0 ? order : keys.compareSizedBytes(rowKey);
    }

    boolean endsWithFragment(int entry) {
        return (getKeyField(entry) & HAS_COLUMN) != 0;
    }

    private int getLastColumnId(int entry) {
        if (!endsWithFragment(entry)) {
            return ROW_END;
        }
        ByteReader keys = openKey(entry);
        keys.skip(keys.readVarInt());
        keys.skip(keys.readVarInt());
        return keys.readVarInt();
    }

    private int getKeyField(int entry) {
        return Bytes.getInt(content, getEntryStart(entry) + KEY_OFFSET);
    }

    int getKeyOffset(int entry) {
        return getKeyField(entry) & ~HAS_COLUMN;
    }

    static void setKeyOffset(byte[] content, int entry, int keyOffset) {
        int fieldOffset = getEntryStart(entry) + KEY_OFFSET;
        Bytes.putInt(content, fieldOffset, (Bytes.getInt(content, fieldOffset) & HAS_COLUMN) | keyOffset);
    }

    private @Nullable DetachedKey findDetachedKey(int entry) {
        return detachedKeys.length == 0 ? null : detachedKeys[entry];
    }

    private ByteReader openKey(int entry) {
        DetachedKey detachedKey = findDetachedKey(entry);
        if (detachedKey != null) {
            byte[] key = Objects.requireNonNull(keyLoader).loadKey(entry, detachedKey);
            return new ByteReader(key, 0, key.length);
        }
        int offset = keysStart + getKeyOffset(entry);
        return new ByteReader(content, offset, content.length - offset);
    }
}
