package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.memory.ReadAllowance;
import dev.tutti.core.runtime.SalvagingReader;
import dev.tutti.storage.rows.DetachedValue;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies blocks, keeping the last data block. Throws {@link DamagedBlockException}. On the loop it never
 * blocks: it returns null instead, and its {@link ReadPlan} is then incomplete. Reusable; not thread-safe.
 */
final class BlockReader {
    private static final long NONE = -1;
    private static final int NOT_READ = -1;

    /** A short block may decompress to a huge row, which would hold the loop for milliseconds. */
    private static final int MAX_LOOP_CONTENT_BYTES = 2 << 20;

    private static final AtomicLongFieldUpdater<BlockReader> READ_BYTES =
            AtomicLongFieldUpdater.newUpdater(BlockReader.class, "readBytes");

    private final @Nullable ReadPlan plan;
    private final MergeMemory memory;

    /** The last data block. Unless that was compressed, this points to its stored bytes. */
    private final ByteReader content = new ByteReader();

    private final ByteWriter decompressed = new ByteWriter();
    private final ByteWriter decodedRows = new ByteWriter();
    private @Nullable DetachedValue detachedValue;
    private long contentFileId = NONE;
    private long contentOffset;
    private boolean isContentBorrowed;

    /** Stored bytes, which may reach past the last block that was requested. */
    private final ByteWriter stored = new ByteWriter();

    private long storedFileId = NONE;
    private long storedOffset;
    private long blockCount;

    /** Has one writer at a time, which needs no fence. */
    private volatile long readBytes;

    private long passedBytes;

    /** @param plan null off the loop, where reads may block */
    BlockReader(@Nullable ReadPlan plan, MergeMemory memory) {
        this.memory = memory;
        this.plan = plan;
    }

    @Nullable
    ReadPlan getPlan() {
        return plan;
    }

    /** Returns false if the read has left the loop, or must because a search of index may block. */
    boolean maySearch(BlockIndex index) {
        return mayProceed(index.hasDetachedKeys());
    }

    /** Abandons the plan, if there is one, before a step that is only allowed off the loop. */
    private boolean mayProceed(boolean needsThread) {
        if (plan != null && needsThread) {
            plan.abandon();
        }
        return !isAbandoned();
    }

    boolean isAbandoned() {
        return plan != null && plan.isAbandoned();
    }

    /** Returns a segment's index; if it is known to be damaged, one whose only block is the damaged one. */
    @Nullable
    BlockIndex readSegment(LiveFile source, int segment, boolean shouldCache) {
        BlockIndex index = source.file().getCachedSegment(segment);
        if (index != null) {
            return maySearch(index) ? index : null;
        }
        return readStoredSegment(source, segment, shouldCache);
    }

    /** Like {@link #readSegment}, but reads and verifies the index even if it is cached. */
    @Nullable
    BlockIndex readStoredSegment(LiveFile source, int segment, boolean shouldCache) {
        SortedFile file = source.file();
        BlockIndex index;
        FullKeyIndex root = file.getRoot();
        if (source.isDamaged(root.getBlockOffset(segment))) {
            return maySearch(root) ? root.copyEntry(segment) : null;
        }
        try {
            index = loadSegment(file, root, segment);
        } catch (IOException | MalformedDataException e) {
            throw file.describeDamage(root, segment, file.getLowerBound(), e);
        }
        if (shouldCache && index != null) {
            file.cacheSegment(segment, index);
        }
        return index;
    }

    private @Nullable BlockIndex loadSegment(SortedFile file, BlockIndex root, int segment) throws IOException {
        int length = root.getBlockLength(segment);
        if (length >= LargeIndexReader.MIN_BLOCK_BYTES) {
            return mayProceed(true) ? file.readSegmentIndex(segment) : null;
        }
        long offset = root.getBlockOffset(segment);
        byte[] loaded = plan == null ? null : plan.findLoadedBlock(file, offset, length);
        int start = loaded != null ? 0 : readStored(file, offset, length, length);
        byte[] array = loaded != null ? loaded : stored.array();
        if (start == NOT_READ || !tryVerify(file, offset, array, start, length)) {
            return null;
        }
        var indexContent = new ByteWriter(length);
        BlockCodec.decodeVerified(array, start, length, file.getCompression(), indexContent);
        // BlockIndex ignores the array's unused end.
        return BlockIndex.decode(indexContent.array());
    }

