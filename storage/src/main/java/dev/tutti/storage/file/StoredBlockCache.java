package dev.tutti.storage.file;

import dev.tutti.core.runtime.CacheMemory;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.rows.KeyHash;
import dev.tutti.storage.task.StorageTasks;
import java.lang.foreign.MemorySegment;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One shard's blocks as they are on the disk, off the heap and unverified. It replaces the page cache for a {@link
 * dev.tutti.core.runtime.BlockLoader} that bypasses that. It grows only by what is loaded from the disk, so data that fits
 * the page cache stays there, and survives a restart. See journal/design/direct-reads.md. Confined to the loop.
 */
public final class StoredBlockCache {
    /** A larger block is not cached. */
    private static final int MIN_BLOCK_COUNT_PER_CHUNK = 8;

    /** One chunk is being filled, and the next is ready. */
    private static final int MAX_UNFILLED_CHUNK_COUNT = 2;

    /** A slot of the hash table, and the fingerprint of a miss. */
    private static final int HEAP_BYTES_PER_SLOT = Long.BYTES + 1;

    private static final int MAX_BUCKET_COUNT = 1 << 24;

    /** Above this, full buckets would forget many blocks. */
    private static final double MAX_LOAD_FACTOR = 0.7;

    /** The parts that exist from the first chunk on. */
    private record Tables(BlockLog log, byte[] missFingerprints) {}

    private record Growth(MemorySegment chunk, Tables tables) {}

    private final StorageTasks tasks;
    private final @Nullable CacheMemory memory;
    private final int chunkBytes;
    private final int bucketCount;
    private final Set<Long> excludedFileIds = new HashSet<>();
    private @Nullable Tables tables;
    private long loadedBlockCount;
    private long loadedBytes;
    private long loadedBytesAtGrowth;
    private boolean isGrowing;
    private long hitCount;

    /**
     * @param memory null if nothing is to be cached
     * @param maxHeapBytes the memory for the hash table, which limits the number of blocks
     */
    public StoredBlockCache(StorageTasks tasks, @Nullable CacheMemory memory, long maxHeapBytes) {
        this.tasks = tasks;
        this.memory = memory;
        chunkBytes = memory == null ? 0 : memory.getChunkBytes();
        bucketCount =
                Math.clamp(maxHeapBytes / HEAP_BYTES_PER_SLOT / BlockSlots.BUCKET_SLOT_COUNT, 1, MAX_BUCKET_COUNT);
    }

    /** Fills target[0, length) with the block, if it is cached. */
    boolean copyBlock(long fileId, long offset, byte[] target, int length, boolean countsAsUse) {
        boolean isHit = tables != null
                && isCacheable(fileId, length)
                && tables.log().copyBlock(fileId, offset, target, length, countsAsUse);
        hitCount += isHit && countsAsUse ? 1 : 0;
        return isHit;
    }

    boolean containsBlock(BlockAddress block) {
        long fileId = block.file().getId();
        return tables != null
                && isCacheable(fileId, block.length())
                && tables.log().findBlock(fileId, block.offset(), block.length()) != BlockSlots.NONE;
    }

    /** Admits a block from the disk while there is room, or else at its second miss. */
    void offerLoadedBlock(long fileId, long offset, byte[] stored, int length) {
        if (!isCacheable(fileId, length)) {
            return;
        }
        loadedBlockCount++;
        loadedBytes += length;
        if (tables != null && (tables.log().countUnfilledChunks() > 0 || recordMiss(tables, fileId, offset))) {
            tables.log().addBlock(fileId, offset, stored, length);
        }
        if (loadedBytes - loadedBytesAtGrowth >= chunkBytes / 2 && !isGrowing) {
            loadedBytesAtGrowth = loadedBytes;
            growCache();
        }
    }

    /**
     * Admits a block from the page cache, where flushes and compactions leave their files. The hot blocks of a new file
     * thus get here without a disk read.
     */
    void addResidentBlock(long fileId, long offset, byte[] stored, int length) {
        if (tables != null && isCacheable(fileId, length)) {
            tables.log().addBlock(fileId, offset, stored, length);
        }
    }

