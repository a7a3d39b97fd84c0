package dev.tutti.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.tutti.storage.rows.KeyHash;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Blocks of any length in a circular log of chunks, with CLOCK eviction. The hand compacts one chunk in place: it drops
 * the blocks that have not been used, and moves the others down to the write position. New blocks go into the gap
 * between the two, so memory does not fragment. Not thread-safe.
 *
 * <pre>
 * entry: file id (8), offset (8), length (4), stored bytes
 * </pre>
 */
final class BlockLog {
    private static final int OFFSET = 8;
    private static final int LENGTH = 16;
    private static final int HEADER_BYTES = 20;

    /** Bounds the time of one insertion. The next one continues from there. */
    private static final int MAX_MOVED_BLOCK_COUNT = 16;

    private static final class Chunk {
        final MemorySegment memory;

        /** Entries fill [0, writePosition) and [handPosition, endPosition). */
        int writePosition;

        int handPosition;
        int endPosition;

        Chunk(MemorySegment memory) {
            this.memory = memory;
        }
    }

    private final BlockSlots slots;
    private final int chunkBytes;
    private final List<Chunk> chunks = new ArrayList<>();

    /** The chunks from this index on have never been full. They are filled before anything is evicted. */
    private int filledChunkCount;

    private int handChunkIndex;

    BlockLog(BlockSlots slots, int chunkBytes) {
        this.slots = slots;
        this.chunkBytes = chunkBytes;
    }

    /** Returns the block's slot, which is valid until the next change, or {@link BlockSlots#NONE}. */
    int findBlock(long fileId, long offset, int length) {
        int slot = slots.findSlot(KeyHash.computeForBlock(fileId, offset));
        if (slot == BlockSlots.NONE) {
            return slot;
        }
        long address = slots.getAddress(slot);
        MemorySegment memory = chunks.get((int) (address / chunkBytes)).memory;
        long position = address % chunkBytes;
        boolean isMatch = memory.get(JAVA_LONG_UNALIGNED, position) == fileId
                && memory.get(JAVA_LONG_UNALIGNED, position + OFFSET) == offset
                && memory.get(JAVA_INT_UNALIGNED, position + LENGTH) == length;
        return isMatch ? slot : BlockSlots.NONE;
    }

    /** Fills target[0, length) with the block, if it is here. */
    boolean copyBlock(long fileId, long offset, byte[] target, int length, boolean countsAsUse) {
        int slot = findBlock(fileId, offset, length);
        if (slot == BlockSlots.NONE) {
            return false;
        }
        long address = slots.getAddress(slot);
        MemorySegment memory = chunks.get((int) (address / chunkBytes)).memory;
        MemorySegment.copy(memory, JAVA_BYTE, address % chunkBytes + HEADER_BYTES, target, 0, length);
        if (countsAsUse) {
            slots.recordUse(slot);
        }
        return true;
    }

    /** Adds source[0, length), unless making room would take too long. The block must be far smaller than a chunk. */
    void addBlock(long fileId, long offset, byte[] source, int length) {
        int entryBytes = HEADER_BYTES + length;
        while (filledChunkCount < chunks.size() && getGapBytes(chunks.get(filledChunkCount)) < entryBytes) {
            filledChunkCount++;
        }
        boolean hasUnusedSpace = countUnfilledChunks() > 0;
        if (!hasUnusedSpace && !makeRoom(entryBytes)) {
            return;
        }
        int chunkIndex = hasUnusedSpace ? filledChunkCount : handChunkIndex;
        Chunk chunk = chunks.get(chunkIndex);
        int position = chunk.writePosition;
        chunk.memory.set(JAVA_LONG_UNALIGNED, position, fileId);
        chunk.memory.set(JAVA_LONG_UNALIGNED, position + OFFSET, offset);
        chunk.memory.set(JAVA_INT_UNALIGNED, position + LENGTH, length);
        MemorySegment.copy(source, 0, chunk.memory, JAVA_BYTE, position + HEADER_BYTES, length);
        chunk.writePosition += entryBytes;
        slots.putAddress(KeyHash.computeForBlock(fileId, offset), computeAddress(chunkIndex, position));
    }

