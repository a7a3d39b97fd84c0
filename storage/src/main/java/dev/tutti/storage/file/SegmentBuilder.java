package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Collects the index entries and the {@link FilterHashes} of one segment, decides where it ends, and chooses its index. */
final class SegmentBuilder {
    /** Gives 512 blocks of 4 KiB. Smaller blocks, as in simulation, give disproportionately small segments. */
    private static final int BLOCK_BYTES_SQUARED_PER_ENTRY = 1 << 15;

    private static final int MAX_ENTRY_COUNT = 512;
    private static final int MIN_ENTRY_COUNT = 4;

    /** Bounds the read of an index that is not in memory: a hash and a byte of a key each take about a byte of it. */
    private static final int MAX_HASH_AND_KEY_BYTES = 16 << 10;

    /** With its lengths and column, such a key may reach {@link DetachedKey#MIN_BYTES}. */
    private static final int MIN_LONG_KEY_BYTES = DetachedKey.MIN_BYTES - 16;

    /** The limits of a {@link FullKeyIndex}. The writer holds three copies of the keys. */
    private static final int MAX_FULL_KEY_ENTRY_COUNT = 128;

    private static final int MAX_FULL_KEY_BYTES = 3 << 20;

    private final int maxEntryCount;
    private final List<IndexEntry> entries = new ArrayList<>();
    private final LongArrayList partitionHashes = new LongArrayList();
    private final LongArrayList rowHashes = new LongArrayList();
    private int flags;
    private int keyBytes;
    private boolean needsFullKeys;
    private long maxHlcTime = Long.MIN_VALUE;

    SegmentBuilder(int blockBytes) {
        maxEntryCount = Math.clamp(
                (long) blockBytes * blockBytes / BLOCK_BYTES_SQUARED_PER_ENTRY, MIN_ENTRY_COUNT, MAX_ENTRY_COUNT);
    }

    void addPartition(long partitionHash) {
        partitionHashes.addLong(partitionHash);
    }

    void addHeader(long partitionHash) {
        flags |= CompactIndex.HAS_HEADERS;
        partitionHashes.addLong(FilterHashes.computeHeaderHash(partitionHash));
    }

    void addUnlistedRows(long partitionHash) {
        flags |= CompactIndex.HAS_UNLISTED_ROWS;
        partitionHashes.addLong(FilterHashes.computeUnlistedRowsHash(partitionHash));
    }

    void addRow(long partitionHash, long rowKeyHash) {
        rowHashes.addLong(FilterHashes.computeRowHash(partitionHash, rowKeyHash));
    }

    void addEntry(IndexEntry entry) {
        entries.add(entry);
        keyBytes += entry.separator().getKeyBytes();
        needsFullKeys |= entry.separator().getKeyBytes() >= MIN_LONG_KEY_BYTES;
        maxHlcTime = Math.max(maxHlcTime, entry.maxHlcTime());
    }

    boolean isFull() {
        return entries.size() >= maxEntryCount
                || (needsFullKeys
                        ? entries.size() >= MAX_FULL_KEY_ENTRY_COUNT || keyBytes >= MAX_FULL_KEY_BYTES
                        : partitionHashes.size() + rowHashes.size() + keyBytes >= MAX_HASH_AND_KEY_BYTES);
    }

    long getMaxHlcTime() {
        return maxHlcTime;
    }

    /** Returns a {@link CompactIndex}, unless {@link LargeIndexReader} must be able to read the index. */
    ByteWriter build(double maxFilterShare) {
        if (!needsFullKeys) {
            ByteWriter content = CompactIndexWriter.write(entries, flags, partitionHashes, rowHashes, maxFilterShare);
            if (BlockCodec.HEADER_BYTES + content.length() < LargeIndexReader.MIN_BLOCK_BYTES) {
                return content;
            }
        }
        var builder = new FullKeyIndexBuilder();
        entries.forEach(builder::addEntry);
        partitionHashes.forEachOrderedLong(builder::addFilterHash);
        rowHashes.forEachOrderedLong(builder::addFilterHash);
        return builder.build();
    }
}
