package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that one attempt of a read on the loop has, and those that it lacks. A source that lacks a block adds it
 * here and reports that it has no more rows. A merge positions all its sources before it returns a row, so one attempt
 * plans the blocks of all layers. Its rows are valid only while the plan {@link #isComplete}. Reusable; confined to the loop.
 */
public final class ReadPlan {
    private final BlockCache cache;
    private final StoredBlockCache storedBlocks;
    private final List<BlockAddress> missingBlocks = new ArrayList<>();
    private @Nullable LoadedBlocks loadedBlocks;
    private long remainingBytes;
    private boolean isScan;
    private boolean isComplete;
    private boolean isAbandoned;

    public ReadPlan(BlockCache cache, StoredBlockCache storedBlocks) {
        this.storedBlocks = storedBlocks;
        this.cache = cache;
    }

    /**
     * Starts an attempt.
     *
     * @param newLoadedBlocks the stored bytes of the blocks that the read's earlier attempts lacked
     * @param maxMissingBytes the attempt is abandoned if it lacks more
     */
    public void begin(@Nullable LoadedBlocks newLoadedBlocks, long maxMissingBytes) {
        loadedBlocks = newLoadedBlocks;
        remainingBytes = maxMissingBytes;
        missingBlocks.clear();
        isComplete = true;
        isAbandoned = false;
        isScan = false;
    }

    /**
     * Starts the attempt of a range scan, which is abandoned at its first missing block, since it would need a round for
     * each. It adds nothing to the cache of stored blocks.
     */
    public void beginScan() {
        begin(null, 0);
        isScan = true;
    }

    public boolean isComplete() {
        return isComplete;
    }

    /** Declares that the read is too large for the loop. From then on, all files report that they have no more rows. */
    public void abandon() {
        isComplete = false;
        isAbandoned = true;
    }

    public boolean isAbandoned() {
        return isAbandoned;
    }

    /** Returns the blocks to load before the next attempt. The list is valid until {@link #begin}. */
    public List<BlockAddress> getMissingBlocks() {
        return missingBlocks;
    }

    /** Returns an array that starts with a block that an earlier attempt lacked, and that is valid during this attempt. */
    byte @Nullable [] findLoadedBlock(SortedFile file, long offset, int length) {
        return loadedBlocks == null ? null : loadedBlocks.findBlock(file, offset, length);
    }

    /** Fills target with the stored bytes at offset if a cache has them; otherwise plans them, and returns false. */
    boolean tryRead(SortedFile file, long offset, ByteWriter target) throws IOException {
        int length = target.length();
        if (isPlanned(file, offset, length)) {
            return false;
        }
        if (!isScan && storedBlocks.copyBlock(file.getId(), offset, target.array(), length, loadedBlocks == null)) {
            return true;
        }
        boolean isRead = file.getHandle().tryRead(offset, target.array(), 0, length);
        if (!isRead) {
            addMissingBlock(new BlockAddress(file, offset, length));
        } else if (!isScan) {
            storedBlocks.addResidentBlock(file.getId(), offset, target.array(), length);
        }
        return isRead;
    }

    /** Plans a block that the merge has not reached yet, unless the read or the block cache has it. */
    void addBlock(BlockAddress block) {
        if (findLoadedBlock(block.file(), block.offset(), block.length()) == null
                && !isPlanned(block.file(), block.offset(), block.length())
                && (isScan || !storedBlocks.containsBlock(block))) {
            addMissingBlock(block);
        }
    }

    private boolean isPlanned(SortedFile file, long offset, int length) {
        for (int index = 0; index < missingBlocks.size(); index++) {
            if (missingBlocks.get(index).isAt(file, offset, length)) {
                return true;
            }
        }
        return false;
    }

    private void addMissingBlock(BlockAddress block) {
        missingBlocks.add(block);
        remainingBytes -= block.length();
        isComplete = false;
        isAbandoned |= remainingBytes < 0;
    }

    @Nullable
    ByteWriter findContent(SortedFile file, long offset) {
        return cache.find(file.getId(), offset);
    }

    /** Only a read's first attempt counts, or a second one would make a block look as if two reads had needed it. */
    void offerContent(SortedFile file, long offset, ByteReader content) {
        if (loadedBlocks == null) {
            cache.offer(file.getId(), offset, content);
        }
    }
}
