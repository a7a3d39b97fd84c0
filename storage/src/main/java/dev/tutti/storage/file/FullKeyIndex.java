package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An index with fixed-size entries, a whole key for each, and a Bloom filter. It is the form of root indexes, of segments
 * with long keys, and of all indexes before format version 3.
 *
 * <pre>
 * entryCount (4), filterWordCount (4), entries, filter words (8 each), keys
 * entry: tableId (4), token (8), maxHlcTime (8), blockOffset (8), blockLength (4), offset within keys (4)
 * key:   sized partition key bytes, sized row key, column id (varint) if the offset has {@link #HAS_COLUMN}
 * </pre>
 *
 * An index from {@link LargeIndexReader} loads a long key whenever table and token do not decide a comparison. Its
 * methods then block, and throw {@link DamagedBlockException}.
 */
final class FullKeyIndex extends BlockIndex {
    static final int HAS_COLUMN = Integer.MIN_VALUE;

    static final int HEADER_BYTES = 8;

    private static final BitSet NO_ENTRIES = new BitSet(0);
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

    /** The entries for which content has a {@link DetachedKey} instead of the key. */
    private final BitSet detachedEntries;

    private final @Nullable KeyLoader keyLoader;

    interface KeyLoader {
        byte[] loadKey(int entry, DetachedKey key);
    }

    FullKeyIndex(byte[] content) {
        this(content, NO_ENTRIES, null);
    }

    FullKeyIndex(byte[] content, BitSet detachedEntries, @Nullable KeyLoader keyLoader) {
        this.detachedEntries = detachedEntries;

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

    @Override
    boolean hasDetachedKeys() {
        return !detachedEntries.isEmpty();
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

    @Override
    boolean mightHavePartition(long partitionHash) {
        return mightContain(partitionHash);
    }

    @Override
    int prefetchEntries(int low, int count, int step) {
        return count == 0
                ? 0
                : sumBytes(content, getEntryStart(low + step - 1), getEntryStart(low + count), step * ENTRY_BYTES);
    }

    @Override
    boolean mightHaveHeader(long partitionHash) {
        return mightContain(FilterHashes.computeHeaderHash(partitionHash));
    }

    @Override
    boolean mightHaveRow(long partitionHash, long rowKeyHash) {
        return mightContain(FilterHashes.computeRowHash(partitionHash, rowKeyHash))
                || mightContain(FilterHashes.computeUnlistedRowsHash(partitionHash));
    }

    private boolean mightContain(long hash) {
        if (filterWordCount == 0) {
            return true;
        }
        long bits = computeFilterBits(hash);
        return (Bytes.getLong(content, filterStart + selectFilterWord(hash, filterWordCount) * Long.BYTES) & bits)
                == bits;
    }

    @Override
    int getSizeBytes() {
        return content.length + detachedEntries.size() / Byte.SIZE;
    }

    @Override
    int getEntryCount() {
        return entryCount;
    }

    @Override
    int getTableId(int entry) {
        return Bytes.getInt(content, getEntryStart(entry));
    }

    @Override
    long getToken(int entry) {
        return Bytes.getLong(content, getEntryStart(entry) + TOKEN);
    }

    @Override
    long getTokenBound(int entry) {
        return getToken(entry);
    }

    @Override
    long getMaxHlcTime(int entry) {
        return Bytes.getLong(content, getEntryStart(entry) + MAX_HLC_TIME);
    }

    @Override
    long getBlockOffset(int entry) {
        return Bytes.getLong(content, getEntryStart(entry) + BLOCK_OFFSET);
    }

    @Override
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
        var separator = new IndexEntry.Separator(key, keys.readSizedBytes(), ROW_END, 0);
        var builder = new FullKeyIndexBuilder();
        builder.addEntry(new IndexEntry(separator, getMaxHlcTime(entry), getBlockOffset(entry), getBlockLength(entry)));
        return new FullKeyIndex(builder.build().toByteArray());
    }

    @Override
    int compareKey(int entry, PartitionKey key, byte[] rowKey) {
        if (detachedEntries.get(entry) && key.bytes().length == 0 && rowKey.length == 0) {
            // A search by token alone does no I/O.
            return 1;
        }
        ByteReader keys = openKey(entry);
        if (isTokenEnd(keys.array(), keys.position())) {
            return 1;
        }
        int order = keys.compareSizedBytes(key.bytes());
        return order != 0 ? order : keys.compareSizedBytes(rowKey);
    }

    private static boolean isTokenEnd(byte[] keys, int offset) {
        return keys[offset] == 0 && keys[offset + 1] == TOKEN_END.length && keys[offset + 2] == TOKEN_END[0];
    }

    @Override
    boolean endsWithFragment(int entry) {
        return (getKeyField(entry) & HAS_COLUMN) != 0;
    }

    @Override
    int getFragmentColumnId(int entry) {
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

    private ByteReader openKey(int entry) {
        int offset = keysStart + getKeyOffset(entry);
        var input = new ByteReader(content, offset, content.length - offset);
        return detachedEntries.get(entry)
                ? new ByteReader(Objects.requireNonNull(keyLoader).loadKey(entry, DetachedKey.readFrom(input)))
                : input;
    }
}
