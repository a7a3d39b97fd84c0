package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;

/**
 * A segment's index at about 8 bytes per block, with two {@link RibbonFilter}s. {@link CompactIndexWriter} writes it.
 *
 * <pre>
 * index:     marker (2), flags (1), entryCount (4), least table id (4), tokenShift (1), least token >> tokenShift (8),
 *            greatest HLC time (8), first block's offset (8), the widths of table, token, end and key (1 each),
 *            filter of partitions, filter of rows, entry*, (partition | key)*
 * entry:     table, token and the block's end, as differences from the header's; age (2); key offset + 1, or 0
 * partition: token (8), sized partition key
 * key:       distance back to its partition * 2 + has column (varint), sized row key, [column id (varint)]
 * </pre>
 *
 * An entry without a key stands for {@link #TOKEN_END} of its token with the low tokenShift bits set. The age is the header's
 * HLC time less the block's, rounded down to an exponent of 6 bits and a mantissa of 10.
 */
final class CompactIndex extends BlockIndex {
    /** The flags say which of the rare {@link FilterHashes} the filter of partitions holds, which spares false positives. */
    static final int HAS_HEADERS = 1;

    static final int HAS_UNLISTED_ROWS = 2;
    static final int AGE_MANTISSA_BITS = 10;

    /** This object, its filters, the array's header and the slot in the {@link IndexCache}. */
    private static final int OVERHEAD_BYTES = 176;

    private final byte[] content;
    private final int flags;
    private final int entryCount;
    private final int minTableId;
    private final int tokenShift;
    private final long minShiftedToken;
    private final long maxHlcTime;
    private final long firstBlockOffset;
    private final int tableWidth;
    private final int tokenWidth;
    private final int endWidth;
    private final int keyWidth;
    private final int entryBytes;
    private final RibbonFilter partitionFilter;
    private final RibbonFilter rowFilter;
    private final int entriesOffset;

    CompactIndex(byte[] content) {
        this.content = content;
        var input = new ByteReader(content);
        input.skip(ContentMarker.BYTES);
        flags = input.readUnsignedByte();
        entryCount = input.readInt();
        minTableId = input.readInt();
        tokenShift = input.readUnsignedByte();
        minShiftedToken = input.readLong();
        maxHlcTime = input.readLong();
        firstBlockOffset = input.readLong();
        tableWidth = input.readUnsignedByte();
        tokenWidth = input.readUnsignedByte();
        endWidth = input.readUnsignedByte();
        keyWidth = input.readUnsignedByte();
        entryBytes = tableWidth + tokenWidth + endWidth + Short.BYTES + keyWidth;
        partitionFilter = RibbonFilter.readFrom(input);
        rowFilter = RibbonFilter.readFrom(input);
        entriesOffset = input.skip(entryCount * entryBytes);
    }

    @Override
    boolean mightHavePartition(long partitionHash) {
        return partitionFilter.mightContain(content, partitionHash);
    }

    @Override
    int prefetchFields() {
        return flags + entriesOffset + partitionFilter.groupCount() + rowFilter.groupCount();
    }

    RibbonFilter getPartitionFilter() {
        return partitionFilter;
    }

    byte[] getContent() {
        return content;
    }

    @Override
    int prefetchEntries(int low, int count, int step) {
        int start = entriesOffset + low * entryBytes;
        return count == 0
                ? 0
                : sumBytes(content, start + (step - 1) * entryBytes, start + count * entryBytes, step * entryBytes);
    }

    @Override
    boolean mightHaveHeader(long partitionHash) {
        return (flags & HAS_HEADERS) != 0
                && partitionFilter.mightContain(content, FilterHashes.computeHeaderHash(partitionHash));
    }

    @Override
    boolean mightHaveRow(long partitionHash, long rowKeyHash) {
        return ((flags & HAS_UNLISTED_ROWS) != 0
                        && partitionFilter.mightContain(content, FilterHashes.computeUnlistedRowsHash(partitionHash)))
                || rowFilter.mightContain(content, FilterHashes.computeRowHash(partitionHash, rowKeyHash));
    }

