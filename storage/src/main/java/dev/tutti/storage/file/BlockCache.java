package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.storage.rows.KeyHash;
import org.jspecify.annotations.Nullable;

/**
 * Decompressed data blocks, for hot partitions that are too large for the partition cache. Direct-mapped. A block is
 * admitted on its second consecutive miss in a slot, so blocks that are read once cause no garbage. Not thread-safe.
 */
public final class BlockCache {
    private record Entry(long fileId, long offset, ByteWriter content) {}

    private final @Nullable Entry[] entries;
    private final long[] lastMissHashes;
    private final int maxContentBytes;

    /** @param blockBytes the size at which a block ends; one more partition may nearly double it */
    public BlockCache(long capacityBytes, int blockBytes) {
        maxContentBytes = 2 * blockBytes;
        int slotCount = Math.clamp(capacityBytes / maxContentBytes, 1, Integer.MAX_VALUE / 2);
        entries = new Entry[slotCount];
        lastMissHashes = new long[slotCount];
    }

    /** Returns the block's content, which must not be modified. */
    @Nullable
    ByteWriter find(long fileId, long offset) {
        Entry entry = entries[getSlot(KeyHash.computeForBlock(fileId, offset))];
        return entry != null && entry.fileId() == fileId && entry.offset() == offset ? entry.content() : null;
    }

    /** Records a miss, and may store a copy of content. */
    void offer(long fileId, long offset, ByteWriter content) {
        long hash = KeyHash.computeForBlock(fileId, offset);
        int slot = getSlot(hash);
        int length = content.length();
        if (lastMissHashes[slot] == hash && length <= maxContentBytes) {
            entries[slot] = new Entry(fileId, offset, new ByteWriter(length).writeBytes(content.array(), 0, length));
        }
        lastMissHashes[slot] = hash;
    }

    private int getSlot(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, entries.length);
    }
}
