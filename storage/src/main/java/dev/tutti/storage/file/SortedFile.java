package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.bytes.UnsupportedFormatException;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.SalvagingReader;
import dev.tutti.storage.PartitionSize;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.KeySpan;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An open, immutable file of rows in key order. Only its root index and summary are always in memory. Thread-safe.
 *
 * <pre>
 * (data block+, segment index)+, root index, summary, {@link Trailer}
 * </pre>
 */
public final class SortedFile {
    private final FileStore store;
    private final long id;
    private final @Nullable UUID uniqueId;
    private final long checksumSeed;
    private final long sizeBytes;
    private final long rowBytes;
    private final FileHandle handle;
    private final FileSummary summary;
    private final BitSet ranges;
    private final Compression compression;
    private final FullKeyIndex root;
    private final LargePartitionFinder largePartitions;
    private final SegmentTable segments;
    private final boolean filtersRows;

    /** The views and pins that keep this file open. Confined to the loop. */
    private int userCount;

    private SortedFile(FileStore store, long id, long sizeBytes, long version1Id, FileHandle handle)
            throws IOException {
        this.store = store;
        this.id = id;
        this.sizeBytes = sizeBytes;
        this.handle = handle;
        if (handle.getSize() != sizeBytes) {
            throw new MalformedDataException("size is " + handle.getSize() + " bytes, expected " + sizeBytes);
        }
        Trailer trailer = Trailer.read(handle, sizeBytes, version1Id, store.getPath(id));
        uniqueId = trailer.uniqueId();
        checksumSeed = uniqueId == null ? version1Id : Trailer.computeChecksumSeed(uniqueId);
        long summaryOffset = sizeBytes - trailer.getStoredBytes() - trailer.summaryLength();
        summary = Cbor.decode(readMetadataBlock(summaryOffset, trailer.summaryLength()), FileSummary.class);
        ranges = BitSet.valueOf(summary.rangeBits());
        rowBytes = summary.tables().stream().mapToLong(TableSummary::rowBytes).sum();
        if (summary.compressionId() >= Compression.values().length) {
            throw new UnsupportedFormatException(store.getPath(id), "compressionId=" + summary.compressionId());
        }
        compression = Compression.values()[summary.compressionId()];
        root = readRoot(summaryOffset - trailer.rootLength(), trailer.rootLength());
        segments = new SegmentTable(root);
        filtersRows = summary.filtersRows();
        largePartitions = new LargePartitionFinder(root);
    }

    List<PartitionSize> getLargestPartitions() {
        return largePartitions.getLargest();
    }

    /**
     * Blocks.
     *
     * @param version1Id the id under which the file was written, which matters only in format version 1
     * @throws MalformedDataException if the size, trailer, summary or root index is wrong
     * @throws dev.tutti.core.runtime.UnreadableSectorException if one of them is unreadable
     */
    public static SortedFile open(FileStore store, long id, long sizeBytes, long version1Id) throws IOException {
        FileHandle handle = store.getFileSystem().open(store.getPath(id), FileSystem.Mode.READ);
        try {
            var file = new SortedFile(store, id, sizeBytes, version1Id, handle);
            store.getIndexCache().addRoot(file.segments, file.getRootIndexBytes());
            return file;
        } catch (IOException | RuntimeException e) {
            handle.close();
            throw e;
        }
    }

    /** Reads the trailer, summary and root index again, which are otherwise read only by {@link #open}. Blocks. */
    public boolean isFooterIntact() {
        try {
            // In format version 1, checksumSeed is the version1Id.
            var _ = new SortedFile(store, id, sizeBytes, checksumSeed, handle);
            return true;
        } catch (IOException | MalformedDataException _) {
            return false;
        }
    }

    /** Beyond the budget of root indexes, all but short keys stay in the file, and reads of it leave the loop. */
    private FullKeyIndex readRoot(long offset, int length) throws IOException {
        return store.getIndexCache().admitsRootKeys(length)
                ? (FullKeyIndex) readIndex(offset, length, this::loadRootKey)
                : new LargeIndexReader(this, offset, length).readIndex(DetachedKey.MIN_ROOT_BYTES, this::loadRootKey);
    }