    /** Returns whether the block was read ahead. */
    boolean isBuffered(SortedFile file, long offset, int length) {
        long start = offset - storedOffset;
        return storedFileId == file.getId() && start >= 0 && start + length <= stored.length();
    }

    /**
     * Returns the content of the entry's data block, which is empty if the block is known to be damaged. It is valid until
     * the next read of data or of an index, and the caller must not move it.
     *
     * @param index the index of the segment
     * @param lastEntry the last block to read ahead
     */
    @Nullable
    ByteReader readData(LiveFile source, int segment, BlockIndex index, int entry, int lastEntry) {
        long offset = index.getBlockOffset(entry);
        int length = index.getBlockLength(entry);
        int readLength = lastEntry == entry
                ? length
                : Math.toIntExact(index.getBlockOffset(lastEntry) + index.getBlockLength(lastEntry) - offset);
        return readBlock(source, segment, index, entry, offset, length, readLength);
    }

    /** Like {@link #readData}, for the only block of a partition. It needs no index unless that block is damaged or large. */
    @Nullable
    ByteReader readLocatedBlock(PartitionLocation location) {
        int length = location.onlyBlockLength;
        return readBlock(
                location.source, location.segment, null, location.onlyEntry, location.onlyBlockOffset, length, length);
    }

    private @Nullable ByteReader readBlock(
            LiveFile source,
            int segment,
            @Nullable BlockIndex knownIndex,
            int entry,
            long offset,
            int length,
            int readLength) {
        if (isAbandoned()) {
            return null;
        }
        SortedFile file = source.file();
        if (contentFileId == file.getId() && contentOffset == offset && !source.isDamaged(offset)) {
            return content;
        }
        contentFileId = NONE;
        detachedValue = null;
        if (source.isDamaged(offset)) {
            return content.reset(Bytes.EMPTY, 0, 0);
        }
        byte[] loaded = plan == null ? null : plan.findLoadedBlock(file, offset, length);
        ByteWriter cached = plan == null || loaded != null ? null : plan.findContent(file, offset);
        if (cached != null) {
            isContentBorrowed = true;
            return content.reset(cached.array(), 0, cached.length());
        }
        try {
            boolean isLarge = memory.exceedsShare(length);
            int start = isLarge || loaded != null ? 0 : readStored(file, offset, length, readLength);
            if (start == NOT_READ) {
                return null;
            }
            byte[] array = loaded != null ? loaded : stored.array();
            isLarge = isLarge || memory.exceedsShare(getContentLength(array, start, length));
            boolean isRead = isLarge
                    ? tryReadLargeBlock(source, segment, knownIndex, entry, offset, length)
                    : tryDecode(file, offset, array, start, length);
            if (!isRead) {
                return null;
            }
        } catch (IOException | MalformedDataException e) {
            // The disk may return the block intact later.
            storedFileId = NONE;
            BlockIndex index = knownIndex != null ? knownIndex : readSegment(source, segment, true);
            if (index == null) {
                // The attempt that has the index fails in the same way.
                return null;
            }
            throw describeDamage(file, segment, index, entry, e);
        }
        if (plan != null) {
            plan.offerContent(file, offset, content);
        }
        // Content of another length was decompressed, and so copied.
        isContentBorrowed = loaded != null && content.remaining() == length - BlockCodec.HEADER_BYTES;
        contentFileId = file.getId();
        contentOffset = offset;
        blockCount++;
        passedBytes = readBytes;
        READ_BYTES.lazySet(this, passedBytes + length);
        return content;
    }

    private boolean tryReadLargeBlock(
            LiveFile source, int segment, @Nullable BlockIndex knownIndex, int entry, long offset, int length) {
        if (!mayProceed(true)) {
            return false;
        }
        BlockIndex index = knownIndex != null ? knownIndex : Objects.requireNonNull(readSegment(source, segment, true));
        SortedFile file = source.file();
        detachedValue = memory.readBlock(
                file, offset, length, e -> describeDamage(file, segment, index, entry, e), decompressed);
        content.reset(decompressed.array(), 0, decompressed.length());
        return true;
    }

