package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    private Map<BlockAddress, BlockBuffer> loadedBlocks = Map.of();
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
    public void begin(Map<BlockAddress, BlockBuffer> newLoadedBlocks, long maxMissingBytes) {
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
        begin(Map.of(), 0);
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

    /** Fills target with the stored bytes at offset if they are in memory; otherwise plans them, and returns false. */
    boolean tryRead(SortedFile file, long offset, ByteWriter target) throws IOException {
        int length = target.length();
        if (!isComplete || !loadedBlocks.isEmpty()) {
            var block = new BlockAddress(file, offset, length);
            BlockBuffer loaded = loadedBlocks.get(block);
            if (loaded != null) {
                System.arraycopy(loaded.getArray(), 0, target.array(), 0, length);
                return true;
            }
            if (missingBlocks.contains(block)) {
                return false;
            }
        }
        if (!isScan && storedBlocks.copyBlock(file.getId(), offset, target.array(), length, loadedBlocks.isEmpty())) {
            return true;
        }
        boolean isRead = file.getHandle().tryRead(offset, target.array(), 0, length);
        if (!isRead) {
            addBlock(new BlockAddress(file, offset, length));
        } else if (!isScan) {
            storedBlocks.addResidentBlock(file.getId(), offset, target.array(), length);
        }
        return isRead;
    }

    void addBlock(BlockAddress block) {
        if (!loadedBlocks.containsKey(block)
                && !missingBlocks.contains(block)
                && (isScan || !storedBlocks.containsBlock(block))) {
            missingBlocks.add(block);
            remainingBytes -= block.length();
            isComplete = false;
            isAbandoned |= remainingBytes < 0;
        }
    }

    @Nullable
    ByteWriter findContent(SortedFile file, long offset) {
        return cache.find(file.getId(), offset);
    }

    /** Only a read's first attempt counts, or a second one would make a block look as if two reads had needed it. */
    void offerContent(SortedFile file, long offset, ByteWriter content) {
        if (loadedBlocks.isEmpty()) {
            cache.offer(file.getId(), offset, content);
        }
    }
}