    private BlockIndex readIndex(long offset, int length, FullKeyIndex.KeyLoader keyLoader) throws IOException {
        return length < LargeIndexReader.MIN_BLOCK_BYTES
                ? BlockIndex.decode(readMetadataBlock(offset, length))
                : new LargeIndexReader(this, offset, length).readIndex(DetachedKey.MIN_BYTES, keyLoader);
    }

    /** Blocks. */
    BlockIndex readSegmentIndex(int segment) throws IOException {
        return readIndex(root.getBlockOffset(segment), root.getBlockLength(segment), (_, key) -> loadKey(segment, key));
    }

    private byte[] loadKey(int segment, DetachedKey key) {
        try {
            return key.readBytes(handle);
        } catch (IOException | MalformedDataException e) {
            throw describeDamage(root, segment, getLowerBound(), e);
        }
    }

    /** Searches cannot skip a key of the root, so the copy in the segment's index replaces a damaged one. */
    private byte[] loadRootKey(int segment, DetachedKey key) {
        try {
            return loadKey(segment, key);
        } catch (DamagedBlockException damage) {
            try {
                return key.readCopy(handle, checksumSeed, root, segment);
            } catch (IOException | MalformedDataException _) {
                throw damage;
            }
        }
    }

    private byte[] readMetadataBlock(long offset, int length) throws IOException {
        byte[] stored = readBytes(offset, length);
        var content = new ByteWriter();
        BlockCodec.decode(stored, 0, length, Compression.LZ4, checksumSeed, offset, content);
        return content.toByteArray();
    }

    /** Returns stored bytes, unverified. Blocks. */
    public byte[] readBytes(long offset, int length) throws IOException {
        if (offset < 0 || length < 0) {
            throw new MalformedDataException("block of " + length + " bytes at offset " + offset);
        }
        var stored = new byte[length];
        SalvagingReader.readFully(handle, store.getPath(id), offset, stored);
        return stored;
    }

    public static long sumSizes(List<SortedFile> files) {
        return files.stream().mapToLong(SortedFile::getSizeBytes).sum();
    }

    /** Returns the id in the file's name, which is unique only within its directory. */
    public long getId() {
        return id;
    }

    /** Returns the id that all copies of this file and no other file have; null in format version 1. */
    public @Nullable UUID getUniqueId() {
        return uniqueId;
    }

    Compression getCompression() {
        return compression;
    }

    long getChecksumSeed() {
        return checksumSeed;
    }

    /** Returns a span that holds all of the file's partitions. */
    public KeySpan getExtent() {
        return new KeySpan(
                summary.tables().getFirst().getExtent().start(),
                summary.tables().getLast().getExtent().end());
    }

    /** Estimates the stored size of rows whose uncompressed size is someRowBytes. */
    public double estimateStoredBytes(long someRowBytes) {
        return (double) sizeBytes * someRowBytes / rowBytes;
    }

    /** Returns the uncompressed size of the largest data block; in format version 1, that of the largest segment as stored. */
    public int getMaxBlockBytes() {
        if (summary.maxBlockBytes() > 0) {
            return summary.maxBlockBytes();
        }
        return IntStream.range(0, root.getEntryCount())
                .map(segment -> Math.toIntExact(
                        root.getBlockOffset(segment) - (segment == 0 ? 0 : root.getBlockOffset(segment - 1))))
                .max()
                .orElseThrow();
    }

