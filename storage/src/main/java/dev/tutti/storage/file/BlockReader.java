package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.memory.ReadAllowance;
import dev.tutti.core.runtime.SalvagingReader;
import dev.tutti.storage.rows.DetachedValue;
import java.io.IOException;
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

    private final @Nullable ReadPlan plan;
    private final MergeMemory memory;
    private final ByteWriter content = new ByteWriter();
    private final ByteWriter decodedRows = new ByteWriter();
    private @Nullable DetachedValue detachedValue;
    private long contentFileId = NONE;
    private long contentOffset;

    /** Stored bytes, which may reach past the last block that was requested. */
    private final ByteWriter stored = new ByteWriter();

    private long storedFileId = NONE;
    private long storedOffset;
    private long blockCount;

    /** Has one writer at a time. */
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
            return root.copyEntry(segment);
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
        int start = readStored(file, root, segment, segment);
        if (start == NOT_READ) {
            return null;
        }
        var indexContent = new ByteWriter(length);
        // BlockIndex ignores the array's unused end.
        return tryDecode(file, root, segment, start, indexContent) ? BlockIndex.decode(indexContent.array()) : null;
    }

    /** Returns whether the entry's block was read ahead. */
    boolean isBuffered(SortedFile file, BlockIndex index, int entry) {
        long start = index.getBlockOffset(entry) - storedOffset;
        return storedFileId == file.getId() && start >= 0 && start + index.getBlockLength(entry) <= stored.length();
    }

    /**
     * Returns the content of the entry's data block, which is empty if the block is known to be damaged.
     *
     * @param index the index of the segment
     * @param lastEntry the last block to read ahead
     */
    @Nullable
    ByteWriter readData(LiveFile source, int segment, BlockIndex index, int entry, int lastEntry) {
        if (isAbandoned()) {
            return null;
        }
        SortedFile file = source.file();
        long offset = index.getBlockOffset(entry);
        if (source.isDamaged(offset)) {
            contentFileId = NONE;
            detachedValue = null;
            return content.clear();
        }
        if (contentFileId == file.getId() && contentOffset == offset) {
            return content;
        }
        ByteWriter cached = plan == null ? null : plan.findContent(file, offset);
        if (cached != null) {
            return cached;
        }
        contentFileId = NONE;
        detachedValue = null;
        try {
            if (!tryReadContent(file, segment, index, entry, lastEntry)) {
                return null;
            }
        } catch (IOException | MalformedDataException e) {
            // The disk may return the block intact later.
            storedFileId = NONE;
            throw describeDamage(file, segment, index, entry, e);
        }
        if (plan != null) {
            plan.offerContent(file, offset, content);
        }
        contentFileId = file.getId();
        contentOffset = offset;
        blockCount++;
        passedBytes = readBytes;
        readBytes = passedBytes + index.getBlockLength(entry);
        return content;
    }

    private boolean tryReadContent(SortedFile file, int segment, BlockIndex index, int entry, int lastEntry)
            throws IOException {
        int length = index.getBlockLength(entry);
        if (!memory.exceedsShare(length)) {
            int start = readStored(file, index, entry, lastEntry);
            if (start == NOT_READ) {
                return false;
            }
            if (!memory.exceedsShare(getContentLength(start, length))) {
                return tryDecode(file, index, entry, start, content);
            }
        }
        if (!mayProceed(true)) {
            return false;
        }
        detachedValue = memory.readBlock(
                file,
                index.getBlockOffset(entry),
                length,
                e -> describeDamage(file, segment, index, entry, e),
                content);
        return true;
    }

    /** Returns what the content that {@link #readData} returned last lacks. */
    @Nullable
    DetachedValue getDetachedValue() {
        return detachedValue;
    }

    private static DamagedBlockException describeDamage(
            SortedFile file, int segment, BlockIndex index, int entry, Exception cause) {
        return file.describeDamage(index, entry, file.getRoot().getLowerBound(segment, file.getLowerBound()), cause);
    }

    /** Returns where the entry's block starts in stored, or {@link #NOT_READ}. */
    private int readStored(SortedFile file, BlockIndex index, int entry, int lastEntry) throws IOException {
        long offset = index.getBlockOffset(entry);
        if (!isBuffered(file, index, entry)) {
            int length = Math.toIntExact(index.getBlockOffset(lastEntry) + index.getBlockLength(lastEntry) - offset);
            storedFileId = NONE;
            if (!admitBlock(index.getBlockLength(entry))) {
                return NOT_READ;
            }
            stored.clear().reserve(length);
            if (plan == null) {
                readWithReadAhead(file, offset, index.getBlockLength(entry));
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

    private int getContentLength(int start, int blockLength) {
        return blockLength < BlockCodec.HEADER_BYTES ? 0 : BlockCodec.getContentLength(stored.array(), start);
    }

    private boolean tryDecode(SortedFile file, BlockIndex index, int entry, int start, ByteWriter target) {
        int length = index.getBlockLength(entry);
        // A corrupt content length must be reported as damage, not wait for that much memory.
        BlockCodec.verify(stored.array(), start, length, file.getChecksumSeed(), index.getBlockOffset(entry));
        if (!admitBlock(getContentLength(start, length))) {
            return false;
        }
        BlockCodec.decodeVerified(stored.array(), start, length, file.getCompression(), target);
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
        return content.array().length + decodedRows.array().length + stored.array().length;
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