    /** Stops caching a file with a damaged block, so that a later read of that block gets what the disk has then. */
    public void excludeFile(long fileId) {
        excludedFileIds.add(fileId);
    }

    private boolean isCacheable(long fileId, int length) {
        return length < chunkBytes / MIN_BLOCK_COUNT_PER_CHUNK
                && (excludedFileIds.isEmpty() || !excludedFileIds.contains(fileId));
    }

    /** Returns whether the block has missed before. About as many misses are remembered as the cache holds blocks. */
    private boolean recordMiss(Tables current, long fileId, long offset) {
        byte[] fingerprints = current.missFingerprints();
        long hash = KeyHash.computeForBlock(fileId, offset);
        int index = (int) Math.unsignedMultiplyHigh(hash, Math.clamp(estimateBlockCapacity(), 1, fingerprints.length));
        boolean isRepeated = fingerprints[index] == (byte) hash;
        fingerprints[index] = (byte) hash;
        return isRepeated;
    }

    /** Adds one chunk, if it is needed and the limit allows it. */
    private void growCache() {
        Tables oldTables = tables;
        if (memory == null
                || tasks.isStopped()
                || (oldTables != null && oldTables.log().countUnfilledChunks() >= MAX_UNFILLED_CHUNK_COUNT)
                || estimateBlockCapacity() >= getSlotCount() * MAX_LOAD_FACTOR) {
            return;
        }
        isGrowing = true;
        int chunkCount = getChunkCount();
        tasks.getLoop()
                .requireSuccess(tasks.runNow(
                                WorkClass.BACKGROUND,
                                () -> Optional.ofNullable(memory.allocateChunk(chunkCount))
                                        .map(chunk ->
                                                new Growth(chunk, oldTables == null ? createTables() : oldTables)))
                        .thenAccept(growth -> {
                            isGrowing = false;
                            growth.ifPresent(present -> finishGrowth(memory, present));
                        }));
    }

    private Tables createTables() {
        return new Tables(new BlockLog(new BlockSlots(bucketCount), chunkBytes), new byte[getSlotCount()]);
    }

    private void finishGrowth(CacheMemory owner, Growth growth) {
        if (tables == null) {
            scheduleLimitCheck(owner);
        }
        tables = growth.tables();
        tables.log().addChunk(growth.chunk());
    }

    private void scheduleLimitCheck(CacheMemory owner) {
        tasks.getLoop()
                .schedule(CacheMemory.LIMIT_CHECK_INTERVAL_NANOS, () -> releaseExcess(owner, owner.getMaxChunkCount()));
    }

    /** Uses no blocking task, since their threads may all be waiting for the disk or for a processor. */
    private void releaseExcess(CacheMemory owner, int maxChunkCount) {
        if (tasks.isStopped() || tables == null) {
            return;
        }
        if (tables.log().getChunkCount() <= maxChunkCount) {
            scheduleLimitCheck(owner);
            return;
        }
        owner.releaseChunk(tables.log().removeChunk());
        tasks.getLoop().executeBackground("block cache shrinking", () -> releaseExcess(owner, maxChunkCount));
    }

    /** Releases the memory. The engine's tasks must have stopped and ended. */
    public void close() {
        if (memory != null && tables != null) {
            tables.log().listChunks().forEach(memory::releaseChunk);
            tables = null;
        }
    }

    /** Call it only after a block has been loaded. */
    private long estimateBlockCapacity() {
        return getSizeBytes() / Math.ceilDiv(loadedBytes, loadedBlockCount);
    }

    private int getChunkCount() {
        return tables == null ? 0 : tables.log().getChunkCount();
    }

    private int getSlotCount() {
        return bucketCount * BlockSlots.BUCKET_SLOT_COUNT;
    }

    /** Returns the memory off the heap. */
    public long getSizeBytes() {
        return (long) getChunkCount() * chunkBytes;
    }

    public long getHeapBytes() {
        return tables == null ? 0 : (long) getSlotCount() * HEAP_BYTES_PER_SLOT;
    }

    public long getHitCount() {
        return hitCount;
    }
}