    /** Forgets the last data block if it belongs to a cache or to the plan, whose buffers are reused after the attempt. */
    void releaseBorrowedContent() {
        if (isContentBorrowed) {
            isContentBorrowed = false;
            contentFileId = NONE;
            content.reset(Bytes.EMPTY, 0, 0);
        }
    }

    /** Returns what the content that {@link #readData} returned last lacks. */
    @Nullable
    DetachedValue getDetachedValue() {
        return detachedValue;
    }

    private static DamagedBlockException describeDamage(
            SortedFile file, int segment, BlockIndex index, int entry, Exception cause) {
        // An index that was read again may be the single entry that stands for a damaged segment.
        int describedEntry = Math.min(entry, index.getEntryCount() - 1);
        return file.describeDamage(
                index, describedEntry, file.getRoot().getLowerBound(segment, file.getLowerBound()), cause);
    }

    /**
     * Returns where the block starts in stored, or {@link #NOT_READ}.
     *
     * @param readLength includes the blocks to read ahead
     */
    private int readStored(SortedFile file, long offset, int length, int readLength) throws IOException {
        if (!isBuffered(file, offset, length)) {
            storedFileId = NONE;
            // The content may point into stored.
            contentFileId = NONE;
            if (!admitBlock(length)) {
                return NOT_READ;
            }
            stored.clear().reserve(readLength);
            if (plan == null) {
                readWithReadAhead(file, offset, length);
            } else if (!plan.tryRead(file, offset, stored)) {
                return NOT_READ;
            }
            storedFileId = file.getId();
            storedOffset = offset;
        }
        return (int) (offset - storedOffset);
    }

    /** Fills stored, or else only its first block, which an unreadable sector of a later one must not condemn. */
    private void readWithReadAhead(SortedFile file, long offset, int blockLength) throws IOException {
        try {
            file.getHandle().read(offset, stored.array(), 0, stored.length());
        } catch (IOException _) {
            stored.truncate(blockLength);
            SalvagingReader.read(file.getHandle(), offset, stored.array(), 0, blockLength);
        }
    }

    private static int getContentLength(byte[] array, int start, int blockLength) {
        return blockLength < BlockCodec.HEADER_BYTES ? 0 : BlockCodec.getContentLength(array, start);
    }

    /** Returns false if the block is intact, but too large for the loop. */
    private boolean tryVerify(SortedFile file, long offset, byte[] array, int start, int length) {
        // A corrupt content length must be reported as damage, not wait for that much memory.
        BlockCodec.verify(array, start, length, file.getChecksumSeed(), offset);
        return admitBlock(getContentLength(array, start, length));
    }

    private boolean tryDecode(SortedFile file, long offset, byte[] array, int start, int length) {
        if (!tryVerify(file, offset, array, start, length)) {
            return false;
        }
        int storedLength = length - BlockCodec.HEADER_BYTES;
        if (BlockCodec.getContentLength(array, start) == storedLength) {
            content.reset(array, start + BlockCodec.HEADER_BYTES, storedLength);
        } else {
            BlockCodec.decodeVerified(array, start, length, file.getCompression(), decompressed);
            content.reset(decompressed.array(), 0, decompressed.length());
        }
        return true;
    }

    private boolean admitBlock(int blockBytes) {
        ReadAllowance.checkBlock(this, blockBytes);
        return mayProceed(blockBytes > MAX_LOOP_CONTENT_BYTES);
    }

    /** Returns a cursor for this reader's data blocks. Only the rows that any such cursor opened last are valid. */
    Section createSection() {
        return new Section(decodedRows);
    }

    MergeMemory getMemory() {
        return memory;
    }

    int getBufferBytes() {
        return decompressed.array().length + decodedRows.array().length + stored.array().length;
    }

    long getBlockCount() {
        return blockCount;
    }

    long getReadBytes() {
        return readBytes;
    }

    /** Like {@link #getReadBytes}, without the current block. */
    long getPassedBytes() {
        return passedBytes;
    }
}
