package dev.tutti.storage;

import java.util.List;

/**
 * One engine's gauges, and its counters since it was opened. Write amplification is (flushedBytes + compactedBytes) /
 * writtenBytes; read amplification is readBlockCount / readCount.
 *
 * @param layerCount the most files that may hold one partition
 * @param fileBytes the size of the sorted files, or the engine's share of those that other engines link too
 * @param indexBytes the heap held by indexes and filters
 * @param compactionDebtBytes the size of the files that are being merged or are due to be
 * @param tombstoneCount rows in files that hold a tombstone or, by estimate, an expired cell
 * @param damageCount damaged blocks that were found, plus one if the engine was opened with damage
 * @param writtenBytes the logged size of accepted writes
 * @param diskReadCount reads that left the loop because they needed the disk or were long
 * @param readBlockCount data blocks read by reads
 * @param scannedBlockCount data blocks read by closed scanners
 * @param blockCacheBytes the memory of the block cache off the heap
 * @param largestPartitions those that the files' indexes reveal
 */
public record StorageStatistics(
        int fileCount,
        int layerCount,
        long fileBytes,
        long logBytes,
        long memtableBytes,
        long partitionCacheBytes,
        long indexBytes,
        long compactionDebtBytes,
        long tombstoneCount,
        boolean isDiskFull,
        long damageCount,
        long writeCount,
        long refusedWriteCount,
        long syncCount,
        long writtenBytes,
        long flushedBytes,
        long compactedBytes,

        long readCount,
        long cacheHitCount,
        long diskReadCount,
        long readBlockCount,
        long scannedBlockCount,
        long blockCacheBytes,
        long blockCacheHitCount,
        List<PartitionSize> largestPartitions) {}
