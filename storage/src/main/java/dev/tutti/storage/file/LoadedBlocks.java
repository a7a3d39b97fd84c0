package dev.tutti.storage.file;

import org.jspecify.annotations.Nullable;

/** The blocks that were loaded for one read, unverified, as a linked list. Most reads have one. Confined to the loop. */
public record LoadedBlocks(
        BlockAddress block, BlockBuffer buffer, @Nullable LoadedBlocks next) {
    /** Returns an array that starts with the block, or null. */
    byte @Nullable [] findBlock(SortedFile file, long offset, int length) {
        for (LoadedBlocks node = this; node != null; node = node.next) {
            if (node.block.isAt(file, offset, length)) {
                return node.buffer.getArray();
            }
        }
        return null;
    }

    public void releaseBuffers() {
        for (LoadedBlocks node = this; node != null; node = node.next) {
            node.buffer.release();
        }
    }
}
