package dev.tutti.storage.log;

import dev.tutti.core.runtime.EventLoop;
import dev.tutti.storage.WriteCallback;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's side of the {@link NodeLog}. It submits the records of one loop iteration as a batch, and applies and
 * acknowledges them in order once they are durable. A shard that must slow down holds its batches here, so that it
 * delays no other shard. Confined to the shard's loop.
 */
public final class ShardLog {
    /** Receives what has become durable. */
    public interface Applier {
        /** Announces the records that are applied next. */
        void prefetch(List<LogRecord> records);

        void apply(LogRecord record);

        /** Runs at a frame boundary, after a frame with payloadBytes of this shard's records has been applied. */
        void onFrameApplied(int payloadBytes);

        /** Returns how long the shard waits after that much payload, so that background work keeps up. */
        long computePauseNanos(int payloadBytes);
    }

    /** Consecutive records, which one frame takes together. Immutable once submitted. */
    final class Batch {
        final List<LogRecord> records = new ArrayList<>(INITIAL_BATCH_CAPACITY);

        /** Whether it must not share a frame with an earlier batch. */
        final boolean startsFrame = mustStartFrame;

        int sizeBytes;

        ShardLog getOwner() {
            return ShardLog.this;
        }
    }

    /** This shard's part of a frame. The log's loop fills it in, and then hands it over. */
    final class Commit implements Runnable {
        int recordCount;
        int sizeBytes;
        long endPosition;

        void deliver() {
            loop.execute(this);
        }

        @Override
        public void run() {
            commits.add(this);
            if (commits.size() == 1) {
                beginCommit();
            }
        }
    }

    private record Barrier(long recordCount, CompletableFuture<Void> future) {}

    /** Below saturation, an iteration appends one or two records. */
    private static final int INITIAL_BATCH_CAPACITY = 2;

    /** A batch of this size takes no further record. */
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** Bounds the time for which this shard can delay the others, and what reaches it after a pause has begun. */
    private static final int MAX_SUBMITTED_BYTES = 2 * MAX_BATCH_BYTES;

    /** Bounds the time for which a large frame holds the loop. */
    private static final int MAX_APPLIED_PER_TASK = 128;

    private final EventLoop loop;
    private final NodeLog nodeLog;
    private final int shard;
    private final Applier applier;
    private final Runnable submitTask = this::submitBatches;

    /** The records that are not applied yet, and their callbacks. */
    private final ArrayDeque<LogRecord> records = new ArrayDeque<>();

    private final ArrayDeque<WriteCallback> callbacks = new ArrayDeque<>();
    private final ArrayDeque<Batch> heldBatches = new ArrayDeque<>();

    /** Durable and not yet applied; the first is being applied. */
    private final ArrayDeque<Commit> commits = new ArrayDeque<>();

    // Only a backlog needs these two. A lambda that is first created then would discard the compiled write path.
    private final Runnable nextCommitTask = this::beginCommit;
    private final Runnable applyTask = this::applyRecords;

    private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
    private final List<LogRecord> applyingRecords = new ArrayList<>();
    private Runnable positionListener = () -> {};
    private @Nullable IOException failure;
    private boolean mustStartFrame;
    private boolean isSubmitScheduled;
    private long nextSubmitNanos;
    private long appendedCount;
    private long appliedCount;
    private long durablePosition;
    private long replayPosition;
    private long backlogBytes;
    private long submittedBytes;

    /** @param endPosition where recovery found the end of the log */
    public ShardLog(EventLoop loop, NodeLog nodeLog, int shard, long endPosition, Applier applier) {
        this.loop = loop;
        this.nodeLog = nodeLog;
        this.shard = shard;
        this.applier = applier;
        durablePosition = endPosition;
        nextSubmitNanos = loop.getClock().getMonotonicNanos();
    }

    int getShard() {
        return shard;
    }

    /** Queues a record and returns its size. The log must not have been aborted. */
    public int append(LogRecord record, WriteCallback callback) {
        Batch batch = heldBatches.peekLast();
        if (batch == null || mustStartFrame || batch.sizeBytes >= MAX_BATCH_BYTES) {
            batch = new Batch();
            mustStartFrame = false;
            heldBatches.add(batch);
            scheduleSubmit();
        }
        int recordBytes = record.estimateSizeBytes();
        batch.records.add(record);
        batch.sizeBytes += recordBytes;
        records.add(record);
        callbacks.add(callback);
        appendedCount++;
        backlogBytes += recordBytes;
        return recordBytes;
    }

    /** Completes once all earlier records are applied. */
    public CompletableFuture<Void> awaitDurable() {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        if (isIdle()) {
            return CompletableFuture.completedFuture(null);
        }
        var barrier = new Barrier(appendedCount, new CompletableFuture<>());
        barriers.add(barrier);
        return barrier.future();
    }

    /** Completes at a frame boundary, when all earlier records and no later one are applied. */
    public CompletableFuture<Void> awaitFrameBoundary() {
        mustStartFrame = !isIdle();
        return awaitDurable();
    }

    private boolean isIdle() {
        return appliedCount == appendedCount && commits.isEmpty();
    }