    public int getRangeCount() {
        return store.getSettings().rangeCount();
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public FileSummary getSummary() {
        return summary;
    }

    /** The caller must not modify the result. */
    public BitSet getRanges() {
        return ranges;
    }

    /** Returns the heap that this file takes for its root, and for its {@link SegmentTable}. */
    int getRootIndexBytes() {
        return root.getSizeBytes() + SegmentTable.BYTES_PER_SEGMENT * segments.getSegmentCount();
    }

    /** Adds delta to the catalog's count of this file's users, and returns the sum. Call it on the loop. */
    public int addUsers(int delta) {
        userCount += delta;
        return userCount;
    }

    /** Blocks. No read may be running. */
    public void close() throws IOException {
        store.getIndexCache().removeAll(segments);
        handle.close();
    }

    /** Closes and deletes a file that is in no manifest. Blocks. */
    public void delete() throws IOException {
        close();
        store.getFileSystem().delete(store.getPath(id));
    }

    /** Returns the number of the file's hard links, or 0 once it is deleted. Blocks. */
    public int countLinks() throws IOException {
        return store.getFileSystem().countLinks(store.getPath(id));
    }

    FileHandle getHandle() {
        return handle;
    }

    FullKeyIndex getRoot() {
        return root;
    }

    SegmentTable getSegments() {
        return segments;
    }

    /** See {@link FileSummary#filtersRows}, which would cost each read a miss in the processor's cache. */
    boolean filtersRows() {
        return filtersRows;
    }

    int getRange(long token) {
        return Tokens.getRange(token, store.getSettings().rangeCount());
    }

    /** Returns a table and token at or below the file's first key. */
    PartitionKey getLowerBound() {
        return new PartitionKey(summary.tables().getFirst().tableId(), Long.MIN_VALUE, Bytes.EMPTY);
    }

    @Nullable
    BlockIndex getCachedSegment(int segment) {
        return segments.getIndex(segment);
    }

    void cacheSegment(int segment, BlockIndex index) {
        store.getIndexCache().add(segments, segment, index);
    }

    /**
     * Loads the indexes of the selected segments from startSegment on, up to maxCount of them, while the cache has room to
     * spare. Returns the segment at which to continue, or -1 at the end. Blocks.
     */
    public int preloadSegments(KeySelection selection, int startSegment, int maxCount) {
        int segment = startSegment;
        for (int count = 0; count < maxCount; count++, segment++) {
            segment = root.findSelected(segment, getLowerBound(), selection);
            if (segment == root.getEntryCount() || store.getIndexCache().isHalfFull()) {
                return -1;
            }
            if (segments.getIndex(segment) == null && root.getBlockLength(segment) < LargeIndexReader.MIN_BLOCK_BYTES) {
                try {
                    cacheSegment(segment, readSegmentIndex(segment));
                } catch (IOException | MalformedDataException _) {
                    // The read or scan that needs the index reports the damage.
                }
            }
            BlockIndex index = segments.getIndex(segment);
            if (index != null) {
                largePartitions.addSegment(segment, index);
            }
        }
        return segment;
    }

    /** Describes the loss of the entry's block, given the lower bound of the index's first block. */
    DamagedBlockException describeDamage(BlockIndex index, int entry, PartitionKey lowerBound, Exception cause) {
        PartitionKey blockStart = index.getLowerBound(entry, lowerBound);
        var affectedRanges = (BitSet) ranges.clone();
        if (blockStart.tableId() == index.getTableId(entry)) {
            affectedRanges.clear(0, getRange(blockStart.token()));
            affectedRanges.clear(getRange(index.getToken(entry)) + 1, Integer.MAX_VALUE);
        }
        long offset = index.getBlockOffset(entry);
        String message = "block at offset " + offset + " of " + store.getPath(id) + " is unreadable: " + cause;
        var block = new DamagedBlock(
                offset,
                blockStart.tableId(),
                blockStart.token(),
                index.getTableId(entry),
                index.getToken(entry),
                true,
                false);
        List<Integer> tableIds = summary.tables().stream()
                .map(FileSummary.TableSummary::tableId)
                .filter(tableId -> tableId >= block.firstTableId() && tableId <= block.lastTableId())
                .toList();
        return new DamagedBlockException(message, id, block, affectedRanges, tableIds, cause);
    }
}
