package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.storage.rows.KeyHash;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decompressed data blocks, for hot partitions that are too large for the partition cache. Blocks of normal size are
 * direct-mapped; those of large rows are evicted least recently used first. A block is
 * admitted on its second consecutive miss in a slot, so blocks that are read once cause no garbage. Not thread-safe.
 */
public final class BlockCache {
    /** A block that would take a greater part of the memory for large blocks is not cached. */
    private static final int MIN_LARGE_BLOCK_COUNT = 8;

    private record Entry(long fileId, long offset, ByteWriter content) {}

    private record Address(long fileId, long offset) {}

    private final @Nullable Entry[] entries;

    /** Per slot, the hashes of its entry and of its last miss, so that a miss reads one line of the processor's cache. */
    private final long[] hashes;

    private final int maxContentBytes;

    private final LinkedHashMap<Address, ByteWriter> largeBlocks = new LinkedHashMap<>(16, 0.75f, true);
    private final long maxLargeBlockBytes;
    private long largeBlockBytes;

    /**
     * @param maxLargeBlockBytes the memory for large blocks, in addition to capacityBytes
     * @param blockBytes the size at which a block ends; one more partition may nearly double it
     */
    public BlockCache(long capacityBytes, long maxLargeBlockBytes, int blockBytes) {
        this.maxLargeBlockBytes = maxLargeBlockBytes;
        maxContentBytes = 2 * blockBytes;
        int slotCount = Math.clamp(capacityBytes / maxContentBytes, 1, Integer.MAX_VALUE / 4);
        entries = new Entry[slotCount];
        hashes = new long[2 * slotCount];
    }

    /** Returns the block's content, which must not be modified. */
    @Nullable
    ByteWriter find(long fileId, long offset) {
        long hash = KeyHash.computeForBlock(fileId, offset);
        int slot = getSlot(hash);
        Entry entry = hashes[2 * slot] == hash ? entries[slot] : null;
        if (entry != null && entry.fileId() == fileId && entry.offset() == offset) {
            return entry.content();
        }
        return largeBlockBytes == 0 ? null : largeBlocks.get(new Address(fileId, offset));
    }

    /** Records a miss, and may store a copy of content. */
    void offer(long fileId, long offset, ByteReader content) {
        long hash = KeyHash.computeForBlock(fileId, offset);
        int slot = getSlot(hash);
        int length = content.remaining();
        if (hashes[2 * slot + 1] == hash
                && length <= Math.max(maxContentBytes, maxLargeBlockBytes / MIN_LARGE_BLOCK_COUNT)) {
            ByteWriter copy = new ByteWriter(length).writeBytes(content.array(), content.position(), length);
            if (length <= maxContentBytes) {
                entries[slot] = new Entry(fileId, offset, copy);
                hashes[2 * slot] = hash;
            } else {
                addLargeBlock(new Address(fileId, offset), copy);
            }
            // An evicted block has to be missed twice again.
            hash = 0;
        }
        hashes[2 * slot + 1] = hash;
    }

    private void addLargeBlock(Address address, ByteWriter content) {
        largeBlocks.put(address, content);
        largeBlockBytes += content.length();
        while (largeBlockBytes > maxLargeBlockBytes) {
            largeBlockBytes -= largeBlocks.pollFirstEntry().getValue().length();
        }
    }

    public long getLargeBlockBytes() {
        return largeBlockBytes;
    }

    private int getSlot(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, entries.length);
    }
}
