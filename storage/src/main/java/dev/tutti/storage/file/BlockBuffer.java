package dev.tutti.storage.file;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * A reference-counted array for a block that is loaded from the disk. New arrays were a third of all allocation of a node
 * that reads from its disk. Confined to the loop.
 */
public final class BlockBuffer {
    private static final int SIZE_STEP_BYTES = 512;
    private static final int MAX_POOLED_BUFFER_BYTES = 16 << 10;
    private static final int MAX_POOL_BYTES = 512 << 10;

    private final Pool pool;
    private final byte[] array;
    private int referenceCount;

    private BlockBuffer(Pool pool, int sizeBytes) {
        this.pool = pool;
        array = new byte[sizeBytes];
    }

    /** Keeps released buffers by size. The last one released is reused first, since the processor's cache has it. */
    static final class Pool {
        private final List<ArrayDeque<BlockBuffer>> freeBuffers = Stream.generate(ArrayDeque<BlockBuffer>::new)
                .limit(MAX_POOLED_BUFFER_BYTES / SIZE_STEP_BYTES + 1)
                .toList();
        private int freeBytes;

        /** Returns a buffer of at least length bytes, with one reference and any content. */
        BlockBuffer acquireBuffer(int length) {
            int stepCount = Math.ceilDiv(length, SIZE_STEP_BYTES);
            BlockBuffer buffer =
                    stepCount < freeBuffers.size() ? freeBuffers.get(stepCount).pollLast() : null;
            if (buffer == null) {
                return new BlockBuffer(this, stepCount * SIZE_STEP_BYTES).retain();
            }
            freeBytes -= buffer.array.length;
            return buffer.retain();
        }

        private void addFreeBuffer(BlockBuffer buffer) {
            int sizeBytes = buffer.array.length;
            if (sizeBytes <= MAX_POOLED_BUFFER_BYTES && freeBytes + sizeBytes <= MAX_POOL_BYTES) {
                freeBytes += sizeBytes;
                freeBuffers.get(sizeBytes / SIZE_STEP_BYTES).addLast(buffer);
            }
        }
    }

    byte[] getArray() {
        return array;
    }

    BlockBuffer retain() {
        referenceCount++;
        return this;
    }

    /** Drops one reference. Without any, the array may be overwritten. */
    public void release() {
        if (referenceCount == 0) {
            throw new IllegalStateException("a buffer of " + array.length + " bytes was released too often");
        }
        if (--referenceCount == 0) {
            pool.addFreeBuffer(this);
        }
    }
}
