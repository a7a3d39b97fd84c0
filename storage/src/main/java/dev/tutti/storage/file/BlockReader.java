package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.memory.ReadAllowance;
import dev.tutti.core.runtime.SalvagingReader;
import dev.tutti.storage.rows.DetachedValue;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies blocks, keeping the last data block. Throws {@link DamagedBlockException}, and {@link
 * WouldBlockException} if it may not block. Reusable; not thread-safe.
 */
final class BlockReader {
    private static final long NONE = -1;

    /** A short block may decompress to a huge row, which would hold the loop for milliseconds. */
    private static final int MAX_LOOP_CONTENT_BYTES = 2 << 20;

    private final @Nullable BlockCache loopCache;
    private final MergeMemory memory;
    private final ByteWriter content = new ByteWriter();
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

    /** @param loopCache the cache of the loop on which this reader runs; null if it runs elsewhere and may block */
    BlockReader(@Nullable BlockCache loopCache, MergeMemory memory) {
        this.memory = memory;
        this.loopCache = loopCache;
    }

    /** Returns a segment's index; if it is known to be damaged, one whose only block is the damaged one. */
    BlockIndex readSegment(LiveFile source, int segment, boolean shouldCache) {
        SortedFile file = source.file();
        BlockIndex index = file.getCachedSegment(segment);
        if (index != null) {
            return restrictBlocking(index);
        }
        BlockIndex root = getRoot(file);
        if (source.isDamaged(root.getBlockOffset(segment))) {
            return root.copyEntry(segment);
        }
        try {
            index = loadSegment(file, root, segment);
        } catch (IOException | MalformedDataException e) {
            throw file.describeDamage(root, segment, file.getLowerBound(), e);
        }
        if (shouldCache) {
            file.cacheSegment(segment, index);
        }
        return index;
    }

    private BlockIndex loadSegment(SortedFile file, BlockIndex root, int segment) throws IOException {
        if (root.getBlockLength(segment) >= LargeIndexReader.MIN_BLOCK_BYTES) {
            if (loopCache != null) {
                throw new WouldBlockException();
            }
            return file.readSegmentIndex(segment);
        }
        var indexContent = new ByteWriter(root.getBlockLength(segment));
        decode(file, root, segment, readStored(file, root, segment, segment), indexContent);
        // BlockIndex ignores the array's unused end.
        return new BlockIndex(indexContent.array());
    }

    /** Returns the file's root index, whose searches block only if this reader may. */
    BlockIndex getRoot(SortedFile file) {
        return restrictBlocking(file.getRoot());
    }

    private BlockIndex restrictBlocking(BlockIndex index) {
        return loopCache == null ? index : index.toNonBlocking();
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
    ByteWriter readData(LiveFile source, int segment, BlockIndex index, int entry, int lastEntry) {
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
        ByteWriter cached = loopCache == null ? null : loopCache.find(file.getId(), offset);
        if (cached != null) {
            return cached;
        }
        contentFileId = NONE;
        detachedValue = null;
        try {
            int length = index.getBlockLength(entry);
            int start = memory.exceedsShare(length) ? -1 : readStored(file, index, entry, lastEntry);
            if (start >= 0 && !memory.exceedsShare(getContentLength(start, length))) {
                decode(file, index, entry, start, content);
            } else if (loopCache == null) {
                detachedValue = memory.readBlock(
                        file, offset, length, e -> describeDamage(file, segment, index, entry, e), content);
            } else {
                throw new WouldBlockException();
            }
        } catch (IOException | MalformedDataException e) {
            throw describeDamage(file, segment, index, entry, e);
        }
        if (loopCache != null) {
            loopCache.offer(file.getId(), offset, content);
        }
        contentFileId = file.getId();
        contentOffset = offset;
        blockCount++;
        passedBytes = readBytes;
        readBytes = passedBytes + index.getBlockLength(entry);
        return content;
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

    /** Returns where the entry's block starts in stored. */
    private int readStored(SortedFile file, BlockIndex index, int entry, int lastEntry) throws IOException {
        long offset = index.getBlockOffset(entry);
        if (!isBuffered(file, index, entry)) {
            int length = Math.toIntExact(index.getBlockOffset(lastEntry) + index.getBlockLength(lastEntry) - offset);
            storedFileId = NONE;
            checkBlockSize(index.getBlockLength(entry));
            stored.clear().reserve(length);
            if (loopCache == null) {
                readWithReadAhead(file, offset, index.getBlockLength(entry));
            } else if (!file.getHandle().tryRead(offset, stored.array(), 0, length)) {
                throw new WouldBlockException();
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

    private void decode(SortedFile file, BlockIndex index, int entry, int start, ByteWriter target) {
        int length = index.getBlockLength(entry);
        checkBlockSize(getContentLength(start, length));
        BlockCodec.decode(stored.array(), start, length, file.getChecksumSeed(), index.getBlockOffset(entry), target);
    }

    private void checkBlockSize(int blockBytes) {
        if (loopCache != null && blockBytes > MAX_LOOP_CONTENT_BYTES) {
            throw new WouldBlockException();
        }
        ReadAllowance.checkBlock(this, blockBytes);
    }

    MergeMemory getMemory() {
        return memory;
    }

    int getBufferBytes() {
        return content.array().length + stored.array().length;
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
