package dev.tutti.storage.log;

import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.task.StorageTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps fully allocated segments open ahead of the log's end, so that a log write changes no file metadata. It renames
 * obsolete segments where it can and zeroes new ones otherwise. Confined to the loop.
 */
final class SegmentPool {

    private final StorageTasks tasks;
    private final FileSystem fileSystem;
    private final LogLayout layout;
    private final int spareSegmentCount;
    private final long maxObsoleteSegmentCount;
    private final Runnable readinessListener;
    private final NavigableSet<Long> existingSegments;

    /** Consecutive segments, from the one that holds the log's end. */
    private final NavigableMap<Long, FileHandle> openSegments = new TreeMap<>();

    /** The last result of {@link #acquireSegments}, which thousands of consecutive frames share. */
    private @Nullable List<FileHandle> acquiredHandles;

    private long firstAcquiredSegment;
    private long nextSegmentToOpen;
    private long lastRequiredSegment;
    private long firstLiveSegment;
    private boolean isPreparing;
    private volatile long sizeBytes;
    private volatile long allocatedPosition;

    SegmentPool(
            StorageTasks tasks,
            FileSystem fileSystem,
            RecoveredLog log,
            long maxLogBytes,
            int spareSegmentCount,
            Runnable readinessListener) {
        this.tasks = tasks;
        this.fileSystem = fileSystem;
        this.readinessListener = readinessListener;
        this.spareSegmentCount = spareSegmentCount;
        layout = log.layout();
        maxObsoleteSegmentCount = maxLogBytes / layout.segmentBytes() + spareSegmentCount;
        existingSegments = new TreeSet<>(log.segments());
        nextSegmentToOpen = layout.getSegment(log.endPosition());
        lastRequiredSegment = nextSegmentToOpen;
    }

    /**
     * Returns the segments from the one that holds startPosition to the one that holds endPosition; or null, in which
     * case the readiness listener runs when another one is open.
     */
    @Nullable
    List<FileHandle> acquireSegments(long startPosition, long endPosition) {
        long firstSegment = layout.getSegment(startPosition);
        if (acquiredHandles != null
                && firstSegment == firstAcquiredSegment
                && layout.getSegment(endPosition) == lastRequiredSegment) {
            return acquiredHandles;
        }
        while (!openSegments.isEmpty() && openSegments.firstKey() < firstSegment) {
            tasks.runCleanup(openSegments.pollFirstEntry().getValue());
        }
        lastRequiredSegment = layout.getSegment(endPosition);
        prepareNextSegment();
        firstAcquiredSegment = firstSegment;
        acquiredHandles = lastRequiredSegment < nextSegmentToOpen
                ? List.copyOf(openSegments.headMap(lastRequiredSegment, true).values())
                : null;
        return acquiredHandles;
    }

    /** Declares that every manifest durably starts replay at or after replayPosition. */
    void releaseBelow(long replayPosition) {
        firstLiveSegment = layout.getSegment(replayPosition);
        while (existingSegments.headSet(firstLiveSegment).size() > maxObsoleteSegmentCount) {
            Path surplusFile = layout.getPath(existingSegments.removeFirst());
            tasks.runCleanup(() -> fileSystem.delete(surplusFile));
        }
        prepareNextSegment();
    }

    private void prepareNextSegment() {
        sizeBytes = (long) existingSegments.size() * layout.segmentBytes();
        allocatedPosition =
                (nextSegmentToOpen + existingSegments.headSet(firstLiveSegment).size()) * layout.segmentBytes();
        if (isPreparing || nextSegmentToOpen > lastRequiredSegment + spareSegmentCount) {
            return;
        }
        isPreparing = true;
        long segment = nextSegmentToOpen;
        tasks.requireSuccess(tasks.retryWhileDiskFull(() -> {
                    boolean exists = existingSegments.contains(segment);
                    Long recycled = exists
                            ? null
                            : existingSegments.headSet(firstLiveSegment, false).pollFirst();
                    return tasks.runPaced(JobKind.FLUSH, () -> openSegment(segment, exists, recycled));
                })
                .thenAccept(handle -> {
                    existingSegments.add(segment);
                    openSegments.put(nextSegmentToOpen++, handle);
                    isPreparing = false;
                    prepareNextSegment();
                    readinessListener.run();
                }));
    }

    private FileHandle openSegment(long segment, boolean exists, @Nullable Long recycledSegment) throws IOException {
        if (!exists) {
            Path source =
                    recycledSegment == null ? layout.createZeroedFile(fileSystem) : layout.getPath(recycledSegment);
            fileSystem.rename(source, layout.getPath(segment));
            fileSystem.syncDirectory(layout.directory());
        }
        return fileSystem.open(layout.getPath(segment), FileSystem.Mode.SYNCHRONOUS);
    }

    /** Returns the position up to which the log can grow without taking disk space. Thread-safe. */
    long getAllocatedPosition() {
        return allocatedPosition;
    }

    /** Thread-safe. */
    long getSizeBytes() {
        return sizeBytes;
    }

    /** No write may be running. */
    void close() {
        openSegments.values().forEach(tasks::runCleanup);
        openSegments.clear();
    }
}
