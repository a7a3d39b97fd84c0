package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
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

    /**
     * Only a huge partition gives a file this many segments. The limits then grow with each such count, up to {@link
     * #MAX_GROWTH_FACTOR} times, so that the root, which stays in memory, grows more slowly than the file.
     */
    private static final int SEGMENTS_PER_GROWTH_STEP = 4096;

    private static final int MAX_GROWTH_FACTOR = 8;

    private final int growthFactor;
    private final int maxEntryCount;
    private final List<IndexEntry> entries = new ArrayList<>();
    private final LongArrayList partitionHashes = new LongArrayList();
    private final LongArrayList rowHashes = new LongArrayList();
    private int flags;
    private int keyBytes;

    /** The part of keyBytes that a {@link CompactIndex} does not store, since it has each partition key once. */
    private int repeatedKeyBytes;

    private boolean needsFullKeys;
    private long maxHlcTime = Long.MIN_VALUE;

    /** @param segment the number of earlier segments in the file */
    SegmentBuilder(int blockBytes, int segment) {
        growthFactor = Math.min(MAX_GROWTH_FACTOR, 1 + segment / SEGMENTS_PER_GROWTH_STEP);
        maxEntryCount = Math.clamp(
                (long) growthFactor * blockBytes * blockBytes / BLOCK_BYTES_SQUARED_PER_ENTRY,
                MIN_ENTRY_COUNT,
                MAX_ENTRY_COUNT);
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
        PartitionKey key = entry.separator().key();
        if (!entries.isEmpty() && key.equals(entries.getLast().separator().key())) {
            repeatedKeyBytes += key.bytes().length;
        }
        entries.add(entry);
        keyBytes += entry.separator().getKeyBytes();
        needsFullKeys |= entry.separator().getKeyBytes() >= MIN_LONG_KEY_BYTES;
        maxHlcTime = Math.max(maxHlcTime, entry.maxHlcTime());
    }

    boolean isFull() {
        return entries.size() >= maxEntryCount
                || (needsFullKeys
                        ? entries.size() >= growthFactor * MAX_FULL_KEY_ENTRY_COUNT || keyBytes >= MAX_FULL_KEY_BYTES
                        : partitionHashes.size() + rowHashes.size() + keyBytes - repeatedKeyBytes
                                >= growthFactor * MAX_HASH_AND_KEY_BYTES);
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