    @Override
    boolean hasDetachedKeys() {
        return false;
    }

    @Override
    int getSizeBytes() {
        return content.length + OVERHEAD_BYTES;
    }

    @Override
    int getEntryCount() {
        return entryCount;
    }

    @Override
    int getTableId(int entry) {
        return minTableId + (int) readField(entry, 0, tableWidth);
    }

    @Override
    long getToken(int entry) {
        int keyOffset = findKey(entry);
        return keyOffset < 0 ? getTokenBound(entry) : Bytes.getLong(content, findPartition(keyOffset));
    }

    @Override
    long getTokenBound(int entry) {
        return (minShiftedToken + readField(entry, tableWidth, tokenWidth)) << tokenShift | ((1L << tokenShift) - 1);
    }

    @Override
    long getMaxHlcTime(int entry) {
        long code = readField(entry, tableWidth + tokenWidth + endWidth, Short.BYTES);
        return maxHlcTime - ((code & ((1 << AGE_MANTISSA_BITS) - 1)) << (code >>> AGE_MANTISSA_BITS));
    }

    @Override
    long getBlockOffset(int entry) {
        return entry == 0 ? firstBlockOffset : getBlockEnd(entry - 1);
    }

    @Override
    int getBlockLength(int entry) {
        return (int) (getBlockEnd(entry) - getBlockOffset(entry));
    }

    private long getBlockEnd(int entry) {
        return firstBlockOffset + readField(entry, tableWidth + tokenWidth, endWidth);
    }

    @Override
    int compareKey(int entry, PartitionKey key, byte[] rowKey) {
        int keyOffset = findKey(entry);
        if (keyOffset < 0) {
            return 1;
        }
        int order = openField(findPartition(keyOffset) + Long.BYTES).compareSizedBytes(key.bytes());
        return order != 0 ? order : openRowKey(keyOffset).compareSizedBytes(rowKey);
    }

    @Override
    boolean endsWithFragment(int entry) {
        int keyOffset = findKey(entry);
        return keyOffset >= 0 && (content[keyOffset] & 1) != 0;
    }

    @Override
    int getFragmentColumnId(int entry) {
        ByteReader key = openRowKey(findKey(entry));
        key.skip(key.readVarInt());
        return key.readVarInt();
    }

    /** Returns the separator of the last entry as a {@link FullKeyIndex} stores it, or no bytes if it is that of a token. */
    byte[] copyLastKey() {
        int entry = entryCount - 1;
        int keyOffset = findKey(entry);
        if (keyOffset < 0) {
            return Bytes.EMPTY;
        }
        return FullKeyIndexBuilder.writeKey(
                        openField(findPartition(keyOffset) + Long.BYTES).readSizedBytes(),
                        openRowKey(keyOffset).readSizedBytes(),
                        endsWithFragment(entry) ? getFragmentColumnId(entry) : ROW_END,
                        new ByteWriter())
                .toByteArray();
    }

    /** Returns where the entry's key starts, or -1. */
    private int findKey(int entry) {
        int field = (int) readField(entry, entryBytes - keyWidth, keyWidth);
        return field == 0 ? -1 : entriesOffset + entryCount * entryBytes + field - 1;
    }

    private int findPartition(int keyOffset) {
        return keyOffset - ((int) ByteReader.decodeVarInt(content, keyOffset) >>> 1);
    }

    private ByteReader openRowKey(int keyOffset) {
        return openField(ByteReader.getFieldEnd(ByteReader.decodeVarInt(content, keyOffset)));
    }

    private ByteReader openField(int offset) {
        return new ByteReader(content, offset, content.length - offset);
    }

    /** Reads the word that ends with the field, which the header keeps within the array. */
    private long readField(int entry, int fieldOffset, int width) {
        if (width == 0) {
            return 0;
        }
        long word = Bytes.getLong(content, entriesOffset + entry * entryBytes + fieldOffset + width - Long.BYTES);
        return word & (-1L >>> (Long.SIZE - Byte.SIZE * width));
    }
}
