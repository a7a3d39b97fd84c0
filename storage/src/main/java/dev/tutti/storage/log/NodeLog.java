package dev.tutti.storage.log;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.task.StorageTasks;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log that a node's shards share. It writes their batches as one frame at a time, and then gives each
 * shard in the frame one task. Confined to a loop of its own; shards reach it through the methods that {@link ShardLog}
 * calls, which are thread-safe.
 *
 * <p>Under load this loop wakes only for its timer and for the disk: a shard wakes it only when it has gone idle.
 */
public final class NodeLog {
    /** A frame of this size takes no further batch, and the next one follows it at once. */
    private static final int MAX_FRAME_BYTES = 1 << 20;

    private final EventLoop loop;
    private final StorageTasks tasks;
    private final LogLayout layout;
    private final SegmentPool segments;
    private final SyncedPositionWriter syncedPositions;
    private final SyncPacer pacer;
    private final long maxLogBytes;
    private final long[] replayPositions;
    private final Queue<ShardLog.Batch> batches = new ConcurrentLinkedQueue<>();

    /** False only while nothing would make this loop look at batches again. */
    private final AtomicBoolean isActive = new AtomicBoolean();

    private final CompletableFuture<IOException> failure = new CompletableFuture<>();
    private final Runnable commitTask = this::commitBatches;
    private final ByteWriter frame = new ByteWriter();

    /** Each shard's part of frame. */
    private final ShardLog.@Nullable Commit[] commits;

    private int frameRecordCount;
    private boolean isWaitingForSegment;
    private boolean endsWithRecords;
    private int attachedShardCount;
    private volatile long durablePosition;
    private volatile long syncCount;

    /**
     * Call this on loop.
     *
     * @param replayPositions where each shard's manifest starts replay
     */
    public NodeLog(
            EventLoop loop,
            BackgroundScheduler scheduler,
            FileSystem fileSystem,
            StorageSettings settings,
            RecoveredLog log,
            long[] replayPositions) {
        this.loop = loop;
        this.replayPositions = replayPositions.clone();
        attachedShardCount = replayPositions.length;
        tasks = new StorageTasks(loop, scheduler, settings.maintenanceIntervalNanos(), this::stopAfterFailure);
        layout = log.layout();
        maxLogBytes = settings.maxLogBytes() * attachedShardCount;
        segments = new SegmentPool(tasks, fileSystem, log, maxLogBytes, attachedShardCount, this::resumeFrame);
        pacer = new SyncPacer(settings.minSyncIntervalNanos(), loop.getClock().getMonotonicNanos());
        commits = new ShardLog.Commit[attachedShardCount];
        durablePosition = log.endPosition();
        endsWithRecords = log.endsWithRecords();
        syncedPositions = new SyncedPositionWriter(tasks, new SyncedPositionFile(fileSystem, layout));
        syncedPositions.recordPosition(durablePosition);
        releaseSegments();
        loop.scheduleRepeatedly(settings.maintenanceIntervalNanos(), this::terminateIdleLog);
    }

    void submit(ShardLog.Batch batch) {
        batches.add(batch);
        if (tryActivate()) {
            loop.execute(commitTask);
        }
    }

    private boolean tryActivate() {
        return !isActive.get() && isActive.compareAndSet(false, true);
    }

    private void commitBatches() {
        if (batches.isEmpty()) {
            isActive.set(false);
            // A shard that added a batch in between saw an active log, and has not woken it.
            if (batches.isEmpty() || !tryActivate()) {
                return;
            }
        }
        collectFrame();
        startFrame();
    }

    /**
     * Follows the last records with an empty frame if the log is idle. Without a successor, their corruption would look
     * like a torn tail.
     */
    private void terminateIdleLog() {
        if (endsWithRecords && !tasks.isStopped() && tryActivate()) {
            collectFrame();
            startFrame();
        }
    }

