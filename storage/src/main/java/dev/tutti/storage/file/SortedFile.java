package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.bytes.UnsupportedFormatException;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An open, immutable file of rows in key order. Only its root index and summary are always in memory. Thread-safe.
 *
 * <pre>
 * (data block+, segment index)+, root index, summary, trailer
 * trailer: magic (4), format version (4), stored length of the root index (4) and of the summary (4)
 * </pre>
 */
public final class SortedFile {
    static final int MAGIC = 0x54535354;
    static final int FORMAT_VERSION = 1;

    private static final int TRAILER_BYTES = BlockCodec.HEADER_BYTES + 4 * Integer.BYTES;

    private final FileStore store;
    private final long id;
    private final long sizeBytes;
    private final FileHandle handle;
    private final FileSummary summary;
    private final BitSet ranges;
    private final BlockIndex root;
    private final AtomicReferenceArray<@Nullable BlockIndex> segments;

    private SortedFile(FileStore store, long id, long sizeBytes, FileHandle handle) throws IOException {
        this.store = store;
        this.id = id;
        this.sizeBytes = sizeBytes;
        this.handle = handle;
        if (handle.getSize() != sizeBytes) {
            throw new MalformedDataException("size is " + handle.getSize() + " bytes, expected " + sizeBytes);
        }
        long trailerOffset = sizeBytes - TRAILER_BYTES;
        var trailer = new ByteReader(readMetadataBlock(trailerOffset, TRAILER_BYTES));
        int magic = trailer.readInt();
        int formatVersion = trailer.readInt();
        if (magic != MAGIC || formatVersion != FORMAT_VERSION) {
            throw new UnsupportedFormatException(store.getPath(id), formatVersion, FORMAT_VERSION);
        }
        int rootLength = trailer.readInt();
        int summaryLength = trailer.readInt();
        summary = Cbor.decode(readMetadataBlock(trailerOffset - summaryLength, summaryLength), FileSummary.class);
        ranges = BitSet.valueOf(summary.rangeBits());
        root = new BlockIndex(readMetadataBlock(trailerOffset - summaryLength - rootLength, rootLength));
        segments = new AtomicReferenceArray<>(root.getEntryCount());
    }

    /**
     * Blocks.
     *
     * @throws MalformedDataException if the size, trailer, summary or root index is wrong
     */
    public static SortedFile open(FileStore store, long id, long sizeBytes) throws IOException {
        FileHandle handle = store.getFileSystem().open(store.getPath(id), FileSystem.Mode.READ);
        try {
            return new SortedFile(store, id, sizeBytes, handle);
        } catch (IOException | RuntimeException e) {
            handle.close();
            throw e;
        }
    }

    private byte[] readMetadataBlock(long offset, int length) throws IOException {
        if (offset < 0 || length < 0) {
            throw new MalformedDataException("block of " + length + " bytes at offset " + offset);
        }
        var stored = new byte[length];
        handle.read(offset, stored, 0, length);
        var content = new ByteWriter();
        BlockCodec.decode(stored, 0, length, id, offset, content);
        return content.toByteArray();
    }

    public static long sumSizes(List<SortedFile> files) {
        return files.stream().mapToLong(SortedFile::getSizeBytes).sum();
    }

    public long getId() {
        return id;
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

    public int getRootIndexBytes() {
        return root.getSizeBytes();
    }

    /** Blocks. No read may be running. */
    public void close() throws IOException {
        store.getIndexCache().removeAll(segments);
        handle.close();
    }

    FileHandle getHandle() {
        return handle;
    }

    BlockIndex getRoot() {
        return root;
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
        return segments.get(segment);
    }

    void cacheSegment(int segment, BlockIndex index) {
        store.getIndexCache().add(segments, segment, index);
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
                offset, blockStart.tableId(), blockStart.token(), index.getTableId(entry), index.getToken(entry));
        return new DamagedBlockException(message, id, block, affectedRanges, cause);
    }
}