    private void scheduleSubmit() {
        if (isSubmitScheduled || heldBatches.isEmpty() || submittedBytes >= MAX_SUBMITTED_BYTES) {
            return;
        }
        isSubmitScheduled = true;
        long delayNanos = nextSubmitNanos - loop.getClock().getMonotonicNanos();
        if (delayNanos > 0) {
            loop.schedule(delayNanos, submitTask);
        } else {
            loop.runAfterBatch(submitTask);
        }
    }

    private void submitBatches() {
        isSubmitScheduled = false;
        long nowNanos = loop.getClock().getMonotonicNanos();
        while (!heldBatches.isEmpty() && submittedBytes < MAX_SUBMITTED_BYTES && nowNanos - nextSubmitNanos >= 0) {
            Batch batch = heldBatches.remove();
            submittedBytes += batch.sizeBytes;
            nextSubmitNanos = nowNanos + applier.computePauseNanos(batch.sizeBytes);
            nodeLog.submit(batch);
        }
        scheduleSubmit();
    }

    private void beginCommit() {
        if (failure == null) {
            Commit commit = commits.element();
            durablePosition = commit.endPosition;
            positionListener.run();
            backlogBytes -= commit.sizeBytes;
            applyRecords();
        }
    }

    private void applyRecords() {
        Commit commit = commits.element();
        int count = Math.min(commit.recordCount, MAX_APPLIED_PER_TASK);
        commit.recordCount -= count;
        while (applyingRecords.size() < count && failure == null) {
            applyingRecords.add(records.remove());
        }
        applier.prefetch(applyingRecords);
        for (int index = 0; index < count && failure == null; index++) {
            applier.apply(applyingRecords.get(index));
            appliedCount++;
            callbacks.remove().onDurable();
        }
        applyingRecords.clear();
        if (failure != null) {
            return;
        }
        if (commit.recordCount > 0) {
            loop.execute(applyTask);
        } else {
            finishCommit(commit);
        }
    }

    private void finishCommit(Commit commit) {
        commits.remove();
        submittedBytes -= commit.sizeBytes;
        applier.onFrameApplied(commit.sizeBytes);
        while (!barriers.isEmpty() && barriers.element().recordCount() <= appliedCount) {
            barriers.remove().future().complete(null);
        }
        scheduleSubmit();
        if (!commits.isEmpty()) {
            loop.execute(nextCommitTask);
        }
    }

    /** Fails every record that is not acknowledged yet. Nothing is submitted or applied afterwards. */
    public void abort(IOException cause) {
        if (failure != null) {
            return;
        }
        failure = cause;
        heldBatches.clear();
        records.clear();
        while (!callbacks.isEmpty()) {
            callbacks.remove().onFailure(cause);
        }
        while (!barriers.isEmpty()) {
            barriers.remove().future().completeExceptionally(cause);
        }
    }

    /**
     * Returns a position from which replay yields exactly this shard's records that are not applied yet. Call it only
     * at a frame boundary. An idle shard gets the end of the log, so that it retains no segment.
     */
    public long advanceReplayPosition() {
        replayPosition = Math.max(replayPosition, isIdle() ? nodeLog.getDurablePosition() : durablePosition);
        return replayPosition;
    }

    /** Declares that this shard's manifest durably starts replay at position. */
    public void releaseBelow(long position) {
        nodeLog.releaseBelow(shard, position);
    }

    /** Returns the length of the node's log after position, as a share of its limit. */
    public double getLogFill(long position) {
        return (double) (nodeLog.getDurablePosition() - position) / nodeLog.getMaxLogBytes();
    }

    /** Sets what runs when a frame is durable, before any of its records is applied. */
    public void setPositionListener(Runnable listener) {
        positionListener = listener;
    }

    /** Sets what is called, on this loop, if the node's log cannot be written. */
    public void setFailureListener(Consumer<IOException> listener) {
        loop.requireSuccess(nodeLog.getFailure().thenAcceptAsync(listener, loop));
    }

    /** Returns the end of the last durable frame with a record of this shard, or else the end that recovery found. */
    public long getDurablePosition() {
        return durablePosition;
    }

    /** Returns the size of the records that wait for the log. */
    public long getBacklogBytes() {
        return backlogBytes;
    }

    /** Returns about how much more than this shard's backlog fits the segments that are allocated already. */
    public long getAllocatedFreeBytes() {
        return nodeLog.getAllocatedFreeBytes() - backlogBytes;
    }

    public int getBacklogCount() {
        return records.size();
    }

    public boolean isWaitingForSpace() {
        return nodeLog.isWaitingForSpace();
    }

    /** Shard 0 reports the syncs of the whole node, so that a sum over shards counts each once. */
    public long getSyncCount() {
        return shard == 0 ? nodeLog.getSyncCount() : 0;
    }

    /** Reported as {@link #getSyncCount} is. */
    public long getSizeBytes() {
        return shard == 0 ? nodeLog.getSizeBytes() : 0;
    }

    /** Call this once, after {@link #abort}. The last shard's call closes the node's log. */
    public CompletableFuture<Void> close() {
        return nodeLog.detachShard().thenRunAsync(() -> {}, loop);
    }
}