    /** Advances the hand until the gap of its chunk has entryBytes. Returns false if it stopped before that. */
    private boolean makeRoom(int entryBytes) {
        for (int movedCount = 0; !chunks.isEmpty() && movedCount < MAX_MOVED_BLOCK_COUNT; ) {
            Chunk chunk = chunks.get(handChunkIndex);
            if (getGapBytes(chunk) >= entryBytes) {
                return true;
            }
            if (chunk.handPosition < chunk.endPosition) {
                movedCount += visitEntry(chunk) ? 1 : 0;
            } else {
                moveHand((handChunkIndex + 1) % chunks.size());
            }
        }
        return false;
    }

    /** The hand must have passed all entries of its present chunk, or that chunk must be gone. */
    private void moveHand(int chunkIndex) {
        handChunkIndex = chunkIndex;
        Chunk chunk = chunks.get(chunkIndex);
        chunk.endPosition = chunk.writePosition;
        chunk.handPosition = 0;
        chunk.writePosition = 0;
    }

    private int getGapBytes(Chunk chunk) {
        return (chunk.handPosition < chunk.endPosition ? chunk.handPosition : chunkBytes) - chunk.writePosition;
    }

    /** Passes the entry at the hand, and returns whether it stays. */
    private boolean visitEntry(Chunk chunk) {
        int position = chunk.handPosition;
        int entryBytes = getEntryBytes(chunk, position);
        chunk.handPosition += entryBytes;
        int slot = findSlotOfEntry(handChunkIndex, position);
        if (slot == BlockSlots.NONE) {
            return false;
        }
        if (slots.getUseCount(slot) == 0) {
            slots.clearSlot(slot);
            return false;
        }
        MemorySegment.copy(chunk.memory, position, chunk.memory, chunk.writePosition, entryBytes);
        slots.ageSlot(slot, computeAddress(handChunkIndex, chunk.writePosition));
        chunk.writePosition += entryBytes;
        return true;
    }

    /** Returns {@link BlockSlots#NONE} if another entry has taken the slot. */
    private int findSlotOfEntry(int chunkIndex, int position) {
        MemorySegment memory = chunks.get(chunkIndex).memory;
        int slot = slots.findSlot(KeyHash.computeForBlock(
                memory.get(JAVA_LONG_UNALIGNED, position), memory.get(JAVA_LONG_UNALIGNED, position + OFFSET)));
        return slot != BlockSlots.NONE && slots.getAddress(slot) == computeAddress(chunkIndex, position)
                ? slot
                : BlockSlots.NONE;
    }

    private static int getEntryBytes(Chunk chunk, int position) {
        return HEADER_BYTES + chunk.memory.get(JAVA_INT_UNALIGNED, position + LENGTH);
    }

    private long computeAddress(int chunkIndex, int position) {
        return (long) chunkIndex * chunkBytes + position;
    }

    void addChunk(MemorySegment memory) {
        chunks.add(new Chunk(memory));
    }

    /** Drops the newest chunk with its blocks, and returns its memory. */
    MemorySegment removeChunk() {
        int chunkIndex = chunks.size() - 1;
        Chunk chunk = chunks.get(chunkIndex);
        forgetEntries(chunkIndex, 0, chunk.writePosition);
        forgetEntries(chunkIndex, chunk.handPosition, chunk.endPosition);
        chunks.removeLast();
        filledChunkCount = Math.min(filledChunkCount, chunkIndex);
        if (handChunkIndex == chunkIndex && chunkIndex > 0) {
            moveHand(0);
        }
        return chunk.memory;
    }

    private void forgetEntries(int chunkIndex, int start, int end) {
        for (int position = start; position < end; position += getEntryBytes(chunks.get(chunkIndex), position)) {
            int slot = findSlotOfEntry(chunkIndex, position);
            if (slot != BlockSlots.NONE) {
                slots.clearSlot(slot);
            }
        }
    }

    List<MemorySegment> listChunks() {
        return chunks.stream().map(chunk -> chunk.memory).toList();
    }

    int getChunkCount() {
        return chunks.size();
    }

    int countUnfilledChunks() {
        return chunks.size() - filledChunkCount;
    }
}