    private void collectFrame() {
        frame.clear().reserve(LogLayout.HEADER_BYTES);
        frameRecordCount = 0;
        for (ShardLog.Batch batch = batches.peek(); batch != null && !isFrameFull(); batch = batches.peek()) {
            ShardLog owner = batch.getOwner();
            ShardLog.Commit commit = commits[owner.getShard()];
            if (commit == null) {
                commit = owner.new Commit();
                commits[owner.getShard()] = commit;
            } else if (batch.startsFrame) {
                break;
            }
            batches.remove();
            FramePayload.writeSection(frame, owner.getShard(), batch.records);
            commit.recordCount += batch.records.size();
            commit.sizeBytes += batch.sizeBytes;
            frameRecordCount += batch.records.size();
        }
        endsWithRecords = frameRecordCount > 0;
    }

    private boolean isFrameFull() {
        return frame.length() >= MAX_FRAME_BYTES;
    }

    private void resumeFrame() {
        if (isWaitingForSegment) {
            startFrame();
        }
    }

    private void startFrame() {
        long position = durablePosition;
        long endPosition = position + layout.getFrameLength(frame.length() - LogLayout.HEADER_BYTES);
        List<FileHandle> handles = segments.acquireSegments(position, endPosition);
        isWaitingForSegment = handles == null;
        if (handles == null) {
            return;
        }
        layout.sealFrame(frame, position);
        long startNanos = loop.getClock().getMonotonicNanos();
        tasks.requireSuccess(tasks.retryWhileDiskFull(
                        () -> tasks.runNow(WorkClass.LOG, () -> writeFrame(position, handles)))
                .thenRun(() -> finishFrame(endPosition, startNanos)));
    }

    private @Nullable Void writeFrame(long position, List<FileHandle> handles) throws IOException {
        int writtenLength = 0;
        for (int index = 0; writtenLength < frame.length(); index++) {
            int offset = layout.getOffset(position + writtenLength);
            int length = Math.min(frame.length() - writtenLength, layout.segmentBytes() - offset);
            handles.get(index).write(offset, frame.array(), writtenLength, length);
            writtenLength += length;
        }
        return null;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only this loop writes.
    private void finishFrame(long endPosition, long startNanos) {
        syncCount++;
        tasks.recordDiskWait(startNanos);
        durablePosition = endPosition;
        for (int shard = 0; shard < commits.length; shard++) {
            ShardLog.Commit commit = commits[shard];
            if (commit != null) {
                commits[shard] = null;
                commit.endPosition = endPosition;
                commit.deliver();
            }
        }
        if (endsWithRecords) {
            syncedPositions.recordPosition(endPosition);
        }
        long delayNanos = isFrameFull()
                ? 0
                : pacer.recordSync(frameRecordCount, startNanos, loop.getClock().getMonotonicNanos());
        if (delayNanos > 0) {
            loop.schedule(delayNanos, commitTask);
        } else {
            commitBatches();
        }
    }

    private void stopAfterFailure(IOException cause) {
        tasks.stop();
        failure.complete(cause);
    }

    void releaseBelow(int shard, long replayPosition) {
        loop.execute(() -> {
            replayPositions[shard] = replayPosition;
            releaseSegments();
        });
    }

    private void releaseSegments() {
        if (!tasks.isStopped()) {
            segments.releaseBelow(Arrays.stream(replayPositions).min().orElseThrow());
        }
    }

    CompletableFuture<Void> detachShard() {
        return Futures.callOn(loop, () -> --attachedShardCount > 0 ? CompletableFuture.completedFuture(null) : close());
    }

    private CompletableFuture<Void> close() {
        return tasks.pollUntil(() -> {
                    terminateIdleLog();
                    return (!isActive.get() && syncedPositions.isUpToDate())
                            || tasks.isStopped()
                            || tasks.isWaitingForSpace();
                })
                .thenCompose(_ -> {
                    tasks.stop();
                    return tasks.awaitIdle();
                })
                .thenCompose(_ -> {
                    segments.close();
                    syncedPositions.close();
                    return tasks.awaitIdle();
                });
    }

    CompletableFuture<IOException> getFailure() {
        return failure;
    }

    long getDurablePosition() {
        return durablePosition;
    }

    long getAllocatedFreeBytes() {
        return segments.getAllocatedPosition() - durablePosition;
    }

    long getMaxLogBytes() {
        return maxLogBytes;
    }

    boolean isWaitingForSpace() {
        return tasks.isWaitingForSpace();
    }

    long getSyncCount() {
        return syncCount;
    }

    long getSizeBytes() {
        return segments.getSizeBytes();
    }
}
