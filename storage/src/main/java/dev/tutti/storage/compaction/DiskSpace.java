package dev.tutti.storage.compaction;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The free space of the disk that a node's engines share, and what their compactions have reserved of it. Thread-safe.
 *
 * <p>The last of the space is kept for what frees space: below the <i>reserve</i>, the disk counts as full, and only
 * deletions, read repairs and compactions may use it. {@link SpareFiles} hold some of it against other programs.
 */
public final class DiskSpace {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpace.class);

    /** The reserve includes this many files, so that a full disk has room for a compaction step. */
    private static final int RESERVED_FILE_COUNT = 4;

    /** The spare files hold this many sorted files and log segments. */
    private static final int SPARE_FILE_COUNT = 3;

    private static final int SPARE_SEGMENT_COUNT = 4;

    /** No file ends within a partition. A base file above this many target sizes adds to the reserve. */
    private static final int MAX_ORDINARY_FILE_FACTOR = 2;

    private static final int SPARE_RELEASE_TICKS = 3;

    /** Spare files grow more slowly than a memtable, so they start early. Only a nearly idle shard needs less than its limit. */
    private static final int SPARE_BYTES_PER_MEMTABLE_BYTE = 16;

    private static final double MAX_MERGE_RATIO = 0.5;
    private static final double MIN_MERGE_RATIO = 0.02;

    /** Spans are merged in turn, so on average they hold half of the merge ratio: four times the space left free. */
    private static final double MERGE_RATIO_PER_FREE_SHARE = 8;

    private static final double MAX_SCARCE_FREE_SHARE = 0.035;
    private static final double MAX_THROTTLED_FREE_SHARE = 0.02;
    private static final int LIMITED_FILES_PER_BASE_FILE = 4;
    private static final double MIN_HEADROOM = 0.001;

    /**
     * How much space is left.
     *
     * @param freeShare the space above the reserve over the size of the node's files
     */
    public record Level(double freeShare, boolean isFull, boolean admitsDeletions, boolean hasHalfOfReserve) {

        /** Returns whether reclaiming space comes before the latency of requests and the cost of repair. */
        boolean isScarce() {
            return freeShare < MAX_SCARCE_FREE_SHARE;
        }

        /** Returns the size of a span's newer runs, relative to its base, at which they are merged into it. */
        double mergeRatio() {
            return Math.clamp(MERGE_RATIO_PER_FREE_SHARE * freeShare, MIN_MERGE_RATIO, MAX_MERGE_RATIO);
        }

        /** Returns whether free space limits the merge ratio. */
        boolean isLimited() {
            return mergeRatio() < MAX_MERGE_RATIO;
        }

        /** Returns the size of files outside the base run. Smaller ones are deleted sooner after their first span is merged. */
        long limitFileBytes(long baseFileBytes) {
            return isLimited() ? baseFileBytes / LIMITED_FILES_PER_BASE_FILE : baseFileBytes;
        }

        /** See {@link CompactionPlanner#getWriteHeadroom}. Space alone never refuses a write as overloaded. */
        double getHeadroom() {
            return Math.max(MIN_HEADROOM, Math.pow(freeShare / MAX_THROTTLED_FREE_SHARE, 3));
        }
    }

    /**
     * @param targetFileBytes see {@link FileCutter#computeFileBytes}
     * @param maxBaseFileBytes the size of the largest file of the base run
     * @param maxMemtableBytes the most that the engine's memtables have held at once
     */
    private record Usage(
            long fileBytes, long targetFileBytes, long maxBaseFileBytes, long memtableBytes, long maxMemtableBytes) {}

    private final FileSystem fileSystem;
    private final Path directory;
    private final long minReserveBytes;
    private final long segmentBytes;
    private final long memtableLimitBytes;
    private final SpareFiles spareFiles;
    private final QuarantinedFiles quarantinedFiles;
    private final LinkedFiles linkedFiles = new LinkedFiles();
    private final AtomicBoolean isResizingSpare = new AtomicBoolean();
    private final Map<Path, Usage> usagesByDirectory = new HashMap<>();
    private long usableBytes = Long.MAX_VALUE;
    private long nodeBytes;
    private long targetFileBytes;
    private long compactionBytes;

    /** What is kept free beside the reserve, so that the file of the largest partition can be rewritten. */
    private long rewriteReserveBytes;

    private int scarceTickCount;
    private boolean isReportedFull;
    private volatile Level level = new Level(Double.POSITIVE_INFINITY, false, true, true);

    /** @param directory holds the directories of the engines */
    public DiskSpace(
            FileSystem fileSystem, Path directory, StorageSettings settings, QuarantinedFiles quarantinedFiles) {
        this.quarantinedFiles = quarantinedFiles;
        this.fileSystem = fileSystem;
        this.directory = directory;
        minReserveBytes = settings.reservedDiskBytes();
        segmentBytes = settings.logSegmentBytes();
        memtableLimitBytes = settings.memtableBytes();
        spareFiles = new SpareFiles(fileSystem, directory, settings.logSegmentBytes());
    }

    public Level getLevel() {
        return level;
    }

    public QuarantinedFiles getQuarantinedFiles() {
        return quarantinedFiles;
    }

    LinkedFiles getLinkedFiles() {
        return linkedFiles;
    }

    /** Measures the free space for the engine in engineDirectory, whose files have fileBytes in all. Blocks. */
    Level measure(
            Path engineDirectory, long fileBytes, long engineTargetFileBytes, long maxBaseFileBytes, long memtableBytes)
            throws IOException {
        long newUsableBytes = fileSystem.getUsableBytes(directory);
        synchronized (this) {
            Usage previous = usagesByDirectory.get(engineDirectory);
            long maxMemtableBytes = Math.max(memtableBytes, previous == null ? 0 : previous.maxMemtableBytes());
            usagesByDirectory.put(
                    engineDirectory,
                    new Usage(fileBytes, engineTargetFileBytes, maxBaseFileBytes, memtableBytes, maxMemtableBytes));
            usableBytes = newUsableBytes;
            targetFileBytes = usagesByDirectory.values().stream()
                    .mapToLong(Usage::targetFileBytes)
                    .max()
                    .orElseThrow();
            nodeBytes = usagesByDirectory.values().stream()
                    .mapToLong(Usage::fileBytes)
                    .sum();
            long deletionFloorBytes =
                    Math.min(minReserveBytes / 2, segmentBytes) + Math.min(2 * targetFileBytes, nodeBytes / 2);
            rewriteReserveBytes = computeRewriteReserveBytes();
            long freeBytes = usableBytes - getReserveBytes() - rewriteReserveBytes;
            // Space that running compactions have taken from the reserve comes back, so it does not make the disk full.
            long borrowedBytes = level.isFull()
                    ? 0
                    : Math.min(compactionBytes, RESERVED_FILE_COUNT * targetFileBytes + rewriteReserveBytes);
            // Nor do the spare files for flushes and the largest partition, which the reserves are for.
            borrowedBytes += Math.clamp(
                    spareFiles.getSizeBytes() - getMinSpareBytes(), 0, minReserveBytes / 2 + rewriteReserveBytes);
            long unflushedBytes = usagesByDirectory.values().stream()
                    .mapToLong(Usage::memtableBytes)
                    .sum();
            setLevel(new Level(
                    (double) freeBytes / Math.max(1, nodeBytes),
                    freeBytes + borrowedBytes < 0,
                    usableBytes > deletionFloorBytes + Math.max(0, compactionBytes - 2 * targetFileBytes),
                    usableBytes - unflushedBytes > getReserveBytes() / 2 + rewriteReserveBytes));
            return level;
        }
    }

    private void setLevel(Level newLevel) {
        if (newLevel.isFull() && !isReportedFull) {
            isReportedFull = true;
            LOGGER.error(
                    "The disk of {} is full: {} bytes are free, and {} are reserved. Writes are refused until space returns. Reads, deletes, DROP, TRUNCATE and moving ranges away still work, but free no file that a snapshot links",
                    directory,
                    usableBytes,
                    getReserveBytes() + rewriteReserveBytes);
            quarantinedFiles.logSizes();
        } else if (isReportedFull && !newLevel.isScarce()) {
            isReportedFull = false;
            LOGGER.info("The disk of {} has {} bytes free; it is no longer full", directory, usableBytes);
        }
        level = newLevel;
    }

    private long getReserveBytes() {
        return minReserveBytes + RESERVED_FILE_COUNT * targetFileBytes;
    }

    /** {@link #computeBudgetBytes} gives a compaction three quarters of the result. */
    private long computeRewriteReserveBytes() {
        long maxFileBytes = usagesByDirectory.values().stream()
                .mapToLong(Usage::maxBaseFileBytes)
                .max()
                .orElseThrow();
        return maxFileBytes > MAX_ORDINARY_FILE_FACTOR * targetFileBytes ? maxFileBytes / 3 * 4 : 0;
    }

    private long getMinSpareBytes() {
        return SPARE_SEGMENT_COUNT * segmentBytes + Math.min(SPARE_FILE_COUNT * targetFileBytes, nodeBytes);
    }

    /** A deletion frees space only after it is flushed, together with all earlier writes. */
    private long estimateFlushBytes() {
        return usagesByDirectory.values().stream()
                .mapToLong(Usage::maxMemtableBytes)
                .map(bytes ->
                        Math.clamp(SPARE_BYTES_PER_MEMTABLE_BYTE * bytes, bytes, Math.max(bytes, memtableLimitBytes)))
                .sum();
    }

    /** Grows or deletes the spare files. Each engine calls this once per maintenance interval, after measure. Blocks. */
    void adjustSpareFiles() {
        long spareBytes;
        long maxGrowthBytes;
        synchronized (this) {
            scarceTickCount = level.isScarce() ? scarceTickCount + 1 : 0;
            // The delay lets a program that is filling the disk fail first, or it would take this space too.
            boolean isNeeded =
                    usableBytes < segmentBytes || scarceTickCount > SPARE_RELEASE_TICKS * usagesByDirectory.size();
            spareBytes = isNeeded ? 0 : getMinSpareBytes() + estimateFlushBytes() + rewriteReserveBytes;
            maxGrowthBytes = level.isLimited()
                    ? 0
                    : usableBytes - getReserveBytes() - rewriteReserveBytes - 2 * getMinSpareBytes();
        }
        if (isResizingSpare.compareAndSet(false, true)) {
            try {
                spareFiles.resize(spareBytes, maxGrowthBytes);
            } catch (IOException e) {
                LOGGER.warn("Cannot resize the spare files in {}: {}", directory, e.toString());
            } finally {
                isResizingSpare.set(false);
            }
        }
    }

    /**
     * Reserves the space that a compaction takes at its peak, unless too little is left. A large one may not cause writes
     * to be refused.
     */
    synchronized boolean tryReserve(long peakBytes) {
        boolean isReserved = canReserve(peakBytes);
        compactionBytes += isReserved ? peakBytes : 0;
        return isReserved;
    }

    synchronized boolean canReserve(long peakBytes) {
        return getAvailableBytes(peakBytes) - compactionBytes >= peakBytes;
    }

    /** Returns whether there would be enough space if no other compaction were running. */
    synchronized boolean canEverReserve(long peakBytes) {
        return getAvailableBytes(peakBytes) >= peakBytes;
    }

    /** Returns the most that a compaction of unknown size should reserve. A quarter is left for deletions. */
    synchronized long computeBudgetBytes() {
        long smallBytes = Math.min(RESERVED_FILE_COUNT * targetFileBytes, getAvailableBytes(0) - compactionBytes);
        return Math.max(smallBytes, getAvailableBytes(Long.MAX_VALUE) - compactionBytes) / 4 * 3;
    }

    private long getAvailableBytes(long peakBytes) {
        if (peakBytes <= RESERVED_FILE_COUNT * targetFileBytes) {
            return usableBytes - Math.min(minReserveBytes / 4, segmentBytes / 2);
        }
        return usableBytes - getReserveBytes() / (level.isFull() ? 2 : 1);
    }

    synchronized void release(long peakBytes) {
        compactionBytes -= peakBytes;
    }
}
